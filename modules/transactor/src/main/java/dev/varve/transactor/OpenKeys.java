package dev.varve.transactor;

import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;

/**
 * A standby's copy of the writer's {@link Returns}, so that chains outlast a failover. Thread-safe.
 */
final class OpenKeys {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  private final Host host;
  private final Cluster cluster;
  private final AtomicReference<List<String>> heard = new AtomicReference<>(List.of());

  OpenKeys(Host host, Cluster cluster) {
    this.host = host;
    this.cluster = cluster;
  }

  /** Only a writer answers. It does not block. */
  void ask() {
    for (Cluster.Node node : cluster.nodes(Role.TRANSACTOR)) {
      if (!node.name().equals(host.name())) {
        host.network()
            .call(node.address(), TxProtocol.RETURNED, Unit.UNIT, PATIENCE)
            .thenAccept(returned -> heard.set(returned.keys()));
      }
    }
  }

  /** Returns what was last heard, once. */
  List<String> take() {
    return heard.getAndSet(List.of());
  }
}
