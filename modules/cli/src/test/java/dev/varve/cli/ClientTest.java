package dev.varve.cli;

import static dev.varve.cli.MockPeer.reply;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.cli.client.Client;
import dev.varve.cli.client.LinePrinter;
import dev.varve.cli.client.Trust;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.Layout;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.server.format.Format;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Calls on peers that fail at chosen points. */
class ClientTest {
  private static final Duration LIMIT = Duration.ofMinutes(1);
  private static final String ROW = "[1]\n";

  @TempDir Path home;

  private final List<MockPeer> servers = new ArrayList<>();

  @AfterEach
  void stop() throws IOException {
    for (MockPeer server : servers) {
      server.close();
    }
  }

  @Test
  void aStreamThatHasBegunIsNotStartedAgainOnAnotherPeer() throws IOException {
    Client client =
        client(() -> "", () -> reply(200, ROW), () -> reply(200, ROW + "{\"end\":{}}\n"));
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
        client(() -> {
          if (calls.getAndIncrement() == 0) {
            return "";
          } else {
            return reply(503, "{\"error\":{\"code\":\"unavailable\",\"message\":\"no writer\"}}");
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
    Client client = client(() -> reply(503, stopping), () -> reply(200, "{\"t\":7}"));
    assertThat(client.call("/v1/query", Map.of(), Format.JSON, LIMIT).field("t")).isEqualTo(7L);
  }

  @Test
  void aWriteWithAReadTokenNamesItsRole() throws IOException {
    AtomicInteger calls = new AtomicInteger();
    String token = "{\"name\":\"ann\",\"role\":\"read\"}";
    List<String> replies = List.of(reply(401, "{}"), reply(200, token));
    Client client = client(() -> replies.get(calls.getAndIncrement()));
    assertThatThrownBy(() -> client.call("/v1/transact", Map.of(), Format.JSON, LIMIT))
        .hasMessageContaining("has the role read")
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.UNAUTHORIZED));
  }

  @Test
  void aWriteWithAnUnknownTokenSaysSo() throws IOException {
    Client client = client(() -> reply(401, "{}"));
    assertThatThrownBy(() -> client.call("/v1/transact", Map.of(), Format.JSON, LIMIT))
        .hasMessageContaining("does not know the token");
  }

  @SafeVarargs
  private Client client(Supplier<String>... peers) throws IOException {
    UUID database = UUID.randomUUID();
    ClusterDir dir = new ClusterDir(home);
    List<Cluster.Node> nodes = new ArrayList<>();
    for (Supplier<String> replies : peers) {
      String name = Layout.nextName(nodes, Role.PEER);
      MockPeer peer = new MockPeer(name, database, dir.credentials(name), replies);
      servers.add(peer);
      nodes.add(peer.node());
    }
    dir.newAuthority(nodes);
    Files.writeString(dir.adminToken(), "varve_test");
    return new Client(dir, new Cluster(database, nodes), new Trust(dir));
  }
}
