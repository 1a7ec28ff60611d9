package dev.varve.cli.data;

import dev.varve.cli.client.CallOptions;
import dev.varve.cli.client.Client;
import dev.varve.cli.client.DataFile;
import dev.varve.cli.output.Console;
import dev.varve.model.Coercion;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The commands that read. Each takes its request from arguments, from a file, or from both. */
public final class Reads {
  private static final String ENTITY =
      "An id, an :ident, attribute=value or a lookup ref; or a .json or .edn file with the request.";
  static final String WITH = "Operations to apply first, without saving them.";
  public static final String MOMENT = "A transaction number, or an instant with an offset.";

  private Reads() {}

  /** What the reading commands share. */
  abstract static class Read implements Callable<Integer> {
    @Mixin final CallOptions options = new CallOptions();

    @Option(names = "--min-t", paramLabel = "T", description = "The oldest basis to accept.")
    private @Nullable Long minT;

    @Option(names = "--sync", description = "Cover everything acknowledged before now.")
    private boolean sync;

    final Map<String, @Nullable Object> fields = new LinkedHashMap<>();

    /**
     * Fills in the fields, makes the call and returns the reply, or null if it has been printed.
     */
    abstract Client.@Nullable Answer ask(Client client) throws IOException;

    @Override
    public Integer call() throws IOException {
      Client.Answer answer = ask(new Client(options.dir.get()));
      if (answer != null) {
        Console.print(options.format(), answer.body());
      }
      return 0;
    }

    /** Takes the first argument, which is an entity or a file. */
    void subject(String argument) throws IOException {
      int equals = argument.indexOf('=');
      if (DataFile.isNamedBy(argument)) {
        fields.putAll(options.file(argument).request());
      } else if (equals > 0 && !argument.startsWith("[")) {
        put("entity", List.of(argument.substring(0, equals), argument.substring(equals + 1)));
      } else {
        put("entity", argument.matches("\\d+|\\[.*") ? data(argument) : argument);
      }
    }

    void put(String field, @Nullable Object value) {
      if (value != null && !value.equals(false)) {
        fields.put(field, value);
      }
    }

    void putMoment(String field, @Nullable String text) {
      put(field, text != null && text.matches("\\d{1,18}") ? (Object) Long.valueOf(text) : text);
    }

    Duration finish() {
      put("minT", minT);
      put("sync", sync);
      return options.limit(fields);
    }

    Client.Answer post(Client client, String path) {
      return client.call(path, fields, options.format(), finish());
    }

    Client.Answer get(Client client, String path) {
      Duration timeout = finish();
      String query =
          fields.entrySet().stream()
              .map(field ->
                  escape(field.getKey()) + "=" + escape(Objects.toString(field.getValue(), "")))
              .collect(Collectors.joining("&"));
      return client.call(path + "?" + query, null, options.format(), timeout);
    }

    private static String escape(String text) {
      return URLEncoder.encode(text, StandardCharsets.UTF_8).replace("+", "%20");
    }

    Client.@Nullable Answer stream(Client client, String path) {
      client.stream(path, fields, options.format(), finish());
      return null;
    }

    static Object argument(String text) {
      return text.matches("(?s)[\\[{\"#].*|-?(0|[1-9]\\d*)(\\.\\d+)?|true|false")
          ? data(text)
          : text;
    }

    static Object data(String argument) {
      List<Object> values = DataFile.readArgument(argument);
      if (values.size() != 1) {
        throw VarveException.invalid(Coercion.describe(argument) + " is not one JSON or EDN value");
      }
      return values.getFirst();
    }
  }

  @Command(name = "pull", description = "Show an entity as it is now, or as it stood.")
  public static final class Pull extends Read {
    @Parameters(index = "0", paramLabel = "ENTITY", description = ENTITY)
    private String entity = "";

    @Parameters(
        index = "1",
        arity = "0..1",
        paramLabel = "PATTERN",
        description = "A pull pattern in JSON or EDN. Default: [*].")
    private @Nullable String pattern;

    @Option(names = "--with", paramLabel = "DATA", description = WITH)
    private @Nullable String with;

    @Option(names = "--as-of", paramLabel = "WHEN", description = MOMENT)
    private @Nullable String asOf;

    @Override
    Client.Answer ask(Client client) throws IOException {
      subject(entity);
      put("pattern", pattern == null ? null : data(pattern));
      fields.putIfAbsent("pattern", List.of("*"));
      put("with", with == null ? null : data(with));
      putMoment("asOf", asOf);
      return post(client, "/v1/pull");
    }
  }

  @Command(name = "history", description = "List who changed what in an entity, oldest first.")
  public static final class History extends Read {
    @Parameters(paramLabel = "ENTITY", description = ENTITY)
    private String entity = "";

    @Option(names = "--attribute", description = "Only this attribute.")
    private @Nullable String attribute;

    @Option(names = "--components", description = "Include the entity's components.")
    private boolean components;

    @Option(names = "--from", paramLabel = "WHEN", description = MOMENT)
    private @Nullable String from;

    @Option(names = "--as-of", paramLabel = "WHEN", description = MOMENT)
    private @Nullable String asOf;

    @Option(names = "--limit", paramLabel = "ROWS", description = "The most rows in a page.")
    private @Nullable Long limit;

    @Option(names = "--cursor", description = "The \"next\" of the page before.")
    private @Nullable String cursor;

    @Override
    Client.Answer ask(Client client) throws IOException {
      subject(entity);
      put("attribute", attribute);
      put("components", components);
      putMoment("from", from);
      putMoment("asOf", asOf);
      put("limit", limit);
      put("cursor", cursor);
      return post(client, "/v1/history");
    }
  }

  @Command(name = "diff", description = "Show the net change in an entity and its components.")
  public static final class Diff extends Read {
    @Parameters(paramLabel = "ENTITY", description = ENTITY)
    private String entity = "";

    @Option(names = "--from", paramLabel = "WHEN", description = MOMENT)
    private @Nullable String from;

    @Option(names = "--to", paramLabel = "WHEN", description = "Default: now.")
    private @Nullable String to;

    @Override
    Client.Answer ask(Client client) throws IOException {
      subject(entity);
      putMoment("from", from);
      putMoment("to", to);
      return post(client, "/v1/diff");
    }
  }

  @Command(name = "log", description = "List transactions, a page at a time.")
  public static final class Log extends Read {
    @Parameters(
        arity = "0..1",
        paramLabel = "FILE",
        description = "A .json or .edn file with the request.")
    private @Nullable String file;

    @Option(names = "--from", paramLabel = "WHEN", description = MOMENT)
    private @Nullable String from;

    @Option(names = "--to", paramLabel = "WHEN", description = "Default: now.")
    private @Nullable String to;

    @Option(names = "--limit", paramLabel = "N", description = "The most transactions in a page.")
    private @Nullable Long limit;

    @Option(names = "--all", description = "Print every page, one after another.")
    private boolean all;

    @Override
    Client.Answer ask(Client client) throws IOException {
      if (file != null) {
        fields.putAll(options.file(file).request());
      }
      putMoment("from", from);
      putMoment("to", to);
      put("limit", limit);
      while (true) {
        Client.Answer page = get(client, "/v1/log");
        Object reply = options.format().readEnvelope(page.body());
        Object next = Client.field(reply, "next");
        if (next == null) {
          return page;
        }
        // A restored database answers for its parent's past too, under its own identity.
        boolean hasEnd = fields.get("to") != null;
        if (!hasEnd) {
          put("db", Client.field(reply, "db"));
        }
        if (!all) {
          Console.note(
              "There is more: go on with --from %s%s%s, or use --all"
                  .formatted(
                      next,
                      hasEnd ? " --to " + Client.field(reply, "t") : "",
                      fields.get("db") == null ? "" : " --db " + fields.get("db")));
          return page;
        }
        Console.print(options.format(), page.body());
        put("from", next);
        put("to", Client.field(reply, "t"));
      }
    }
  }
}
