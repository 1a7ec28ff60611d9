package dev.varve.transactor.pipeline;

import dev.varve.db.DbConfig;
import dev.varve.feed.FeedConfig;
import dev.varve.model.Position;
import dev.varve.transactor.refusals.RefusalConfig;
import java.time.Duration;

/**
 * A transactor's tunables.
 *
 * @param queuedBytes how many bytes of requests may be unanswered. One request is always let in
 * @param noveltyBytes the memory for unindexed facts. Writes slow from half of it, and stop at it.
 *     Keep it below what followers hold
 * @param importNoveltyBytes the same while the database is importing, when flushes should be large
 * @param presentBytes the memory for current values, and for who holds unique ones
 * @param saveAfter the fewest transactions after which the current values are written to disk
 *     again, or 0 if the transactor has no disk
 * @param groupBytes the size at which a group of transactions is closed
 * @param appendsInFlight the most groups that may be on their way to storage
 * @param watermarkEvery how often the settled instant follows the clock, and the lease is renewed
 * @param acquireEvery how often a standby tries to become the writer
 * @param rootEvery how often the writer looks for a newer root
 * @param stallLimit how long catching up, or one transaction, may take before the writer steps down
 */
public record TransactorConfig(
    long queuedBytes,
    long noveltyBytes,
    long importNoveltyBytes,
    long presentBytes,
    long saveAfter,
    int groupBytes,
    int appendsInFlight,
    Duration watermarkEvery,
    Duration acquireEvery,
    Duration rootEvery,
    Duration stallLimit,
    DbConfig db,
    FeedConfig feed,
    RefusalConfig refusals) {
  /** Returns the defaults, with the bounds on memory fitted to the heap. */
  public static TransactorConfig defaults() {
    return forHeap(Runtime.getRuntime().maxMemory());
  }

  /** Returns the defaults of a transactor that has so much of the heap. */
  public static TransactorConfig forHeap(long heap) {
    long noveltyBytes = Long.getLong("varve.unindexedBytes", Math.min(160L << 20, heap / 4));
    return new TransactorConfig(
        Math.min(32L << 20, heap / 64),
        noveltyBytes,
        Math.min(3L << 30, heap / 5),
        heap * 3 / 8,
        0,
        1 << 20,
        4,
        Duration.ofMillis(50),
        Duration.ofMillis(50),
        Duration.ofMillis(250),
        Duration.ofMinutes(2),
        DbConfig.defaults().withCacheBytes(heap / 16),
        FeedConfig.defaults(),
        RefusalConfig.forHeap(heap));
  }

  public FeedConfig standbyFeed() {
    return feed.forStandby(importNoveltyBytes);
  }

  public long noveltyLimit(Position at) {
    return at.live() ? noveltyBytes : importNoveltyBytes;
  }

  /**
   * Returns the settings of a transactor that has a data directory, where it saves its current
   * values. With 500,000 open claims a restart was then warm in 2.3 to 2.5 s, and in 102 s with no
   * file. Saving is off because it needs a directory of the process's own, and on for every
   * transactor that has one. See journal/warm-file.md.
   */
  public TransactorConfig withDisk() {
    return new TransactorConfig(
        queuedBytes,
        noveltyBytes,
        importNoveltyBytes,
        presentBytes,
        50_000,
        groupBytes,
        appendsInFlight,
        watermarkEvery,
        acquireEvery,
        rootEvery,
        stallLimit,
        db,
        feed,
        refusals);
  }
}
