package dev.varve.audit.notary;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.peer.NotaryProtocol;
import dev.varve.peer.NotaryProtocol.Wanted;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** Says whether exports can still be signed without some indexers. */
public record SignerCheck(Host admin) {
  /** Succeeds if the notary's ledger reaches the sealed log as soon as an export would need. */
  static final Rpc<Unit, Unit> READY = Rpc.restricted("notary.ready", Unit.class, Unit.class);

  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Returns the reason why some indexers must stay, if only they are ready. Blocks. */
  public List<String> objections(List<Cluster.Node> going, List<Cluster.Node> staying) {
    List<String> causes = new ArrayList<>();
    for (Cluster.Node other : staying) {
      Optional<String> cause = whyNotReady(other);
      if (cause.isEmpty()) {
        return List.of();
      }
      causes.add(cause.get());
    }
    return going.stream().allMatch(node -> whyNotReady(node).isPresent())
        ? List.of()
        : List.of("no other indexer can sign exports yet: " + String.join("; ", causes));
  }

  /**
   * Returns why an indexer cannot read the database as of t, if it shows that. A standby reads it
   * only for an export, so this asks for one of nothing. Blocks.
   */
  public Optional<String> whyUnableToRead(Cluster.Node indexer, long t) {
    Wanted nothing = new Wanted(t, null, List.of());
    return failure(indexer, NotaryProtocol.EXPORT, nothing)
        .filter(e -> e.code() == ErrorCode.INTERNAL || e.code() == ErrorCode.INVALID)
        // One that cannot sign has not tried to read.
        .filter(_ -> failure(indexer, NotaryProtocol.SIGN, t).isEmpty())
        .map(e -> indexer.name() + " cannot read the log: " + e.getMessage());
  }

  private Optional<String> whyNotReady(Cluster.Node indexer) {
    // Waiting would change nothing for one that is meant not to sign.
    return failure(indexer, READY, Unit.UNIT)
        .filter(e -> !READY.isNotServed(e))
        .map(VarveException::getMessage);
  }

  private <Q> Optional<VarveException> failure(Cluster.Node indexer, Rpc<Q, ?> rpc, Q request) {
    try {
      admin.await(admin.network().call(indexer.address(), rpc, request, TIMEOUT));
      return Optional.empty();
    } catch (VarveException e) {
      return Optional.of(e);
    }
  }
}
