package dev.varve.storage;

/**
 * The name of a segment, which is never reused.
 *
 * @param job the piece of work that wrote it
 * @param part tells the job's segments apart
 * @param shard segments with the same shard live on the same nodes
 */
public record SegmentId(Job job, int part, long shard) {
  /**
   * One flush, compaction or seal. Its segments are collected together.
   *
   * @param epoch the epoch of the indexer that ran it, or {@link #REFUSALS}
   */
  public record Job(long epoch, long number) {
    /** The epoch of the jobs in which writers keep refusals. No indexer's tombstones reach it. */
    public static final long REFUSALS = Long.MAX_VALUE;

    /** An indexer's epoch is at least this many times the log group's recoveries. */
    public static final long EPOCHS_PER_RECOVERY = 1_000_000_000;

    /** Half the last byte of the number of a job that {@link #holdsReplies}. */
    public static final int REPLIES_TAG = 127;

    public boolean holdsRefusals() {
      return epoch == REFUSALS;
    }

    /** Tells whether it holds words of refusals, or their key, which a writer of 0.6.0 stored. */
    public boolean holdsReplies() {
      return holdsRefusals() && (number & 0xFF) / 2 == REPLIES_TAG;
    }

    /** Tells whether it writes a stretch of the sealed log, and not a run. */
    public boolean holdsLog() {
      return number % 2 != 0;
    }

    /** Tells whether its segments cannot be made again from others. */
    public boolean isIrreplaceable() {
      return holdsLog() || holdsRefusals();
    }
  }
}
