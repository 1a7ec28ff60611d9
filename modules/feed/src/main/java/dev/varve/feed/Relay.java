package dev.varve.feed;

import dev.varve.index.root.StoredDatabase;
import dev.varve.model.Batch;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Passes the feed on from the transactor to many peers, and reads the runs for those on its
 * machine. It keeps nothing durable, so it starts at the newest root, and skips to a newer one if
 * it falls behind.
 */
public final class Relay implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Relay.class);

  /** Batches a few transactions together without a wait that anyone would notice. */
  private static final Duration PACE = Duration.ofMillis(1);

  private final Host host;
  private final StoredDatabase stored;
  private final FeedConfig config;
  private final FeedServer server;
  private final HistoryServer histories;
  private final RelayTree tree;
  private final Loop loop;
  private final Loop roots;
  private volatile @Nullable Position position;
  private Upstream upstream;
  private boolean behind;

  private Relay(Host host, Cluster cluster, StoredDatabase stored, FeedConfig config) {
    this.host = host;
    this.stored = stored;
    this.config = config;
    this.server = new FeedServer(host, config);
    this.tree = new RelayTree(host, cluster);
    this.upstream = new Upstream(host, config, stored, tree.servers());
    this.histories = new HistoryServer(host, cluster, stored, config);
    this.loop = host.newLoop("relay");
    this.roots = host.newLoop("relay-roots");
  }

  public static Relay start(Host host, Cluster cluster, StoredDatabase stored, FeedConfig config) {
    Relay relay = new Relay(host, cluster, stored, config);
    host.metrics()
        .gauge(
            "t",
            "The last transaction that this node holds",
            () -> Objects.requireNonNullElse(relay.position, Position.start(false)).t());
    RunsServer.start(host, cluster.nodes(Role.RELAY), stored, relay.roots, config);
    relay.loop.execute(relay::step);
    return relay;
  }

  @Override
  public void close() {
    loop.close();
    roots.close();
    histories.close();
  }

  private void step() {
    long startNs = host.nowNs();
    Duration pace = config.hold();
    try {
      Position at = position == null || behind ? skipToRoot() : position;
      Batch batch = upstream.next(at, new CompletableFuture<Unit>());
      server.announce(upstream.writer());
      server.publish(batch);
      position = at.max(batch.end());
      behind = batch.size() >= config.replyBytes() / 2;
      pace = config.restAfter(batch, at.max(batch.end()), PACE);
      if (tree.took(batch.size())) {
        upstream = new Upstream(host, config, stored, tree.servers());
      }
    } catch (VarveException e) {
      LOG.debug("Cannot find the newest root: {}", e.getMessage());
      behind = false;
    } finally {
      loop.schedule(pace.minusNanos(host.nowNs() - startNs), this::step);
    }
  }

  private Position skipToRoot() {
    Position indexed = host.await(stored.indexed());
    Position at = position;
    if (at != null && at.t() >= indexed.t()) {
      return at;
    }
    position = indexed;
    server.open(indexed, upstream.writer());
    return indexed;
  }
}
