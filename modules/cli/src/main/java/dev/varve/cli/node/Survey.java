package dev.varve.cli.node;

import dev.varve.cli.client.Client;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.server.Server;
import dev.varve.server.format.Format;
import dev.varve.server.readlog.ReadsCall;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Asks the listed nodes how they are doing. Those who want to know together share one round. */
public final class Survey {
  private static final Duration SHARED_FOR = Duration.ofMillis(200);

  private final Client client;
  private final Supplier<List<Cluster.Node>> nodes;
  private List<Server.Sighting> last = List.of();
  private long lastNs = System.nanoTime() - SHARED_FOR.toNanos();

  public Survey(Client client, Supplier<List<Cluster.Node>> nodes) {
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

  /** Returns the way to the read logs of the listed peers, but for one. */
  public ReadsCall.Others peersBut(String self) {
    return (body, token, limit) -> {
      Map<String, CompletableFuture<Map<?, ?>>> replies = new LinkedHashMap<>();
      for (Cluster.Node node : nodes.get()) {
        if (node.role() == Role.PEER && !node.name().equals(self)) {
          Supplier<Map<?, ?>> call =
              () -> {
                byte[] reply = client.post(node, ReadsCall.PATH, body, token, limit).body();
                return (Map<?, ?>) Format.JSON.read(reply).getFirst();
              };
          replies.put(node.name(), CompletableFuture.supplyAsync(call, Thread::startVirtualThread));
        }
      }
      return replies;
    };
  }
}
