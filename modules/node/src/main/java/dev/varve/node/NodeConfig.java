package dev.varve.node;

import dev.varve.feed.FeedConfig;
import dev.varve.index.run.RunConfig;
import dev.varve.indexer.IndexerConfig;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.relay.RelayConfig;
import dev.varve.segments.SegmentConfig;
import dev.varve.transactor.pipeline.TransactorConfig;

/** The settings of every role that is not a peer. */
public record NodeConfig(
    LogConfig log,
    SegmentConfig segments,
    TransactorConfig transactor,
    IndexerConfig indexer,
    RunConfig transactorRuns,
    FeedConfig feed,
    RelayConfig relay) {
  private static final long LEAST_SHARE_BYTES = 16 << 20;

  /** A small share is indexed sooner, before its writes would be slowed. */
  private static final long HEAP_BYTES_PER_UNINDEXED_FACT = 1024;

  public static NodeConfig defaults() {
    return of(TransactorConfig.defaults());
  }

  /** Returns the defaults of roles that share a heap with each other, a peer and an application. */
  public static NodeConfig embedded() {
    return embedded(0);
  }

  /**
   * As {@link #embedded()}, for a database that is opened beside others. The first has a quarter of
   * the heap, the next a twelfth, and so on towards half of it for all.
   */
  static NodeConfig embedded(int others) {
    long whole = Runtime.getRuntime().maxMemory();
    long heapBytes =
        Math.max(
            Math.min(LEAST_SHARE_BYTES, whole / 4), whole / (2L * (others + 1) * (others + 2)));
    NodeConfig sized = of(TransactorConfig.forHeap(heapBytes), heapBytes);
    long facts = heapBytes / HEAP_BYTES_PER_UNINDEXED_FACT;
    return others > 0 && facts < sized.indexer.flushAfterFacts()
        ? sized.withIndexAfter(facts)
        : sized;
  }

  /** Returns the defaults of a node whose data directory is all its own. */
  public static NodeConfig withDisk() {
    NodeConfig usual = of(TransactorConfig.defaults().withDisk());
    return new NodeConfig(
        usual.log,
        usual.segments,
        usual.transactor,
        usual.indexer,
        usual.transactorRuns.withFilterFiles(1 << 20),
        usual.feed,
        usual.relay.withDisk());
  }

  private static NodeConfig of(TransactorConfig transactor) {
    return of(transactor, Runtime.getRuntime().maxMemory());
  }

  private static NodeConfig of(TransactorConfig transactor, long heapBytes) {
    return new NodeConfig(
        LogConfig.defaults(),
        SegmentConfig.forHeap(heapBytes),
        transactor,
        IndexerConfig.forHeap(heapBytes),
        RunConfig.forTransactor(heapBytes),
        FeedConfig.defaults(),
        RelayConfig.forHeap(heapBytes));
  }

  /** Makes the indexer flush as soon as so many facts are unindexed. */
  public NodeConfig withIndexAfter(long facts) {
    return new NodeConfig(
        log, segments, transactor, indexer.withFlushAfterFacts(facts), transactorRuns, feed, relay);
  }

  /** Sets the memory outside the heap in which a relay keeps recently written families. */
  public NodeConfig withRelayCache(long bytes) {
    return withRelay(relay.withCacheBytes(bytes));
  }

  public NodeConfig withRelay(RelayConfig changed) {
    return new NodeConfig(log, segments, transactor, indexer, transactorRuns, feed, changed);
  }
}
