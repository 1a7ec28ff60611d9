package dev.varve.segments;

import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Unit;
import dev.varve.storage.SegmentId;
import dev.varve.storage.segment.SegmentClient;
import dev.varve.storage.segment.SegmentFile;
import dev.varve.storage.segment.SegmentProtocol;
import java.io.IOException;
import java.time.Duration;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fetches the segments that this node lacks or holds damaged, at a bounded rate. It reads them as
 * any client would, so each block comes from whichever copy has it sound.
 */
final class Repairer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Repairer.class);
  private static final int MAX_WANTED = 100_000;
  private static final int AT_ONCE = 4;

  /** A disk that refuses one segment will refuse the next, whose fetch would be wasted too. */
  private static final Duration REST_AFTER_REFUSAL = Duration.ofSeconds(5);

  private final Host host;
  private final UUID database;
  private final long bytesPerSecond;
  private final LocalSegmentStore localStore;
  private final SegmentClient client;
  private final LinkedHashSet<SegmentId> wanted = new LinkedHashSet<>();
  private final Set<SegmentId> fetching = new HashSet<>();
  private final LongAdder damageCount;
  private final LongAdder mendedCount;
  private final LongAdder mendedBytes;
  private int running;
  private boolean closed;

  Repairer(
      Host host,
      UUID database,
      SegmentConfig config,
      LocalSegmentStore localStore,
      SegmentClient client) {
    this.host = host;
    this.database = database;
    this.bytesPerSecond = config.repairBytesPerSecond();
    this.localStore = localStore;
    this.client = client;
    Metrics metrics = host.metrics();
    damageCount = metrics.counter("segment_damage_found", "Copies found damaged");
    mendedCount = metrics.counter("segment_repairs", "Segments fetched from other keepers");
    mendedBytes = metrics.counter("segment_repair_bytes", "Bytes fetched from other keepers");
    metrics.gauge("segments_wanted", "Segments that this node has yet to fetch", this::backlog);
  }

  private synchronized int backlog() {
    return wanted.size() + fetching.size();
  }

  void damaged(SegmentId id, String why) {
    if (localStore.markDamaged(id)) {
      LOG.warn("The copy of {} on {} is damaged: {}", id, host.name(), why);
      damageCount.increment();
      want(id);
    }
  }

  /** Counts as damaged the files that were removed behind this node's back. Blocks. */
  void findVanished() {
    host.await(localStore.vanished()).forEach(id -> damaged(id, "its file is gone"));
  }

  /** Queues a segment. One that does not fit, or that cannot be had now, is offered again later. */
  void want(SegmentId id) {
    synchronized (this) {
      if (fetching.contains(id) || wanted.size() >= MAX_WANTED) {
        return;
      }
      if (localStore.has(id)) {
        wanted.addFirst(id);
      } else {
        wanted.add(id);
      }
      if (running == AT_ONCE) {
        return;
      }
      running++;
    }
    host.spawn(this::work);
  }

  /** Forgets what was offered under an older keeper list. */
  synchronized void forget() {
    wanted.clear();
  }

  private Unit work() {
    for (SegmentId id = take(); id != null; id = take()) {
      try {
        if (localStore.takesSegments()
            && localStore.holding(id) == SegmentProtocol.Holding.LACKING) {
          // In a task of its own, so that no failure of any kind ends this worker.
          SegmentId lacking = id;
          host.await(host.spawn(() -> mend(lacking)));
        }
      } catch (VarveException e) {
        LOG.warn("{} cannot fetch {} now: {}", host.name(), id, e.getMessage());
      } finally {
        release(id);
      }
    }
    return Unit.UNIT;
  }

  private Unit mend(SegmentId id) {
    long startNs = host.nowNs();
    byte[] file = new SegmentFile(database, id).encode(host.await(client.readAll(id)));
    try {
      host.await(localStore.store(id, file, () -> true));
      mendedCount.increment();
      mendedBytes.add(file.length);
      return Unit.UNIT;
    } catch (VarveException e) {
      if (e.getCause() instanceof IOException) {
        host.await(host.delay(REST_AFTER_REFUSAL));
      }
      throw e;
    } finally {
      long dueNs = startNs + AT_ONCE * 1_000_000_000L * file.length / bytesPerSecond;
      host.await(host.delay(Duration.ofNanos(Math.max(0, dueNs - host.nowNs()))));
    }
  }

  private synchronized @Nullable SegmentId take() {
    if (closed || wanted.isEmpty()) {
      running--;
      return null;
    }
    SegmentId id = wanted.removeFirst();
    fetching.add(id);
    return id;
  }

  private synchronized void release(SegmentId id) {
    fetching.remove(id);
  }

  @Override
  public synchronized void close() {
    closed = true;
  }
}
