package dev.varve.feed;

import dev.varve.db.DbConfig;
import dev.varve.db.Parcel;
import dev.varve.db.TieredDb;
import dev.varve.index.root.StoredDatabase;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one large cache of histories for the peers on this machine. It follows the feed as they do,
 * so a claim that any of them has read costs no further fetch, whatever is written or merged. It
 * starts with the first order, since most relays on machines of their own never get one.
 * Thread-safe.
 */
final class HistoryServer implements AutoCloseable {
  private static final long MOST_CACHE_BYTES = 16L << 30;

  private record Following(TieredDb db, Follower follower) {}

  private final Host host;
  private final Cluster cluster;
  private final StoredDatabase stored;
  private final FeedConfig config;
  private final ReadGate gate;
  private volatile @Nullable CompletableFuture<Following> following;

  HistoryServer(Host host, Cluster cluster, StoredDatabase stored, FeedConfig config) {
    this.host = host;
    this.cluster = cluster;
    this.stored = stored;
    this.config = config;
    this.gate = new ReadGate(host, "relay_histories", "Time to fill a peer's order");
    host.network().serve(RunsProtocol.HISTORIES, (_, order) -> gate.pass(() -> fill(order)));
  }

  @Override
  public void close() {
    CompletableFuture<Following> started = following;
    if (started != null) {
      started.thenAccept(both -> both.follower().close());
    }
  }

  private CompletableFuture<Parcel> fill(Parcel.Order order) {
    CompletableFuture<Following> started = following;
    return (started == null || started.isCompletedExceptionally() ? start() : started)
        .thenCompose(both -> both.db().pack(order));
  }

  private synchronized CompletableFuture<Following> start() {
    CompletableFuture<Following> started = following;
    if (started == null || started.isCompletedExceptionally()) {
      started = stored.newest().thenApply(this::follow);
      following = started;
    }
    return started;
  }

  private Following follow(StoredDatabase.Opened root) {
    TieredDb db =
        new TieredDb(
            host,
            root.runs(),
            () -> stored.newest().thenApply(StoredDatabase.Opened::runs),
            DbConfig.defaults().withCacheBytes(Math.min(MOST_CACHE_BYTES, host.heapBytes() / 4)));
    return new Following(db, Follower.start(host, cluster, stored, root, db, config));
  }
}
