package dev.varve.db.rights;

import dev.varve.db.Batches;
import dev.varve.db.Snapshot;
import dev.varve.db.history.Datoms;
import dev.varve.db.history.HeapSize;
import dev.varve.db.scan.Scanner;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The datoms of a scan that pass a test of rights. It reads ahead in growing batches, so that the
 * entities which it must judge share a fetch. After a failure it goes on with the same datom.
 */
final class JudgedScan extends Datoms.Source {
  private static final int MOST_AHEAD_BYTES = 256 << 10;

  /** A scan by entity that has gone this far is judged by a {@link Sweep}. */
  private static final int SWEPT_FROM = 4096;

  /** Unless it passes over more families than this for each datom. */
  private static final int SPARSEST = 4;

  private final Rights rights;
  private final Iterator<Datom> all;
  private final Predicate<Datom> test;
  private final boolean readsAhead;
  private final Deque<Datom> ahead = new ArrayDeque<>(1);
  private final boolean maySweep;
  private int batch = 1;
  private long judged;
  private @Nullable Sweep sweep;
  private long sweptFamily;

  JudgedScan(Rights rights, Scan scan, Iterator<Datom> all, Predicate<Datom> test) {
    this.rights = rights;
    this.all = all;
    this.test = test;
    this.readsAhead = scan.firstE() != scan.lastE() && rights.dependsOnEntity(scan.a());
    this.maySweep = Scanner.isByEntity(scan) && rights.newest instanceof Snapshot;
  }

  @Override
  public @Nullable Datom advance() {
    while (!ahead.isEmpty() || fill()) {
      boolean passes = test.test(ahead.getFirst());
      Datom datom = ahead.removeFirst();
      if (passes) {
        return datom;
      }
    }
    return null;
  }

  private boolean fill() {
    for (long bytes = 0; ahead.size() < batch && bytes < MOST_AHEAD_BYTES && all.hasNext(); ) {
      ahead.add(all.next());
      bytes += HeapSize.ofDatom(ahead.getLast());
    }
    if (ahead.size() > 1) {
      judgeAhead();
    }
    batch = readsAhead ? Math.min(Batches.SIZE, 4 * batch) : 1;
    return !ahead.isEmpty();
  }

  private void judgeAhead() {
    long first = ahead.getFirst().e();
    long last = ahead.getLast().e();
    judged += ahead.size();
    if (!maySweep
        || judged < SWEPT_FROM
        || !Ids.isOrdinary(first)
        || !Ids.isOrdinary(last)
        || Ids.family(last) - Ids.family(first) > (long) SPARSEST * ahead.size()) {
      rights.prefetch(ahead.stream().map(Datom::e).toList());
      return;
    }
    Sweep going = sweep == null ? new Sweep(rights) : sweep;
    sweep = null;
    for (Datom datom : ahead) {
      if (Ids.family(datom.e()) > sweptFamily) {
        sweptFamily = Ids.family(datom.e());
        going.judge(sweptFamily);
      }
    }
    sweep = going;
  }
}
