package dev.varve.relay;

import dev.varve.db.TieredDb;
import dev.varve.feed.FeedConfig;
import dev.varve.feed.FeedServer;
import dev.varve.feed.FeedWriter;
import dev.varve.feed.Follower;
import dev.varve.feed.RelayLoad;
import dev.varve.feed.RelayProtocol;
import dev.varve.feed.Timed;
import dev.varve.index.root.StoredDatabase;
import dev.varve.model.Batch;
import dev.varve.model.ByteWriter;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.relay.load.CacheChunk;
import dev.varve.relay.load.CacheRestore;
import dev.varve.relay.load.CacheSaver;
import dev.varve.relay.load.FamilyLoader;
import dev.varve.relay.load.Siblings;
import dev.varve.relay.load.WarmUpCalls;
import dev.varve.relay.serve.Gate;
import dev.varve.relay.serve.ListServer;
import dev.varve.relay.serve.QueryServer;
import dev.varve.relay.serve.ReadServer;
import dev.varve.relay.store.FamilyStore;
import dev.varve.relay.store.Pages;
import dev.varve.relay.store.RelayDb;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Network;
import dev.varve.runtime.Role;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Answers peers' reads from one large cache, and passes the feed on to those that want all of it.
 * It starts at the newest root, with what a {@link CacheRestore} can bring up to there.
 */
public final class Relay implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Relay.class);

  /** Shorter than an append, so that a request is out when one commits: own writes wait for it. */
  private static final Duration PACE = Duration.ofNanos(250_000);

  /** A family that takes more is read by slice, through the heap's cache. */
  private static final int FAMILY_BYTES_PER_DATOM = 16;

  private final Host host;
  private final Cluster cluster;
  private final StoredDatabase stored;
  private final RelayConfig config;
  private final FeedConfig feedConfig;
  private final FeedServer feed;
  private final Loop starter;
  private final Deque<Runnable> closers = new ArrayDeque<>();
  private volatile LongSupplier t = () -> 0;
  private boolean closed;

  private Relay(
      Host host,
      Cluster cluster,
      StoredDatabase stored,
      RelayConfig config,
      FeedConfig feedConfig) {
    this.host = host;
    this.cluster = cluster;
    this.stored = stored;
    this.config = config;
    this.feedConfig = feedConfig;
    this.feed = new FeedServer(host, feedConfig);
    this.starter = host.newLoop("relay-start");
  }

  /** Starts a relay, which answers once it has opened the database. */
  public static Relay start(
      Host host, Cluster cluster, StoredDatabase stored, RelayConfig config, FeedConfig feed) {
    Relay relay = new Relay(host, cluster, stored, config, feed);
    host.metrics()
        .gauge(
            "t", "The last transaction that this node holds", () -> (double) relay.t.getAsLong());
    relay.open();
    return relay;
  }

  @Override
  public synchronized void close() {
    closed = true;
    starter.close();
    closers.forEach(Runnable::run);
    closers.clear();
  }

  private void open() {
    stored
        .newest()
        .thenCompose(AccessVersion.of(host)::release)
        .whenComplete((root, failure) -> {
          if (failure == null) {
            starter.execute(() -> restore(root));
          } else if (!isClosed()) {
            LOG.debug(
                "Cannot open the database yet: {}", VarveException.from(failure).getMessage());
            host.schedule(feedConfig.hold(), this::open);
          }
        });
  }

  private synchronized boolean isClosed() {
    return closed;
  }

  private void restore(StoredDatabase.Opened root) {
    FamilyStore store =
        new FamilyStore(
            new Pages(config.cacheBytes()),
            config.indexBytes(),
            config.db().maxFamilyDatoms() * FAMILY_BYTES_PER_DATOM);
    List<Address> siblings =
        cluster.nodes(Role.RELAY).stream()
            .filter(node -> !node.name().equals(host.name()))
            .map(Cluster.Node::address)
            .toList();
    CacheRestore restore = new CacheRestore(host, stored, root, store);
    serve(restore.run(config.saveAfter() > 0, siblings), store);
  }

  private synchronized void serve(CacheRestore.Outcome restored, FamilyStore store) {
    if (closed) {
      return;
    }
    StoredDatabase.Opened root = restored.root();
    TieredDb tiered = new TieredDb(host, root.runs(), stored::newestRuns, config.db());
    RelayDb db = new RelayDb(tiered, store, host);
    feed.open(root.root().indexed(), null);
    Follower follower =
        Follower.start(
            host,
            stored,
            root,
            db,
            feedConfig.forRelay(PACE, config.noveltyBytes()),
            new Downstream());
    UUID identity = CacheRestore.identity(host, root);
    FamilyLoader loader =
        new FamilyLoader(
            host,
            db,
            new Siblings(host, cluster, db, identity),
            follower,
            config.db().maxFamilyDatoms(),
            config.recentTransactions(),
            restored.isWarm());
    closers.push(follower::close);
    closers.push(loader::close);
    offerCopies(db, loader, identity, restored.savedT());
    t = () -> follower.position().t();

    Gate gate = new Gate(host, db, follower, loader);
    ReadServer reads = new ReadServer(host, db, follower, gate);
    ListServer lists = new ListServer(host, db, gate);
    DatabaseInfo database = root.root().database();
    Network network = host.network();
    gate.serve(Timed.READ, reads::read);
    network.serve(
        RelayProtocol.NEWS,
        (_, poll) -> {
          // A peer that has just started has heard nothing, and lags nobody.
          if (poll.heardT() > 0) {
            feed.notePeerLag(follower.position().t() - poll.heardT());
          }
          return reads.poll(poll);
        });
    QueryServer.serve(host, db, gate);
    gate.serve(Timed.VALUES, lists::values);
    gate.serve(
        Timed.ESTIMATE,
        call -> CompletableFuture.completedFuture(db.latest().estimate(call.request())));
    network.serve(RelayLoad.ASK, (_, goal) -> gate.report(goal));
    gate.serve(Timed.OPEN, _ -> CompletableFuture.completedFuture(database));
    loader.start(
        reads::count,
        () ->
            cluster.nodes(Role.RELAY).stream()
                .filter(node -> node.name().equals(host.name()))
                .forEach(self -> WarmUpCalls.make(host, self.address(), db, reads::count)));
  }

  /** Gives the cache to other relays and to this one's disk. It gives all of it only when warm. */
  private void offerCopies(RelayDb db, FamilyLoader loader, UUID database, long savedT) {
    BiFunction<Long, ByteWriter, CacheChunk> chunks =
        (below, out) -> {
          CacheChunk chunk = loader.isWarm() ? CacheChunk.of(db, database, below, out) : null;
          if (chunk == null || !loader.isWarm()) {
            throw new VarveException(ErrorCode.NOT_READY, host.name() + " is not warm");
          }
          return chunk;
        };
    host.network()
        .serve(
            CacheChunk.COPY, (_, below) -> host.spawn(() -> chunks.apply(below, new ByteWriter())));
    host.network()
        .serve(
            CacheChunk.PICK, (_, picked) -> host.spawn(() -> CacheChunk.of(db, database, picked)));
    if (config.saveAfter() > 0) {
      // A save would otherwise make more garbage than all the reads beside it.
      ByteWriter reused = new ByteWriter();
      CacheRestore.Source toSave = below -> chunks.apply(below, reused);
      closers.push(
          new CacheSaver(host, db, toSave, loader::isWarm, config.saveAfter(), savedT)::close);
    }
  }

  /** Passes on what the relay's follower takes in. */
  private final class Downstream implements Follower.Route {
    private final RelayTree tree = new RelayTree(host, cluster);
    private List<Address> servers = tree.servers();

    @Override
    public List<Address> servers() {
      return servers;
    }

    @Override
    public void applied(Batch batch, @Nullable FeedWriter writer) {
      feed.announce(writer);
      feed.publish(batch);
      if (tree.took(batch.size())) {
        servers = tree.servers();
      }
    }

    @Override
    public void jumped(Position to, @Nullable FeedWriter writer) {
      feed.open(to, writer);
    }
  }
}
