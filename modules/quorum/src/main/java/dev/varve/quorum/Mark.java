package dev.varve.quorum;

import dev.varve.model.Position;
import java.util.Comparator;

/**
 * A point in the log of one epoch's writer. Of two logs, the one that ends at the greater mark
 * holds whatever a quorum has accepted of the other.
 *
 * @param hash that of the last record with transactions, which is the one that ends at this t
 */
record Mark(long epoch, Position position, long hash) {
  static final Mark ORIGIN = new Mark(0, Position.start(false), 0);

  static final Comparator<Mark> ORDER =
      Comparator.comparingLong(Mark::epoch)
          .thenComparingLong(Mark::t)
          .thenComparingLong(mark -> mark.position.settledMicros())
          .thenComparing(mark -> mark.position.live());

  long t() {
    return position.t();
  }

  boolean isAfter(Mark other) {
    return ORDER.compare(this, other) > 0;
  }

  Mark max(Mark other) {
    return other.isAfter(this) ? other : this;
  }
}
