package dev.varve.cli;

import dev.varve.runtime.Cluster;
import dev.varve.server.Server;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;

/** Asks the listed nodes how they are doing. Those who want to know together share one round. */
final class Survey {
  private static final Duration SHARED_FOR = Duration.ofMillis(200);

  private final Client client;
  private final Supplier<List<Cluster.Node>> nodes;
  private List<Server.Sighting> last = List.of();
  private long lastNs = System.nanoTime() - SHARED_FOR.toNanos();

  Survey(Client client, Supplier<List<Cluster.Node>> nodes) {
    this.client = client;
    this.nodes = nodes;
  }

  synchronized List<Server.Sighting> take() {
    if (System.nanoTime() - lastNs >= SHARED_FOR.toNanos()) {
      last =
          client.health(nodes.get()).stream()
              .map(health ->
                  new Server.Sighting(
                      health.node(),
                      health.report(),
                      health.isUp() && !health.isFailing() ? null : health.problem()))
              .toList();
      lastNs = System.nanoTime();
    }
    return last;
  }
}
