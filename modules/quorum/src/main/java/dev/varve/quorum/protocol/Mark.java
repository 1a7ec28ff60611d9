package dev.varve.quorum.protocol;

import dev.varve.model.Position;
import java.util.Comparator;

/**
 * A point in the log of one epoch's writer. Of two logs, the one that ends at the greater mark
 * holds whatever a quorum has accepted of the other.
 *
 * @param hash that of the last record with transactions, which is the one that ends at this t
 */
public record Mark(long epoch, Position position, long hash) {
  public static final Mark ORIGIN = new Mark(0, Position.start(false), 0);

  public static final Comparator<Mark> ORDER =
      Comparator.comparingLong(Mark::epoch)
          .thenComparingLong(Mark::t)
          .thenComparingLong(mark -> mark.position.settledMicros())
          .thenComparing(mark -> mark.position.live());

  public long t() {
    return position.t();
  }

  public boolean isAfter(Mark other) {
    return ORDER.compare(this, other) > 0;
  }

  public Mark max(Mark other) {
    return other.isAfter(this) ? other : this;
  }
}
