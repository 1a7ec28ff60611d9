package dev.varve.tx.reads;

import dev.varve.db.Db;
import dev.varve.db.history.Datoms;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.Values;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Set;
import java.util.Spliterator;
import java.util.Spliterators;
import java.util.TreeMap;
import java.util.stream.StreamSupport;

/** One read. Its answer at a later t follows from an earlier one and its scan's changes since. */
sealed interface Question {
  /** Returns where its answer comes from. */
  Scan scan();

  Iterator<Datom> ask(Db db);

  /** Tells whether its answer has the datoms that hold, and not those that there have been. */
  default boolean isNet() {
    return true;
  }

  /** Tells whether a change within its scan bears on it. */
  default boolean concerns(Datom change) {
    return true;
  }

  default Comparator<Datom> order() {
    return isNet() ? Datoms.factOrder(scan().index()) : scan().index().historyOrder();
  }

  /** Returns an answer as it is after some changes that concern it, which are in history order. */
  default Iterator<Datom> after(Iterator<Datom> before, List<Datom> changes) {
    if (changes.isEmpty()) {
      return before;
    }
    if (!isNet()) {
      return Datoms.merge(List.of(before, changes.iterator()), order());
    }
    TreeMap<Datom, Datom> last = new TreeMap<>(order());
    changes.forEach(change -> last.put(change, change));
    Iterator<Datom> untouched =
        StreamSupport.stream(
                Spliterators.spliteratorUnknownSize(before, Spliterator.ORDERED), false)
            .filter(fact -> !last.containsKey(fact))
            .iterator();
    return Datoms.merge(
        List.of(untouched, last.values().stream().filter(Datom::added).iterator()), order());
  }

  /** As {@link Db#scan}. */
  record Holding(Scan scan) implements Question {
    @Override
    public Iterator<Datom> ask(Db db) {
      return db.scan(scan);
    }
  }

  /** As {@link Db#facts}, which refuses more than a read may hold. */
  record Facts(Scan scan) implements Question {
    @Override
    public Iterator<Datom> ask(Db db) {
      return db.facts(scan.firstE(), scan.a()).iterator();
    }
  }

  /** Which of some values a list holds, in one pass that keeps no others. The set is by value. */
  record Among(Scan scan, Set<Object> values) implements Question {
    @Override
    public Iterator<Datom> ask(Db db) {
      TreeMap<Object, Datom> last = new TreeMap<>(Values::compare);
      db.history(scan, -1)
          .forEachRemaining(change -> {
            if (concerns(change)) {
              last.put(change.v(), change);
            }
          });
      return last.values().stream().filter(Datom::added).iterator();
    }

    @Override
    public boolean concerns(Datom change) {
      return values.contains(change.v());
    }
  }

  /** As {@link Db#history}. */
  record History(Scan scan, long afterT) implements Question {
    @Override
    public Iterator<Datom> ask(Db db) {
      return db.history(scan, afterT);
    }

    @Override
    public boolean isNet() {
      return false;
    }

    @Override
    public boolean concerns(Datom change) {
      return change.t() > afterT;
    }
  }

  /** The highest entity of its answer is a family's last member. */
  record LastMember(Scan scan) implements Question {
    @Override
    public Iterator<Datom> ask(Db db) {
      int next = db.nextMember(Ids.family(scan.firstE()));
      return (next == 0 ? List.<Datom>of() : List.of(mark(scan.firstE() + next - 1, 0))).iterator();
    }

    @Override
    public boolean isNet() {
      return false;
    }
  }

  /** Its answer names each attribute that an entity has, and perhaps others. */
  record Attributes(Scan scan) implements Question {
    @Override
    public Iterator<Datom> ask(Db db) {
      List<Datom> marks = new ArrayList<>();
      db.attributesOf(scan.firstE()).forEachRemaining(a -> marks.add(mark(scan.firstE(), a)));
      marks.sort(order());
      return marks.iterator();
    }

    @Override
    public boolean isNet() {
      return false;
    }
  }

  private static Datom mark(long e, int a) {
    return new Datom(e, a, 0L, 0, true);
  }
}
