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
}
