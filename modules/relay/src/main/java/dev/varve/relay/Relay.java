package dev.varve.relay;

import dev.varve.db.TieredDb;
import dev.varve.feed.CacheFile;
import dev.varve.feed.FeedConfig;
import dev.varve.feed.FeedServer;
import dev.varve.feed.FeedWriter;
import dev.varve.feed.Follower;
import dev.varve.feed.RelayLoad;
import dev.varve.feed.RelayProtocol;
import dev.varve.feed.Timed;
import dev.varve.index.root.StoredDatabase;
import dev.varve.model.Batch;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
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
import java.util.function.BooleanSupplier;
import java.util.function.Function;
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

  /** Batches a few transactions together without a wait that anyone would notice. */
  private static final Duration PACE = Duration.ofMillis(1);

  private static final Duration WATCH_PACE = Duration.ofMillis(200);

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
  private volatile BooleanSupplier isWarm = () -> false;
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
    letGo();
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
    SharedCache file = createFile(root);
    FamilyStore store =
        new FamilyStore(
            new Pages(config.cacheBytes(), file),
            config.indexBytes(),
            config.db().maxFamilyDatoms() * FAMILY_BYTES_PER_DATOM);
    List<Address> siblings =
        cluster.nodes(Role.RELAY).stream()
            .filter(node -> !node.name().equals(host.name()))
            .map(Cluster.Node::address)
            .toList();
    CacheRestore restore = new CacheRestore(host, stored, root, store);
    serve(restore.run(config.saveAfter() > 0, siblings), store, file);
  }

  private synchronized @Nullable SharedCache createFile(StoredDatabase.Opened root) {
    SharedCache file = closed ? null : SharedCache.create(host, root.root().database(), config);
    if (file != null) {
      closers.add(file::close);
    }
    return file;
  }

  private synchronized void serve(
      CacheRestore.Outcome restored, FamilyStore store, @Nullable SharedCache file) {
    if (closed) {
      return;
    }
    StoredDatabase.Opened root = restored.root();
    TieredDb tiered = new TieredDb(host, root.runs(), stored::newestRuns, config.db());
    RelayDb db = new RelayDb(tiered, store, file, host);
    feed.open(root.root().indexed(), null);
    Follower follower =
        Follower.start(
            host,
            stored,
            root,
            db,
            feedConfig.forRelay(PACE, config.noveltyBytes()),
            new Downstream(db, file, root.root().indexed()));
    UUID identity = CacheRestore.identity(host, root);
    FamilyLoader loader =
        new FamilyLoader(
            host,
            db,
            new Siblings(host, cluster, db, identity),
            () -> follower.position().live(),
            config.db().maxFamilyDatoms(),
            restored.isWarm());
    closers.push(follower::close);
    closers.push(loader::close);
    Sharer sharer = file == null ? null : new Sharer(host, db, file, loader::isWarm);
    if (file != null && sharer != null) {
      closers.push(sharer::close);
      watch(file, follower, db);
    }
    offerCopies(db, loader, identity, restored.savedT());
    t = () -> follower.position().t();
    isWarm = loader::isWarm;

    Gate gate = new Gate(host, db, follower, loader::isWarm);
    ReadServer reads = new ReadServer(host, db, follower, loader, gate);
    ListServer lists = new ListServer(host, db, gate);
    DatabaseInfo database = root.root().database();
    Network network = host.network();
    Function<Timed<RelayProtocol.Read>, CompletableFuture<RelayProtocol.Reply>> read =
        call -> {
          RelayProtocol.Read request = call.request();
          // A peer that has just started has heard nothing, and lags nobody.
          if (request.wants().isEmpty() && request.heard().wantsNews() && request.heard().t() > 0) {
            feed.notePeerLag(follower.position().t() - request.heard().t());
          }
          if (file != null) {
            file.news.follow(request.heard().topics());
          }
          CompletableFuture<RelayProtocol.Reply> reply = reads.read(call);
          if (sharer != null) {
            reply.thenAccept(sent -> sharer.noteAnswered(sent.found()));
          }
          return reply;
        };
    gate.serve(Timed.READ, read);
    network.serve(
        RelayProtocol.READ,
        (_, poll) -> read.apply(new Timed<>(Timed.UNKNOWN, Timed.Priority.CLAIM, poll)));
    QueryServer.serve(host, db, gate);
    gate.serve(Timed.VALUES, lists::values);
    gate.serve(
        Timed.ESTIMATE,
        call -> CompletableFuture.completedFuture(db.latest().estimate(call.request())));
    network.serve(
        CacheFile.OFFER,
        (caller, _) -> {
          // Without a group, only the user who holds the relay's own credentials can open it.
          if (file != null && config.group() != null) {
            file.tell(caller);
          }
          return CompletableFuture.completedFuture(
              sharer == null ? new CacheFile.Offer(null, 0) : sharer.offer());
        });
    network.serve(RelayLoad.ASK, (_, goal) -> gate.report(goal));
    gate.serve(Timed.OPEN, _ -> CompletableFuture.completedFuture(database));
    loader.start(() ->
        cluster.nodes(Role.RELAY).stream()
            .filter(node -> node.name().equals(host.name()))
            .forEach(self -> WarmUpCalls.make(host, self.address(), db)));
  }

  /** Gives the cache to other relays and to this one's disk. It gives all of it only when warm. */
  private void offerCopies(RelayDb db, FamilyLoader loader, UUID database, long savedT) {
    CacheRestore.Source chunks =
        below -> {
          CacheChunk chunk = loader.isWarm() ? CacheChunk.of(db, database, below) : null;
          if (chunk == null || !loader.isWarm()) {
            throw new VarveException(ErrorCode.NOT_READY, host.name() + " is not warm");
          }
          return chunk;
        };
    host.network().serve(CacheChunk.COPY, (_, below) -> host.spawn(() -> chunks.below(below)));
    host.network()
        .serve(
            CacheChunk.PICK,
            (_, picked) ->
                host.spawn(() -> CacheChunk.of(db, database, picked.families().iterator())));
    if (config.saveAfter() > 0) {
      closers.push(
          new CacheSaver(host, db, chunks, loader::isWarm, config.saveAfter(), savedT)::close);
    }
  }

  /** Starts afresh, with a new file, once this one is found damaged or exposed. */
  private void watch(SharedCache file, Follower follower, RelayDb db) {
    host.schedule(
        WATCH_PACE,
        () -> {
          if (isClosed()) {
            return;
          }
          if (file.isExposed()) {
            LOG.info("A reader of the cache has been revoked, so it starts afresh in a new file");
          } else if (file.isDamaged()) {
            LOG.warn(
                "Something else has changed {}, so the cache starts afresh", file.offer().handle());
          } else {
            watch(file, follower, db);
            return;
          }
          follower
              .stop()
              .thenRun(() -> {
                letGo();
                db.tiered.release();
                open();
              });
        });
  }

  private synchronized void letGo() {
    closers.forEach(Runnable::run);
    closers.clear();
  }

  /** Passes on what the relay's follower takes in. */
  private final class Downstream implements Follower.Route {
    private final RelayTree tree = new RelayTree(host, cluster);
    private final RelayDb db;
    private final @Nullable SharedCache file;
    private List<Address> servers = tree.servers();
    private Position position;

    Downstream(RelayDb db, @Nullable SharedCache file, Position start) {
      this.file = file;
      this.db = db;
      position = start;
    }

    @Override
    public List<Address> servers() {
      return servers;
    }

    @Override
    public boolean takesMore() {
      return file == null || !file.isExposed();
    }

    @Override
    public void applied(Batch batch, @Nullable FeedWriter writer) {
      reach(batch.end(), writer);
      feed.announce(writer);
      feed.publish(batch);
      if (tree.took(batch.size())) {
        servers = tree.servers();
      }
    }

    @Override
    public void jumped(Position to, @Nullable FeedWriter writer) {
      reach(to, writer);
      feed.open(to, writer);
    }

    private void reach(Position reached, @Nullable FeedWriter writer) {
      position = position.max(reached);
      db.publish(position, writer, isWarm.getAsBoolean());
    }
  }
}
