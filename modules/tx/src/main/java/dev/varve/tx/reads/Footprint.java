package dev.varve.tx.reads;

import com.carrotsearch.hppc.LongHashSet;
import dev.varve.model.Datom;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.tx.Limits;
import java.util.Iterator;
import java.util.function.BiFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The entities whose facts, and those to which the refs, a very large request has read. It is one
 * question in the place of one for each, and takes as long to check as the changes since are many.
 * Thread-safe.
 */
final class Footprint {
  private static final class Part {
    final LongHashSet ids = new LongHashSet();
    long first = Long.MAX_VALUE;
    long last = Long.MIN_VALUE;

    synchronized boolean add(long id) {
      if (ids.size() > Limits.FACTS) {
        return false;
      }
      ids.add(id);
      first = Math.min(first, id);
      last = Math.max(last, id);
      return true;
    }

    synchronized boolean has(Object id) {
      return id instanceof Long e && ids.contains(e);
    }

    synchronized @Nullable Scan span(BiFunction<Long, Long, Scan> between) {
      return ids.isEmpty() ? null : between.apply(first, last);
    }
  }

  private final Part entities = new Part();
  private final Part targets = new Part();

  /** Nothing in it has changed up to this transaction. */
  private volatile long t;

  Footprint(long t) {
    this.t = t;
  }

  /** Tells whether it covers a scan from now on. */
  boolean add(Scan scan) {
    return scan.index() == Index.EAVT
        ? scan.firstE() == scan.lastE() && entities.add(scan.firstE())
        : scan.index() == Index.VAET
            && scan.soleValue() instanceof Long target
            && targets.add(target);
  }

  /** Tells whether nothing in it is known to have changed up to a later reading's database. */
  boolean holdsAt(Reading now) {
    boolean holds =
        isQuiet(now, entities.span(Scan.all(Index.EAVT)::entities), one -> entities.has(one.e()))
            && isQuiet(now, targets.span(Scan::refsBetween), one -> targets.has(one.v()));
    if (holds) {
      t = Math.max(t, now.t());
    }
    return holds;
  }

  private boolean isQuiet(Reading now, @Nullable Scan span, Predicate<Datom> concerns) {
    if (span == null) {
      return true;
    }
    Iterator<Datom> changes = now.changesAfter(span, t);
    while (changes != null && changes.hasNext()) {
      if (concerns.test(changes.next())) {
        return false;
      }
    }
    return changes != null;
  }
}
