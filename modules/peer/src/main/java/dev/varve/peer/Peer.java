package dev.varve.peer;

import dev.varve.api.Basis;
import dev.varve.api.Bookmark;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Export;
import dev.varve.api.ExportRequest;
import dev.varve.api.Import;
import dev.varve.api.ImportWriter;
import dev.varve.api.PeerStatus;
import dev.varve.api.Sender;
import dev.varve.api.Subscription;
import dev.varve.api.Transaction;
import dev.varve.db.Db;
import dev.varve.db.LiveDb;
import dev.varve.db.TieredDb;
import dev.varve.db.changes.HistoryQuery;
import dev.varve.db.rights.PolicyCache;
import dev.varve.feed.FeedWriter;
import dev.varve.feed.Follower;
import dev.varve.feed.Following;
import dev.varve.index.root.StoredDatabase;
import dev.varve.index.run.format.Compression;
import dev.varve.model.ConflictException;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.IdRanges;
import dev.varve.model.Ids;
import dev.varve.model.Schema;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.Hash;
import dev.varve.model.text.Edn;
import dev.varve.peer.imports.ImportQueue;
import dev.varve.peer.imports.Importer;
import dev.varve.peer.relayed.RelayFollower;
import dev.varve.peer.write.WriterClient;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.tail.TailClient;
import dev.varve.storage.tail.TailProtocol.Glanced;
import dev.varve.tx.protocol.TxProtocol;
import dev.varve.tx.rules.TxRules;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A {@link Connection} on a host of the caller's. Applications use {@link Varve} instead. */
public final class Peer implements Connection {
  private static final Logger LOG = LoggerFactory.getLogger(Peer.class);
  private static final String RECOVERED =
      "the database has been recovered, and has a new identity: connect again";
  private static final Duration CONNECT_RETRY = Duration.ofMillis(100);

  /** How long a new peer spends catching up before it reads at whatever basis it has. */
  private static final Duration CATCH_UP_PATIENCE = Duration.ofSeconds(3);

  /** How long a write waits to learn whether its reply should tell of a policy. */
  private static final Duration POLICY_PATIENCE = Duration.ofSeconds(1);

  /** How long the answer to an inquiry waits for the age of its refusal. */
  private static final Duration AGE_PATIENCE = Duration.ofSeconds(1);

  /** How long a call that names an unknown database waits to hear of a recovery. */
  private static final Duration RECOVERY_PATIENCE = Duration.ofSeconds(2);

  private final Host host;
  private final Cluster cluster;
  private final DatabaseInfo info;
  private final TailClient tail;
  private final LazyStorage stored;
  private final Exports exports;
  private final LogFetcher logFetcher;

  private final Following follower;
  final Freshness freshness;
  private final WriterClient writer;
  private final Numbering numbering;
  private final Bases bases;
  private final PolicyCache policies;
  private final Viewers viewers;
  private final PeerDatabase.Shared shared;
  private final LongConsumer commitNs;
  private final Runnable onClose;
  private final AtomicBoolean closed = new AtomicBoolean();

  private Peer(Host host, Cluster cluster, PeerConfig config, Runnable onClose) {
    this.host = host;
    this.cluster = cluster;
    this.onClose = onClose;
    this.policies = new PolicyCache(host);
    this.tail = new TailClient(host, cluster);
    Compression.load();
    if (cluster.nodes(Role.RELAY).isEmpty()) {
      this.stored = new LazyStorage(host, cluster, tail, config.runs());
      StoredDatabase.Opened root =
          open(
              () -> host.await(stored.newest().thenCompose(AccessVersion.of(host)::release)),
              config.connectTimeout());
      LiveDb live = new TieredDb(host, root.runs(), stored::newestRuns, config.db());
      this.info = root.root().database();
      this.follower = Follower.start(host, cluster, stored, root, live, config.feed());
    } else {
      this.stored = new LazyStorage(host, cluster, tail, config.runs().besideRelay());
      RelayFollower relayed =
          RelayFollower.start(host, cluster, stored, config.db(), config.feed());
      this.follower = relayed;
      try {
        this.info = open(relayed::open, config.connectTimeout());
      } catch (RuntimeException e) {
        relayed.close();
        throw e;
      }
    }
    try {
      this.numbering = new Numbering(info, config.database(), this::hasMissedNoRecovery);
    } catch (VarveException e) {
      follower.close();
      throw e;
    }
    PolicyLease lease = new PolicyLease(host, tail, this::heldT, this::hasRightsEnabled);
    this.freshness = Freshness.start(host, tail, follower::position, lease);
    this.writer = new WriterClient(host, cluster, this::acknowledged);
    this.commitNs = host.metrics().timer("peer_commit", "Waits for transactions, saved or not");
    this.exports = new Exports(host, cluster, stored);
    this.logFetcher = new LogFetcher(host, stored);
    this.bases = new Bases(host, info, numbering, follower, writer);
    this.viewers = new Viewers(host, follower, bases, policies, lease);
    RelayFollower relayed = follower instanceof RelayFollower some ? some : null;
    LongConsumer readNs =
        host.metrics().timer("peer_read", "Waits for pulls, queries, histories and diffs");
    this.shared =
        new PeerDatabase.Shared(
            host,
            bases,
            new Patterns(),
            new Queries(host, () -> follower.view().db().allowance(), config.queryLanes()),
            relayed,
            new TxRules(null, IdRanges.ALL, host, unused -> {}),
            this::frame,
            viewers,
            relayed == null ? readNs : readNs.andThen(relayed.db()::countRead),
            null,
            null);
  }

  /** Starts a peer, and blocks until it can read. Closing it leaves the host running. */
  public static Peer start(Host host, Cluster cluster, PeerConfig config) {
    return start(host, cluster, config, () -> {});
  }

  /** As {@link #start(Host, Cluster, PeerConfig)}, with something more to do when it closes. */
  public static Peer start(Host host, Cluster cluster, PeerConfig config, Runnable onClose) {
    return started(new Peer(host, cluster, config, onClose));
  }

  /** As {@link #start}, but the time limit also ends a try that is under way. */
  static Peer connect(Host host, Cluster cluster, PeerConfig config) {
    Supplier<VarveException> late =
        () -> new VarveException(ErrorCode.UNAVAILABLE, "no node answered in time");
    return started(
        host.limited(
            config.connectTimeout(), late, () -> new Peer(host, cluster, config, host::close)));
  }

  private static Peer started(Peer peer) {
    Host host = peer.host;
    host.metrics()
        .gauge(
            "t",
            "The last transaction that this node holds",
            () -> (double) peer.follower.position().t());
    host.metrics()
        .gauge("indexed_t", "Where this node's runs end", () -> (double) peer.follower.indexedT());
    host.metrics()
        .gauge(
            "unindexed_facts",
            "Facts after this node's runs",
            () -> (double) peer.follower.noveltyDatoms());
    peer.catchUp();
    return peer;
  }

  @Override
  public DatabaseInfo info() {
    return info;
  }

  @Override
  public Connection as(Viewer viewer) {
    return new FilteredConnection(this, viewer);
  }

  @Override
  public Bookmark bookmark(long t) {
    return new Bookmark(numbering.forBookmarks(null), numbering.checked(t, numbering.named(null)));
  }

  @Override
  public Database db() {
    return db(Basis.NEWEST);
  }

  @Override
  public Database db(Basis basis) {
    requireOpen();
    UUID named = numbering.named(basis.database());
    bases.checkShared(basis, named);
    Database reached = PeerDatabase.of(shared.withNumbersFrom(named), bases.reach(basis));
    if (basis.asOfT() != null) {
      return reached.asOf(basis.asOfT());
    }
    return basis.asOfInstant() == null ? reached : reached.asOf(basis.asOfInstant());
  }

  @Override
  public CompletableFuture<TxResult> transactFor(
      Sender sender, TxRequest request, Duration timeout) {
    requireOpen();
    TxRequest checked = numbering.checked(request, sender.database());
    Runnable ended = sending(checked, sender);
    CompletableFuture<TxResult> result;
    try {
      result = writer.transactFor(sender, checked, timeout);
    } catch (RuntimeException e) {
      ended.run();
      throw e;
    }
    result.whenComplete((unused, unused2) -> ended.run());
    return result;
  }

  @Override
  public TxResult transact(TxRequest request) {
    return transact(Sender.SELF, request);
  }

  TxResult transact(Sender sender, TxRequest request) {
    requireOpen();
    TxRequest checked = numbering.checked(request, null);
    Runnable ended = sending(checked, sender);
    try {
      return writer.transactAndWait(sender, checked, Basis.DEFAULT_TIMEOUT);
    } finally {
      ended.run();
    }
  }

  /** Returns null if the writer does not say in time, as one of 0.7.0 never does. Blocks. */
  ConflictException.@Nullable Age age(TxProtocol.Refused refused, long waitedMicros) {
    try {
      ConflictException.Age age = host.await(writer.age(refused, AGE_PATIENCE));
      Long most = age.maxMicros();
      return new ConflictException.Age(
          age.minMicros(), most == null ? null : Math.max(0, most - waitedMicros));
    } catch (VarveException e) {
      LOG.debug("Cannot date a refusal: {}", e.getMessage());
      return null;
    }
  }

  /** Returns what is to run once the transaction's wait has ended. */
  private Runnable sending(TxRequest request, Sender sender) {
    long startNs = host.nowNs();
    Runnable ended = viewers.sending(request, sender.viewer());
    return () -> {
      ended.run();
      commitNs.accept(host.nowNs() - startNs);
    };
  }

  @Override
  public TxResult transact(String edn) {
    return transact(operations(edn));
  }

  static List<?> operations(String edn) {
    if (!(Edn.parse(edn) instanceof List<?> data)) {
      throw VarveException.invalid("a transaction is a vector of operations");
    }
    return data;
  }

  @Override
  public Import.Progress importAll(Import job) {
    requireOpen();
    Import heard =
        job.withListener(progress -> {
          imported(progress);
          job.listener().accept(progress);
        });
    return Importer.run(host, cluster, numbering.checked(heard));
  }

  @Override
  public ImportWriter openImport(String name) {
    requireOpen();
    return ImportQueue.ofKeyed(host, cluster, name, numbering.importCheck(), this::imported);
  }

  private void imported(Import.Progress progress) {
    viewers.acknowledged();
    bases.acknowledged(progress.t());
  }

  @Override
  public Iterable<Transaction> log(@Nullable UUID database, long fromT, long toT) {
    requireOpen();
    UUID named = numbering.named(database);
    long afterT = numbering.checked(Math.max(Ids.number(fromT), 1) - 1, named);
    // A reader that knows of a fork may go on from a place before it.
    long lastT = numbering.checked(toT, toT == Long.MAX_VALUE ? numbering.known(database) : named);
    Db newest = bases.reachLog(afterT, lastT).db();
    return () ->
        new LogIterator(
            host,
            this::requireOpen,
            logFetcher,
            numbering.forBookmarks(database),
            newest.schema(),
            afterT,
            Math.min(lastT, newest.t()));
  }

  /** Reads a transaction that this peer has reached. */
  private Frame frame(long t) {
    Schema schema = follower.view().db().schema();
    return new LogIterator(host, this::requireOpen, logFetcher, info.id(), schema, t - 1, t)
        .nextFrame();
  }

  @Override
  public Subscription subscribe(long afterT, Consumer<Transaction> listener) {
    return subscribe(ownBookmark(afterT), listener);
  }

  Bookmark ownBookmark(long t) {
    numbering.requireOwn(numbering.named(null));
    return bookmark(Math.max(t, 0));
  }

  /** Says yes if rights are enabled and the policy cannot be read at once. */
  boolean hasPolicy() {
    Db held = bases.held();
    try {
      return policies.isEnabled(held.schema())
          && new TimeLimit(host, POLICY_PATIENCE).read(() -> policies.isInForce(held));
    } catch (VarveException e) {
      LOG.debug("Cannot read the policy: {}", e.getMessage());
      return true;
    }
  }

  private boolean hasRightsEnabled() {
    return policies.isEnabled(follower.view().db().schema());
  }

  private long heldT() {
    return follower.position().t();
  }

  Host host() {
    return host;
  }

  @Override
  public Subscription subscribe(Bookmark after, Consumer<Transaction> listener) {
    return subscribe(this, after, listener);
  }

  /** Subscribes to the log as this peer, or a view of it, gives it. */
  Subscription subscribe(Connection view, Bookmark after, Consumer<Transaction> listener) {
    requireOpen();
    numbering.requireOwn(numbering.known(after.database()));
    return new LogSubscription(
        host, view, this::requireOpen, follower, numbering.checked(after), listener);
  }

  @Override
  public Checkpoint checkpoint(Basis basis) {
    return new TimeLimit(host, basis.timeout()).read(() -> exports.checkpoint(db(basis).t()));
  }

  @Override
  public Export export(Basis basis, ExportRequest request) {
    return new TimeLimit(host, basis.timeout()).read(() -> gather(basis, request));
  }

  private Export gather(Basis basis, ExportRequest request) {
    long highest = Objects.requireNonNullElse(request.since(), 0L);
    for (long t : request.transactions()) {
      highest = Math.max(highest, t);
    }
    numbering.checked(highest, numbering.named(basis.database()));
    // An auditor is told that the log is too short only if it is, and not if this peer lags.
    boolean isCut = basis.asOfT() != null || basis.asOfInstant() != null;
    PeerDatabase db =
        (PeerDatabase) db(isCut || highest <= follower.position().t() ? basis : basis.synced());
    long t = db.t();
    checkSince(request, t);
    if (request.entity() != null) {
      // This refuses a name from past a fork, unless the request names the database.
      HistoryQuery.subject(db.db(), request.entity());
    }
    return exports.export(follower.view().db().asOf(t), request);
  }

  /** Refuses a checkpoint from past a fork whose hash shows it to be of another history. */
  private void checkSince(ExportRequest request, long t) {
    Long since = request.since();
    Hash root = request.sinceRoot();
    if (since == null || root == null) {
      return;
    }
    // The request does not say which ancestor signed it.
    List<String> forks =
        info.forks().stream()
            .filter(fork -> fork.t() < since)
            .map(fork -> Long.toString(fork.t()))
            .toList();
    if (!forks.isEmpty() && since <= t && !root.equals(exports.root(since))) {
      throw new VarveException(
          ErrorCode.LOST_HISTORY,
          "the checkpoint of %d transactions is not of this history, which was restored or recovered at transaction %s"
              .formatted(since, String.join(", and again at ", forks)));
    }
  }

  @Override
  public Map<String, Double> metrics() {
    return host.metrics().exported();
  }

  @Override
  public String metricsText() {
    return host.metrics().scrape();
  }

  @Override
  public PeerStatus status() {
    follower.refresh(Duration.ZERO);
    FeedWriter heard = follower.writer();
    return new PeerStatus(
        follower.position(),
        follower.indexedT(),
        follower.noveltyDatoms(),
        heard == null ? null : heard.name(),
        freshness.age(),
        wasClosedByRecovery() ? RECOVERED : freshness.staleBecause());
  }

  /** Tells what {@link #status} would, quickly enough to be asked for every reply. */
  public boolean isStale() {
    return freshness.isStale();
  }

  @Override
  public void close() {
    if (closed.compareAndSet(false, true)) {
      writer.close();
      freshness.close();
      follower.close();
      onClose.run();
    }
  }

  /** Notes a write of this peer's own, for which the next read will wait. */
  private void acknowledged(long t) {
    viewers.acknowledged();
    bases.acknowledged(t);
    follower.expect(t);
  }

  /** Waits a while to reach the end of the log, so that a first read does not start at the root. */
  private void catchUp() {
    CompletableFuture<?> reached =
        tail.read(Ids.FIRST_TRANSACTION, 1)
            .thenCompose(end -> follower.when(position -> position.t() >= end.end().t()))
            .thenCompose(unused -> freshness.askIfStale());
    host.await(
        CompletableFuture.anyOf(
            reached.exceptionally(unused -> null), host.delay(CATCH_UP_PATIENCE)));
  }

  /** Asks a log member that is in touch with a quorum, and says no if none answers. Blocks. */
  private boolean hasMissedNoRecovery() {
    CompletableFuture<Boolean> confirmed =
        tail.glance(AccessList.REF, Long.MAX_VALUE)
            .thenApply(answers -> answers.stream().anyMatch(Glanced::suffices))
            .exceptionally(unused -> false);
    host.awaitAtMost(RECOVERY_PATIENCE, confirmed);
    return confirmed.getNow(false) && !host.network().era().hasPassed();
  }

  private boolean wasClosedByRecovery() {
    return closed.get() && host.network().era().hasPassed();
  }

  private void requireOpen() {
    if (wasClosedByRecovery()) {
      throw new VarveException(ErrorCode.LOST_HISTORY, RECOVERED);
    }
    if (closed.get()) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "the connection has been closed");
    }
  }

  private <T> T open(Supplier<T> attempt, Duration timeout) {
    long startNs = host.nowNs();
    for (VarveException last = null; ; ) {
      try {
        return attempt.get();
      } catch (VarveException e) {
        if (host.network().era().hasPassed()) {
          throw new VarveException(ErrorCode.UNAVAILABLE, "there has been a recovery", e);
        }
        // A try that the deadline has ended says less than the one before.
        last = host.timeLeftNs() <= 0 && last != null ? last : e;
        Duration pause = CONNECT_RETRY.plusMillis(host.random().nextLong(CONNECT_RETRY.toMillis()));
        if (host.timeLeftNs() < 2 * pause.toNanos()
            || Duration.ofNanos(host.nowNs() - startNs).compareTo(timeout) > 0) {
          throw new VarveException(
              ErrorCode.UNAVAILABLE,
              "could not open the database within "
                  + timeout.toSeconds()
                  + " s: "
                  + last.getMessage(),
              last);
        }
        LOG.debug("Cannot open the database yet: {}", e.getMessage());
        host.await(host.delay(pause));
      }
    }
  }
}
