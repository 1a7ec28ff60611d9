package dev.varve.db.history;

import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Operations on sorted streams and lists of datoms. */
public final class Datoms {
  /** The most values of one entity's attribute that a scan will sort in memory. */
  private static final int MAX_VALUES = 2_000_000;

  private static final long MOST_BUFFERED_BYTES = 2 << 20;
  private static final long REDUCED_BYTES = 64 << 10;

  private static final Comparator<Datom> BY_VALUE = (x, y) -> Values.compare(x.v(), y.v());
  private static final Comparator<Datom> BY_ENTITY = Comparator.comparingLong(Datom::e);
  private static final Comparator<Datom> BY_ATTRIBUTE = Comparator.comparingInt(Datom::a);

  private Datoms() {}

  /** An iterator that is written as one method. */
  public abstract static class Source implements Iterator<Datom> {
    private @Nullable Datom ahead;
    private boolean ended;

    /** Returns the next datom, or null after the last. */
    public abstract @Nullable Datom advance();

    @Override
    public final boolean hasNext() {
      if (ahead == null && !ended) {
        ahead = advance();
        ended = ahead == null;
      }
      return !ended;
    }

    @Override
    public final Datom next() {
      if (!hasNext()) {
        throw new NoSuchElementException();
      }
      Datom next = Objects.requireNonNull(ahead);
      ahead = null;
      return next;
    }

    /** Does the work of both methods above in one call, since a long scan is several of these. */
    private @Nullable Datom take() {
      Datom next = ahead;
      if (next != null) {
        ahead = null;
      } else if (!ended) {
        next = advance();
        if (next == null) {
          ended = true;
        }
      }
      return next;
    }
  }

  public static @Nullable Datom poll(Iterator<Datom> datoms) {
    if (datoms instanceof Source source) {
      return source.take();
    }
    return datoms.hasNext() ? datoms.next() : null;
  }

  /** Returns the order of the datoms that hold, which an index's name spells. */
  public static Comparator<Datom> factOrder(Index index) {
    return switch (index) {
      case EAVT -> BY_ENTITY.thenComparing(BY_ATTRIBUTE).thenComparing(BY_VALUE);
      case AEVT -> BY_ATTRIBUTE.thenComparing(BY_ENTITY).thenComparing(BY_VALUE);
      case AVET -> BY_ATTRIBUTE.thenComparing(BY_VALUE).thenComparing(BY_ENTITY);
      case VAET -> BY_VALUE.thenComparing(BY_ATTRIBUTE).thenComparing(BY_ENTITY);
    };
  }

  /** Returns those of some datoms that a scan covers, in its history order. */
  public static List<Datom> select(List<Datom> datoms, Scan scan, Schema schema) {
    List<Datom> selected = new ArrayList<>();
    for (Datom datom : datoms) {
      if (scan.contains(datom) && (scan.index() != Index.VAET || isRef(datom.a(), schema))) {
        selected.add(datom);
      }
    }
    selected.sort(scan.index().historyOrder());
    return selected;
  }

  public static boolean isRef(int a, Schema schema) {
    Attribute attribute = schema.attribute(a);
    return attribute != null && attribute.isRef();
  }

  /**
   * Reduces the end of a list, which is the history of one entity's attribute from its beginning,
   * to the datoms that hold after it, by value.
   */
  public static void keepHolding(List<Datom> datoms, int start) {
    int end = datoms.size();
    int plain = start + 1;
    while (plain < end
        && datoms.get(plain).added()
        && BY_VALUE.compare(datoms.get(plain - 1), datoms.get(plain)) < 0) {
      plain++;
    }
    if (start == end || (plain == end && datoms.get(start).added())) {
      return;
    }
    datoms.subList(start, end).sort(BY_VALUE);
    int kept = start;
    for (int i = start; i < end; i++) {
      Datom datom = datoms.get(i);
      if (datom.added() && (i + 1 == end || BY_VALUE.compare(datom, datoms.get(i + 1)) != 0)) {
        datoms.set(kept++, datom);
      }
    }
    datoms.subList(kept, end).clear();
  }

  /**
   * Turns a stream of history into the datoms that hold at its end.
   *
   * @param buffered hears of each datom that makes the buffer longer than it has been
   * @param walked hears of every datom, since there may be many between two that hold
   * @param longList streams what holds for a datom's entity and attribute, when that is too much to
   *     buffer. Without it, all of that is buffered
   */
  public static Iterator<Datom> holding(
      Iterator<Datom> history,
      Index index,
      Consumer<Datom> buffered,
      Runnable walked,
      @Nullable Function<Datom, Iterator<Datom>> longList) {
    boolean byValue = index == Index.AVET || index == Index.VAET;
    return new Source() {
      private final List<Datom> group = new ArrayList<>();
      private int taken;
      private int longest;
      private long bytes;
      private @Nullable Iterator<Datom> unbuffered;
      private @Nullable Datom following;

      @Override
      public @Nullable Datom advance() {
        while (taken == group.size()) {
          if (unbuffered != null && unbuffered.hasNext()) {
            return unbuffered.next();
          }
          unbuffered = null;
          Datom first = following != null ? following : read();
          if (first == null) {
            return null;
          }
          following = read();
          if (goesOn(first)) {
            readGroup(first);
          } else if (first.added()) {
            return first;
          }
        }
        return group.get(taken++);
      }

      private @Nullable Datom read() {
        walked.run();
        return poll(history);
      }

      private boolean goesOn(Datom first) {
        return following != null
            && following.e() == first.e()
            && following.a() == first.a()
            && (!byValue || BY_VALUE.compare(following, first) == 0);
      }

      // Reduces a long group as it goes, so that memory follows what holds, not what once did.
      private void readGroup(Datom first) {
        group.clear();
        taken = 0;
        bytes = 0;
        long reduceAt = REDUCED_BYTES;
        hold(first);
        while (goesOn(first)) {
          hold(Objects.requireNonNull(following));
          if (bytes >= reduceAt) {
            keepHolding(group, 0);
            bytes = HeapSize.ofDatoms(group);
            if (longList != null && group.size() > 1 && bytes > MOST_BUFFERED_BYTES) {
              group.clear();
              while (goesOn(first)) {
                following = read();
              }
              unbuffered = longList.apply(first);
              return;
            }
            if (group.size() > MAX_VALUES) {
              throw new VarveException(
                  ErrorCode.TOO_LARGE,
                  "entity "
                      + first.e()
                      + " has over "
                      + MAX_VALUES
                      + " values of attribute "
                      + first.a()
                      + ": read them from its history");
            }
            reduceAt = bytes + bytes / 2 + REDUCED_BYTES;
          }
          following = read();
        }
        keepHolding(group, 0);
      }

      private void hold(Datom datom) {
        group.add(datom);
        bytes += HeapSize.ofDatom(datom);
        if (group.size() > longest) {
          longest++;
          buffered.accept(datom);
        }
      }
    };
  }

  /** Merges streams that are each in order. */
  public static Iterator<Datom> merge(List<Iterator<Datom>> streams, Comparator<Datom> order) {
    record Head(Datom datom, Iterator<Datom> rest) {}
    PriorityQueue<Head> heads = new PriorityQueue<>(Comparator.comparing(Head::datom, order));
    for (Iterator<Datom> stream : streams) {
      if (stream.hasNext()) {
        heads.add(new Head(stream.next(), stream));
      }
    }
    return new Source() {
      private Iterator<Datom> leader = Collections.emptyIterator();

      @Override
      public @Nullable Datom advance() {
        Datom next = poll(leader);
        Head rival = heads.peek();
        if (rival == null || (next != null && order.compare(next, rival.datom()) <= 0)) {
          return next;
        }
        heads.remove();
        if (next != null) {
          heads.add(new Head(next, leader));
        }
        leader = rival.rest();
        return rival.datom();
      }
    };
  }

  /**
   * Joins the streams of several scans, opening each when it is reached, and again if that failed.
   */
  public static Iterator<Datom> concat(List<Scan> scans, Function<Scan, Iterator<Datom>> open) {
    return new Source() {
      private int opened;
      private Iterator<Datom> current = Collections.emptyIterator();

      @Override
      public @Nullable Datom advance() {
        while (!current.hasNext() && opened < scans.size()) {
          current = open.apply(scans.get(opened));
          opened++;
        }
        return poll(current);
      }
    };
  }
}
