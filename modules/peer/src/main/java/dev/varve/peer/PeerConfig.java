package dev.varve.peer;

import dev.varve.db.DbConfig;
import dev.varve.feed.FeedConfig;
import dev.varve.index.run.RunConfig;
import java.time.Duration;

/** A peer's memory and pace. The defaults suit a process with a heap of about 400 MiB. */
public record PeerConfig(DbConfig db, RunConfig runs, FeedConfig feed, Duration connectTimeout) {
  public static PeerConfig defaults() {
    return new PeerConfig(
        DbConfig.defaults(), RunConfig.defaults(), FeedConfig.defaults(), Duration.ofSeconds(60));
  }

  /** Returns how many long queries may run at once, which leaves half the cores to short reads. */
  public int queryLanes() {
    return Math.max(1, Runtime.getRuntime().availableProcessors() / 2);
  }

  /** Sets how much heap the cached histories of entities may take. */
  public PeerConfig withCacheBytes(long bytes) {
    return new PeerConfig(db.withCacheBytes(bytes), runs, feed, connectTimeout);
  }

  /** Sets how long connecting waits for storage. */
  public PeerConfig withConnectTimeout(Duration timeout) {
    return new PeerConfig(db, runs, feed, timeout);
  }
}
