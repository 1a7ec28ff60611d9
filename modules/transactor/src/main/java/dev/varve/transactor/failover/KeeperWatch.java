package dev.varve.transactor.failover;

import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.storage.SegmentStore;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Finds out if a writer reaches no keeper while a standby does. For one thread. */
public final class KeeperWatch {
  private static final Duration PAUSE = Duration.ofSeconds(5);

  private final Host host;
  private final Cluster cluster;
  private final SegmentStore segments;
  private CompletableFuture<Optional<String>> round =
      CompletableFuture.completedFuture(Optional.empty());

  public KeeperWatch(Host host, Cluster cluster, SegmentStore segments) {
    this.host = host;
    this.cluster = cluster;
    this.segments = segments;
  }

  public static CompletableFuture<Boolean> reachesAny(SegmentStore segments) {
    return segments.jobs().handle((_, failure) -> failure == null);
  }

  /** Returns the case for stepping down, if any. It does not block. */
  public Optional<String> step() {
    if (!round.isDone()) {
      return Optional.empty();
    }
    Optional<String> found = round.join();
    round = host.spawn(this::look).exceptionally(_ -> Optional.empty());
    return found;
  }

  private Optional<String> look() {
    for (int tries = 0; tries < 2; tries++) {
      host.await(host.delay(PAUSE));
      if (host.await(reachesAny(segments))) {
        return Optional.empty();
      }
    }
    // The keepers may have come back for everyone just now.
    return cluster.nodes(Role.TRANSACTOR).stream()
        .filter(node -> !node.name().equals(host.name()) && canRead(node))
        .findFirst()
        .filter(_ -> !host.await(reachesAny(segments)))
        .map(node -> "it reaches no keeper, and " + node.name() + " does");
  }

  private boolean canRead(Cluster.Node standby) {
    return host.await(
        host.network()
            .call(standby.address(), TxProtocol.REACHES_KEEPERS, Unit.UNIT, PAUSE.multipliedBy(3))
            .exceptionally(_ -> false));
  }
}
