package dev.varve.segments;

import java.util.Arrays;

/** Counts messages by shard, a second at a time. Shards that share a slot only spread sooner. */
final class HotShards {
  private static final int SLOT_BITS = 12;
  private static final long SECOND_NS = 1_000_000_000;

  private final int hotRate;
  private final int[] counts = new int[1 << SLOT_BITS];
  private final int[] previous = new int[1 << SLOT_BITS];
  private long startNs;

  HotShards(int hotRate, long nowNs) {
    this.hotRate = hotRate;
    this.startNs = nowNs;
  }

  /** Counts a message, and tells whether its shard is hot. */
  synchronized boolean count(long shard, long nowNs) {
    if (nowNs - startNs >= SECOND_NS) {
      System.arraycopy(counts, 0, previous, 0, counts.length);
      Arrays.fill(counts, 0);
      startNs = nowNs;
    }
    int slot = (int) ((shard * 0x9E3779B97F4A7C15L) >>> (Long.SIZE - SLOT_BITS));
    return Math.max(++counts[slot], previous[slot]) > hotRate;
  }
}
