package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.cli.client.Client;
import dev.varve.cli.client.Trust;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.node.Survey;
import dev.varve.runtime.Cluster;
import dev.varve.server.format.Format;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Another program holds a stopped peer's port, and gives that peer's health. */
class StrangerTest {
  private static final Duration LIMIT = Duration.ofMinutes(1);
  private static final String TOKEN = "varve_secret";

  private final UUID database = UUID.randomUUID();

  @ParameterizedTest
  @CsvSource({
    "other/credentials/peer-2.pem, true, no valid certificate",
    "credentials/peer.pem, true, 'it holds that of peer, and not that of peer-2'",
    "credentials/peer-2.pem, false, authority.crt"
  })
  void neitherACommandNorASearchOfTheReadLogsShowsItTheToken(
      String pem, boolean knowsAuthority, String refusal, @TempDir Path home) throws IOException {
    try (MockPeer stranger = new MockPeer("peer-2", database, home.resolve(pem), () -> "")) {
      List<Cluster.Node> nodes = List.of(stranger.node());
      ClusterDir dir = new ClusterDir(home);
      dir.newAuthority(nodes);
      new ClusterDir(home.resolve("other")).newAuthority(nodes);
      if (!knowsAuthority) {
        Files.delete(dir.authorityCertificate());
      }
      Files.writeString(dir.adminToken(), TOKEN);
      Client client = new Client(dir, new Cluster(database, nodes), new Trust(dir));

      assertThatThrownBy(() -> client.call("/v1/transact", Map.of(), Format.JSON, LIMIT))
          .hasMessageContaining(refusal);
      assertThat(
              new Survey(client, () -> nodes)
                  .peersBut("peer-1")
                  .ask(Map.of(), TOKEN, LIMIT)
                  .get("peer-2"))
          .failsWithin(LIMIT);
      assertThat(stranger.heard).isNotEmpty().noneMatch(request -> request.contains(TOKEN));
    }
  }
}
