package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpHandler;
import com.sun.net.httpserver.HttpServer;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.server.Format;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Calls on peers that fail at chosen points. */
class ClientTest {
  private static final Duration LIMIT = Duration.ofMinutes(1);
  private static final String ROW = "[1]\n";

  @TempDir Path home;

  private final List<HttpServer> servers = new ArrayList<>();

  @AfterEach
  void stop() {
    servers.forEach(server -> server.stop(0));
  }

  @Test
  void aStreamThatHasBegunIsNotStartedAgainOnAnotherPeer() throws IOException {
    Client client =
        client(
            HttpExchange::close,
            call -> reply(call, 200, ROW),
            call -> reply(call, 200, ROW + "{\"end\":{}}\n"));
    ByteArrayOutputStream printed = new ByteArrayOutputStream();
    LinePrinter printer =
        new LinePrinter(Format.JSON, new PrintStream(printed, true, StandardCharsets.UTF_8));
    assertThatThrownBy(
            () -> client.stream("/v1/query", Map.of(), Format.JSON, LIMIT, printer::print))
        .hasMessageContaining("incomplete");
    assertThat(printed.toString(StandardCharsets.UTF_8)).isEqualTo(ROW);
  }

  @Test
  void aWriteWhoseReplyIsLostIsNotSentAgainUnseen() throws IOException {
    AtomicInteger calls = new AtomicInteger();
    Client client =
        client(call -> {
          if (calls.getAndIncrement() == 0) {
            call.close();
          } else {
            reply(call, 503, "{\"error\":{\"code\":\"unavailable\",\"message\":\"no writer\"}}");
          }
        });
    assertThatThrownBy(() -> client.call("/v1/transact", Map.of(), Format.JSON, LIMIT))
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNKNOWN_OUTCOME));
  }

  @Test
  void aCallThatAStoppingPeerHandsBackGoesToTheNext() throws IOException {
    String stopping =
        "{\"error\":{\"code\":\"unavailable\",\"message\":\"this peer is stopping: ask another\"}}";
    Client client =
        client(call -> reply(call, 503, stopping), call -> reply(call, 200, "{\"t\":7}"));
    assertThat(client.call("/v1/query", Map.of(), Format.JSON, LIMIT).field("t")).isEqualTo(7L);
  }

  @Test
  void aWriteWithAnUnknownTokenSaysSo() throws IOException {
    Client client = client(call -> reply(call, 401, "{}"));
    assertThatThrownBy(() -> client.call("/v1/transact", Map.of(), Format.JSON, LIMIT))
        .hasMessageContaining("does not know the token");
  }

  @Test
  void aPeerThatKnowsNoAttemptsDoesNotHideWhyItRefused() throws IOException {
    AtomicInteger calls = new AtomicInteger();
    String unknown = "unknown field \\\"attempt\\\": /v1/transact takes data, key";
    Client client =
        client(call -> {
          String message = calls.getAndIncrement() == 0 ? "bad value" : unknown;
          reply(call, 400, "{\"error\":{\"code\":\"invalid\",\"message\":\"" + message + "\"}}");
        });
    assertThatThrownBy(() -> Transact.send(client, new HashMap<>(), Format.JSON, LIMIT, false))
        .hasMessage("bad value");
  }

  private Client client(HttpHandler... peers) throws IOException {
    UUID database = UUID.randomUUID();
    List<Cluster.Node> nodes = new ArrayList<>();
    for (HttpHandler peer : peers) {
      String name = Layout.nextName(nodes, Role.PEER);
      HttpServer server =
          HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
      servers.add(server);
      String health = "{\"name\":\"%s\",\"db\":\"%s\"}".formatted(name, database);
      server.createContext("/health", call -> reply(call, 200, health));
      server.createContext(
          "/v1",
          call -> {
            call.getRequestBody().readAllBytes();
            peer.handle(call);
          });
      server.start();
      Address http = new Address("127.0.0.1", server.getAddress().getPort());
      nodes.add(
          new Cluster.Node(
              name, Role.PEER, new Address("127.0.0.1", servers.size()), http, false, false));
    }
    ClusterDir dir = new ClusterDir(home);
    Files.writeString(dir.adminToken(), "varve_test");
    return new Client(dir, new Cluster(database, nodes), new Trust(dir));
  }

  private static void reply(HttpExchange call, int status, String body) throws IOException {
    try (call) {
      byte[] bytes = body.getBytes(StandardCharsets.UTF_8);
      call.getResponseHeaders().add("Content-Type", Format.JSON.mediaType());
      call.sendResponseHeaders(status, bytes.length);
      call.getResponseBody().write(bytes);
    }
  }
}
