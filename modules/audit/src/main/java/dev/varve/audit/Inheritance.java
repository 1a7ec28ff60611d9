package dev.varve.audit;

import dev.varve.model.DatabaseInfo;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.IdRanges;
import dev.varve.model.Ids;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.random.RandomGenerator;

/**
 * What a restored database must know of its backup's log: which ids are used. Read from the log, it
 * agrees with the backup exactly, whichever release made that.
 */
final class Inheritance {
  private final Deque<DatabaseInfo.Fork> forks;
  private long lastFamily;
  private long lastNamed;

  /** Takes the identity of the database that was backed up. */
  Inheritance(DatabaseInfo parent) {
    forks = new ArrayDeque<>(parent.forks());
  }

  /** Starts part of the way through a log, with the last ids that may have been given by then. */
  Inheritance(long lastFamily, long lastNamed) {
    this.forks = new ArrayDeque<>();
    this.lastFamily = lastFamily;
    this.lastNamed = lastNamed;
  }

  /** Takes each transaction in order. */
  void see(Frame frame) {
    passForksBefore(frame.t());
    for (Datom datom : frame.datoms()) {
      if (Ids.isOrdinary(datom.e())) {
        lastFamily = Math.max(lastFamily, Ids.family(datom.e()));
      } else if (!Ids.isTransaction(datom.e())) {
        lastNamed = Math.max(lastNamed, datom.e());
      }
    }
  }

  IdRanges ranges(RandomGenerator random) {
    passForksBefore(Long.MAX_VALUE);
    return IdRanges.after(lastFamily, lastNamed, random);
  }

  /** An earlier restore has drawn ranges too, which the log shows only once they are used. */
  private void passForksBefore(long t) {
    while (!forks.isEmpty() && forks.getFirst().t() < t) {
      forks.removeFirst();
      IdRanges highest = IdRanges.highestAfter(lastFamily, lastNamed);
      lastFamily = highest.firstFamily() - 1;
      lastNamed = highest.firstNamed() - 1;
    }
  }
}
