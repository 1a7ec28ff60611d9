package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.api.HistoryRequest;
import dev.varve.api.PeerStatus;
import dev.varve.model.TxResult;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.Tx;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The peer that a driver uses. Calls block, and fail with a {@code VarveException}. */
interface Target extends AutoCloseable {
  /** A whole claim, or null if there is none at t. */
  record Pulled(long t, @Nullable Map<?, ?> claim) {}

  /** The rows of a query, each a list. */
  record Found(long t, List<?> rows) {}

  TxResult transact(Tx tx);

  Found query(String edn, Object argument, Basis basis);

  Pulled pull(Claim claim, Basis basis);

  /** Lists every change to a claim and its components. */
  HistoryRequest.Page history(Claim claim, Basis basis);

  /** Returns a basis that the peer has reached, without asking another process. */
  long knownT();

  /** Returns the peer's progress if it runs in this process. */
  Optional<PeerStatus> status();

  /** Returns the calls and bytes so far of a peer that runs in this process. */
  default Map<Cost, Long> costs() {
    return Map.of();
  }

  @Override
  void close();
}
