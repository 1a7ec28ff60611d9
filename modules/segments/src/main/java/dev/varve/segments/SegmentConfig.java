package dev.varve.segments;

import com.sun.management.UnixOperatingSystemMXBean;
import java.lang.management.ManagementFactory;
import java.time.Duration;

/**
 * A segment node's limits and paces.
 *
 * @param directoryCacheBytes memory for block directories
 * @param preloadBytes how much of the page cache is filled ahead of reads
 * @param openFiles how many segments are kept open
 * @param readThreads how many reads may wait for the disk at once
 * @param queuedReads how many short reads may wait for a thread before more are refused
 * @param replyBytes a soft limit on one reply. A scan's is a quarter of it
 * @param hotShardRate messages a second for one shard above which readers are told to spread them
 * @param pendingPutBytes memory for segments on their way to the disk
 * @param keepersPoll how often the keeper list is looked at, and the other keepers are greeted
 * @param repairPause between checks that the other owners have this node's segments. It is at most
 *     a tenth of this while something is out of place
 * @param standInAfter how long an owner may be silent before the next keeper takes a copy for it
 * @param scrubPause between two passes over every stored byte
 */
public record SegmentConfig(
    long directoryCacheBytes,
    long preloadBytes,
    int openFiles,
    int readThreads,
    int queuedReads,
    int replyBytes,
    int hotShardRate,
    long pendingPutBytes,
    Duration keepersPoll,
    Duration repairPause,
    Duration standInAfter,
    long repairBytesPerSecond,
    Duration scrubPause,
    long scrubBytesPerSecond) {
  public static SegmentConfig defaults() {
    return forHeap(Runtime.getRuntime().maxMemory());
  }

  /** Returns the defaults of a node that has so much of the heap. */
  public static SegmentConfig forHeap(long heapBytes) {
    var system = (UnixOperatingSystemMXBean) ManagementFactory.getOperatingSystemMXBean();
    return new SegmentConfig(
        Math.min(1L << 30, heapBytes / 4),
        Math.min(heapBytes, system.getTotalMemorySize() - heapBytes) / 4 * 3,
        (int) Math.min(1 << 16, system.getMaxFileDescriptorCount() / 2),
        16,
        2048,
        1 << 20,
        200,
        128L << 20,
        Duration.ofSeconds(1),
        Duration.ofSeconds(60),
        Duration.ofMinutes(10),
        40L << 20,
        Duration.ofMinutes(10),
        2L << 20);
  }
}
