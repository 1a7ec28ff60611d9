package dev.varve.api;

import dev.varve.model.Position;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * How far a peer has got.
 *
 * @param position its newest basis and settled date
 * @param indexedT where the runs that it has adopted end
 * @param unindexedFacts the facts that it holds after those runs
 * @param writer the transactor that it last heard was writing, or null
 * @param basisAge how long ago it was last known to hold everything committed. It checks every
 *     second, with the log group, so this stays low while there is no writer
 * @param staleBecause why the age is over {@link #MAX_BASIS_AGE}, or that a recovery has closed the
 *     connection. Otherwise null
 */
public record PeerStatus(
    Position position,
    long indexedT,
    long unindexedFacts,
    @Nullable String writer,
    Duration basisAge,
    @Nullable String staleBecause) {
  public static final Duration MAX_BASIS_AGE = Duration.ofSeconds(10);

  /** Tells whether the peer is cut off or far behind, so that its work should go to another. */
  public boolean isStale() {
    return staleBecause != null;
  }
}
