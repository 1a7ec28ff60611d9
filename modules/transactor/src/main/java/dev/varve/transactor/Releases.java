package dev.varve.transactor;

import dev.varve.model.BuiltIns;
import dev.varve.model.Frame;
import dev.varve.model.ValueType;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;

/** Finds the nodes that could not read a transaction, because they run a release before 0.5.0. */
final class Releases {
  private static final Duration PATIENCE = Duration.ofSeconds(1);

  private final Host host;
  private final Cluster cluster;

  Releases(Host host, Cluster cluster) {
    this.host = host;
    this.cluster = cluster;
  }

  /** Tells whether a transaction is the first to use dates. */
  static boolean bringsDates(Frame frame) {
    for (Frame.Cursor at = frame.cursor(); at.next(); ) {
      if (at.a() == BuiltIns.IDENT && ValueType.DATE.ident().equals(at.value())) {
        return true;
      }
    }
    return false;
  }

  /**
   * Names the listed nodes that lack a call which every node has had since that release. Peers take
   * no calls, and a node that is down must not hold up a change of the schema.
   */
  CompletableFuture<List<String>> withoutDates() {
    Set<String> old = new ConcurrentSkipListSet<>();
    List<CompletableFuture<Unit>> calls = new ArrayList<>();
    for (Cluster.Node node : cluster.nodes()) {
      if (node.role() != Role.PEER && !node.name().equals(host.name())) {
        calls.add(
            host.network()
                .call(node.address(), AccessVersion.TELL, 0L, PATIENCE)
                .exceptionally(failure -> {
                  if (AccessVersion.TELL.isNotServed(failure)) {
                    old.add(node.name());
                  }
                  return Unit.UNIT;
                }));
      }
    }
    return Unit.all(calls).thenApply(_ -> List.copyOf(old));
  }
}
