package dev.varve.peer.relayed;

import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.db.memory.ReadMemory;
import dev.varve.feed.FeedConfig;
import dev.varve.feed.Follower;
import dev.varve.index.root.StoredDatabase;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;

/**
 * The runs and the whole feed, for a peer that usually needs neither. They are opened on first use,
 * and let go once nothing has used them for a while. Thread-safe.
 */
final class Direct implements AutoCloseable {
  private static final Duration IDLE = Duration.ofSeconds(30);

  /** The whole feed can take all of a small peer's time, just when it has reads to make up for. */
  private static final Duration IDLE_AFTER_OUTAGE = Duration.ofSeconds(1);

  private static final Duration CATCH_UP_PATIENCE = Duration.ofSeconds(30);

  record Opened(DatabaseInfo database, TieredDb db, Follower follower) {}

  private final Host host;
  private final Cluster cluster;
  private final StoredDatabase stored;
  private final DbConfig dbConfig;
  private final FeedConfig feedConfig;
  private final ReadMemory readMemory;
  private @Nullable CompletableFuture<Opened> opening;
  private Duration idle = IDLE;
  private long usedNs;

  /** The reads that wait for it to open or catch up. One that was let go would never do so. */
  private int waiting;

  private boolean closed;

  Direct(
      Host host,
      Cluster cluster,
      StoredDatabase stored,
      DbConfig dbConfig,
      FeedConfig feedConfig,
      ReadMemory readMemory) {
    this.host = host;
    this.cluster = cluster;
    this.stored = stored;
    this.dbConfig = dbConfig;
    this.feedConfig = feedConfig;
    this.readMemory = readMemory;
  }

  /** Blocks until the runs are open. */
  Opened open() {
    return host.await(start());
  }

  /** As {@link #open}, or null if they are still being opened. */
  @Nullable Opened openWithin(Duration limit) {
    CompletableFuture<Opened> started = start();
    host.awaitAtMost(limit, started);
    return started.isDone() ? host.await(started) : null;
  }

  /** Blocks until the runs and novelty reach a transaction that is known to be committed. */
  TieredDb reaching(long t) {
    countWaiting(1);
    try {
      return catchUp(open(), t);
    } finally {
      countWaiting(-1);
    }
  }

  private synchronized void countWaiting(int change) {
    waiting += change;
    usedNs = host.nowNs();
  }

  private TieredDb catchUp(Opened opened, long t) {
    if (opened.follower.position().t() < t) {
      CompletableFuture<Position> reached = opened.follower.reach(t);
      try {
        host.awaitAtMost(CATCH_UP_PATIENCE, reached);
      } finally {
        reached.cancel(false);
      }
      if (opened.follower.position().t() < t) {
        throw new VarveException(
            ErrorCode.UNAVAILABLE,
            "neither a relay nor storage has given this peer transaction " + t);
      }
    }
    return opened.db;
  }

  /** Returns the database if it is open and has reached t. This does not count as a use. */
  synchronized @Nullable TieredDb ifReaching(long t) {
    return opening != null
            && opening.state() == Future.State.SUCCESS
            && opening.resultNow().follower.position().t() >= t
        ? opening.resultNow().db
        : null;
  }

  synchronized boolean isOpen() {
    return opening != null;
  }

  /** Notes that it is open for want of a relay. */
  synchronized void standIn() {
    idle = IDLE_AFTER_OUTAGE;
  }

  synchronized void closeIfIdle() {
    if (waiting == 0 && host.nowNs() - usedNs > idle.toNanos()) {
      letGo();
      idle = IDLE;
    }
  }

  @Override
  public synchronized void close() {
    closed = true;
    letGo();
  }

  /** Scans that are under way go on, with the novelty that they have and the newest runs. */
  private void letGo() {
    if (opening != null) {
      opening.thenAccept(opened -> {
        opened.follower.close();
        opened.db.release();
      });
      opening = null;
    }
  }

  private synchronized CompletableFuture<Opened> start() {
    if (closed) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, host.network().era().closed("the connection"));
    }
    usedNs = host.nowNs();
    if (opening == null || opening.isCompletedExceptionally()) {
      opening =
          host.within(
                  CATCH_UP_PATIENCE,
                  stored.newest().thenCompose(AccessVersion.of(host)::release),
                  () -> new VarveException(ErrorCode.UNAVAILABLE, "storage has given no root"))
              .thenApply(this::follow);
    }
    return opening;
  }

  private Opened follow(StoredDatabase.Opened root) {
    TieredDb db = new TieredDb(host, root.runs(), stored::newestRuns, dbConfig, readMemory);
    return new Opened(
        root.root().database(), db, Follower.start(host, cluster, stored, root, db, feedConfig));
  }
}
