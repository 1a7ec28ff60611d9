package dev.varve.cli.client;

import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.output.Console;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.Keyword;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Network;
import dev.varve.runtime.Role;
import dev.varve.server.Server;
import dev.varve.server.auth.WriteRole;
import dev.varve.server.format.Format;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.net.HttpURLConnection;
import java.net.Proxy;
import java.net.SocketTimeoutException;
import java.net.URI;
import java.nio.file.Files;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.HostnameVerifier;
import javax.net.ssl.HttpsURLConnection;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLPeerUnverifiedException;
import org.jspecify.annotations.Nullable;

/** Calls a cluster's nodes over HTTP, with its admin token or the one in {@code VARVE_TOKEN}. */
public final class Client {
  public static final Comparator<Health> BY_T =
      Comparator.comparingLong(node -> Objects.requireNonNullElse(node.number("t"), -1L));

  private static final Duration HEALTH_PATIENCE = Duration.ofSeconds(2);
  private static final Duration REPLY_MARGIN = Duration.ofSeconds(10);

  /** A peer on loopback may have credentials that name no host. Its name is still checked. */
  private static final HostnameVerifier ANY_HOST = (_, _) -> true;

  /**
   * What a node said of itself.
   *
   * @param refusal the error that it answered with: not-ready while it starts
   * @param report empty unless it is up, which a storage node with a failing disk still is
   */
  public record Health(
      Cluster.Node node, @Nullable ErrorCode refusal, Map<?, ?> report, String problem) {
    public boolean answered() {
      return isUp() || refusal != null;
    }

    /** Tells whether it has started, and says that something is wrong. */
    public boolean isFailing() {
      return refusal == ErrorCode.UNAVAILABLE;
    }

    public boolean isUp() {
      return !report.isEmpty();
    }

    public boolean is(String flag) {
      return Objects.equals(report.get(flag), true);
    }

    /** Tells whether this is a member of the log group that does not count toward a commit. */
    public boolean isAside() {
      return is("member") && !is("voting");
    }

    public @Nullable Long number(String name) {
      return (Long) report.get(name);
    }
  }

  /** A reply, as it came. */
  public record Answer(Format format, byte[] body) {
    public @Nullable Object field(String name) {
      return Client.field(format.read(body).getFirst(), name);
    }

    void throwIfRoleIsLacking() {
      if (WriteRole.REASON.equals(Client.field(field("error"), "reason"))) {
        throwIfError();
      }
    }

    void throwIfError() {
      Object error = field("error");
      String message = String.valueOf(Client.field(error, "message"));
      for (ConflictException.Reason reason : ConflictException.Reason.values()) {
        if (reason.label().equals(Client.field(error, "reason"))) {
          throw new ConflictException(
              message,
              new ConflictException.Detail(
                  reason,
                  List.of(),
                  Client.field(error, "expected"),
                  Client.field(error, "actual")),
              Client.field(error, "minAgeMicros") instanceof Long least
                  ? new ConflictException.Age(least, (Long) Client.field(error, "maxAgeMicros"))
                  : null);
        }
      }
      for (ErrorCode code : ErrorCode.values()) {
        if (code.label().equals(Client.field(error, "code"))) {
          throw new VarveException(code, message);
        }
      }
    }
  }

  /** Nothing was sent, since the other end did not show that it is the peer that was meant. */
  private static final class Unproved extends IOException {
    private static final long serialVersionUID = 1;

    Unproved(SSLException cause) {
      super("it showed no valid certificate of this cluster (" + cause.getMessage() + ")", cause);
    }
  }

  /** Takes the body of a successful reply. */
  private interface Reader {
    byte[] read(InputStream in) throws IOException;
  }

  private final ClusterDir dir;
  private final Cluster cluster;
  private final Set<Cluster.Node> seenUp = ConcurrentHashMap.newKeySet();
  public final Trust trust;
  private Cluster.@Nullable Node peer;

  public Client(ClusterDir dir) {
    this(dir, dir.cluster(), new Trust(dir));
  }

  public Client(ClusterDir dir, Cluster cluster, Trust trust) {
    this.dir = dir;
    this.cluster = cluster;
    this.trust = trust;
  }

  /** Returns a field of an object that was read from JSON or EDN. */
  public static @Nullable Object field(@Nullable Object object, String name) {
    return object instanceof Map<?, ?> map
        ? map.get(map.containsKey(name) ? name : new Keyword(name))
        : null;
  }

  /** Returns the writing transactor. One that has just been deposed may still claim to be it. */
  public static @Nullable Health writer(List<Health> nodes) {
    return nodes.stream().filter(node -> node.is("active")).max(BY_T).orElse(null);
  }

  public Health health(Cluster.Node node) {
    try {
      Map<?, ?> report =
          (Map<?, ?>) Format.JSON.read(get(node, "/health", HEALTH_PATIENCE).body()).getFirst();
      if (!node.name().equals(report.get("name"))
          || !cluster.database().toString().equals(report.get("db"))) {
        return new Health(node, null, Map.of(), "another program has the port of " + node.name());
      }
      return field(report.get("error"), "message") instanceof String trouble
          ? new Health(node, ErrorCode.UNAVAILABLE, report, trouble)
          : new Health(node, null, report, node.name() + " is up");
    } catch (VarveException e) {
      boolean own = e.code() == ErrorCode.NOT_READY || e.code() == ErrorCode.UNAVAILABLE;
      return new Health(node, own ? e.code() : null, Map.of(), e.getMessage());
    } catch (IOException | ClassCastException | NoSuchElementException e) {
      return new Health(node, null, Map.of(), silence(node, e));
    }
  }

  /** Asks all the nodes at once. */
  public List<Health> health(List<Cluster.Node> nodes) {
    return nodes.stream()
        .map(node -> CompletableFuture.supplyAsync(() -> health(node), Thread::startVirtualThread))
        .toList()
        .stream()
        .map(CompletableFuture::join)
        .toList();
  }

  /** Says why one of the nodes has not been seen up yet, or returns null. */
  public @Nullable String firstUnhealthy(List<Cluster.Node> nodes) {
    for (Cluster.Node node : nodes) {
      if (!seenUp.contains(node)) {
        Health health = health(node);
        if (!health.isUp()) {
          return health.problem();
        }
        seenUp.add(node);
      }
    }
    return null;
  }

  /** Says why some peer cannot get a confirmation from a writer, or returns null. */
  public @Nullable String whyNoWrites() {
    for (Cluster.Node node : cluster.nodes(Role.PEER)) {
      try {
        get(node, "/v1/log?sync=true&timeoutMs=1000&to=0", REPLY_MARGIN);
      } catch (VarveException e) {
        if (e.code() == ErrorCode.UNAUTHORIZED && System.getenv("VARVE_TOKEN") != null) {
          throw e;
        }
        return node.name() + " reaches no writer: " + e.getMessage();
      } catch (IOException e) {
        return silence(node, e);
      }
    }
    return null;
  }

  /**
   * Makes a call on a peer that is up, and on the next if that one fails without a verdict. A write
   * must therefore have a key.
   *
   * @param body the request's fields, or null for a GET
   * @param timeout the request's own limit
   */
  public Answer call(String path, @Nullable Map<String, ?> body, Format reply, Duration timeout) {
    return call(path, body, reply, timeout, InputStream::readAllBytes, () -> false);
  }

  /** Prints a streamed reply as it arrives. Once it has begun, no other peer is tried. */
  public void stream(String path, Map<String, ?> body, Format reply, Duration timeout) {
    stream(path, body, reply, timeout, in -> new LinePrinter(reply, System.out).print(in));
  }

  public void stream(
      String path,
      Map<String, ?> body,
      Format reply,
      Duration timeout,
      Consumer<InputStream> printer) {
    AtomicBoolean begun = new AtomicBoolean();
    call(
        path,
        body,
        reply,
        // A query has its time limit, and then so have the pulls of its first rows.
        timeout.multipliedBy(2),
        in -> {
          begun.set(true);
          printer.accept(in);
          return new byte[0];
        },
        begun::get);
  }

  /** Once the reader has passed on part of a reply, a failure is final. */
  private Answer call(
      String path,
      @Nullable Map<String, ?> body,
      Format reply,
      Duration timeout,
      Reader reader,
      BooleanSupplier passedOn) {
    List<String> problems = new ArrayList<>();
    boolean sent = false;
    List<Cluster.Node> peers = new ArrayList<>(cluster.nodes(Role.PEER));
    if (peer != null) {
      Collections.rotate(peers, -peers.indexOf(peer));
    }
    int listed = peers.size();
    for (int i = 0; i < peers.size(); i++) {
      Cluster.Node node = peers.get(i);
      if (i >= listed) {
        Console.note(node.name() + " may answer from old data, but no peer is current.");
      } else if (!node.equals(peer)) {
        Health health = health(node);
        if (health.isFailing()) {
          peers.add(node); // It is tried last, as reads go on while the log has no majority.
        }
        if (!health.isUp()) {
          problems.add(health.problem());
          continue;
        }
      }
      try {
        Answer answer =
            send(node, path, body, this::token, reply, timeout.plus(REPLY_MARGIN), reader);
        peer = node;
        return answer;
      } catch (Unproved e) {
        problems.add(silence(node, e));
      } catch (IOException e) {
        if (passedOn.getAsBoolean()) {
          throw new VarveException(ErrorCode.UNAVAILABLE, silence(node, e), e);
        }
        if (!sent && !(e instanceof SocketTimeoutException)) {
          peer = null;
          i--; // Only the connection may have broken, so this peer gets one more try if it is up.
        } else {
          problems.add(silence(node, e));
        }
        sent = true;
      } catch (VarveException e) {
        boolean refused =
            EnumSet.of(ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED, ErrorCode.NOT_READY)
                .contains(e.code());
        boolean stopping = e.getMessage().startsWith("this peer is stopping");
        if (!((sent || stopping) && refused) || passedOn.getAsBoolean()) {
          throw e;
        }
        problems.add(e.getMessage());
      }
    }
    throw new VarveException(
        sent ? ErrorCode.UNKNOWN_OUTCOME : ErrorCode.UNAVAILABLE,
        "no peer of %s answered (%s). \"varve up\" starts them"
            .formatted(
                dir.root(), peers.isEmpty() ? "none is listed" : String.join("; ", problems)));
  }

  /** Makes a call on one node, with a token of the caller's. */
  public Answer post(
      Cluster.Node node, String path, Map<String, ?> body, String token, Duration patience) {
    try {
      return send(node, path, body, () -> token, Format.JSON, patience, InputStream::readAllBytes);
    } catch (IOException e) {
      throw new VarveException(ErrorCode.UNAVAILABLE, silence(node, e), e);
    }
  }

  private Answer get(Cluster.Node node, String path, Duration patience) throws IOException {
    return send(node, path, null, this::token, Format.JSON, patience, InputStream::readAllBytes);
  }

  /** The body goes as EDN, which keeps apart every kind of value that either format can hold. */
  private Answer send(
      Cluster.Node node,
      String path,
      @Nullable Map<String, ?> body,
      Supplier<String> token,
      Format reply,
      Duration patience,
      Reader reader)
      throws IOException {
    boolean withToken = path.startsWith("/v1/");
    // Any program may listen on a stopped peer's port, so a peer proves itself first.
    boolean proveOnLoopback = withToken && Server.isLoopback(node.http());
    String url = proveOnLoopback ? "https://" + node.http() : Server.url(node.http());
    HttpURLConnection http =
        (HttpURLConnection) URI.create(url + path).toURL().openConnection(Proxy.NO_PROXY);
    if (http instanceof HttpsURLConnection https) {
      https.setSSLSocketFactory(trust.sockets());
      if (proveOnLoopback) {
        https.setHostnameVerifier(ANY_HOST);
      }
    }
    http.setInstanceFollowRedirects(false);
    http.setConnectTimeout((int) HEALTH_PATIENCE.toMillis());
    http.setReadTimeout((int) Math.min(Integer.MAX_VALUE, patience.toMillis()));
    http.setRequestProperty("Accept", reply.mediaType());
    if (withToken) {
      http.setRequestProperty("Authorization", "Bearer " + token.get());
    }
    byte[] bytes = body == null ? null : Format.EDN.encode(body);
    if (bytes != null) {
      http.setDoOutput(true);
      http.setRequestProperty("Content-Type", Format.EDN.mediaType());
      // A buffered body would be sent again unseen if the connection broke before the reply.
      http.setFixedLengthStreamingMode(bytes.length);
    }
    try {
      http.connect();
      if (withToken) {
        requireHolder((HttpsURLConnection) http, node);
      }
    } catch (SSLException e) {
      throw new Unproved(e);
    }
    if (bytes != null) {
      try (OutputStream out = http.getOutputStream()) {
        out.write(bytes);
      }
    }
    boolean ok = http.getResponseCode() == HttpURLConnection.HTTP_OK;
    // The JDK takes a head that breaks off for that of an empty body.
    if (ok
        && http.getContentLengthLong() < 0
        && !"chunked".equalsIgnoreCase(http.getHeaderField("Transfer-Encoding"))) {
      http.disconnect();
      throw new IOException("its reply broke off");
    }
    try (InputStream in = ok ? http.getInputStream() : http.getErrorStream()) {
      if (ok) {
        return new Answer(reply, reader.read(in));
      }
      if (http.getResponseCode() == HttpURLConnection.HTTP_UNAUTHORIZED) {
        if (in != null && reply.mediaType().equals(http.getContentType())) {
          new Answer(reply, in.readAllBytes()).throwIfRoleIsLacking();
        } else if (body != null && path.startsWith("/v1/transact")) {
          throwIfReader(node, token, patience);
        }
        throw new VarveException(
            ErrorCode.UNAUTHORIZED,
            "%s does not know the token in %s, or it has been revoked. \"varve token add\" makes one to put there"
                .formatted(
                    node.name(),
                    System.getenv("VARVE_TOKEN") != null ? "VARVE_TOKEN" : dir.adminToken()));
      }
      if (in != null && reply.mediaType().equals(http.getContentType())) {
        Answer answer = new Answer(reply, in.readAllBytes());
        if (Objects.equals(answer.field("status"), "failing")) {
          return answer; // It is from /health, and has the node's figures.
        }
        answer.throwIfError();
      }
      throw new IOException("HTTP status " + http.getResponseCode());
    }
  }

  /** The JDK drops the body of a 401 to a streamed request, so its reason takes another call. */
  private void throwIfReader(Cluster.Node node, Supplier<String> token, Duration patience) {
    Answer who;
    try {
      who = send(node, "/v1/token", null, token, Format.JSON, patience, InputStream::readAllBytes);
    } catch (IOException e) {
      throw new VarveException(
          ErrorCode.UNAUTHORIZED, "the token was refused, and now " + silence(node, e), e);
    } catch (VarveException e) {
      throw WriteRole.unsettled(e);
    }
    if (Objects.equals(who.field("role"), "read")) {
      throw new VarveException(
          ErrorCode.UNAUTHORIZED,
          "the token of " + who.field("name") + " has the role read, and this call needs write");
    }
  }

  private static void requireHolder(HttpsURLConnection https, Cluster.Node node)
      throws SSLException {
    Network.Caller holder = Credentials.holder((X509Certificate) https.getServerCertificates()[0]);
    if (holder.role() != node.role() || !holder.name().equals(node.name())) {
      https.disconnect();
      throw new SSLPeerUnverifiedException(
          "it holds that of %s, and not that of %s".formatted(holder.name(), node.name()));
    }
  }

  private String token() {
    String token = System.getenv("VARVE_TOKEN");
    try {
      return (token != null ? token : Files.readString(dir.adminToken())).strip();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static String silence(Cluster.Node node, Exception e) {
    return node.name() + " at " + node.http() + " does not answer: " + e.getMessage();
  }
}
