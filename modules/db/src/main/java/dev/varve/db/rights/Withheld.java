package dev.varve.db.rights;

import com.carrotsearch.hppc.BitMixer;
import com.carrotsearch.hppc.IntIntHashMap;
import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import dev.varve.model.Values;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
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
  /** Every peer keeps them all, at about 50 bytes each. */
  public static final int MOST = 200_000;

  private static final int SHARDS = 256;

  static final Withheld NONE =
      new Withheld(Collections.nCopies(SHARDS, List.of()), new IntIntHashMap(), 0);

  /** Names an assertion without its value: the nth that a transaction made of a field. */
  private record Mark(long e, int a, long t, long nth) {
    static final Mark END = new Mark(Long.MAX_VALUE, 0, 0, 0);
    static final Comparator<Mark> ORDER =
        Comparator.comparingLong(Mark::e)
            .thenComparingInt(Mark::a)
            .thenComparingLong(Mark::t)
            .thenComparingLong(Mark::nth);

    static Mark of(List<?> tuple) {
      return new Mark(
          (Long) tuple.get(0),
          ((Long) tuple.get(1)).intValue(),
          (Long) tuple.get(2),
          (Long) tuple.get(3));
    }
  }

  /** The last transaction that withheld or released anything. */
  final long changedT;

  /** Sorted marks, by their entities' hashes. A change copies only the shards that it touches. */
  private final List<List<Mark>> shards;

  private final IntIntHashMap countsByAttribute;
  private final int size;

  private Withheld(List<List<Mark>> shards, IntIntHashMap countsByAttribute, long changedT) {
    this.shards = shards;
    this.countsByAttribute = countsByAttribute;
    this.changedT = changedT;
    this.size = shards.stream().mapToInt(List::size).sum();
  }

  /** Returns those of a database, given that these were its own at an earlier transaction. */
  Withheld advanced(Db db, long earlierT) {
    Map<Integer, Set<Mark>> touched = new HashMap<>();
    IntIntHashMap counts = countsByAttribute.clone();
    long lastT = changedT;
    for (Iterator<Datom> changes = changesAfter(db, earlierT); changes.hasNext(); ) {
      Datom change = changes.next();
      Mark mark = Mark.of((List<?>) change.v());
      Set<Mark> shard =
          touched.computeIfAbsent(shardOf(mark.e), place -> new HashSet<>(shards.get(place)));
      // A mark comes and goes by turns, so the order of its changes does not matter.
      if (!shard.remove(mark)) {
        shard.add(mark);
      }
      counts.addTo(mark.a, change.added() ? 1 : -1);
      lastT = Math.max(lastT, change.t());
    }
    List<List<Mark>> next = new ArrayList<>(shards);
    touched.forEach((place, shard) -> next.set(place, shard.stream().sorted(Mark.ORDER).toList()));
    return touched.isEmpty() ? this : new Withheld(next, counts, lastT);
  }

  private static Iterator<Datom> changesAfter(Db db, long t) {
    Attribute withheld = db.schema().attribute(RightsSchema.WITHHELD);
    return withheld == null
        ? Collections.emptyIterator()
        : db.history(Scan.entity(db.schema().entity(RightsSchema.RULES), withheld.id()), t);
  }

  /** Returns, by entity, the attributes of the facts that were withheld or released after t. */
  public static NavigableMap<Long, Set<Integer>> changedAfter(Db db, long t) {
    NavigableMap<Long, Set<Integer>> changed = new TreeMap<>();
    changesAfter(db, t)
        .forEachRemaining(change -> {
          Mark mark = Mark.of((List<?>) change.v());
          changed.computeIfAbsent(mark.e, unused -> new HashSet<>()).add(mark.a);
        });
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
    return named(e, a, t, values);
  }

  /** Sorts all the values that a transaction asserted of a field, and gives each its tuple. */
  static Map<List<Long>, Object> named(long e, int a, long t, List<Object> values) {
    values.sort(Values::compare);
    Map<List<Long>, Object> named = new LinkedHashMap<>();
    values.forEach(v -> named.put(List.of(e, (long) a, t, (long) named.size()), v));
    return named;
  }

  /** Tells whether facts of an attribute can be withheld. A composite follows its sources. */
  public static boolean isPossible(Attribute attribute) {
    return !Grants.isPublic(attribute)
        && !RightsSchema.defines(attribute.ident())
        && attribute.tupleAttributes().isEmpty();
  }

  public int size() {
    return size;
  }

  /** Takes a tuple as {@link #assertions} gives them. */
  public boolean contains(List<Long> tuple) {
    Mark mark = Mark.of(tuple);
    return mark.equals(ceiling(mark));
  }

  boolean isEmpty() {
    return size == 0;
  }

  LongStream entities(int a) {
    return shards.stream().flatMap(List::stream).filter(mark -> mark.a == a).mapToLong(Mark::e);
  }

  boolean touches(Attribute attribute) {
    return countsByAttribute.get(attribute.id()) > 0
        || attribute.tupleAttributes().stream().anyMatch(a -> countsByAttribute.get(a) > 0);
  }

  boolean touches(long e) {
    return !isEmpty() && ceiling(new Mark(e, 0, 0, 0)).e == e;
  }

  boolean touches(long e, int a) {
    Mark next = ceiling(new Mark(e, a, 0, 0));
    return next.e == e && next.a == a;
  }

  /** Tells whether any value that one transaction asserted of a field is withheld. */
  boolean touches(long e, int a, long t) {
    Mark next = ceiling(new Mark(e, a, t, 0));
    return next.e == e && next.a == a && next.t == t;
  }

  private Mark ceiling(Mark least) {
    List<Mark> shard = shards.get(shardOf(least.e));
    int found = Collections.binarySearch(shard, least, Mark.ORDER);
    int place = found < 0 ? -found - 1 : found;
    return place < shard.size() ? shard.get(place) : Mark.END;
  }

  private static int shardOf(long e) {
    return (int) BitMixer.mix64(e) & (SHARDS - 1);
  }
}
