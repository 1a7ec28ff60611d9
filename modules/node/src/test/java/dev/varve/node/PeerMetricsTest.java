package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PeerMetricsTest {
  @Test
  void anApplicationGetsItsPeersMetricsUnderPrometheussNames(@TempDir Path dir) {
    try (Connection connection = Embedded.open(dir)) {
      connection.db(Basis.NEWEST.atLeast(connection.transact(List.of()).t()));
      assertThat(connection.metrics()).containsEntry("varve_t", 1.0);
      assertThat(connection.metrics().keySet())
          .anyMatch(name -> name.endsWith("_total"))
          .allMatch(name -> connection.metricsText().contains("\n" + name + " "));
    }
  }

  @Test
  void itsReadsAndCommitsAreTimed(@TempDir Path dir) {
    try (Connection connection = Embedded.open(dir)) {
      connection.transact(List.of());
      connection.db().pull("[:db/ident]", ":db/doc");
      connection.db().query("[:find ?e :where [?e :db/ident :db/doc]]");
      assertThat(connection.metricsText())
          .contains("varve_peer_read_seconds_count 2\n", "varve_peer_commit_seconds_count 1\n");
    }
  }
}
