package dev.varve.db;

import com.carrotsearch.hppc.LongHashSet;
import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.varve.index.run.Listing;
import dev.varve.index.run.Runs;
import dev.varve.model.Datom;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.runtime.Metrics;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Has a {@link Lister} make a list as far as the runs go, and brings it up to t from novelty. The
 * peer then sees only the members that matter, and keeps nothing. Thread-safe.
 */
final class Lists {
  private static final int MOST_TESTED_VALUES = 16;
  private static final int MOST_LATE_DATOMS = 4096;

  private final TieredDb source;
  private final Cache<Key, LateChanges> late =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(MOST_TESTED_VALUES).build();
  private final LongAdder made;

  Lists(TieredDb source, Metrics metrics) {
    this.source = source;
    made = metrics.counter("db_relayed_lists", "Lists that a relay made for queries");
  }

  /**
   * Returns null, or completes with nothing, if the list has to be read in the usual way.
   *
   * @param t has been committed
   */
  @Nullable CompletableFuture<Optional<Listed>> of(Listing.Value of, Listing.Wish wish, long t) {
    Tiers now = source.tiers();
    Runs runs = source.runs.get();
    long baseT = Math.min(t, now.sweptT());
    Key key = Key.value(of.a(), of.v());
    if (!runs.makesLists() || baseT == 0 || !now.novelty().linked().get(of.a())) {
      return null;
    }
    History cached = source.cache.peek(key, t);
    if (cached != null && (cached.isGiant() || wish.tests().isEmpty())) {
      return null;
    }
    List<Key> tests = wish.tests().stream().map(test -> Key.value(test.a(), test.v())).toList();
    List<LateChanges> changes = new ArrayList<>();
    List<Long> spared = new ArrayList<>();
    for (Key test : t > baseT ? tests : List.<Key>of()) {
      LateChanges known = lateChanges(test, now, runs);
      if (!now.novelty().linked().get((int) test.id()) || !known.catchUp(now)) {
        return null;
      }
      changes.add(known);
      spared.addAll(known.regained());
    }
    List<Datom> joined = now.novelty().read(key, baseT, t, MOST_LATE_DATOMS);
    if (joined.size() == MOST_LATE_DATOMS) {
      return null;
    }
    return runs.list(new Listing(of, baseT, wish, spared.stream().distinct().toList()))
        .thenApply(found -> {
          if (!found.complete()) {
            return Optional.empty();
          }
          made.increment();
          return Optional.of(broughtUp(found, joined, tests, changes, t, now));
        });
  }

  /** Starts again whenever novelty does, since older changes would only raise doubts. */
  private LateChanges lateChanges(Key test, Tiers now, Runs runs) {
    LateChanges known = late.getIfPresent(test);
    if (known == null || known.afterT != now.sweptT()) {
      known = new LateChanges(test, now.sweptT(), runs.lastFamily());
      late.put(test, known);
    }
    return known;
  }

  private static Listed broughtUp(
      Listing.Found found,
      List<Datom> joined,
      List<Key> tests,
      List<LateChanges> changes,
      long t,
      Tiers now) {
    Map<Long, Datom> lastOfList = new LinkedHashMap<>();
    joined.sort(Index.EAVT.historyOrder());
    joined.forEach(datom -> lastOfList.put(datom.e(), datom));
    int most = found.sure().size() + found.doubtful().size() + lastOfList.size();
    Listed listed =
        new Listed(
            new ArrayList<>(most),
            tests,
            new LongHashSet(most),
            HashMap.newHashMap(found.values().size()));
    for (boolean sure : new boolean[] {true, false}) {
      for (Datom member : sure ? found.sure() : found.doubtful()) {
        if (lastOfList.isEmpty() || !lastOfList.containsKey(member.e())) {
          add(member, sure, changes, t, listed);
        }
      }
    }
    for (Datom last : lastOfList.values()) {
      if (last.added()) {
        add(last, false, changes, t, listed);
      }
    }
    for (Datom value : found.values()) {
      Datom later = Scanner.lastInNovelty(Scan.entity(value.e(), value.a()), t, now);
      listed
          .fields()
          .put(
              new Fields.Field(value.e(), value.a()),
              Fields.holding(later != null ? later : value));
    }
    return listed;
  }

  private static void add(
      Datom member, boolean wasSure, List<LateChanges> changes, long t, Listed listed) {
    boolean sure = wasSure || !changes.isEmpty();
    for (LateChanges test : changes) {
      LateChanges.Verdict verdict = test.of(member.e(), t);
      if (verdict == LateChanges.Verdict.LACKS) {
        return;
      }
      sure &=
          verdict == LateChanges.Verdict.HOLDS
              || (verdict == LateChanges.Verdict.UNCHANGED && wasSure);
    }
    listed.members().add(member);
    if (sure) {
      listed.sure().add(member.e());
    }
  }
}
