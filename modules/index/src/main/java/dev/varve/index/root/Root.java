package dev.varve.index.root;

import dev.varve.index.run.RunRef;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Position;
import java.util.List;

/**
 * What a reader needs to open a database: the runs that tile (0, {@code indexed.t()}]. The sealed
 * log holds the same transactions.
 *
 * @param version rises with each change
 * @param indexed the position that the runs reach, with the last watermark that followed it
 */
public record Root(DatabaseInfo database, long version, Position indexed, List<RunRef> runs) {
  /** Estimates how many datoms its runs hold after t. */
  public long datomsAfter(long t) {
    double datoms = 0;
    for (RunRef run : runs) {
      double later = run.lastT() - Math.max(t, run.afterT());
      datoms += later <= 0 ? 0 : run.datoms() * later / (run.lastT() - run.afterT());
    }
    return (long) datoms;
  }
}
