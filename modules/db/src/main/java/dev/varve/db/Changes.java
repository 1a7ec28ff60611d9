package dev.varve.db;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongHashSet;
import com.carrotsearch.hppc.procedures.LongProcedure;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.Search;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiFunction;
import org.jspecify.annotations.Nullable;

/** What changed in an entity and its components, when, and by whom. */
public final class Changes {
  /** The most rows in a page or a diff, and the most entities that one call visits. */
  public static final int MAX_ROWS = 500_000;

  /** What a row takes besides its datom, once the caller has given it a name and an author. */
  private static final long ROW_BYTES = 72;

  private static final Set<Integer> STAMP =
      Set.of(BuiltIns.TX_INSTANT, BuiltIns.TX_AUTHOR, BuiltIns.TX_USER, BuiltIns.TX_REASON);
  private static final long TREE_ENTITY_BYTES = 28;

  /** Oldest first; then by entity and attribute, retractions before assertions, and by value. */
  public static final Comparator<Datom> ORDER =
      Comparator.comparingLong(Datom::t).thenComparing(Index.EAVT.historyOrder());

  /** Where a page starts: at transaction t, after so many of its rows. */
  public record Start(long t, int skipped) {
    public static Start at(long t) {
      return new Start(t, 0);
    }
  }

  /**
   * Some of a history.
   *
   * @param next where the next page of the same database value starts, or null on the last
   */
  public record Page(List<Datom> datoms, @Nullable Start next) {}

  private Changes() {}

  /**
   * Lists the assertions and retractions about an entity up to the value's t, in {@link #ORDER}.
   *
   * @param a the only attribute wanted, or {@link Scan#ANY}
   * @param components whether to include everything that has been a component, at any depth
   * @throws VarveException too large, if the page would pass {@link #MAX_ROWS}; or as {@link
   *     Allowance#take} does
   */
  public static Page history(Db db, long e, int a, boolean components, Start start, int limit) {
    if (limit < 1 || start.t() < 0 || start.skipped() < 0) {
      throw VarveException.invalid(
          "a page of history needs a limit of at least 1 and a start of at least 0");
    }
    try (Allowance allowance = db.allowance()) {
      return history(new Batches(db, allowance), e, a, components, start, limit);
    }
  }

  private static Page history(
      Batches batches, long e, int a, boolean components, Start start, int limit) {
    long wanted = 1L + start.skipped() + Math.min(limit, MAX_ROWS);
    List<Datom> oldest = new ArrayList<>();
    int[] longest = {0};
    Tree tree = new Tree(e, batches.allowance);
    batches.forEach(
        tree.entities,
        member -> {
          Scan scan = Scan.entity(member, components ? Scan.ANY : a);
          Iterator<Datom> datoms = batches.db.history(scan, components ? -1 : start.t() - 1);
          while (datoms.hasNext()) {
            Datom datom = datoms.next();
            if (components && hasBeenComponent(datom, batches.db.schema())) {
              tree.add((Long) datom.v());
            }
            if (datom.t() >= start.t() && (a == Scan.ANY || a == datom.a())) {
              oldest.add(datom);
              if (oldest.size() > longest[0]) {
                longest[0]++;
                batches.allowance.take(datom);
              }
              if (oldest.size() > 2 * wanted) {
                keepOldest(oldest, wanted);
              }
            }
          }
        });
    keepOldest(oldest, wanted);
    int from = Math.min(start.skipped(), oldest.size());
    int to = from + Math.min(limit, oldest.size() - from);
    requireFew(to - from);
    batches.allowance.take((to - from) * ROW_BYTES);
    if (to == oldest.size()) {
      return new Page(List.copyOf(oldest.subList(from, to)), null);
    }
    long nextT = oldest.get(to).t();
    int firstOfNextT = Search.first(to, place -> oldest.get(place).t() >= nextT);
    return new Page(List.copyOf(oldest.subList(from, to)), new Start(nextT, to - firstOfNextT));
  }

  /**
   * Returns the net change between two values, in {@link #ORDER}, in an entity and whatever is its
   * component in either. Each row is the last datom about a fact that holds in only one of them.
   */
  public static List<Datom> diff(Db earlier, Db later, long e) {
    if (earlier.t() > later.t()) {
      throw VarveException.invalid(
          "a diff goes forward in time, not from t = " + earlier.t() + " to " + later.t());
    }
    try (Allowance allowance = later.allowance()) {
      return diff(new Batches(earlier, allowance), new Batches(later, allowance), e);
    }
  }

  private static List<Datom> diff(Batches earlier, Batches batches, long e) {
    Tree both = Tree.of(earlier, e);
    Tree.of(batches, e).entities.forEach((LongProcedure) both::add);
    List<Datom> net = new ArrayList<>();
    int[] longest = {0};
    batches.forEach(
        both.entities,
        member -> {
          // A fact's datoms alternate, so an even number of them cancels out.
          Map<List<Object>, Datom> odd = new HashMap<>();
          batches
              .db
              .history(Scan.entity(member, Scan.ANY), earlier.db.t())
              .forEachRemaining(datom -> {
                odd.compute(
                    List.of(datom.a(), Values.key(datom.v())),
                    (_, before) -> before == null ? datom : null);
                if (net.size() + odd.size() > longest[0]) {
                  longest[0]++;
                  batches.allowance.take(datom);
                  batches.allowance.take(ROW_BYTES);
                }
              });
          net.addAll(odd.values());
          requireFew(net.size());
        });
    net.sort(ORDER);
    return Collections.unmodifiableList(net);
  }

  /**
   * Returns the last transaction after t that changed an entity or its components, or -1 if none
   * did. Losing a component is a change to its parent, so today's components are enough.
   */
  public static long lastChangeAfter(Db db, long e, long t) {
    long[] last = {-1};
    try (Allowance allowance = db.allowance()) {
      Batches batches = new Batches(db, allowance);
      batches.forEach(
          Tree.of(batches, e).entities,
          member ->
              batches
                  .db
                  .history(Scan.entity(member, Scan.ANY), t)
                  .forEachRemaining(datom -> last[0] = Math.max(last[0], datom.t())));
    }
    return last[0];
  }

  /**
   * Reads the instant, author, user and reason of transactions up to the value's t, fetching them
   * together.
   *
   * @param make is given a transaction's number and those of its datoms
   */
  public static <S> Map<Long, S> stamps(
      Db db, Collection<Long> transactions, BiFunction<Long, List<Datom>, S> make) {
    Map<Long, S> stamps = new HashMap<>();
    try (Allowance allowance = db.allowance()) {
      Batches batches = new Batches(db, allowance);
      batches.forEach(
          LongArrayList.from(
              transactions.stream().mapToLong(Ids::transaction).distinct().toArray()),
          e -> {
            List<Datom> stamp = stamp(batches.db, e);
            stamp.forEach(allowance::take);
            stamps.put(Ids.t(e), make.apply(Ids.t(e), stamp));
          });
    }
    return Collections.unmodifiableMap(stamps);
  }

  /** Takes only what the transaction itself wrote, so that a later one cannot alter the record. */
  private static List<Datom> stamp(Db db, long e) {
    long t = Ids.t(e);
    if (t < 0 || t > db.t()) {
      throw VarveException.invalid("there is no transaction " + t + " as of t = " + db.t());
    }
    List<Datom> own = new ArrayList<>();
    db.history(Scan.entity(e, Scan.ANY), t - 1)
        .forEachRemaining(datom -> {
          if (datom.t() == t && STAMP.contains(datom.a())) {
            own.add(datom);
          }
        });
    if (t > 0 && own.stream().noneMatch(datom -> datom.a() == BuiltIns.TX_INSTANT)) {
      throw VarveException.corrupt("transaction " + t + " has no instant");
    }
    return own;
  }

  /** A ref counts if its attribute is a component now, or was one when the ref came or went. */
  private static boolean hasBeenComponent(Datom datom, Schema schema) {
    Attribute now = schema.attributeOf(datom.a());
    return now.isRef()
        && (now.component() || schema.asOf(datom.t()).attributeOf(datom.a()).component());
  }

  private static void keepOldest(List<Datom> datoms, long count) {
    datoms.sort(ORDER);
    datoms.subList((int) Math.min(count, datoms.size()), datoms.size()).clear();
  }

  private static void requireFew(int rows) {
    if (rows > MAX_ROWS) {
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "the changes asked for span more than "
              + MAX_ROWS
              + " rows or entities: ask for fewer at a time");
    }
  }

  /** An entity and the components found so far, breadth first, each once. */
  private static final class Tree {
    final LongArrayList entities = new LongArrayList();
    private final LongHashSet seen = new LongHashSet();
    private final Allowance allowance;

    Tree(long root, Allowance allowance) {
      this.allowance = allowance;
      add(root);
    }

    /** Finds the components that hold. */
    static Tree of(Batches batches, long root) {
      Tree tree = new Tree(root, batches.allowance);
      Schema schema = batches.db.schema();
      batches.forEach(
          tree.entities,
          e -> {
            for (Datom fact : batches.db.facts(e)) {
              Attribute attribute = schema.attributeOf(fact.a());
              if (attribute.component() && attribute.isRef()) {
                tree.add((Long) fact.v());
              }
            }
          });
      return tree;
    }

    void add(long e) {
      if (seen.add(e)) {
        allowance.take(TREE_ENTITY_BYTES);
        entities.add(e);
        requireFew(entities.size());
      }
    }
  }
}
