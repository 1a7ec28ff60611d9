package dev.varve.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.server.auth.Access;
import dev.varve.server.auth.Authenticator;
import dev.varve.server.auth.Token;
import dev.varve.server.auth.TokenSource;
import dev.varve.server.format.Format;
import dev.varve.server.http.ServerConfig;
import dev.varve.server.readlog.ReadLog;
import dev.varve.server.readlog.ReadsCall;
import dev.varve.storage.access.AccessList;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** A peer's server on a free port, and a client for it. */
final class TestServer implements AutoCloseable {
  static final String SCHEMA =
      """
      {"data": [
        {"db/ident": "claim/number", "db/valueType": "string", "db/cardinality": "one", "db/unique": "identity"},
        {"db/ident": "claim/status", "db/valueType": "keyword", "db/cardinality": "one", "db/index": true},
        {"db/ident": "claim/notes", "db/valueType": "ref", "db/cardinality": "many", "db/isComponent": true},
        {"db/ident": "claim/count", "db/valueType": "long", "db/cardinality": "one"},
        {"db/ident": "claim/reserve", "db/valueType": "bigdec", "db/cardinality": "one"},
        {"db/ident": "claim/lost", "db/valueType": "instant", "db/cardinality": "one"},
        {"db/ident": "claim/id", "db/valueType": "uuid", "db/cardinality": "one", "db/unique": "value"},
        {"db/ident": "claim/photo", "db/valueType": "bytes", "db/cardinality": "one"},
        {"db/ident": "claim/risk", "db/valueType": "double", "db/cardinality": "one"},
        {"db/ident": "note/body", "db/valueType": "string", "db/cardinality": "one"}]}\
      """;

  record Answer(int status, String text) {
    /** Follows keys and list positions into a JSON reply. */
    Object at(Object... path) {
      Object value = Format.JSON.read(text.getBytes(StandardCharsets.UTF_8)).getFirst();
      for (Object step : path) {
        value =
            step instanceof Integer i ? ((List<?>) value).get(i) : ((Map<?, ?>) value).get(step);
      }
      return value;
    }

    /** Returns the status and the error code, such as {@code 400 invalid}. */
    String outcome() {
      return status == 200 ? "200" : status + " " + at("error", "code");
    }

    List<Object> column(String field) {
      return ((List<?>) at("result"))
          .stream().<Object>map(row -> ((Map<?, ?>) row).get(field)).toList();
    }
  }

  volatile AccessList access = AccessList.EMPTY;
  private volatile TokenSource tokens = TokenSource.of(access);
  volatile Duration clockAhead = Duration.ZERO;

  /** No token is accepted until this is done, which is a moment after it is asked for. */
  volatile CompletableFuture<Unit> renewal = Unit.done();

  final Authenticator authenticator =
      new Authenticator(
          new TokenSource() {
            @Override
            public List<Token> get() {
              if (!renewal.isDone()) {
                throw new VarveException(ErrorCode.UNAVAILABLE, "the tokens are too old");
              }
              return tokens.get();
            }

            @Override
            public CompletableFuture<Unit> renewal() {
              return renewal.completeOnTimeout(Unit.UNIT, 100, TimeUnit.MILLISECONDS);
            }

            @Override
            public boolean isRevoked(String hash) {
              return tokens.isRevoked(hash);
            }
          },
          () -> Instant.now().plus(clockAhead));
  volatile Map<String, CompletableFuture<Map<?, ?>>> others = Map.of();
  final ReadLog readLog;
  final Server server;
  String token;
  private final HttpClient client =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  TestServer(Path dir, Connection connection, ServerConfig config) {
    token = addToken("tester", Access.WRITE);
    Metrics metrics = new Metrics();
    readLog = new ReadLog(dir.resolve("reads"), "peer-1", 1 << 20, metrics);
    server =
        Server.start(
            new Server.Node(
                "peer-1",
                Role.PEER,
                UUID.randomUUID(),
                metrics,
                TestServer::survey,
                () -> new byte[0]),
            new Address("127.0.0.1", 0),
            () -> null,
            authenticator,
            new ReadsCall(readLog, (_, _, _) -> others),
            config);
    if (connection != null) {
      server.serve(connection);
    }
  }

  /** Returns the new token's secret. */
  String addToken(String name, Access role) {
    String secret = Token.newSecret();
    add(Token.of(name, role, secret));
    return secret;
  }

  void add(Token line) {
    change(access.merge(new AccessList(List.of(line.line()), List.of(), List.of())));
  }

  void revoke(Token line) {
    change(access.merge(new AccessList(List.of(), List.of(line.line()), List.of())));
  }

  void change(AccessList list) {
    access = list;
    tokens = TokenSource.of(list);
  }

  private static List<Server.Sighting> survey() {
    Address nowhere = new Address("127.0.0.1", 0);
    return List.of(
        new Server.Sighting(
            new Cluster.Node("transactor-1", Role.TRANSACTOR, nowhere, nowhere, false, false),
            Map.of("t", 7L, "active", true),
            null),
        new Server.Sighting(
            new Cluster.Node("relay-1", Role.RELAY, nowhere, nowhere, false, false),
            Map.of(),
            "no reply"));
  }

  /** Posts JSON that is written with single quotes. */
  Answer post(String call, String body, String... headers) {
    return send(
        "POST", "/v1/" + call, body.replace('\'', '"').getBytes(StandardCharsets.UTF_8), headers);
  }

  /** Returns the same request as {@link #post}, as it goes over the wire. */
  String request(String call, String body) {
    return "POST /v1/%s HTTP/1.1\r\nAuthorization: Bearer %s\r\nContent-Length: %d\r\n\r\n%s"
        .formatted(call, token, body.length(), body.replace('\'', '"'));
  }

  Answer ok(String call, String body, String... headers) {
    Answer answer = post(call, body, headers);
    assertThat(answer.status()).as(answer.text()).isEqualTo(200);
    return answer;
  }

  Answer get(String path, String... headers) {
    return send("GET", path, new byte[0], headers);
  }

  Answer send(String method, String path, byte[] body, String... headers) {
    HttpRequest.Builder request =
        HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + server.port() + path))
            .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
            .header("Authorization", "Bearer " + token);
    for (int i = 0; i < headers.length; i += 2) {
      request.setHeader(headers[i], headers[i + 1]);
    }
    HttpResponse<String> response =
        client.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString()).join();
    return new Answer(response.statusCode(), response.body());
  }

  static Object json(String text) {
    return new Answer(200, text.replace('\'', '"')).at();
  }

  @Override
  public void close() {
    client.shutdownNow();
    server.close();
    readLog.close();
  }
}
