package dev.varve.storage.segment;

import dev.varve.storage.SegmentId;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/**
 * Which reads leave their shard's preferred owner. Most stay, so that the three owners' page caches
 * hold different things. Two kinds go to any owner: reads of a shard that a node has called hot,
 * and a client's first reads of a job, because every peer opens a new run at the same moment. Not
 * thread-safe.
 */
final class Spreading {
  private static final long NEW_JOB_NS = Duration.ofSeconds(1).toNanos();
  private static final long HOT_SHARD_NS = Duration.ofSeconds(30).toNanos();
  private static final int REMEMBERED = 4096;

  private final LinkedHashMap<SegmentId.Job, Long> firstReadNs = new LinkedHashMap<>(64, 1, true);
  private final LinkedHashMap<Long, Long> calledHotNs = new LinkedHashMap<>(64, 1, true);

  /** Notes a read, and tells whether any owner will do for it. */
  boolean spreads(SegmentId id, long nowNs) {
    long jobAgeNs = nowNs - firstReadNs.computeIfAbsent(id.job(), unused -> nowNs);
    trim(firstReadNs);
    Long hotNs = calledHotNs.get(id.shard());
    return jobAgeNs < NEW_JOB_NS || (hotNs != null && nowNs - hotNs < HOT_SHARD_NS);
  }

  void calledHot(long shard, long nowNs) {
    calledHotNs.put(shard, nowNs);
    trim(calledHotNs);
  }

  private static void trim(SequencedMap<?, ?> recent) {
    if (recent.size() > REMEMBERED) {
      recent.pollFirstEntry();
    }
  }
}
