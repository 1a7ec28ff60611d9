package dev.varve.db;

import com.carrotsearch.hppc.BitMixer;
import dev.varve.index.run.PackedDatoms;
import dev.varve.index.run.Runs;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.Search;
import dev.varve.runtime.Metrics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a few single values of many families without fetching the families, as a list's rows want.
 * Thread-safe.
 *
 * <p>A value is the last datom of its attribute, so the search goes from the newest run that may
 * have one towards the oldest, and mostly ends at once. What it finds is kept in a small table of
 * its own, so a list pushes no family out of the cache. While the cache has room, a family that is
 * searched again and again is fetched whole after all.
 */
final class Fields {
  private static final int MANY_FAMILIES = 4;
  private static final int FIRST_RUNS = 1;
  private static final int RUN_GROWTH = 2;
  private static final int MAX_DATOMS = 4096;
  private static final int MAX_KEPT_VALUE_BYTES = 128;

  /** The tables take about a sixteenth as much as the cache. */
  private static final int CACHE_BYTES_PER_VALUE = 2560;

  private static final int CACHE_BYTES_PER_COUNTER = 512;

  /** What a search costs, where finding a value in the table costs 1. */
  private static final int SEARCH_COST = 16;

  /** About twice what the whole family costs. */
  private static final int COST_BEFORE_FETCHING = 6 * SEARCH_COST;

  private static final int COUNT_BITS = 7;

  record Field(long e, int a) {
    @Override
    public int hashCode() {
      return (int) BitMixer.mix64(e * 31 + a);
    }

    @Override
    public boolean equals(@Nullable Object other) {
      return other instanceof Field that && e == that.e && a == that.a;
    }
  }

  /** The scans to be read here, and those whose histories are to be loaded. */
  record Split(List<Scan> narrow, List<Scan> whole) {}

  /** A field has this last datom, or none, from the datom's t to {@code coversT}. */
  private static final class Known {
    final Field field;
    final @Nullable Datom last;
    final long coversT;
    boolean used;

    Known(Field field, @Nullable Datom last, long coversT) {
      this.field = field;
      this.last = last;
      this.coversT = coversT;
    }
  }

  /** An entity's attributes that have no datom after {@code upToT}. */
  private record Wanted(long e, List<Integer> attributes, long upToT) {}

  private final Supplier<Tiers> tiers;
  private final NewestRuns runs;
  private final AtomicReferenceArray<@Nullable Known> known;

  /** Each has part of a family's number, and what it has cost since it took the place. */
  private final AtomicIntegerArray costs;

  private final LongAdder searched;

  Fields(Supplier<Tiers> tiers, NewestRuns runs, DbConfig config, Metrics metrics) {
    this.tiers = tiers;
    this.runs = runs;
    known =
        new AtomicReferenceArray<>(
            Math.clamp(config.cacheBytes() / CACHE_BYTES_PER_VALUE, 1, 1 << 22));
    costs =
        new AtomicIntegerArray(
            Math.clamp(config.cacheBytes() / CACHE_BYTES_PER_COUNTER, 1, 1 << 22));
    searched =
        metrics.counter("db_searched_entities", "Entities of which only some values were fetched");
  }

  /** Tells whether scans pass from one family to another often enough to be a list's. */
  static boolean spanManyFamilies(List<Scan> scans) {
    int families = 0;
    long last = -1;
    for (int i = 0; i < scans.size() && families < MANY_FAMILIES; i++) {
      long family = Ids.family(scans.get(i).firstE());
      families += family == last ? 0 : 1;
      last = family;
    }
    return families >= MANY_FAMILIES;
  }

  /** A family is read here if all that is asked of it is single values of one entity. */
  Split split(List<Scan> scans, Schema schema, boolean cacheHasRoom) {
    Map<Long, Long> entityOf = new HashMap<>();
    for (Scan scan : scans) {
      long e = scan.firstE();
      Attribute attribute = schema.attribute(scan.a());
      boolean single =
          scan.index() == Index.EAVT
              && e == scan.lastE()
              && e >= Ids.MEMBERS_PER_FAMILY
              && !Ids.isTransaction(e)
              && attribute != null
              && !attribute.everMany()
              && !(cacheHasRoom && costOf(Ids.family(e)) >= COST_BEFORE_FETCHING);
      entityOf.merge(
          Ids.family(e), single ? e : Ids.NONE, (x, y) -> x.equals(y) ? x : (Long) Ids.NONE);
    }
    Split split = new Split(new ArrayList<>(), new ArrayList<>());
    for (Scan scan : scans) {
      long family = Ids.family(scan.firstE());
      boolean narrow = entityOf.getOrDefault(family, Ids.NONE) != Ids.NONE;
      (narrow ? split.narrow : split.whole).add(scan);
      if (!narrow && costOf(family) >= COST_BEFORE_FETCHING) {
        costs.setPlain(counterOf(family), 0);
      }
    }
    return split;
  }

  /** Fetches what holds at t. An entity that has too many datoms in a run is left out. */
  CompletableFuture<Map<Field, List<Datom>>> load(List<Scan> scans, long t) {
    Tiers now = tiers.get();
    long sweptT = Math.min(t, now.sweptT());
    Map<Field, List<Datom>> found = HashMap.newHashMap(scans.size());
    List<Wanted> wanted = new ArrayList<>();
    for (Scan scan : scans) {
      Field field = new Field(scan.firstE(), scan.a());
      Datom recent = Scanner.lastInNovelty(scan, t, now);
      Known kept = recent == null ? kept(field, sweptT) : null;
      if (recent != null || kept != null) {
        found.put(field, holding(kept != null ? kept.last : recent));
        charge(Ids.family(field.e()), 1);
      } else {
        if (wanted.isEmpty() || wanted.getLast().e() != field.e()) {
          charge(Ids.family(field.e()), SEARCH_COST);
          searched.increment();
        }
        want(field, sweptT, wanted);
      }
    }
    return search(wanted, FIRST_RUNS, sweptT, found);
  }

  /** Attributes of the last entity whose searches start in the same run are read together. */
  private void want(Field field, long upToT, List<Wanted> all) {
    long startT = runs.get().reachBack(field.e(), field.a(), upToT, 0);
    for (Wanted wanted : all.reversed()) {
      if (wanted.e() != field.e()) {
        break;
      }
      if (wanted.upToT() == startT) {
        wanted.attributes().add(field.a());
        return;
      }
    }
    all.add(new Wanted(field.e(), new ArrayList<>(List.of(field.a())), startT));
  }

  /** Reads some runs for each entity, and then more for those that still lack a value. */
  private CompletableFuture<Map<Field, List<Datom>>> search(
      List<Wanted> open, int runCount, long t, Map<Field, List<Datom>> found) {
    if (open.isEmpty()) {
      return CompletableFuture.completedFuture(found);
    }
    List<Runs.Read> reads = open.stream().map(search -> read(search, runCount)).toList();
    return runs.read(newest -> newest.fetch(reads, MAX_DATOMS))
        .thenCompose(results -> {
          List<Wanted> left = new ArrayList<>();
          for (int i = 0; i < open.size(); i++) {
            if (results.get(i).complete()) {
              take(open.get(i), results.get(i).datoms(), reads.get(i).afterT(), t, found, left);
            }
          }
          return search(left, runCount * RUN_GROWTH, t, found);
        });
  }

  /** A first member's unique value has blocks of its own in AEVT, far smaller than EAVT's. */
  private Runs.Read read(Wanted search, int runCount) {
    Runs newest = runs.get();
    long e = search.e();
    long afterT = search.upToT();
    for (int a : search.attributes()) {
      afterT = Math.min(afterT, newest.reachBack(e, a, search.upToT(), runCount));
    }
    int a = search.attributes().size() == 1 ? search.attributes().getFirst() : Scan.ANY;
    Attribute attribute = newest.schema().attribute(a);
    boolean name = attribute != null && attribute.isUnique() && Ids.member(e) == 0;
    return new Runs.Read(
        name ? Scan.attribute(a).entities(e, e) : Scan.entity(e, a), afterT, search.upToT(), false);
  }

  /** Takes what the datoms after some t settle, and adds to what is left to search. */
  private void take(
      Wanted search,
      List<Datom> fetched,
      long afterT,
      long t,
      Map<Field, List<Datom>> found,
      List<Wanted> left) {
    PackedDatoms datoms = PackedDatoms.byEntity(fetched);
    for (int a : search.attributes()) {
      Field field = new Field(search.e(), a);
      int end = Search.first(datoms.size(), i -> datoms.a(i) > a);
      Datom last = end > 0 && datoms.a(end - 1) == a ? datoms.get(end - 1) : null;
      if (last == null && afterT > 0) {
        Known older = kept(field, afterT);
        if (older == null) {
          want(field, afterT, left);
          continue;
        }
        last = older.last;
      }
      found.put(field, holding(last));
      keep(new Known(field, last, t));
    }
  }

  /**
   * A value that was used since it last had to give way keeps its place, and so does a newer one.
   */
  private void keep(Known next) {
    int place = placeOf(next.field);
    Known old = known.get(place);
    boolean same = old != null && old.field.equals(next.field);
    if (old != null && !same && old.used) {
      old.used = false;
    } else if ((old == null || !same || old.coversT < next.coversT)
        && (next.last == null || Views.heapBytes(next.last.v()) <= MAX_KEPT_VALUE_BYTES)) {
      next.used = same;
      known.set(place, next);
    }
  }

  private @Nullable Known kept(Field field, long t) {
    Known kept = known.get(placeOf(field));
    if (kept == null
        || !kept.field.equals(field)
        || (kept.last != null && t < kept.last.t())
        || (t > kept.coversT && runs.get().reachBack(field.e(), field.a(), t, 0) > kept.coversT)) {
      return null;
    }
    kept.used = true;
    return kept;
  }

  private static List<Datom> holding(@Nullable Datom last) {
    return last != null && last.added() ? List.of(last) : List.of();
  }

  private int placeOf(Field field) {
    return Math.floorMod(field.hashCode(), known.length());
  }

  private int counterOf(long family) {
    return (int) (family % costs.length());
  }

  private int costOf(long family) {
    int counter = costs.getPlain(counterOf(family));
    return counter >>> COUNT_BITS == ((int) family << COUNT_BITS) >>> COUNT_BITS
        ? counter & ((1 << COUNT_BITS) - 1)
        : 0;
  }

  /** A race may lose a count, which does no harm. */
  private void charge(long family, int cost) {
    costs.setPlain(
        counterOf(family),
        (int) family << COUNT_BITS | Math.min(costOf(family) + cost, COST_BEFORE_FETCHING));
  }
}
