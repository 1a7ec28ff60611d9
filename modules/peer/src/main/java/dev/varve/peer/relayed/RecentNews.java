package dev.varve.peer.relayed;

import java.util.ArrayDeque;
import java.util.Deque;

/** The hashes of the keys that changed in a peer's last transactions. Not thread-safe. */
final class RecentNews {
  /** Some seconds of the standard load. */
  static final int MOST_HASHES = 1 << 14;

  private record Stretch(long afterT, long[] changed) {
    int weight() {
      return 1 + changed.length;
    }
  }

  /** Newest first, with no gaps. */
  private final Deque<Stretch> stretches = new ArrayDeque<>();

  private int weight;

  /** Takes all that changed after a transaction, at which the last stretch must have ended. */
  void add(long afterT, long[] changed) {
    stretches.addFirst(new Stretch(afterT, changed));
    weight += stretches.getFirst().weight();
    while (weight > MOST_HASHES) {
      weight -= stretches.removeLast().weight();
    }
  }

  void clear() {
    stretches.clear();
    weight = 0;
  }

  /** Tells whether this reaches back to a transaction, and has not named a key since. */
  boolean showsUnchanged(long hash, long sinceT) {
    if (stretches.isEmpty() || stretches.getLast().afterT > sinceT) {
      return false;
    }
    for (Stretch stretch : stretches) {
      for (long changed : stretch.changed) {
        if (changed == hash) {
          return false;
        }
      }
      if (stretch.afterT <= sinceT) {
        break;
      }
    }
    return true;
  }
}
