package dev.varve.db.changes;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongObjectHashMap;
import com.carrotsearch.hppc.cursors.LongObjectCursor;
import com.carrotsearch.hppc.sorting.IndirectSort;
import dev.varve.db.Batches;
import dev.varve.db.Snapshot;
import dev.varve.db.history.Attributes;
import dev.varve.db.history.Datoms;
import dev.varve.db.history.History;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.model.Values;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The history of a whole: an entity with its components at any depth, as a pull of {@code *} shows
 * it. The rows of transaction t are the difference between the whole as of t - 1 and as of t.
 *
 * <p>So a member's own datoms count only while it belongs. When it joins, what it brings is
 * asserted, and when it leaves, what it takes away is retracted, both by the transaction that moved
 * it. A member belongs while some member refers to it by an attribute that is a component's then.
 *
 * <p>One walk, breadth first, finds the members and gives their rows, reading each history once.
 * Only if a member that has been read proves to belong for longer, as when it moved between two
 * depths of the same whole, are the rows made again. Members that join too late for the listener
 * are not read.
 */
final class WholeHistory {
  private static final long MEMBER_BYTES = 88;
  private static final long FLIP_BYTES = 24;
  private static final long HELD_ENTRY_BYTES = 40;
  private static final long LINK_BYTES = 24;

  /** Hears the rows. */
  interface Listener extends Consumer<Datom> {
    /** Returns a transaction before which no row matters. */
    default long firstT() {
      return -1;
    }

    /** Returns a transaction after which no row matters any more. It never rises. */
    default long lastT() {
      return Long.MAX_VALUE;
    }
  }

  /** An entity that has belonged to the whole. */
  private static final class Member {
    Periods belongs = Periods.NEVER;
    boolean isQueued;
  }

  private final Batches batches;
  private final Attributes at;
  private final LongObjectHashMap<Member> members = new LongObjectHashMap<>();
  private final LongArrayList queue = new LongArrayList();
  private final Map<Integer, Periods> asComponent = new HashMap<>();

  /** The values of the attribute being read, kept only while a join or a departure lies ahead. */
  private Map<Object, Datom> holding = new HashMap<>();

  /** The targets that the attribute being read gained and lost, if it has components, and when. */
  private final LongArrayList targets = new LongArrayList();

  private final LongArrayList times = new LongArrayList();

  /** The members of {@link #queue}, and how many of them have been visited. */
  private final List<Member> queued = new ArrayList<>();

  private int visited;
  private int mostHeld;
  private int mostLinks;

  private WholeHistory(Batches batches) {
    this.batches = batches;
    this.at = new Attributes(batches.db.t());
  }

  /**
   * Gives every row to a listener: one entity's attribute at a time, each oldest first.
   *
   * @param roots each entity at the top of the whole, and when it was
   * @param listeners makes a listener, and a second one if the first has to be discarded
   * @return the listener that heard the right rows
   */
  static <L extends Listener> L read(
      Batches batches, Map<Long, Periods> roots, Supplier<L> listeners) {
    WholeHistory whole = new WholeHistory(batches);
    roots.forEach(whole::admit);
    L first = listeners.get();
    batches.forEach(whole.queue, e -> whole.visit(e, first));
    if (whole.queue.size() == whole.members.size()) {
      return first;
    }
    if (first.lastT() != Long.MAX_VALUE) {
      // It heard some rows twice, so the members that it passed over may matter after all.
      whole.visitEveryone(unused -> {});
    }
    L second = listeners.get();
    whole.visitEveryone(second);
    return second;
  }

  private void visitEveryone(Listener listener) {
    queue.clear();
    queued.clear();
    visited = 0;
    for (LongObjectCursor<Member> member : members) {
      member.value.isQueued = true;
      queue.add(member.key);
      queued.add(member.value);
    }
    batches.forEach(queue, e -> visit(e, listener));
  }

  private void admit(long e, Periods more) {
    if (more.flips() == 0) {
      return;
    }
    Member member = members.get(e);
    if (member == null) {
      member = new Member();
      members.put(e, member);
      Changes.requireFew(members.size());
    }
    Periods longer = member.belongs.or(more);
    if (!longer.isSameAs(member.belongs)) {
      batches.allowance.take(FLIP_BYTES * (longer.flips() - member.belongs.flips()));
      member.belongs = longer;
      if (!member.isQueued) {
        member.isQueued = true;
        batches.allowance.take(MEMBER_BYTES);
        queue.add(e);
        queued.add(member);
      }
    }
  }

  /** Takes the next entity of the queue. */
  private void visit(long e, Listener listener) {
    Member member = queued.get(visited++);
    member.isQueued = false;
    Periods belongs = member.belongs;
    if (belongs.flip(0) > listener.lastT() || isOverBefore(e, belongs, listener.firstT())) {
      return;
    }
    boolean isSettled = belongs.flip(belongs.flips() - 1) < listener.firstT();
    for (Scan part : parts(batches, Scan.entity(e, Scan.ANY))) {
      // What came earlier matters only to a later join or departure, and for finding the members.
      boolean standsAlone =
          part.a() != Scan.ANY
              && batches.db.schema().attributeOf(part.a()).componentFlips().isEmpty();
      long afterT = standsAlone && isSettled ? listener.firstT() - 1 : -1;
      Iterator<Datom> datoms = batches.db.history(part, afterT);
      visit(belongs, standsAlone ? whileWanted(datoms, listener) : datoms, listener);
    }
  }

  /**
   * Divides the scan of a giant entity by attribute. The runs can start each of those at any
   * transaction, and it can be left at any, so the cost follows the rows that are wanted.
   */
  static List<Scan> parts(Batches batches, Scan scan) {
    Snapshot whole = batches.snapshot;
    long e = scan.firstE();
    return scan.a() != Scan.ANY || whole == null || !whole.historyOf(e).isGiant()
        ? List.of(scan)
        : whole.maybeUsedByGiant(e).stream().map(used -> Scan.entity(e, used.id())).toList();
  }

  /** Ends the history of one attribute where it stops mattering. */
  static Iterator<Datom> whileWanted(Iterator<Datom> datoms, Listener listener) {
    return new Datoms.Source() {
      @Override
      public @Nullable Datom advance() {
        Datom next = Datoms.poll(datoms);
        return next == null || next.t() > listener.lastT() ? null : next;
      }
    };
  }

  private void visit(Periods belongs, Iterator<Datom> datoms, Listener listener) {
    for (Datom datom = Datoms.poll(datoms); datom != null; ) {
      Attribute attribute = batches.db.schema().attributeOf(datom.a());
      boolean leadsOn = !attribute.componentFlips().isEmpty();
      Consumer<Datom> out = leadsOn ? listener.andThen(this::noteLink) : listener;
      int passed = 0;
      for (; datom != null && datom.a() == attribute.id(); datom = Datoms.poll(datoms)) {
        passed = pass(belongs, passed, datom.t(), out);
        if (passed % 2 == 1) {
          out.accept(datom);
        }
        if (passed < belongs.flips()) {
          hold(datom);
        }
      }
      pass(belongs, passed, Long.MAX_VALUE, out);
      if (!holding.isEmpty()) {
        // Clearing would cost as much as the largest attribute so far, every time.
        holding = new HashMap<>();
      }
      if (leadsOn) {
        admitTargets(attribute, listener.lastT());
      }
    }
  }

  /**
   * Gives the rows of the joins and departures that come before a datom of transaction t, and
   * returns how many flips have then been passed. A member leaves with what it held before that
   * transaction, and joins with what it holds after it.
   */
  private int pass(Periods belongs, int passed, long t, Consumer<Datom> out) {
    int next = passed;
    for (; next < belongs.flips() && belongs.flip(next) <= t; next++) {
      boolean joins = next % 2 == 0;
      if (holding.isEmpty()) {
        continue;
      }
      if (joins && belongs.flip(next) == t) {
        break;
      }
      for (Datom held : holding.values()) {
        out.accept(new Datom(held.e(), held.a(), held.v(), belongs.flip(next), joins));
      }
    }
    return next;
  }

  private void hold(Datom datom) {
    if (!datom.added()) {
      holding.remove(Values.key(datom.v()));
      return;
    }
    holding.put(Values.key(datom.v()), datom);
    if (holding.size() > mostHeld) {
      mostHeld++;
      batches.allowance.take(datom);
      batches.allowance.take(HELD_ENTRY_BYTES);
    }
  }

  /** Tells, without decoding it, that a member has no rows from t on and leads to no others. */
  private boolean isOverBefore(long e, Periods belongs, long t) {
    if (belongs.flip(belongs.flips() - 1) >= t || !(batches.db instanceof Snapshot snapshot)) {
      return false;
    }
    History history = snapshot.historyOf(e);
    if (history.isGiant() || history.lastT() >= t) {
      return false;
    }
    at.open(history, e);
    for (int a; (a = at.next()) != Attributes.END; ) {
      Attribute attribute = snapshot.schema().attribute(a);
      if (attribute != null && !attribute.componentFlips().isEmpty()) {
        return false;
      }
    }
    return true;
  }

  private void noteLink(Datom row) {
    targets.add((Long) row.v());
    times.add(row.t());
    if (targets.size() > mostLinks) {
      mostLinks++;
      batches.allowance.take(LINK_BYTES);
    }
  }

  private void admitTargets(Attribute attribute, long lastT) {
    Periods component =
        asComponent.computeIfAbsent(
            attribute.id(), unused -> Periods.of(attribute.componentFlips()));
    // The sort is stable, so each target's times stay in order.
    int[] order =
        IndirectSort.mergesort(
            0, targets.size(), (x, y) -> Long.compare(targets.get(x), targets.get(y)));
    for (int start = 0, end; start < order.length; start = end) {
      long target = targets.get(order[start]);
      end = start + 1;
      while (end < order.length && targets.get(order[end]) == target) {
        end++;
      }
      if (times.get(order[start]) <= lastT) {
        long[] flips = new long[end - start];
        for (int i = 0; i < flips.length; i++) {
          flips[i] = times.get(order[start + i]);
        }
        admit(target, Periods.of(flips).and(component));
      }
    }
    targets.clear();
    times.clear();
  }
}
