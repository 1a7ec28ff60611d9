package dev.varve.index.run.cache;

import dev.varve.index.run.RunRef;
import dev.varve.index.run.format.Extent;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Timer;
import dev.varve.runtime.Unit;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.BlockRequest.Reply;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.SegmentReader.Priority;
import dev.varve.storage.SegmentReader.ReplyFilter;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers requests for blocks from copies of segments on the reader's own disk, and passes the rest
 * on to storage. Thread-safe.
 *
 * <p>A segment never changes, so a copy cannot be stale. What the page cache has is read on the
 * calling thread. The rest is read on another, and is asked of storage too if the disk is slow or
 * the copy is damaged. So no read depends on the disk.
 */
public final class SegmentCache {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentCache.class);

  /** A disk that takes longer is no quicker than a keeper. */
  private static final Duration SHORT_PATIENCE = Duration.ofMillis(1);

  private static final Duration SCAN_PATIENCE = Duration.ofMillis(50);
  private static final int MOST_DISK_THREADS = 16;

  /** Reads as {@link SegmentReader} does. */
  public interface Storage {
    CompletableFuture<List<Reply>> read(
        List<BlockRequest> requests, Priority priority, ReplyFilter filter);
  }

  private final Host host;
  private final Storage storage;
  private final SegmentCopier copier;
  private final Semaphore diskThreads = new Semaphore(MOST_DISK_THREADS);
  private final LongAdder hits;
  private final LongAdder waits;

  /** Whether the last short read of the disk was late. Storage is then asked at once as well. */
  private volatile boolean isDiskSlow;

  /**
   * @param source where the copies come from
   * @param storage answers what the copies cannot
   */
  public SegmentCache(Host host, SegmentReader source, Storage storage, long limitBytes) {
    this.host = host;
    this.storage = storage;
    this.copier = new SegmentCopier(host, source, limitBytes);
    this.hits = host.metrics().counter("run_disk_reads", "Ranges of blocks read from own copies");
    this.waits =
        host.metrics().counter("run_disk_waits", "Ranges in copies that the page cache lacked");
  }

  /** Moves to the runs of a new root, and deletes the copies of all others. */
  public void follow(Map<RunRef, List<Extent>> runs) {
    copier.follow(runs);
  }

  public boolean holds(SegmentId id) {
    CachedSegment segment = copier.find(id);
    return segment != null && segment.usable() != null;
  }

  /** As {@link SegmentReader#read}. The future is already complete if memory had everything. */
  public CompletableFuture<List<Reply>> read(
      List<BlockRequest> requests, Priority priority, ReplyFilter filter) {
    return new Batch(requests, priority, filter).start();
  }

  /** A request of a batch, and the copy that can answer it. */
  private record Local(int place, CachedSegment segment, SegmentCopy copy) {}

  /** One call of {@link #read}. For each request, the first reply to land counts. */
  private final class Batch {
    private final List<BlockRequest> requests;
    private final Priority priority;
    private final ReplyFilter filter;
    private final Reply[] replies;
    private final CompletableFuture<List<Reply>> done = new CompletableFuture<>();
    private int landed;

    Batch(List<BlockRequest> requests, Priority priority, ReplyFilter filter) {
      this.requests = requests;
      this.priority = priority;
      this.filter = filter;
      this.replies = new Reply[requests.size()];
    }

    CompletableFuture<List<Reply>> start() {
      List<Integer> remote = new ArrayList<>();
      List<Local> local = new ArrayList<>();
      Set<CachedSegment.Shard> shards = new HashSet<>();
      for (int place = 0; place < replies.length; place++) {
        CachedSegment segment = copier.find(requests.get(place).segment());
        SegmentCopy copy = segment == null ? null : segment.usable();
        if (segment != null && priority == Priority.SHORT) {
          shards.add(segment.shard);
        }
        if (segment != null && copy != null) {
          local.add(new Local(place, segment, copy));
        } else {
          remote.add(place);
        }
      }
      // A batch is spared its wait only by all of its shards together, so they share the credit.
      for (CachedSegment.Shard shard : shards) {
        shard.reads.add(1.0 / shards.size());
        shard.visits.increment();
      }
      askStorage(remote);
      local.removeIf(this::readIfCached);
      if (!local.isEmpty()) {
        askDisk(local);
      }
      finishIfWhole();
      return done;
    }

    private boolean readIfCached(Local local) {
      try {
        Reply reply = local.copy.readIfCached(requests.get(local.place));
        if (reply != null) {
          hits.increment();
          land(local.place, reply);
        }
        return reply != null;
      } catch (IOException | VarveException e) {
        // The read that may wait meets it again.
        return false;
      }
    }

    private void askDisk(List<Local> some) {
      waits.add(some.size());
      AtomicBoolean hasAsked = new AtomicBoolean();
      Runnable askForTheRest =
          () -> {
            if (!hasAsked.getAndSet(true)) {
              askStorage(some.stream().map(Local::place).filter(this::isAwaited).toList());
            }
          };
      if (!diskThreads.tryAcquire()) {
        askForTheRest.run();
        return;
      }
      Duration patience =
          priority == Priority.SCAN ? SCAN_PATIENCE : isDiskSlow ? Duration.ZERO : SHORT_PATIENCE;
      Timer hedge = host.schedule(patience, askForTheRest);
      host.spawnHeavy("segment-cache", () -> readDisk(some))
          .whenComplete((unused, unused2) -> {
            diskThreads.release();
            hedge.cancel();
            askForTheRest.run();
            finishIfWhole();
          });
    }

    private Unit readDisk(List<Local> some) {
      long startNs = host.nowNs();
      some.stream().skip(1).forEach(local -> local.copy.prefetch(requests.get(local.place)));
      for (Local local : some) {
        try {
          land(local.place, local.copy.read(requests.get(local.place)));
          hits.increment();
        } catch (IOException | VarveException e) {
          // One that has just been dropped is merely closed.
          if (local.copy.equals(local.segment.usable())) {
            LOG.warn("Dropping {}, which cannot be read: {}", local.segment.path(), e.toString());
            local.segment.damaged = local.copy;
          }
        }
      }
      if (priority == Priority.SHORT) {
        isDiskSlow = host.nowNs() - startNs > SHORT_PATIENCE.toNanos();
      }
      return Unit.UNIT;
    }

    private void askStorage(List<Integer> places) {
      if (!places.isEmpty()) {
        storage
            .read(
                places.stream().map(requests::get).toList(),
                priority,
                (i, reply) -> land(places.get(i), reply))
            .whenComplete((unused, failure) -> {
              finishIfWhole();
              if (failure != null) {
                done.completeExceptionally(failure);
              }
            });
      }
    }

    private synchronized boolean isAwaited(int place) {
      return replies[place] == null;
    }

    private synchronized Reply land(int place, Reply reply) {
      if (replies[place] == null) {
        replies[place] = filter.keep(place, reply);
        landed++;
      }
      return replies[place];
    }

    private void finishIfWhole() {
      synchronized (this) {
        if (landed < replies.length) {
          return;
        }
      }
      done.complete(Arrays.asList(replies));
    }
  }
}
