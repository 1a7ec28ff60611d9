package dev.varve.server;

import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Asks the listed nodes how they are doing, over the cluster's own connections. Nothing is sent
 * until someone wants to know, and those who ask together share one round of calls.
 */
public final class Survey {
  private static final Duration PATIENCE = Duration.ofSeconds(1);
  private static final Duration SHARED_FOR = Duration.ofMillis(200);
  private static final Rpc<Unit, Figures> FIGURES =
      Rpc.open("node.figures", Unit.class, Figures.class);

  /**
   * What one node said.
   *
   * @param problem why it said nothing, or null
   */
  public record Sighting(Cluster.Node node, Map<String, Long> gauges, @Nullable String problem) {}

  /** A node's answer. */
  public record Figures(Map<String, Long> gauges) {}

  private record Round(long startNs, List<CompletableFuture<Sighting>> sightings) {}

  private final Host host;
  private final Supplier<List<Cluster.Node>> nodes;
  private @Nullable Round last;

  /** Starts answering other nodes' surveys. */
  public static Survey start(Host host, Supplier<List<Cluster.Node>> nodes) {
    host.network()
        .serve(
            FIGURES,
            (_, _) ->
                CompletableFuture.completedFuture(
                    new Figures(Figure.read(host.metrics()))));
    return new Survey(host, nodes);
  }

  private Survey(Host host, Supplier<List<Cluster.Node>> nodes) {
    this.host = host;
    this.nodes = nodes;
  }

  /** Blocks for up to a second. */
  public List<Sighting> take() {
    return round().sightings().stream().map(host::await).toList();
  }

  private synchronized Round round() {
    if (last == null || host.nowNs() - last.startNs() > SHARED_FOR.toNanos()) {
      last = new Round(host.nowNs(), nodes.get().stream().map(this::ask).toList());
    }
    return last;
  }

  private CompletableFuture<Sighting> ask(Cluster.Node node) {
    return host.network()
        .call(node.address(), FIGURES, Unit.UNIT, PATIENCE)
        .thenApply(figures -> new Sighting(node, figures.gauges(), null))
        .exceptionally(
            thrown -> new Sighting(node, Map.of(), VarveException.from(thrown).getMessage()));
  }
}
