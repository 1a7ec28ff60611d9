package dev.varve.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.node.NodeConfig;
import dev.varve.peer.PeerConfig;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RevokedPeerTest {
  @Test
  @Timeout(120)
  void aRevokedPeerStopsReadingItsRelaysFile(@TempDir Path directory) throws Exception {
    try (TlsCluster cluster =
        new TlsCluster(directory, NodeConfig.embedded().withRelayCache(1 << 20))) {
      Connection writer = cluster.connect("writer", PeerConfig.defaults());
      Connection peer = cluster.connect("peer", PeerConfig.defaults());
      writeUntilShared(cluster, writer, 1);

      cluster.revoke("peer");
      writeUntilShared(cluster, writer, 0);

      long t = write(writer);
      double reads = cluster.figures("peer").getOrDefault("peer_shared_reads", 0.0);
      assertThat(peer.db().t()).isLessThan(t);
      assertThat(cluster.figures("peer")).containsEntry("peer_shared_reads", reads);
    }
  }

  private static void writeUntilShared(TlsCluster cluster, Connection writer, double wanted) {
    while (!cluster.figures("peer").getOrDefault("peer_shared", -1.0).equals(wanted)) {
      write(writer);
    }
  }

  private static long write(Connection writer) {
    return writer.transact("[{:db/doc \"x\"}]").t();
  }
}
