package dev.varve.db.rights;

import com.carrotsearch.hppc.LongObjectHashMap;
import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.model.Values;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The assertions that are withheld. Each takes with it the retraction that ended it, and the
 * composites that were made of it. Immutable.
 *
 * <p>The same value, asserted again, is another fact. Were it hidden too, a writer could test
 * guesses at it.
 */
public final class Withheld {
  /** Names an assertion without its value: the nth that a transaction made of an attribute. */
  private record Mark(int a, long t, long nth) {}

  private final LongObjectHashMap<Set<Mark>> marks = new LongObjectHashMap<>();
  private final Set<Integer> attributes = new HashSet<>();

  Withheld(Db db) {
    for (List<Long> tuple : stored(db)) {
      long e = tuple.getFirst();
      if (!marks.containsKey(e)) {
        marks.put(e, new HashSet<>());
      }
      marks.get(e).add(new Mark(tuple.get(1).intValue(), tuple.get(2), tuple.get(3)));
      attributes.add(tuple.get(1).intValue());
    }
  }

  /** Returns the values of {@link RightsSchema#WITHHELD}. */
  @SuppressWarnings("unchecked")
  public static Set<List<Long>> stored(Db db) {
    Set<List<Long>> tuples = new HashSet<>();
    Attribute withheld = db.schema().attribute(RightsSchema.WITHHELD);
    if (withheld != null) {
      db.scan(Scan.entity(db.schema().entity(RightsSchema.RULES), withheld.id()))
          .forEachRemaining(fact -> tuples.add((List<Long>) fact.v()));
    }
    return tuples;
  }

  /** Returns, by entity, the attributes of the facts that were withheld or released after t. */
  public static NavigableMap<Long, Set<Integer>> changedAfter(Db db, long t) {
    NavigableMap<Long, Set<Integer>> changed = new TreeMap<>();
    Attribute withheld = db.schema().attribute(RightsSchema.WITHHELD);
    if (withheld != null) {
      db.history(Scan.entity(db.schema().entity(RightsSchema.RULES), withheld.id()), t)
          .forEachRemaining(datom -> {
            List<?> tuple = (List<?>) datom.v();
            changed
                .computeIfAbsent((Long) tuple.get(0), unused -> new HashSet<>())
                .add(((Long) tuple.get(1)).intValue());
          });
    }
    return changed;
  }

  /** Returns the values that a transaction asserted of a field, by the tuples that name them. */
  public static Map<List<Long>, Object> assertions(Db db, long e, int a, long t) {
    List<Object> values = new ArrayList<>();
    db.history(Scan.entity(e, a), t - 1)
        .forEachRemaining(datom -> {
          if (datom.added() && datom.t() == t) {
            values.add(datom.v());
          }
        });
    values.sort(Values::compare);
    Map<List<Long>, Object> named = new LinkedHashMap<>();
    values.forEach(v -> named.put(List.of(e, (long) a, t, (long) named.size()), v));
    return named;
  }

  /** Tells whether facts of an attribute can be withheld. A composite follows its sources. */
  public static boolean isPossible(Attribute attribute) {
    return !Grants.isPublic(attribute.id())
        && !RightsSchema.defines(attribute.ident())
        && attribute.tupleAttributes().isEmpty();
  }

  boolean isEmpty() {
    return attributes.isEmpty();
  }

  LongStream entities(int a) {
    return Arrays.stream(marks.keys().toArray())
        .filter(e -> marks.get(e).stream().anyMatch(mark -> mark.a == a));
  }

  boolean touches(long e) {
    return !isEmpty() && marks.containsKey(e);
  }

  boolean touches(Attribute attribute) {
    return attributes.contains(attribute.id())
        || !Collections.disjoint(attributes, attribute.tupleAttributes());
  }

  /** Takes a datom of an entity that this {@link #touches}, and a database that has it. */
  boolean hides(Db db, Datom datom) {
    long heldT = datom.added() ? datom.t() : datom.t() - 1;
    List<Integer> sources = db.schema().attributeOf(datom.a()).tupleAttributes();
    for (int slot = 0; slot < sources.size(); slot++) {
      Object v = ((List<?>) datom.v()).get(slot);
      if (v != null && hides(db, datom.e(), sources.get(slot), v, heldT)) {
        return true;
      }
    }
    return hides(db, datom.e(), datom.a(), datom.v(), heldT);
  }

  private boolean hides(Db db, long e, int a, Object v, long heldT) {
    Set<Mark> own = marks.get(e);
    if (own.stream().noneMatch(mark -> mark.a == a)) {
      return false;
    }
    long assertedT = -1;
    for (Iterator<Datom> all = db.history(Scan.entity(e, a), -1); all.hasNext(); ) {
      Datom datom = all.next();
      if (datom.added() && datom.t() <= heldT && Values.compare(datom.v(), v) == 0) {
        assertedT = Math.max(assertedT, datom.t());
      }
    }
    for (Mark mark : own) {
      if (mark.a == a && (mark.t == assertedT || assertedT < 0)) {
        Object marked = assertions(db, e, a, mark.t).get(List.of(e, (long) a, mark.t, mark.nth));
        if (Values.compare(marked, v) == 0) {
          return true;
        }
      }
    }
    return false;
  }
}
