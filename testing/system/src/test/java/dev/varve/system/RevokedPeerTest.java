package dev.varve.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.model.VarveException;
import dev.varve.node.NodeConfig;
import dev.varve.peer.PeerConfig;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RevokedPeerTest {
  @Test
  @Timeout(120)
  void aRevokedPeerGetsNoNewerFactOverItsOpenConnections(@TempDir Path directory) {
    try (TlsCluster cluster =
        new TlsCluster(directory, NodeConfig.embedded().withRelayCache(1 << 20))) {
      Connection writer = cluster.connect("writer", PeerConfig.defaults());
      Connection peer = cluster.connect("peer", PeerConfig.defaults());
      long before = writer.transact("[{:db/ident :x/y :db/doc \"before\"}]").t();
      assertThat(doc(peer, Basis.NEWEST.atLeast(before))).contains("before");

      cluster.revoke("peer");
      long after = writer.transact("[{:db/ident :x/y :db/doc \"after\"}]").t();

      Basis later = Basis.NEWEST.atLeast(after);
      assertThat(doc(writer, later.within(Duration.ofMinutes(1)))).contains("after");
      assertThatThrownBy(() -> doc(peer, later)).isInstanceOf(VarveException.class);
      assertThat(peer.db().t()).isLessThan(after);
    }
  }

  private static String doc(Connection connection, Basis basis) {
    return String.valueOf(connection.db(basis).pull("[:db/doc]", ":x/y"));
  }
}
