package dev.varve.query.exec;

import dev.varve.db.history.Datoms;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.Search;
import dev.varve.query.ast.Probe;
import dev.varve.query.rows.Rows;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A merge join with one attribute, by entity, whose scan stays open from one batch to the next.
 * Components share their parent's family, so the rows of a report mostly arrive in that order.
 *
 * <p>Each row earns the right to walk past as many datoms as its seek would cost. When that credit
 * is spent, the rows prove to be too sparse or too scattered, and are handed back.
 */
final class Sweep {
  /** What starting a scan costs, in datoms walked. */
  private static final int OPENING_COST = 8192;

  private static final int FIRST_CREDIT = 4 * OPENING_COST;
  private static final int MOST_CREDIT = 1 << 20;
  private static final int TAIL_BYTES = 256 << 10;

  /** One in so many rows at each end of a batch may be far from the others. */
  private static final int OUTLIERS = 32;

  private static final int NEAR_FAMILIES = 1024;

  private final PatternJoin join;
  private final Attribute attribute;
  private Iterator<Datom> datoms = Collections.emptyIterator();
  private @Nullable Datom ahead;

  /** The datoms of every entity below this have been walked past, and of no other. */
  private long position = Ids.LIMIT;

  /** The last datoms of the last batch, since the next one may start inside the same family. */
  private final List<Datom> tail = new ArrayList<>();

  private long tailFrom = Ids.LIMIT;
  private long tailBytes;
  private long credit = FIRST_CREDIT;
  private long rows;

  /** The datoms walked past, with the cost of each start. */
  private long wasted;

  Sweep(PatternJoin join, Attribute attribute) {
    this.join = join;
    this.attribute = attribute;
  }

  /** Tells whether most of a batch lies behind where the scan has come to. */
  boolean hasPassed(List<Probe> probes) {
    return position != Ids.LIMIT && probes.get(probes.size() / 2).e() < tailFrom;
  }

  /** Tells whether a batch lies so close together that it is worth a walk, whatever came before. */
  boolean suits(List<Probe> probes) {
    long lowest = Long.MAX_VALUE;
    long highest = 0;
    for (int i = 0; i < probes.size(); i++) {
      lowest = Math.min(lowest, family(probes, i));
      highest = Math.max(highest, family(probes, i));
    }
    boolean goesOn = !hasPassed(probes) && Math.abs(lowest - Ids.family(position)) <= NEAR_FAMILIES;
    return highest - lowest <= (long) Step.SORT_COST * probes.size()
        && (goesOn || probes.size() * Step.SORT_COST >= OPENING_COST);
  }

  /** Tells whether it has walked past at most so many datoms for each row. */
  boolean wastesAtMost(int datomsPerRow) {
    return wasted <= rows * datomsPerRow;
  }

  /** Joins what it can of a batch, and returns the other probes. */
  List<Probe> join(List<Probe> probes, Rows.Out out) {
    probes.sort(Comparator.comparingLong(Probe::e));
    rows += probes.size();
    credit = Math.min(MOST_CREDIT, credit + (long) Step.COLD_SEEK_COST * probes.size());
    long creditBefore = credit;
    int first = probes.size() / OUTLIERS;
    int last = probes.size() - 1 - first;
    long reach = family(probes, last) - family(probes, first) + NEAR_FAMILIES;
    while (first > 0 && family(probes, first) - family(probes, first - 1) <= reach) {
      first--;
    }
    while (last + 1 < probes.size() && family(probes, last + 1) - family(probes, last) <= reach) {
      last++;
    }
    if (position == Ids.LIMIT || hasPassed(probes)) {
      if (credit < OPENING_COST) {
        return probes;
      }
      open(probes.get(first).e());
    }
    while (first <= last && probes.get(first).e() < tailFrom) {
      first++;
    }
    int next = first;
    for (; next <= last && probes.get(next).e() < position; next++) {
      joinWithTail(probes.get(next), out);
    }
    next = walk(probes, next, last + 1, out);
    wasted += creditBefore - credit;
    List<Probe> others = new ArrayList<>(probes.subList(0, first));
    others.addAll(probes.subList(next, probes.size()));
    return others;
  }

  private void open(long e) {
    credit -= OPENING_COST;
    datoms = join.walk(Scan.attribute(attribute.id()).entities(e, Ids.LIMIT));
    ahead = Datoms.poll(datoms);
    position = e;
    forgetTail(e);
  }

  /** Joins a stretch of probes, and returns the first for which there was no credit left. */
  private int walk(List<Probe> probes, int from, int to, Rows.Out out) {
    if (from == to) {
      return to;
    }
    long lastFamily = Ids.of(family(probes, to - 1), 0);
    if (tailFrom < lastFamily) {
      forgetTail(Math.max(position, lastFamily));
    }
    Datom datom = ahead;
    for (int i = from, end; i < to; i = end) {
      long e = probes.get(i).e();
      end = i + 1;
      while (end < to && probes.get(end).e() == e) {
        end++;
      }
      for (; datom != null && datom.e() <= e; datom = Datoms.poll(datoms)) {
        if (datom.e() == e) {
          for (int same = i; same < end; same++) {
            join.matchByEntity(probes.get(same), datom, out);
          }
        } else if (--credit < 0) {
          position = Ids.LIMIT;
          return i;
        }
        if (datom.e() >= tailFrom) {
          remember(datom);
        }
      }
    }
    ahead = datom;
    position = probes.get(to - 1).e() + 1;
    return to;
  }

  private void joinWithTail(Probe probe, Rows.Out out) {
    for (int i = Search.first(tail.size(), at -> tail.get(at).e() >= probe.e());
        i < tail.size() && tail.get(i).e() == probe.e();
        i++) {
      join.matchByEntity(probe, tail.get(i), out);
    }
  }

  private void remember(Datom datom) {
    tail.add(datom);
    tailBytes += PatternJoin.bytes(datom);
    if (tailBytes > TAIL_BYTES) {
      forgetTail(datom.e() + 1);
    }
  }

  private void forgetTail(long newFrom) {
    tail.clear();
    tailBytes = 0;
    tailFrom = newFrom;
  }

  private static long family(List<Probe> probes, int i) {
    return Ids.family(probes.get(i).e());
  }
}
