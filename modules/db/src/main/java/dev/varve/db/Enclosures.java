package dev.varve.db;

import com.carrotsearch.hppc.LongArrayList;
import com.carrotsearch.hppc.LongLongHashMap;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.novelty.Links;
import dev.varve.db.novelty.Tiers;
import dev.varve.db.scan.NewestRuns;
import dev.varve.index.run.Runs;
import dev.varve.model.Attribute;
import dev.varve.model.Ids;
import dev.varve.model.Schema;
import dev.varve.runtime.Unit;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers for {@link Key#owners}, in two bits a family. Thread-safe.
 *
 * <p>A family is <em>enclosed</em> until an entity of another holds one of its members as a
 * component. Its own history then shows who owns each member, which rights would otherwise have to
 * look up for every part of a claim. The runs are searched once for a family, and every later frame
 * is watched.
 */
final class Enclosures {
  private static final int SEARCHED = 1;
  private static final int BREACHED = 2;
  private static final int FAMILIES_PER_WORD = Long.SIZE / 2;

  /** Three million neighbouring families, in 2 MiB. */
  private static final int MOST_WORDS = 90_000;

  private final Supplier<Tiers> tiers;
  private final NewestRuns runs;
  private final int mostRefs;
  private final LongLongHashMap words = new LongLongHashMap();

  /** Every breach after this transaction is in the bits. */
  private long watchedAfterT;

  Enclosures(Supplier<Tiers> tiers, NewestRuns runs, int mostRefs) {
    this.tiers = tiers;
    this.runs = runs;
    this.mostRefs = mostRefs;
    this.watchedAfterT = tiers.get().t();
  }

  /** Takes the next frame, before any reader can have its t. */
  void append(long t, LongArrayList breached, Schema before, Schema after) {
    if (before.t() != after.t() && turnsIntoComponent(before, after)) {
      forget(t);
    }
    for (int i = 0; i < breached.size(); i++) {
      mark(breached.get(i), BREACHED);
    }
  }

  private static boolean turnsIntoComponent(Schema before, Schema after) {
    for (Attribute now : after.attributes()) {
      Attribute was = now.component() ? before.attribute(now.id()) : null;
      if (was != null && was.componentFlips().isEmpty()) {
        return true;
      }
    }
    return false;
  }

  /** Starts again, since what came up to t may hold breaches that were not seen. */
  synchronized void forget(long t) {
    words.release();
    watchedAfterT = t;
  }

  /** Returns the answer for the newest t, or null if that takes a search. */
  synchronized @Nullable History peek(long family) {
    long bits = words.get(family / FAMILIES_PER_WORD) >>> shiftOf(family);
    if ((bits & (SEARCHED | BREACHED)) == SEARCHED) {
      return History.EMPTY;
    }
    return (bits & BREACHED) != 0 || tiers.get().indexedT() < watchedAfterT ? History.GIANT : null;
  }

  /**
   * Takes another's answer as of some t in place of a search. A giant one is not kept, since it may
   * only mean that the other could not tell.
   */
  synchronized void offer(long family, History answer, long coversT) {
    if (!answer.isGiant() && coversT >= watchedAfterT) {
      mark(family, SEARCHED);
    }
  }

  /** Searches the runs for those of some keys that {@link #peek} lacks. */
  CompletableFuture<Unit> search(List<Key> keys) {
    long since = watchedAfterT();
    return search(keys.stream().filter(key -> peek(key.id()) == null).toList(), tiers.get(), since);
  }

  private CompletableFuture<Unit> search(List<Key> keys, Tiers now, long since) {
    if (keys.isEmpty() || now.indexedT() < since) {
      return Unit.done();
    }
    List<Runs.Read> reads =
        keys.stream().map(key -> new Runs.Read(key.scan(), 0, now.indexedT(), false)).toList();
    return runs.read(newest -> newest.fetch(reads, mostRefs))
        .thenCompose(results -> {
          for (int i = 0; i < results.size(); i++) {
            long family = keys.get(i).id();
            boolean isEnclosed =
                results.get(i).complete()
                    && results.get(i).datoms().stream()
                        .noneMatch(ref ->
                            Ids.family(ref.e()) != family && Links.mayOwn(ref.a(), now.schema()));
            searched(family, isEnclosed, since);
          }
          return search(keys.subList(results.size(), keys.size()), now, since);
        });
  }

  private synchronized long watchedAfterT() {
    return watchedAfterT;
  }

  private synchronized void searched(long family, boolean isEnclosed, long since) {
    if (since == watchedAfterT) {
      mark(family, isEnclosed ? SEARCHED : BREACHED);
    }
  }

  private synchronized void mark(long family, long bit) {
    long word = family / FAMILIES_PER_WORD;
    words.put(word, words.get(word) | bit << shiftOf(family));
    if (words.size() > MOST_WORDS) {
      forget(tiers.get().t() + 1);
    }
  }

  private static int shiftOf(long family) {
    return 2 * (int) (family % FAMILIES_PER_WORD);
  }
}
