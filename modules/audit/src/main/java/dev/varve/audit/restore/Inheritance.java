package dev.varve.audit.restore;

import dev.varve.model.DatabaseInfo;
import dev.varve.model.Frame;
import dev.varve.model.IdRanges;
import dev.varve.model.Ids;
import java.util.List;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * What a restored database must know of its backup's log: which ids are used. Read from the log, it
 * agrees with the backup exactly, whichever release made that.
 */
final class Inheritance {
  /** The highest ids in the transactions between two forks. */
  private static final class Used {
    final LongAccumulator family = new LongAccumulator(Math::max, 0);
    final LongAccumulator named = new LongAccumulator(Math::max, 0);
  }

  private final List<DatabaseInfo.Fork> forks;
  private final List<Used> used;

  /** Takes the identity of the database that was backed up. */
  Inheritance(DatabaseInfo parent) {
    this(parent.forks());
  }

  /** Starts part of the way through a log, with the last ids that may have been given by then. */
  Inheritance(long lastFamily, long lastNamed) {
    this(List.of());
    used.getFirst().family.accumulate(lastFamily);
    used.getFirst().named.accumulate(lastNamed);
  }

  private Inheritance(List<DatabaseInfo.Fork> forks) {
    this.forks = forks;
    this.used = Stream.generate(Used::new).limit(forks.size() + 1L).toList();
  }

  /** Takes each transaction, on any thread and in any order. */
  void see(Frame frame) {
    long lastFamily = 0;
    long lastNamed = 0;
    for (Frame.Cursor at = frame.cursor(); at.next(); ) {
      if (Ids.isOrdinary(at.e())) {
        lastFamily = Math.max(lastFamily, Ids.family(at.e()));
      } else if (!Ids.isTransaction(at.e())) {
        lastNamed = Math.max(lastNamed, at.e());
      }
    }
    int passed = 0;
    while (passed < forks.size() && forks.get(passed).t() < frame.t()) {
      passed++;
    }
    used.get(passed).family.accumulate(lastFamily);
    used.get(passed).named.accumulate(lastNamed);
  }

  IdRanges ranges(RandomGenerator random) {
    long lastFamily = used.getFirst().family.get();
    long lastNamed = used.getFirst().named.get();
    for (Used next : used.subList(1, used.size())) {
      // An earlier restore has drawn ranges too, which the log shows only once they are used.
      IdRanges highest = IdRanges.highestAfter(lastFamily, lastNamed);
      lastFamily = Math.max(highest.firstFamily() - 1, next.family.get());
      lastNamed = Math.max(highest.firstNamed() - 1, next.named.get());
    }
    return IdRanges.after(lastFamily, lastNamed, random);
  }
}
