package dev.varve.transactor.pipeline;

import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.tx.Slices;
import dev.varve.tx.cache.CurrentValueCache;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Brings what transactions will read into memory. Thread-safe. Its methods block.
 *
 * <p>Only a few batches are under way at once, and those who wait for a turn share the next. So the
 * longer the backlog, the fewer messages a transaction takes.
 */
public final class Prefetcher {
  private static final int AT_ONCE = 16;

  /** A batch with so many values and entities takes in no other. */
  private static final int SHARED_READS = 32;

  private static final class Batch {
    final List<Scan> scans;
    final CompletableFuture<Unit> turn = new CompletableFuture<>();
    final CompletableFuture<Unit> done = new CompletableFuture<>();
    int reads;

    /** An entity has a scan for each attribute that is wanted, and is read once. */
    Batch(List<Scan> scans) {
      this.scans = new ArrayList<>(scans);
      Set<Long> families = new HashSet<>();
      for (Scan scan : scans) {
        reads += !isEntity(scan) || families.add(Ids.family(scan.firstE())) ? 1 : 0;
      }
    }
  }

  private final Host host;
  private final CurrentValueCache cache;

  // Guarded by this.
  private final Deque<Batch> waiting = new ArrayDeque<>();
  private int underWay;

  public Prefetcher(Host host, CurrentValueCache cache) {
    this.host = host;
    this.cache = cache;
  }

  /** Fetches the holders of unique values, and the current values of entities. */
  public void fetch(List<Scan> scans) {
    for (List<Scan> slice : Slices.of(scans)) {
      share(slice);
      // A long history is read another way, and some attributes are too large to keep.
      fetchHistories(
          slice.stream()
              .filter(scan -> isEntity(scan) && !cache.knows(scan.firstE(), scan.a()))
              .toList());
    }
  }

  /** As {@link #fetch}, and keeps the entities' histories for rules that read the database. */
  void fetchHistories(List<Scan> scans) {
    for (List<Scan> slice : Slices.of(scans)) {
      host.await(cache.latest().prefetch(slice));
      slice.stream().filter(Prefetcher::isEntity).forEach(s -> cache.load(s.firstE(), s.a()));
    }
  }

  /** Whoever starts a batch fetches it. */
  private void share(List<Scan> scans) {
    Batch own = new Batch(scans);
    CompletableFuture<Unit> done = enter(own);
    if (!own.scans.isEmpty()) {
      try {
        host.await(own.turn);
        read(own.scans);
        done.complete(Unit.UNIT);
      } catch (RuntimeException | Error e) {
        done.completeExceptionally(e);
        throw e;
      } finally {
        leave();
      }
    }
    host.await(done);
  }

  /** Queues a batch, or empties it into one that waits. Returns when its scans are fetched. */
  private synchronized CompletableFuture<Unit> enter(Batch batch) {
    Batch last = waiting.peekLast();
    if (underWay < AT_ONCE) {
      underWay++;
      batch.turn.complete(Unit.UNIT);
    } else if (last == null || last.reads + batch.reads > SHARED_READS) {
      waiting.add(batch);
    } else {
      last.scans.addAll(batch.scans);
      last.reads += batch.reads;
      batch.scans.clear();
      return last.done;
    }
    return batch.done;
  }

  private void leave() {
    Batch next;
    synchronized (this) {
      next = waiting.poll();
      underWay -= next == null ? 1 : 0;
    }
    if (next != null) {
      next.turn.complete(Unit.UNIT);
    }
  }

  private void read(List<Scan> scans) {
    CompletableFuture<Unit> values =
        cache.latest().prefetch(scans.stream().filter(scan -> !isEntity(scan)).toList());
    cache.loadAll(scans.stream().filter(Prefetcher::isEntity).toList(), _ -> {});
    host.await(values);
  }

  private static boolean isEntity(Scan scan) {
    return scan.index() == Index.EAVT;
  }
}
