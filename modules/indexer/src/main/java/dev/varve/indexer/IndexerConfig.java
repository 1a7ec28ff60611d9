package dev.varve.indexer;

import dev.varve.index.log.StretchWriter;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.write.MergeMemory;
import dev.varve.model.VarveException;
import java.time.Duration;

/**
 * When an indexer works, and how much it takes on.
 *
 * @param flushAfterFacts flush once so many facts wait, however young they are
 * @param runTiers measured in datoms
 * @param logTiers measured in bytes of frames
 */
public record IndexerConfig(
    long flushAfterFacts,
    Timing timing,
    Limits limits,
    Tiering runTiers,
    Tiering logTiers,
    RunConfig runs,
    StretchWriter.Sizes stretches) {
  /**
   * The pace of the duties.
   *
   * @param poll the pause when there is nothing to do
   * @param flush the longest that a transaction waits for a flush to start
   * @param idle how often a root is published only to carry a watermark, and storage is searched
   *     for lost segments
   * @param lease how long the catalog must stand still before a standby takes over
   * @param grace how long readers have to move off a replaced run
   */
  public record Timing(
      Duration poll, Duration flush, Duration idle, Duration lease, Duration grace) {}

  /**
   * Bounds on memory and traffic.
   *
   * @param readBytes the size of a read from the log
   * @param flushBytes the frames in one flush, give or take a read
   * @param parallelFlushes how many flushes may be under way when the indexer is behind
   * @param mergeBytesPerSecond what merges write and read back, unless they are behind or an import
   *     is running
   */
  public record Limits(
      int readBytes, long flushBytes, int parallelFlushes, long mergeBytesPerSecond) {}

  public IndexerConfig {
    if (flushAfterFacts < 1) {
      throw VarveException.invalid("an index needs at least 1 fact, not " + flushAfterFacts);
    }
  }

  public static IndexerConfig defaults() {
    return forHeap(Runtime.getRuntime().maxMemory());
  }

  /** Returns the defaults of a node that has so much of the heap. */
  public static IndexerConfig forHeap(long heapBytes) {
    long room = Math.min(heapBytes >> 30, 1 + Runtime.getRuntime().availableProcessors() / 4);
    return new IndexerConfig(
        250_000,
        new Timing(
            Duration.ofMillis(100),
            Duration.ofSeconds(3),
            Duration.ofSeconds(10),
            Duration.ofSeconds(3),
            Duration.ofMinutes(5)),
        new Limits(4 << 20, Math.min(64 << 20, heapBytes / 32), Math.clamp(room, 1, 8), 40 << 20),
        new Tiering(4, 500_000, 200_000_000, MergeMemory.mostRuns(heapBytes)),
        new Tiering(16, 16 << 20, 1L << 30),
        RunConfig.defaults(),
        StretchWriter.Sizes.defaults());
  }

  public IndexerConfig withFlushAfterFacts(long facts) {
    return new IndexerConfig(facts, timing, limits, runTiers, logTiers, runs, stretches);
  }

  /** Returns settings under which a few hundred facts and seconds exercise every duty. */
  public static IndexerConfig tiny() {
    return new IndexerConfig(
        20,
        new Timing(
            Duration.ofMillis(50),
            Duration.ofMillis(300),
            Duration.ofSeconds(1),
            Duration.ofSeconds(1),
            Duration.ofSeconds(2)),
        new Limits(512, 2048, 3, 1 << 20),
        new Tiering(3, 30, 1000),
        new Tiering(3, 500, 20_000),
        RunConfig.defaults().withSizes(256, 2048),
        new StretchWriter.Sizes(400, 1500));
  }
}
