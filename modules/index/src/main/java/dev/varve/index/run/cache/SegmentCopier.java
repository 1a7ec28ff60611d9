package dev.varve.index.run.cache;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.cache.CachedSegment.Shard;
import dev.varve.index.run.format.Extent;
import dev.varve.index.run.format.Key;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.flow.Pace;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a {@link SegmentCache} in the background, with the shards that have had the most reads for
 * their size. All files are made, opened and deleted on its one thread.
 *
 * <p>The copies never take more of the disk than they leave free, so they give way to other files.
 * Their directories take at most a sixteenth of the heap, and they have half of the process's limit
 * on open files.
 */
final class SegmentCopier {
  private static final Logger LOG = LoggerFactory.getLogger(SegmentCopier.class);

  private static final Duration PAUSE = Duration.ofMillis(500);
  private static final long LONGEST_PASS_NS = Duration.ofSeconds(2).toNanos();
  private static final long RETRY_NS = Duration.ofMinutes(1).toNanos();
  private static final long ROOM_WINDOW_NS = Duration.ofHours(1).toNanos();
  private static final double HALF_LIFE_NS = (double) Duration.ofMinutes(5).toNanos();

  /** About a fifth of what a small keeper can send. */
  private static final long BYTES_PER_SECOND = 32 << 20;

  private static final int FETCH_BYTES = 128 << 10;
  private static final int BYTES_PER_DIRECTORY_BYTE = 32;
  private static final int SHARE_OF_HEAP = 16;

  /** A shard pushes out another only with twice its demand and so much more, and not by chance. */
  private static final int HEAD_START = 8;

  private final Host host;
  private final SegmentReader storage;
  private final long limitBytes;
  private final long mostFiles;
  private final Pace pace;
  private final LongAdder copiedBytes;
  private final Map<SegmentId, CachedSegment> segments = new ConcurrentHashMap<>();
  private volatile Map<RunRef, List<Extent>> wantedRuns = Map.of();
  private volatile long usedBytes;

  // For the loop's thread.
  private final Map<RunRef, List<CachedSegment>> runs = new LinkedHashMap<>();
  private final Map<Long, Shard> shards = new LinkedHashMap<>();
  private boolean hasReopened;
  private long rankedNs;
  private long restsUntilNs;
  private long windowNs;
  private long leastRoom = Long.MAX_VALUE;
  private long leastRoomBefore = Long.MAX_VALUE;

  SegmentCopier(Host host, SegmentReader storage, long limitBytes) {
    this.host = host;
    this.storage = storage;
    this.limitBytes = limitBytes;
    this.mostFiles =
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
                .getMaxFileDescriptorCount()
            / 2;
    this.pace = new Pace(host, BYTES_PER_SECOND);
    this.rankedNs = host.nowNs();
    this.restsUntilNs = rankedNs;
    this.windowNs = rankedNs;
    this.copiedBytes =
        host.metrics().counter("run_disk_copied_bytes", "Bytes of segments copied to this disk");
    host.metrics()
        .gauge("run_disk_bytes", "Disk that copies of segments take", () -> (double) usedBytes);
    Loop loop = host.newLoop("segment-copier");
    loop.every(PAUSE, this::pass);
  }

  /** Returns null for a segment of a run that it has yet to hear of, or has let go. */
  @Nullable CachedSegment find(SegmentId id) {
    return segments.get(id);
  }

  void follow(Map<RunRef, List<Extent>> newest) {
    wantedRuns = newest;
  }

  private void pass() {
    Map<RunRef, List<Extent>> wanted = wantedRuns;
    List.copyOf(runs.keySet()).stream()
        .filter(run -> !wanted.containsKey(run))
        .forEach(this::forget);
    wanted.forEach((run, extents) -> runs.computeIfAbsent(run, unused -> list(run, extents)));
    try {
      if (!hasReopened && !runs.isEmpty()) {
        reopen();
      }
      long startNs = host.nowNs();
      for (CachedSegment next : choose()) {
        long nowNs = host.nowNs();
        if (nowNs - startNs > LONGEST_PASS_NS || nowNs - restsUntilNs < 0) {
          break;
        }
        if (nowNs - next.notBeforeNs >= 0) {
          copy(next);
        }
      }
    } catch (IOException e) {
      if (host.nowNs() - restsUntilNs >= 0) {
        LOG.warn(
            "Cannot copy segments to this disk, so more reads go to storage: {}", e.toString());
        restsUntilNs = host.nowNs() + RETRY_NS;
      }
    }
  }

  private List<CachedSegment> list(RunRef run, List<Extent> extents) {
    // Every datom is a row of two orders at least.
    long bytesPerRow = 1 + run.bytes() / Math.max(1, 2 * run.datoms());
    Map<SegmentId, CachedSegment> listed = new LinkedHashMap<>();
    for (Extent extent : extents) {
      Shard shard = shards.computeIfAbsent(extent.shard(), unused -> new Shard());
      CachedSegment segment =
          listed.computeIfAbsent(
              extent.segment(run.job()), id -> new CachedSegment(run, id, shard, host.nowNs()));
      segment.bytes += Math.max(extent.rows(), extent.blocks()) * bytesPerRow;
    }
    listed.values().forEach(segment -> segment.shard.segments.add(segment));
    segments.putAll(listed);
    return List.copyOf(listed.values());
  }

  private void forget(RunRef run) {
    for (CachedSegment segment : Objects.requireNonNull(runs.remove(run))) {
      segments.remove(segment.id);
      drop(segment);
      segment.shard.segments.remove(segment);
    }
  }

  /** Takes the files of an earlier process into use, and deletes those that are of no more use. */
  private void reopen() throws IOException {
    Set<String> left = new LinkedHashSet<>();
    for (String name : host.disk().list(SegmentCopy.DIRECTORY)) {
      left.add(SegmentCopy.DIRECTORY + "/" + name);
    }
    for (List<CachedSegment> ofRun : runs.values()) {
      for (CachedSegment segment : ofRun) {
        if (!left.isEmpty() && left.remove(segment.path())) {
          try {
            open(segment);
          } catch (IOException | VarveException e) {
            LOG.info("Passing over {}: {}", segment.path(), e.getMessage());
            delete(segment.path());
          }
        }
      }
    }
    left.forEach(this::delete);
    hasReopened = true;
  }

  /** Drops the copies that have lost their place, and returns those to make, the best first. */
  private List<CachedSegment> choose() throws IOException {
    long diskLeft = Math.min(limitBytes, steadyRoom() / 2);
    long heapLeft = host.heapBytes() / SHARE_OF_HEAP;
    long filesLeft = mostFiles;
    long heldHeap = 0;
    List<CachedSegment> lacking = new ArrayList<>();
    for (Shard shard : ranked()) {
      long bytes = 0;
      long heapBytes = 0;
      for (CachedSegment segment : shard.segments) {
        SegmentCopy copy = segment.copy;
        bytes += segment.bytes;
        heapBytes += copy == null ? segment.bytes / BYTES_PER_DIRECTORY_BYTE : copy.heapBytes();
      }
      if (bytes > diskLeft || heapBytes > heapLeft || shard.segments.size() > filesLeft) {
        shard.segments.forEach(this::drop);
        continue;
      }
      diskLeft -= bytes;
      heapLeft -= heapBytes;
      filesLeft -= shard.segments.size();
      for (CachedSegment segment : shard.segments) {
        SegmentCopy copy = segment.usable();
        if (copy == null) {
          drop(segment);
          lacking.add(segment);
        } else {
          heldHeap += copy.heapBytes();
        }
      }
    }
    host.heap().hold("directories of segments", heldHeap);
    return lacking;
  }

  /**
   * Returns the least room that other files have left lately, or half of what they leave now. A
   * relay rewrites a large file every few minutes, and copies must not come and go with that.
   */
  private long steadyRoom() throws IOException {
    long spare = Math.min(host.disk().room().spareBytes(), Long.MAX_VALUE - usedBytes);
    long room = usedBytes + spare;
    if (host.nowNs() - windowNs > ROOM_WINDOW_NS) {
      windowNs = host.nowNs();
      leastRoomBefore = leastRoom;
      leastRoom = room;
    }
    leastRoom = Math.min(leastRoom, room);
    return Math.max(room / 2, Math.min(leastRoom, leastRoomBefore));
  }

  /** Returns the shards that have a copy or more than one recent read, by reads for each byte. */
  private List<Shard> ranked() {
    long nowNs = host.nowNs();
    double kept = StrictMath.pow(0.5, (double) (nowNs - rankedNs) / HALF_LIFE_NS);
    rankedNs = nowNs;
    shards.values().removeIf(shard -> shard.segments.isEmpty());
    List<Shard> ranked = new ArrayList<>();
    for (Shard shard : shards.values()) {
      shard.demand = kept * shard.demand + shard.reads.sumThenReset();
      shard.recentVisits = kept * shard.recentVisits + (double) shard.visits.sumThenReset();
      long bytes = 0;
      boolean isHeld = false;
      for (CachedSegment segment : shard.segments) {
        bytes += segment.bytes;
        isHeld |= segment.copy != null;
      }
      if (isHeld || shard.recentVisits > 1) {
        shard.worth = (isHeld ? 2 * shard.demand + HEAD_START : shard.demand) / (double) bytes;
        ranked.add(shard);
      }
    }
    ranked.sort(Comparator.comparingDouble(shard -> -shard.worth));
    return ranked;
  }

  private void copy(CachedSegment segment) throws IOException {
    // Whatever fails, storage or the new file, is not tried again at once.
    segment.notBeforeNs = host.nowNs() + RETRY_NS;
    try {
      SegmentCopy.write(host, segment.run, segment.id, fetch(segment.id));
      open(segment);
      copiedBytes.add(segment.bytes);
    } catch (VarveException e) {
      LOG.debug("Reading on without a copy of {}: {}", segment.id, e.getMessage());
    } finally {
      if (segment.copy == null) {
        delete(segment.path());
      }
    }
  }

  private List<Block> fetch(SegmentId id) {
    List<Block> blocks = new ArrayList<>();
    BlockRequest.Reply reply;
    do {
      BlockRequest rest =
          new BlockRequest(id, Key.LOWEST, Key.highest(), blocks.size(), FETCH_BYTES);
      reply = host.await(storage.read(List.of(rest), SegmentReader.Priority.SCAN)).getFirst();
      blocks.addAll(reply.blocks());
      host.await(pace.turn(reply.blocks().stream().mapToLong(Block::bytes).sum()));
    } while (reply.more());
    return blocks;
  }

  private void open(CachedSegment segment) throws IOException {
    SegmentCopy copy = SegmentCopy.open(host.disk(), segment.run, segment.id);
    segment.bytes = copy.bytes;
    segment.copy = copy;
    count(copy.bytes);
  }

  private void drop(CachedSegment segment) {
    SegmentCopy copy = segment.copy;
    if (copy != null) {
      segment.copy = null;
      segment.damaged = null;
      copy.close();
      delete(segment.path());
      count(-copy.bytes);
    }
  }

  @SuppressWarnings("NonAtomicVolatileUpdate") // Only the loop's thread writes it.
  private void count(long moreBytes) {
    usedBytes += moreBytes;
  }

  private void delete(String path) {
    try {
      host.disk().delete(path);
    } catch (IOException e) {
      LOG.warn("Cannot delete {}: {}", path, e.toString());
    }
  }
}
