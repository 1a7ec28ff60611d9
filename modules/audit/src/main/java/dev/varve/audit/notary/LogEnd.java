package dev.varve.audit.notary;

import dev.varve.index.root.StoredReader;
import dev.varve.model.Position;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Tells a log that has been cut short from a storage node that lags. */
record LogEnd(Host host, Cluster cluster, StoredReader stored) {
  private static final Duration PATIENCE = Duration.ofSeconds(2);

  /**
   * Tells whether a transaction that committed before this call is certainly lost. Only the writer
   * can say so: its answer covers all that has committed, and a quorum confirms its epoch. Blocks.
   */
  boolean hasLost(long t) {
    if (!host.await(stored.log(t - 1, 1)).frames().isEmpty()) {
      return false;
    }
    CompletableFuture<Position> end = new CompletableFuture<>();
    List<CompletableFuture<Unit>> calls =
        cluster.nodes(Role.TRANSACTOR).stream()
            .map(node ->
                host.network()
                    .call(node.address(), TxProtocol.SYNC, Unit.UNIT, PATIENCE)
                    .thenAccept(end::complete)
                    .handle((_, _) -> Unit.UNIT))
            .toList();
    host.await(CompletableFuture.anyOf(end, Unit.all(calls)));
    return end.isDone() && end.join().t() < t;
  }
}
