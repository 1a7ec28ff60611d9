package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.server.Format;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Another program holds a stopped peer's port, and gives that peer's health. */
class StrangerTest {
  private static final Duration LIMIT = Duration.ofMinutes(1);
  private static final String TOKEN = "varve_secret";

  private final UUID database = UUID.randomUUID();
  private final List<String> heard = new CopyOnWriteArrayList<>();

  @Test
  void neitherACommandNorASearchOfTheReadLogsShowsItTheToken(@TempDir Path home)
      throws IOException {
    try (ServerSocket stranger = new ServerSocket(0, 8, InetAddress.getLoopbackAddress())) {
      Thread.ofPlatform().daemon().start(() -> pose(stranger));
      Address port = new Address("127.0.0.1", stranger.getLocalPort());
      List<Cluster.Node> nodes =
          List.of(
              new Cluster.Node(
                  "peer-2", Role.PEER, new Address("127.0.0.1", 1), port, false, false));
      ClusterDir dir = new ClusterDir(home);
      dir.newAuthority(nodes);
      Files.writeString(dir.adminToken(), TOKEN);
      Client client = new Client(dir, new Cluster(database, nodes), new Trust(dir));

      assertThatThrownBy(() -> client.call("/v1/transact", Map.of(), Format.JSON, LIMIT))
          .hasMessageContaining("no valid certificate");
      assertThat(
              new Survey(client, () -> nodes)
                  .peersBut("peer-1")
                  .ask(Map.of(), TOKEN, LIMIT)
                  .get("peer-2"))
          .failsWithin(LIMIT);
      assertThat(heard).hasSizeGreaterThan(2).noneMatch(request -> request.contains(TOKEN));
    }
  }

  private void pose(ServerSocket stranger) {
    String health = "{\"name\":\"peer-2\",\"db\":\"%s\"}".formatted(database);
    String reply =
        "HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: "
            + health.length()
            + "\r\n\r\n"
            + health;
    while (!stranger.isClosed()) {
      try (Socket caller = stranger.accept()) {
        byte[] request = new byte[1 << 16];
        int length = Math.max(0, caller.getInputStream().read(request));
        heard.add(new String(request, 0, length, StandardCharsets.ISO_8859_1));
        caller.getOutputStream().write(reply.getBytes(StandardCharsets.US_ASCII));
        caller.getInputStream().readAllBytes();
      } catch (IOException e) {
        heard.add(e.toString());
      }
    }
  }
}
