package dev.varve.db;

import com.carrotsearch.hppc.LongHashSet;
import dev.varve.db.history.Field;
import dev.varve.db.history.HeapSize;
import dev.varve.db.lists.FamilyCosts;
import dev.varve.db.lists.KnownValues;
import dev.varve.db.lists.KnownValues.Known;
import dev.varve.db.novelty.Tiers;
import dev.varve.db.scan.NewestRuns;
import dev.varve.db.scan.Scanner;
import dev.varve.index.run.Runs;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.NonBlockingAttempt;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Reads a few single values of many families without fetching the families, as a list's rows want.
 * Thread-safe.
 *
 * <p>A value is the last datom of its attribute, which {@link Runs#latest} searches for unless the
 * runs have it at hand. What it finds is kept in a small table of its own, so a list pushes no
 * family out of the cache. While the cache has room, a family that is searched again and again is
 * fetched whole after all.
 */
public final class Fields {
  private static final int MANY_FAMILIES = 4;
  private static final int MOST_SHARED_FAMILIES = 16;

  /** The tables take about a sixteenth as much as the cache. */
  private static final int SHARE_OF_CACHE = 16;

  private static final int CACHE_BYTES_PER_COUNTER = 512;

  /** What a search costs, where finding a value in the table costs 1. */
  private static final int SEARCH_COST = 16;

  /** About twice what the whole family costs. */
  private static final int COST_BEFORE_FETCHING = 6 * SEARCH_COST;

  /** The fields to be read by value, and the scans whose histories are to be loaded. */
  public record Split(List<Field> narrow, List<Scan> whole) {}

  private final Supplier<Tiers> tiers;
  private final NewestRuns runs;
  private final KnownValues known;
  private final FamilyCosts costs;
  private final LongAdder searched;

  public Fields(Supplier<Tiers> tiers, NewestRuns runs, DbConfig config, Metrics metrics) {
    this.tiers = tiers;
    this.runs = runs;
    known = new KnownValues(config.cacheBytes() / SHARE_OF_CACHE);
    costs = new FamilyCosts(config.cacheBytes() / CACHE_BYTES_PER_COUNTER);
    searched =
        metrics.counter("db_searched_entities", "Entities of which only some values were fetched");
  }

  /**
   * Tells whether scans pass through enough families to be a list's. A few that they keep coming
   * back to are shared, as the payees of a claim's payments are, and are better cached whole.
   */
  public static boolean spanManyFamilies(List<Scan> scans) {
    LongHashSet families = new LongHashSet();
    int visits = 0;
    long last = -1;
    for (int i = 0; i < scans.size() && families.size() <= MOST_SHARED_FAMILIES; i++) {
      long family = Ids.family(scans.get(i).firstE());
      if (family != last) {
        families.add(family);
        visits++;
      }
      last = family;
    }
    return families.size() > MOST_SHARED_FAMILIES
        || (families.size() >= MANY_FAMILIES && visits < 2 * families.size());
  }

  /** A family is read by value if all that is asked of it is single values of one entity. */
  public static Split split(List<Scan> scans, Schema schema, Backend backend) {
    Map<Long, Long> entityOf = new HashMap<>();
    for (Scan scan : scans) {
      long e = scan.firstE();
      Attribute attribute = schema.attribute(scan.a());
      boolean single =
          scan.index() == Index.EAVT
              && e == scan.lastE()
              && Ids.isOrdinary(e)
              && attribute != null
              && !attribute.everMany()
              && !backend.prefersWhole(Ids.family(e));
      entityOf.merge(
          Ids.family(e), single ? e : Ids.NONE, (x, y) -> x.equals(y) ? x : (Long) Ids.NONE);
    }
    Split split = new Split(new ArrayList<>(), new ArrayList<>());
    for (Scan scan : scans) {
      if (entityOf.getOrDefault(Ids.family(scan.firstE()), Ids.NONE) == Ids.NONE) {
        split.whole.add(scan);
      } else {
        split.narrow.add(new Field(scan.firstE(), scan.a()));
      }
    }
    return split;
  }

  /**
   * Tells whether searching a family has cost more than fetching it would. The caller then fetches
   * it, so the count starts again.
   */
  public boolean hasCostEnough(long family) {
    boolean enough = costs.of(family) >= COST_BEFORE_FETCHING;
    if (enough) {
      costs.forget(family);
    }
    return enough;
  }

  /** Fetches what holds at t, in one call. */
  public CompletableFuture<Map<Field, List<Datom>>> load(List<Field> fields, long t) {
    Tiers now = tiers.get();
    Runs indexed = runs.get();
    long sweptT = Math.min(t, now.sweptT());
    Map<Field, List<Datom>> found = HashMap.newHashMap(fields.size());
    Map<Field, Known> wanted = new LinkedHashMap<>();
    long lastSearched = Ids.NONE;
    long bytes = 0;
    for (Field field : fields) {
      long e = field.e();
      Datom recent = Scanner.lastInNovelty(Scan.entity(e, field.a()), t, now);
      Datom atHand = recent != null ? recent : indexed.peekValue(e, field.a(), sweptT);
      if (atHand != null) {
        found.put(field, holding(atHand));
        bytes = counted(bytes, atHand);
        if (recent != null) {
          costs.charge(Ids.family(e), 1);
        }
        continue;
      }
      Known kept = known.kept(field, sweptT);
      if (kept.reaches(sweptT, indexed)) {
        found.put(field, holding(kept.last));
        costs.charge(Ids.family(e), 1);
        continue;
      }
      // Unlike a history's, this fetch could not be joined by a second attempt.
      NonBlockingAttempt.beforeSlowWork();
      wanted.put(field, kept);
      if (e != lastSearched) {
        lastSearched = e;
        costs.charge(Ids.family(e), SEARCH_COST);
        searched.increment();
      }
    }
    return wanted.isEmpty()
        ? CompletableFuture.completedFuture(found)
        : runs.read(newest -> known.extend(newest, wanted.values(), sweptT))
            .thenApply(extended -> {
              extended.forEach((field, each) -> found.put(field, holding(each.last)));
              return found;
            });
  }

  /** Adds a value to the size of those that are fetched together, and refuses too much. */
  public static long counted(long bytes, @Nullable Datom datom) {
    long sum = bytes + (datom == null ? 0 : HeapSize.ofValue(datom.v()));
    if (sum > Runs.BATCH_BYTES) {
      throw new VarveException(
          ErrorCode.TOO_LARGE, "these values are too large to be fetched together");
    }
    return sum;
  }

  private static List<Datom> holding(@Nullable Datom last) {
    return last != null && last.added() ? List.of(last) : List.of();
  }
}
