package dev.varve.faults.app;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNull;

import dev.varve.api.Basis;
import dev.varve.api.Change;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Provenance;
import dev.varve.api.Query;
import dev.varve.api.QueryResult;
import dev.varve.api.Sender;
import dev.varve.api.Transaction;
import dev.varve.model.ConflictException;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.peer.Varve;
import java.io.BufferedInputStream;
import java.io.FileOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.DeserializationFeature;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ValueSerializer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.module.SimpleModule;

/**
 * An application with a peer inside. It turns each request into the matching call of the Java
 * interface, on a platform thread, and adds no time limit of its own. It also subscribes to the
 * log.
 *
 * <p>Arguments: the cluster file, credentials, HOST:PORT, and the file of what it was given.
 */
public final class App {
  private static final long STACK_AFTER_NS = Duration.ofSeconds(7).toNanos();
  private static final JsonMapper JSON =
      JsonMapper.builder()
          .enable(DeserializationFeature.USE_LONG_FOR_INTS)
          .addModule(
              new SimpleModule()
                  .addKeySerializer(Keyword.class, new KeywordAsName())
                  .addSerializer(Keyword.class, asText(Keyword::text))
                  .addSerializer(Instant.class, asText(Instants::format))
                  .addSerializer(BigDecimal.class, asText(BigDecimal::toPlainString)))
          .build();

  private final Connection varve;
  private final Map<Thread, Long> running = new ConcurrentHashMap<>();

  private App(Connection varve) {
    this.varve = varve;
  }

  public static void main(String[] args) throws Exception {
    App app = new App(connect(Path.of(args[0]), Path.of(args[1])));
    app.subscribe(Path.of(args[3]));
    Thread.ofPlatform().daemon().start(app::printLongCalls);
    String[] address = args[2].split(":", 2);
    try (ServerSocket server = new ServerSocket()) {
      server.setReuseAddress(true);
      server.bind(new InetSocketAddress(address[0], Integer.parseInt(address[1])), 1024);
      while (true) {
        Socket socket = server.accept();
        Thread.ofPlatform().start(() -> app.serve(socket));
      }
    }
  }

  private static Connection connect(Path cluster, Path credentials) throws InterruptedException {
    while (true) {
      try {
        return Varve.connect(cluster, credentials);
      } catch (VarveException e) {
        System.err.println(Instant.now() + " Not connected yet: " + e);
        Thread.sleep(300);
      }
    }
  }

  /** Writes each transaction's number and checksum, and goes on after the last one written. */
  private void subscribe(Path path) throws IOException {
    List<String> lines = Files.exists(path) ? Files.readAllLines(path) : List.of();
    long after =
        lines.reversed().stream()
            .filter(line -> line.matches("\\d+ \\d+"))
            .mapToLong(line -> Long.parseLong(line.split(" ", 3)[0]))
            .findFirst()
            .orElse(0);
    FileOutputStream file = new FileOutputStream(path.toFile(), true);
    varve
        .subscribe(
            varve.bookmark(after),
            transaction -> {
              CRC32 sum = new CRC32();
              sum.update(json(shown(transaction)).getBytes(UTF_8));
              append(file, transaction.t() + " " + sum.getValue());
            })
        .ended()
        .whenComplete((_, failure) -> append(file, "ended " + json(String.valueOf(failure))));
  }

  private static void append(FileOutputStream file, String line) {
    try {
      file.write((line + "\n").getBytes(UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void printLongCalls() {
    try {
      while (true) {
        Thread.sleep(2000);
        long nowNs = System.nanoTime();
        running.entrySet().stream()
            .filter(call -> nowNs - call.getValue() > STACK_AFTER_NS)
            .sorted(Map.Entry.comparingByValue())
            .limit(3)
            .forEach(call -> {
              long ms = (nowNs - call.getValue()) / 1_000_000;
              Throwable stack = new Throwable(Instant.now() + " A call has run for " + ms + " ms");
              stack.setStackTrace(call.getKey().getStackTrace());
              stack.printStackTrace();
            });
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  // Just enough HTTP for testing/promises/record.py.

  private void serve(Socket socket) {
    try (socket) {
      socket.setTcpNoDelay(true);
      InputStream in = new BufferedInputStream(socket.getInputStream());
      while (true) {
        String path = line(in).split(" ", 3)[1];
        int length = 0;
        for (String header = line(in); !header.isEmpty(); header = line(in)) {
          if (header.toLowerCase(Locale.ROOT).startsWith("content-length:")) {
            length = Integer.parseInt(header.substring(15).strip());
          }
        }
        Answer answer = answer(path, new String(in.readNBytes(length), UTF_8));
        int bytes = answer.text().getBytes(UTF_8).length;
        String head = "HTTP/1.1 " + answer.status() + " -\r\nContent-Length: " + bytes + "\r\n\r\n";
        socket.getOutputStream().write((head + answer.text()).getBytes(UTF_8));
      }
    } catch (IOException e) {
      // The client has gone.
    }
  }

  private static String line(InputStream in) throws IOException {
    StringBuilder text = new StringBuilder();
    for (int c; (c = in.read()) != '\n'; text.append((char) c)) {
      if (c < 0) {
        throw new IOException("closed");
      }
    }
    return text.toString().strip();
  }

  private record Answer(int status, String text) {}

  private Answer answer(String path, String body) {
    if (path.equals("/health")) {
      return new Answer(varve.status().isStale() ? 503 : 200, json(object("status", "ok")));
    }
    if (path.equals("/metrics")) {
      return new Answer(200, varve.metricsText());
    }
    Map<?, ?> fields = JSON.readValue(body, Map.class);
    Map<Object, @Nullable Object> reply = object();
    running.put(Thread.currentThread(), System.nanoTime());
    try {
      if (path.equals("/v1/transact")) {
        write(fields, reply);
      } else {
        read(path.substring(4), fields, reply);
      }
      return new Answer(200, json(reply));
    } catch (RuntimeException e) {
      return failure(e instanceof CompletionException ? requireNonNull(e.getCause()) : e, reply);
    } finally {
      running.remove(Thread.currentThread());
    }
  }

  /** By docs/guide/java.md, only one code leaves a write open. */
  private static Answer failure(Throwable thrown, Map<Object, @Nullable Object> partial) {
    String code = thrown instanceof VarveException e ? e.code().label() : "not-a-varve-exception";
    Map<Object, @Nullable Object> error = object("code", code, "message", thrown.toString());
    if (thrown instanceof ConflictException e) {
      error.putAll(object("reason", e.detail().reason().label(), "actual", e.detail().actual()));
    }
    int status =
        switch (code) {
          case "conflict" -> 409;
          case "unknown-outcome" -> 504;
          case "invalid" -> 400;
          case "not-ready", "unavailable", "overloaded", "timeout" -> 503;
          default -> 500;
        };
    if (status == 500) {
      thrown.printStackTrace();
    }
    return new Answer(status, json(object("error", error, "basisMs", partial.get("basisMs"))));
  }

  // The calls.

  private void write(Map<?, ?> fields, Map<Object, @Nullable Object> reply) {
    TxRequest request =
        TxRequest.of((List<?>) given(fields, "data"))
            .withKey((String) fields.get("key"))
            .withUser((String) fields.get("user"))
            .withReason((String) fields.get("reason"));
    // The client's monotonic clock is this process's too.
    Duration age = Duration.ofNanos(System.nanoTime() - (Long) given(fields, "sentNs"));
    TxResult saved =
        varve.transactFor(new Sender(null, null, null, age), request, timeout(fields)).join();
    reply.putAll(object("t", saved.t(), "db", varve.info().id()));
    reply.putAll(object("instant", saved.instant(), "tempids", saved.tempids()));
  }

  private void read(String call, Map<?, ?> fields, Map<Object, @Nullable Object> reply) {
    Basis basis = basis(fields);
    Database db = timed(() -> varve.db(basis), "basisMs", reply);
    switch (call) {
      case "pull" ->
          reply.put("result", db.pull(given(fields, "pattern"), given(fields, "entity")));
      case "query" -> {
        QueryResult result =
            db.query(
                Query.of(given(fields, "query"), ((List<?>) given(fields, "args")).toArray())
                    .page(Long.MAX_VALUE, (String) fields.get("cursor"))
                    .within(timeout(fields)));
        reply.putAll(object("t", result.t(), "result", result.value()));
        if (result.next() != null) {
          reply.put("next", result.next());
        }
      }
      case "history" -> {
        boolean components = fields.containsKey("components");
        int limit = ((Long) given(fields, "limit")).intValue();
        HistoryRequest request =
            new HistoryRequest(
                given(fields, "entity"), fields.get("attribute"), components, 0, limit, null);
        reply.put("result", changes(db.history(request).changes()));
      }
      case "diff" ->
          reply.put(
              "result",
              changes(db.diff(given(fields, "entity"), db.asOf((Long) given(fields, "from")))));
      case "log" -> {
        List<Object> page = new ArrayList<>();
        varve.log((Long) given(fields, "from"), db.t()).forEach(tx -> page.add(shown(tx)));
        reply.put("result", page);
      }
      case "checkpoint" -> reply.put("checkpoint", varve.checkpoint(basis).toString());
      default -> throw new IllegalArgumentException(call);
    }
    // Only now, so that the read has had to look its date up within its own time limit.
    reply.computeIfAbsent("t", _ -> db.t());
  }

  /** Notes how long a call took that has a time limit of its own. */
  private static <T> T timed(Supplier<T> call, String name, Map<Object, @Nullable Object> reply) {
    long startNs = System.nanoTime();
    try {
      return call.get();
    } finally {
      reply.put(name, (System.nanoTime() - startNs) / 1_000_000);
    }
  }

  private static Object given(Map<?, ?> fields, String name) {
    return requireNonNull(fields.get(name), name);
  }

  private static Duration timeout(Map<?, ?> fields) {
    return Duration.ofMillis((Long) given(fields, "timeoutMs"));
  }

  private static Basis basis(Map<?, ?> fields) {
    Basis basis = Basis.NEWEST.within(timeout(fields));
    basis = fields.containsKey("sync") ? basis.synced() : basis;
    basis = fields.get("minT") instanceof Long t ? basis.atLeast(t) : basis;
    return switch (fields.containsKey("to") ? fields.get("to") : fields.get("asOf")) {
      case Long t -> basis.asOf(t);
      case String date -> basis.asOf(Instant.parse(date));
      case null, default -> basis;
    };
  }

  // Results, in the shapes of docs/reference/http.md.

  private static List<?> changes(List<Change> changes) {
    return changes.stream().map(change -> with(shown(change.fact()), change.provenance())).toList();
  }

  private static Map<Object, @Nullable Object> shown(Fact fact) {
    return object(
        "e", fact.e(), "a", fact.a(), "v", fact.v(), "t", fact.t(), "added", fact.added());
  }

  private static Map<Object, @Nullable Object> shown(Transaction transaction) {
    Map<Object, @Nullable Object> shown =
        with(object("t", transaction.t()), transaction.provenance());
    shown.put("facts", transaction.facts().stream().map(App::shown).toList());
    return shown;
  }

  private static Map<Object, @Nullable Object> with(
      Map<Object, @Nullable Object> row, Provenance by) {
    row.putAll(object("instant", by.instant(), "author", by.author()));
    row.putAll(object("user", by.user(), "reason", by.reason()));
    return row;
  }

  private static Map<Object, @Nullable Object> object(@Nullable Object... pairs) {
    Map<Object, @Nullable Object> object = new LinkedHashMap<>();
    for (int i = 0; i < pairs.length; i += 2) {
      object.put(requireNonNull(pairs[i]), pairs[i + 1]);
    }
    return object;
  }

  private static String json(Object value) {
    return JSON.writeValueAsString(value);
  }

  private static final class KeywordAsName extends ValueSerializer<Keyword> {
    @Override
    public void serialize(Keyword key, JsonGenerator out, SerializationContext context) {
      out.writeName(key.text());
    }
  }

  private static <T> ValueSerializer<T> asText(Function<T, String> text) {
    return new ValueSerializer<>() {
      @Override
      public void serialize(T value, JsonGenerator out, SerializationContext context) {
        out.writeString(text.apply(value));
      }
    };
  }
}
