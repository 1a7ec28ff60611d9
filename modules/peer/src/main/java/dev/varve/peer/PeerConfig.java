package dev.varve.peer;

import dev.varve.db.DbConfig;
import dev.varve.feed.FeedConfig;
import dev.varve.index.run.RunConfig;
import java.time.Duration;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * A peer's settings. The defaults suit a process with a heap of about 400 MiB.
 *
 * @param database see {@link #withDatabase}
 */
public record PeerConfig(
    DbConfig db,
    RunConfig runs,
    FeedConfig feed,
    Duration connectTimeout,
    @Nullable UUID database) {
  /** Makes settings that name no database. */
  public PeerConfig(DbConfig db, RunConfig runs, FeedConfig feed, Duration connectTimeout) {
    this(db, runs, feed, connectTimeout, null);
  }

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
    return new PeerConfig(db.withCacheBytes(bytes), runs, feed, connectTimeout, database);
  }

  /** Sets how long connecting waits for storage. */
  public PeerConfig withConnectTimeout(Duration timeout) {
    return new PeerConfig(db, runs, feed, timeout, database);
  }

  /**
   * Names the database that the application's ids and numbers come from, for every call. One that
   * has been restored or recovered needs this, and connecting to any other fails. Take it from a
   * setting that a person changes: an identity that was just read from the database proves nothing.
   */
  public PeerConfig withDatabase(@Nullable UUID identity) {
    return new PeerConfig(db, runs, feed, connectTimeout, identity);
  }
}
