package dev.varve.node;

import dev.varve.feed.FeedConfig;
import dev.varve.index.run.RunConfig;
import dev.varve.indexer.IndexerConfig;
import dev.varve.quorum.LogConfig;
import dev.varve.relay.RelayConfig;
import dev.varve.segments.SegmentConfig;
import dev.varve.transactor.TransactorConfig;

/** The settings of every role that is not a peer. */
public record NodeConfig(
    LogConfig log,
    SegmentConfig segments,
    TransactorConfig transactor,
    IndexerConfig indexer,
    RunConfig transactorRuns,
    FeedConfig feed,
    RelayConfig relay) {
  public static NodeConfig defaults() {
    return of(TransactorConfig.defaults());
  }

  /** Returns the defaults of roles that share a heap with each other, a peer and an application. */
  public static NodeConfig embedded() {
    long heapBytes = Runtime.getRuntime().maxMemory() / 4;
    return of(TransactorConfig.forHeap(heapBytes), heapBytes);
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
        usual.relay);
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
