package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.linux.DirectoryDisk;
import dev.varve.model.TxResult;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.LocalNetwork;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class RestoredImportTest {
  @Test
  void anEmbeddedDatabaseIsLiveThoughItsBackupWasImporting(@TempDir Path dir) throws Exception {
    createImporting(dir.resolve("parent"));
    Fixture.backUp(dir.resolve("parent"), dir.resolve("backup"));
    Embedded.restore(dir.resolve("backup"), dir.resolve("db"));
    InstantSource early = InstantSource.fixed(Instant.parse("2020-01-01T00:00:00Z"));
    assertThatThrownBy(() -> Embedded.open(dir.resolve("db"), early))
        .hasMessageContaining("a clock that is not behind its restore");
    for (long t = 1; t <= 2; t++) {
      try (Connection varve = Fixture.openByName(dir.resolve("db"))) {
        Instant before = Instant.now();
        TxResult saved = varve.transact("[{:db/doc \"today\"}]");
        assertThat(saved.instant()).isAfter(before.minus(Duration.ofHours(1)));
        assertThat(varve.db(Basis.NEWEST.asOf(saved.instant())).t()).isEqualTo(t);
      }
    }
  }

  private static void createImporting(Path database) throws Exception {
    Path file = Files.createDirectory(database).resolve(Embedded.CLUSTER_FILE);
    Files.copy(Fixture.ALL.resolve("01/database").resolve(Embedded.CLUSTER_FILE), file);
    Cluster cluster = ClusterFile.read(file);
    Cluster.Node node = cluster.nodes(Role.STORAGE).getFirst();
    LocalNetwork network = new LocalNetwork();
    try (Host storage =
            network.host(
                node.name(), node.role(), node.address(), DirectoryDisk.forWriting(database));
        Host admin = network.host("admin", Role.ADMIN, new Address("admin", 0), null);
        var _ = Nodes.start(storage, cluster, Role.STORAGE, NodeConfig.embedded())) {
      Nodes.create(admin, cluster, true);
    }
  }
}
