package dev.varve.transactor.pipeline;

import dev.varve.index.root.StoredDatabase;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * Moves a writer to each new root, and finds out if it alone cannot open them. One that cannot will
 * stop writing once its novelty is full. But if no standby can either, it had best go on until
 * then.
 */
public final class Adopter {
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Duration ASK_TIMEOUT = Duration.ofMillis(500);

  private final Host host;
  private final Cluster cluster;
  private final StoredDatabase stored;
  private final Applier applier;
  private CompletableFuture<?> adopting = Unit.done();
  private volatile long openedNs;
  private volatile long openedT;

  /** A standby that has opened a root which this writer has not, and since when it is known. */
  private volatile @Nullable Lead lead;

  private record Lead(String standby, long indexedT, long sinceNs) {}

  public Adopter(
      Host host, Cluster cluster, StoredDatabase stored, Applier applier, long indexedT) {
    this.host = host;
    this.cluster = cluster;
    this.stored = stored;
    this.applier = applier;
    this.openedNs = host.nowNs();
    this.openedT = indexedT;
  }

  /** Looks for a newer root, and returns the case for stepping down, if any. For one thread. */
  public Optional<String> step() {
    if (adopting.isDone()) {
      adopting =
          stored
              .newest()
              .thenAccept(opened -> {
                openedT = opened.runs().indexedT();
                openedNs = host.nowNs();
                applier.adopt(opened.runs());
              });
    }
    Lead known = lead;
    if (known != null && known.indexedT > openedT) {
      return host.nowNs() - known.sinceNs < PATIENCE.toNanos() / 2
          ? Optional.empty()
          : confirmed(known);
    }
    if (host.nowNs() - openedNs > PATIENCE.toNanos() / 2) {
      askStandbys();
    }
    return Optional.empty();
  }

  /** The standby may have gone since. */
  private Optional<String> confirmed(Lead known) {
    CompletableFuture<Long> again = ask(cluster.node(known.standby));
    host.awaitAtMost(ASK_TIMEOUT, again);
    lead = null;
    return again.state() == Future.State.SUCCESS && again.join() > openedT
        ? Optional.of("it cannot open the newest root, which " + known.standby + " has opened")
        : Optional.empty();
  }

  private void askStandbys() {
    for (Cluster.Node node : cluster.nodes(Role.TRANSACTOR)) {
      if (!node.name().equals(host.name())) {
        ask(node)
            .thenAccept(t -> {
              if (t > openedT) {
                lead = new Lead(node.name(), t, host.nowNs());
              }
            });
      }
    }
  }

  private CompletableFuture<Long> ask(Cluster.Node node) {
    return host.network().call(node.address(), TxProtocol.INDEXED, Unit.UNIT, ASK_TIMEOUT);
  }
}
