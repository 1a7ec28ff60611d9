package dev.varve.tx.cache;

import dev.varve.db.Db;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Scan;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.Iterator;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntPredicate;

/** The {@link InterimIndex} of each attribute that has one. Its user holds the appender's lock. */
final class InterimIndexes {
  /** A larger table would hold up the appender for long each time that it grows. */
  private static final int MOST_VALUES = 3_000_000;

  /** How long one waits for its attribute to become unique. */
  private static final long KEPT_NS = Duration.ofSeconds(30).toNanos();

  private final Host host;
  private final long roomValues;
  private final AtomicLong freeValues;
  private final Map<Integer, InterimIndex> indexes = new TreeMap<>();

  InterimIndexes(Host host, long limitBytes) {
    this.host = host;
    this.roomValues =
        Math.max(2L * InterimIndex.ALWAYS_ALLOWED, limitBytes / InterimIndex.BYTES_PER_VALUE);
    this.freeValues = new AtomicLong(roomValues);
  }

  /** Returns an attribute's index, which may still be being filled from the newest database. */
  InterimIndex open(int a, Db newest) {
    InterimIndex index = indexes.get(a);
    if (index == null || index.filled.isCompletedExceptionally()) {
      index = begin(a, newest);
      indexes.put(a, index);
    }
    index.usedNs = host.nowNs();
    return index;
  }

  /** One may take half of the room, if the others have left that much. This needs no lock. */
  long mostValues() {
    return Math.min(MOST_VALUES, roomValues / 2);
  }

  boolean isReady(int a) {
    InterimIndex index = indexes.get(a);
    return index != null && index.filled.isDone() && !index.isAbandoned();
  }

  /** Lets an index that found no room be begun again. */
  void forgetIfAbandoned(int a) {
    indexes.computeIfPresent(a, (unused, index) -> index.isAbandoned() ? null : index);
  }

  private InterimIndex begin(int a, Db db) {
    InterimIndex index = new InterimIndex(mostValues(), freeValues);
    host.spawnHeavy("interim-index", () -> fill(index, db.scan(Scan.attribute(a))))
        .whenComplete((unused, failure) -> {
          if (failure == null) {
            index.filled.complete(Unit.UNIT);
          } else {
            index.abandon();
            index.filled.completeExceptionally(failure);
          }
        });
    return index;
  }

  private Unit fill(InterimIndex index, Iterator<Datom> facts) {
    for (boolean hasRoom = true; hasRoom && facts.hasNext(); ) {
      hasRoom = index.add(facts.next());
    }
    index.usedNs = host.nowNs();
    return Unit.UNIT;
  }

  void append(Frame frame) {
    if (indexes.isEmpty()) {
      return;
    }
    for (Frame.Cursor at = frame.cursor(); at.next(); ) {
      InterimIndex index = at.added() ? indexes.get(at.a()) : null;
      if (index != null) {
        index.add(at.datom());
      }
    }
  }

  /** Drops those that are neither needed nor lately used. */
  void keep(IntPredicate isNeeded) {
    indexes
        .entrySet()
        .removeIf(entry -> {
          InterimIndex index = entry.getValue();
          boolean idle = index.filled.isDone() && host.nowNs() - index.usedNs > KEPT_NS;
          boolean dropped = idle && !isNeeded.test(entry.getKey());
          if (dropped) {
            index.abandon();
          }
          return dropped;
        });
  }

  /** Drops them all, when transactions have been skipped. */
  void clear() {
    indexes.values().forEach(InterimIndex::abandon);
    indexes.clear();
  }

  long bytes() {
    return indexes.isEmpty() ? 0 : indexes.values().stream().mapToLong(InterimIndex::bytes).sum();
  }
}
