package dev.varve.transactor;

import dev.varve.db.LiveDb;
import dev.varve.db.TieredDb;
import dev.varve.feed.FeedServer;
import dev.varve.feed.FeedWriter;
import dev.varve.feed.Follower;
import dev.varve.index.refusal.RefusalRefs;
import dev.varve.index.root.StoredDatabase;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.IdRanges;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Network;
import dev.varve.runtime.Unit;
import dev.varve.storage.LogStore;
import dev.varve.storage.LogWriter;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.SegmentStore;
import dev.varve.storage.access.RevokedTokens;
import dev.varve.transactor.failover.FailureDetector;
import dev.varve.transactor.failover.Handover;
import dev.varve.transactor.failover.KeeperWatch;
import dev.varve.transactor.pipeline.Adopter;
import dev.varve.transactor.pipeline.Applier;
import dev.varve.transactor.pipeline.Committer;
import dev.varve.transactor.pipeline.Offers;
import dev.varve.transactor.pipeline.RefusalGuard;
import dev.varve.transactor.pipeline.Retries;
import dev.varve.transactor.pipeline.SlowAnswers;
import dev.varve.transactor.pipeline.Tickets;
import dev.varve.transactor.pipeline.TransactorConfig;
import dev.varve.transactor.pipeline.WriterTerm;
import dev.varve.transactor.refusals.RefusalFilters;
import dev.varve.transactor.refusals.Refusals;
import dev.varve.transactor.refusals.WritersRefs;
import dev.varve.transactor.warmup.CurrentValueStore;
import dev.varve.transactor.warmup.WarmUp;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.protocol.SavedKeys;
import dev.varve.tx.protocol.TxProtocol;
import dev.varve.tx.rules.TxRules;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One transactor process. It goes round these steps until it is closed, and no fault makes it exit.
 *
 * <ol>
 *   <li>Open the newest root, and follow the feed into a fresh database, which starts to {@link
 *       WarmUp warm up}.
 *   <li>Stand by until the {@link FailureDetector} has a case for taking over, and storage agrees.
 *   <li>Catch up to where the log ended, keeping the lease meanwhile, and stop following.
 *   <li>Write, until storage ends the epoch. Then drop the database, which may be ahead of the log.
 * </ol>
 */
public final class Transactor implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Transactor.class);

  /** How long a writer that was at fault lets others go first. */
  private static final Duration STEP_ASIDE = Duration.ofSeconds(2);

  /** How long a new writer counts as busy while it gets ready, so that it is not taken for idle. */
  private static final Duration TIME_TO_BEGIN = Duration.ofSeconds(20);

  private static final int ROUNDS_WHILE_GROWING = 4;

  private static final Duration KEEP_IN_TOUCH_EVERY = Duration.ofSeconds(2);

  /** How often a standby reads what the writer has refused. */
  private static final Duration READ_REFUSALS_EVERY = Duration.ofSeconds(2);

  /** How long a closing writer waits for the requests that it has taken. */
  private static final Duration DRAIN_LIMIT = Duration.ofSeconds(2);

  private final Host host;
  private final Cluster cluster;
  private final LogStore log;
  private final Refs refs;
  private final StoredDatabase stored;
  private final RevokedTokens tokens;
  private final TransactorConfig config;
  private final FeedServer feed;
  private final Retries retries;
  private final FailureDetector detector;
  private final Handover handover;
  private final CurrentValueStore files;
  private final SegmentStore segments;
  private final RefusalFilters refusalFilters;
  private final List<String> extensions = new TxRules().extensions();
  private final CompletableFuture<Unit> closing = new CompletableFuture<>();
  private final CompletableFuture<Unit> closed = new CompletableFuture<>();
  private final AtomicReference<@Nullable CompletableFuture<Long>> takeOver =
      new AtomicReference<>();
  private volatile @Nullable WriterTerm term;
  private volatile @Nullable LiveDb current;
  private volatile @Nullable WarmUp warmUp;
  private volatile boolean isFollowing;
  private volatile boolean holdsEpoch;
  private volatile long acquiredNs;
  private volatile Supplier<Position> committed = () -> Position.start(false);

  /** The last thing that kept this transactor from writing, which may be trouble with storage. */
  private volatile String whyStandby = "it is reading the database";

  /** Why it was last told to take over whoever holds the lease. */
  private volatile String whyForced = "";

  /** The keys that were unanswered when the last term ended. */
  private volatile Set<String> keysInDoubt = Set.of();

  private Transactor(
      Host host,
      Cluster cluster,
      LogStore log,
      Refs refs,
      SegmentStore segments,
      StoredDatabase stored,
      RevokedTokens tokens,
      TransactorConfig config) {
    this.tokens = tokens;
    this.refs = refs;
    this.segments = segments;
    this.refusalFilters = new RefusalFilters(host, segments, config.refusals().filterBytes());
    this.host = host;
    this.cluster = cluster;
    this.log = log;
    this.stored = stored;
    this.config = config;
    this.feed = new FeedServer(host, config.feed());
    this.retries = new Retries(host, stored);
    this.detector = new FailureDetector(host, cluster, log, this::standing);
    this.handover = new Handover(host, cluster);
    this.files = new CurrentValueStore(host, cluster, stored, config);
  }

  /** Starts as a standby, without waiting for storage or for the database to be created. */
  public static Transactor start(
      Host host,
      Cluster cluster,
      LogStore log,
      Refs refs,
      SegmentStore segments,
      StoredDatabase stored,
      TransactorConfig config) {
    return start(host, cluster, log, refs, segments, stored, RevokedTokens.NONE, config);
  }

  /** Starts one that saves nothing for a revoked token. */
  public static Transactor start(
      Host host,
      Cluster cluster,
      LogStore log,
      Refs refs,
      SegmentStore segments,
      StoredDatabase stored,
      RevokedTokens tokens,
      TransactorConfig config) {
    Transactor transactor =
        new Transactor(host, cluster, log, refs, segments, stored, tokens, config);
    tokens.confirmAfter(transactor::settled);
    transactor.serve();
    transactor.exportGauges();
    host.spawn(transactor::followRefusals);
    transactor.keepInTouch();
    host.spawn(transactor::run).whenComplete((_, _) -> transactor.closed.complete(Unit.UNIT));
    return transactor;
  }

  /** Tells whether this transactor takes writes, as far as it knows. */
  public boolean active() {
    return term != null;
  }

  /** Answers the requests that it has taken and gives up the lease. Blocks meanwhile. */
  @Override
  public void close() {
    closing.complete(Unit.UNIT);
    host.await(atMost(DRAIN_LIMIT.multipliedBy(2), closed));
  }

  private void serve() {
    Network network = host.network();
    new Offers(host, refs, tokens, this::writing).serve();
    network.serve(TxProtocol.TICKET, (_, _) -> writing().ticket());
    network.serve(TxProtocol.REFUSAL_AGE, (_, refused) -> writing().age(refused));
    network.serve(SavedKeys.REFUSAL_AGES, (_, keys) -> writing().ages(keys));
    network.serve(SavedKeys.RECENT_REFUSALS, (_, _) -> writing().recentRefusals());
    network.serve(
        TxProtocol.LOAD, (caller, load) -> writing().load(load, Offers.author(caller, null, null)));
    network.serve(TxProtocol.AWAIT_LOAD, (_, call) -> writing().awaitLoad(call));
    network.serve(SavedKeys.DIGESTS, (_, keys) -> writing().digests(keys));
    network.serve(SavedKeys.LABELS, (_, t) -> writing().labels(t));
    network.serve(TxProtocol.HAIL, (_, hail) -> detector.hailed(hail));
    network.serve(TxProtocol.STANDING, (_, _) -> CompletableFuture.completedFuture(standing()));
    network.serve(
        TxProtocol.INDEXED, (_, _) -> CompletableFuture.completedFuture(measure(LiveDb::indexedT)));
    network.serve(
        TxProtocol.REACHES_KEEPERS,
        (_, _) -> KeeperWatch.reachesAny(segments).thenApply(reaches -> reaches && isFollowing));
    network.serve(TxProtocol.SYNC, (_, _) -> writing().sync());
    network.serve(TxProtocol.MOST_UNINDEXED, (_, _) -> writing().mostUnindexed());
    network.serve(TxProtocol.GO_LIVE, (_, _) -> writing().goLive());
    network.serve(TxProtocol.TAKE_OVER, (_, _) -> takeOver("an operator asked"));
    network.serve(TxProtocol.BEHIND, (caller, shortfall) -> relieve(caller.name(), shortfall));
  }

  private void exportGauges() {
    Metrics metrics = host.metrics();
    metrics.gauge("active", "1 while this transactor writes", () -> active() ? 1 : 0);
    metrics.gauge(
        "transactor_warm", "1 once recent writes' entities are loaded", () -> isWarm() ? 1 : 0);
    metrics.gauge(
        "transactor_refusal_filter_bytes",
        "Memory for the filters of refused keys",
        refusalFilters::bytes);
    metrics.gauge("t", "The last committed transaction", () -> committed.get().t());
    metrics.gauge("indexed_t", "The last indexed transaction", () -> measure(LiveDb::indexedT));
    metrics.gauge("unindexed_facts", "Facts not yet indexed", () -> measure(LiveDb::noveltyDatoms));
  }

  private CompletableFuture<?> settled() {
    WriterTerm writing = term;
    return writing == null ? Unit.done() : writing.settled();
  }

  private boolean isWarm() {
    WarmUp warming = warmUp;
    return warming != null && warming.isWarm();
  }

  private boolean writesGoFirst() {
    WriterTerm writing = term;
    return writing == null ? detector.seesBusyColdWriter() : writing.hasFetchBacklog();
  }

  private String background() {
    return !isWarm() ? ". It is warming up" : files.isSaving() ? ". It is writing its file" : "";
  }

  private TxProtocol.Standing standing() {
    WriterTerm writing = term;
    return new TxProtocol.Standing(
        host.wallMicros(),
        holdsEpoch,
        isWarm(),
        current != null && !committed.get().live(),
        writing == null
            ? holdsEpoch && host.nowNs() - acquiredNs < TIME_TO_BEGIN.toNanos()
            : writing.isBusy(),
        extensions);
  }

  private long measure(ToLongFunction<LiveDb> figure) {
    LiveDb live = current;
    return live == null ? 0 : figure.applyAsLong(live);
  }

  private WriterTerm writing(TxProtocol.Submit submit) {
    String key = submit.encoded().key();
    WriterTerm writing = term;
    if (writing == null) {
      throw key != null && keysInDoubt.contains(key)
          ? Retries.unknown(host.name() + " stopped writing with this key in flight")
          : standby();
    }
    return writing;
  }

  private WriterTerm writing() {
    WriterTerm writing = term;
    if (writing == null) {
      throw standby();
    }
    return writing;
  }

  private VarveException standby() {
    return VarveException.shed(
        ErrorCode.UNAVAILABLE, host.name() + " is not writing: " + whyStandby);
  }

  private CompletableFuture<Unit> relieve(String writer, TxProtocol.Shortfall shortfall) {
    if (detector.canReplace(writer) && handover.accept(shortfall)) {
      takeOver(
          "%s is behind its load, at %d requests a second".formatted(writer, shortfall.rate()));
    }
    return Unit.done();
  }

  private CompletableFuture<Long> takeOver(String why) {
    whyForced = why;
    WriterTerm writing = term;
    if (writing != null) {
      return writing.sync().thenApply(_ -> writing.epoch());
    }
    CompletableFuture<Long> fresh = new CompletableFuture<>();
    CompletableFuture<Long> asked =
        Objects.requireNonNullElse(takeOver.compareAndExchange(null, fresh), fresh);
    WriterTerm begun = term;
    if (begun != null) {
      answerTakeOver(request -> request.complete(begun.epoch()));
    }
    return asked;
  }

  private void answerTakeOver(Consumer<CompletableFuture<Long>> answer) {
    CompletableFuture<Long> request = takeOver.getAndSet(null);
    if (request != null) {
      answer.accept(request);
    }
  }

  private void refuseTakeOver(VarveException cause) {
    String message = host.name() + " could not take over: " + cause.getMessage();
    answerTakeOver(request ->
        request.completeExceptionally(new VarveException(ErrorCode.UNAVAILABLE, message)));
  }

  private Unit run() {
    long notBeforeNs = host.nowNs();
    String lastTrouble = "";
    while (!closing.isDone()) {
      VarveException why;
      try {
        // In a task of its own, so that an Error too ends only this round.
        long fromNs = notBeforeNs;
        why = host.await(host.spawn(() -> followThenWrite(fromNs)));
      } catch (VarveException e) {
        why = e;
      }
      refuseTakeOver(why);
      whyStandby = String.valueOf(why.getMessage());
      if (why.code() == ErrorCode.INTERNAL) {
        LOG.error("{} failed, and starts again as a standby", host.name(), why);
      } else if (!why.getMessage().equals(lastTrouble)) {
        LOG.info("{} is not writing: {}", host.name(), why.getMessage());
      }
      lastTrouble = why.getMessage();
      notBeforeNs = host.nowNs() + (wasAtFault(why) ? STEP_ASIDE.toNanos() : 0);
      host.await(atMost(config.acquireEvery(), closing));
    }
    return Unit.UNIT;
  }

  private void keepInTouch() {
    host.schedule(
        KEEP_IN_TOUCH_EVERY,
        () -> {
          if (!closing.isDone()) {
            keepInTouch();
            detector.keepInTouch();
          }
        });
  }

  /** This only spares a new writer some fetches. */
  private Unit followRefusals() {
    while (!closing.isDone()) {
      host.await(atMost(READ_REFUSALS_EVERY, closing));
      try {
        if (!holdsEpoch && !closing.isDone()) {
          refusalFilters.follow(
              RefusalRefs.TABLES.decode(host.await(refs.peek(RefusalRefs.TABLES.name()))).keys(),
              Integer.MAX_VALUE);
        }
      } catch (VarveException e) {
        LOG.debug("{} cannot read the refusals: {}", host.name(), e.getMessage());
      }
    }
    return Unit.UNIT;
  }

  /**
   * A refused clock, a missing function or root, a stall or a bug would probably recur, unlike
   * trouble with storage.
   */
  private static boolean wasAtFault(VarveException why) {
    return why.code() == ErrorCode.INVALID || why.code() == ErrorCode.INTERNAL;
  }

  /** A restore by release 0.3.0 or earlier skipped no ids, so the first to come here does. */
  private IdRanges rangesOfFork(long lastFamily) {
    while (true) {
      RefReader.Ref ref = awaitUnlessClosing(refs.read(IdRanges.REF));
      if (ref.version() > 0) {
        return IdRanges.decode(ref.bytes());
      }
      byte[] drawn = IdRanges.familiesAfter(lastFamily, host.random()).encode();
      awaitUnlessClosing(refs.compareAndSet(IdRanges.REF, 0, drawn));
    }
  }

  /** Goes once round the steps, and returns or throws why that ended. */
  private VarveException followThenWrite(long notBeforeNs) {
    StoredDatabase.Opened opened = awaitUnlessClosing(stored.newest());
    TieredDb tiered =
        new TieredDb(
            host,
            opened.runs(),
            () -> stored.newest().thenApply(StoredDatabase.Opened::runs),
            config.db());
    IdRanges ranges =
        opened.root().database().forks().isEmpty()
            ? IdRanges.ALL
            : rangesOfFork(tiered.latest().nextFamily() - 1);
    tiered.skipFamiliesTo(ranges.firstFamily());
    CurrentValueCache live =
        new CurrentValueCache(tiered, opened.runs(), config.presentBytes(), host);
    TxRules rules = new TxRules(live, ranges, host, detector::missing);
    AtomicReference<Supplier<Position>> progress = new AtomicReference<>();
    WarmUp warming =
        new WarmUp(
            host, stored, files, live, rules, () -> positionOf(progress), this::writesGoFirst);
    Follower follower =
        Follower.start(host, cluster, stored, opened, warming.warmer(), config.standbyFeed());
    progress.set(follower::position);
    committed = () -> positionOf(progress);
    current = live;
    warmUp = warming;
    warming.start();
    isFollowing = true;
    try (warming;
        LogWriter writer = acquire(notBeforeNs, follower)) {
      acquiredNs = host.nowNs();
      holdsEpoch = true;
      Position start = writer.start().max(opened.root().indexed());
      CompletableFuture<VarveException> ended = writer.ended().copy();
      Consumer<Throwable> fail = failure -> ended.complete(VarveException.from(failure));
      feed.open(start, new FeedWriter(host.name(), writer.epoch()));
      try (Committer committer = new Committer(host, writer, start, feed, config, fail)) {
        CompletableFuture<Refusals> inherited =
            host.spawn(() ->
                new Refusals(
                    host,
                    new WritersRefs(host, refs, writer.epoch()),
                    segments,
                    refusalFilters,
                    config.refusals()));
        // It may have been frozen while a certificate was revoked, and those go by the list it has.
        CompletableFuture<Unit> informed = tokens.isRecent() ? Unit.done() : tokens.refresh();
        catchUp(follower, live, start, ended);
        if (!informed.isDone()) {
          awaitUnlessClosing(informed);
        }
        // Its clock may have stood still too, but the votes for its epoch named the version.
        awaitUnlessClosing(AccessVersion.of(host).release(Unit.UNIT));
        progress.set(committer::committed);
        Refusals refusals = awaitUnlessClosing(inherited);
        RefusalGuard guard = new RefusalGuard(new Tickets(writer.epoch(), host::nowNs), refusals);
        DatabaseInfo database = opened.root().database();
        try (refusals;
            Applier applier =
                new Applier(
                    host, database, live, rules, committer, retries, guard, tokens, config, fail);
            SlowAnswers slow = new SlowAnswers(host, this::background, LOG::warn)) {
          refusals.startUpkeep();
          return write(
              new WriterTerm(
                  host,
                  writer.epoch(),
                  live,
                  rules,
                  committer,
                  applier,
                  retries,
                  slow,
                  () -> files.isRestoring(live),
                  () -> !warming.isWarm(),
                  config),
              applier,
              ended);
        }
      } finally {
        feed.shut();
      }
    } finally {
      holdsEpoch = false;
      isFollowing = false;
      follower.stop();
    }
  }

  private static Position positionOf(AtomicReference<Supplier<Position>> progress) {
    return Objects.requireNonNull(progress.get()).get();
  }

  private LogWriter acquire(long notBeforeNs, Follower follower) {
    Position seen = follower.position();
    for (long round = 0; !closing.isDone(); round++) {
      // While the log grows there is a writer, and storage is seldom worth asking.
      boolean growing = follower.position().isAfter(seen) && round % ROUNDS_WHILE_GROWING != 0;
      seen = follower.position();
      boolean forced = takeOver.get() != null;
      try {
        String evidence = forced ? whyForced : growing ? null : look(notBeforeNs);
        if (evidence != null) {
          LogWriter writer = acquire(forced);
          detector.acquired();
          LOG.info("{} takes over in epoch {}: {}", host.name(), writer.epoch(), evidence);
          return writer;
        }
      } catch (VarveException e) {
        whyStandby = String.valueOf(e.getMessage());
        LOG.debug("{} stands by: {}", host.name(), e.getMessage());
        if (forced) {
          refuseTakeOver(e);
        }
      }
      host.await(atMost(config.acquireEvery(), closing));
    }
    throw interrupted();
  }

  private @Nullable String look(long notBeforeNs) {
    if (host.nowNs() - notBeforeNs < 0) {
      return null;
    }
    Optional<String> evidence = awaitUnlessClosing(detector.look());
    whyStandby = "it is a standby";
    return evidence.orElse(null);
  }

  private LogWriter acquire(boolean forced) {
    CompletableFuture<LogWriter> acquiring = log.acquire(host.name(), forced);
    try {
      return awaitUnlessClosing(acquiring);
    } catch (VarveException e) {
      acquiring.thenAccept(LogWriter::close);
      throw e;
    }
  }

  private void catchUp(
      Follower follower, LiveDb live, Position start, CompletableFuture<VarveException> ended) {
    CompletableFuture<?> caughtUp = follower.reach(start.t()).thenCompose(_ -> follower.stop());
    host.await(atMost(config.stallLimit(), CompletableFuture.anyOf(caughtUp, ended, closing)));
    if (ended.isDone()) {
      throw ended.join();
    }
    if (!caughtUp.isDone() || live.latest().t() != start.t()) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "it is at t = " + live.latest().t() + ", and its epoch began at " + start.t());
    }
  }

  private VarveException write(
      WriterTerm begun, Applier applier, CompletableFuture<VarveException> ended) {
    term = begun;
    LOG.info(
        "{} writes in epoch {}, after t = {}", host.name(), begun.epoch(), committed.get().t());
    answerTakeOver(request -> request.complete(begun.epoch()));
    try {
      Adopter adopter = new Adopter(host, cluster, stored, applier, measure(LiveDb::indexedT));
      KeeperWatch keepers = new KeeperWatch(host, cluster, segments);
      while (!ended.isDone() && !closing.isDone()) {
        if (applier.isStalled()) {
          return new VarveException(
              ErrorCode.INTERNAL, "one transaction has run for more than " + config.stallLimit());
        }
        Optional.ofNullable(begun.shortfall()).ifPresent(handover::offer);
        Optional<String> better = adopter.step().or(keepers::step).or(detector::betterWriter);
        if (better.isPresent()) {
          host.await(atMost(DRAIN_LIMIT, CompletableFuture.anyOf(begun.drain(), ended)));
          return VarveException.invalid(better.get());
        }
        host.await(CompletableFuture.anyOf(host.delay(config.rootEvery()), ended, closing));
      }
      host.await(atMost(DRAIN_LIMIT, CompletableFuture.anyOf(begun.drain(), ended)));
      return ended.getNow(interrupted());
    } finally {
      keysInDoubt = begun.keysInDoubt();
      term = null;
      begun.abandon(ended.getNow(interrupted()).getMessage());
    }
  }

  private <T> T awaitUnlessClosing(CompletableFuture<T> future) {
    host.await(CompletableFuture.anyOf(future, closing));
    if (!future.isDone()) {
      throw interrupted();
    }
    return host.await(future);
  }

  private CompletableFuture<?> atMost(Duration limit, CompletableFuture<?> future) {
    return CompletableFuture.anyOf(future, host.delay(limit));
  }

  private static VarveException interrupted() {
    return new VarveException(ErrorCode.UNAVAILABLE, "it is stepping down");
  }
}
