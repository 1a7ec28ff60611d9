package dev.varve.transactor.pipeline;

import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Timer;
import dev.varve.runtime.Unit;
import dev.varve.transactor.failover.SlowWriterDetector;
import dev.varve.tx.Author;
import dev.varve.tx.Verdicts;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.protocol.SavedKeys;
import dev.varve.tx.protocol.TxProtocol;
import dev.varve.tx.rules.BusiestFamily;
import dev.varve.tx.rules.TxRules;
import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One epoch's writing: the way into the pipeline, and everything that is still unanswered.
 *
 * <p>Attempts with the same key go one after another, each once the one before is answered. So no
 * attempt is refused while another that may yet commit is in the pipeline, and what an attempt
 * finds out about its key stays true until it is applied.
 *
 * <p>Other attempts may overtake one another.
 */
// Replies are told apart by identity, and a stack trace would be much of what a refusal costs.
@SuppressWarnings({"UndefinedEquals", "StaticAssignmentOfThrowable"})
public final class WriterTerm {
  /** Enough to hide two round trips to storage at the highest rate. */
  private static final int PREPARED_AT_ONCE = 256;

  /** More would take the processors from the file that is about to make fetching needless. */
  private static final int FETCHED_WHILE_WARMING = 4;

  /** With more unanswered, about 25 requests, work is spread over the cores. */
  private static final int QUIET_BYTES = 32 << 10;

  /** What a refusal is given to reach its caller. */
  private static final long REPLY_NS = Duration.ofMillis(500).toNanos();

  /** The refusals of so long share one question to the log. */
  private static final Duration REFUSED_TOGETHER = Duration.ofMillis(10);

  private static final VarveException CANNOT_FETCH =
      VarveException.shed("the transactor is behind with reading what its requests need");

  private static final VarveException TOO_BUSY_TO_LOOK =
      Retries.unknown("the transactor is too busy to look for an earlier attempt");

  /** How long an importer that asks after a slow call waits to hear that it is still running. */
  private static final Duration LOAD_POLL = Duration.ofSeconds(5);

  private final Host host;
  private final long epoch;
  private final CurrentValueCache live;
  private final Preparation preparation;
  private final Retries retries;
  private final SlowAnswers slow;
  private final SlowWriterDetector detector;
  private final TransactorConfig config;
  private final Committer committer;
  private final Applier applier;
  private final RefusalGuard guard;
  private final Tickets tickets;
  private final Admission admission;
  private final ImportSessions loads = new ImportSessions();
  private final LongConsumer replyNs;
  private final LongAdder notAdmitted;
  private final BorrowedTime borrowed;
  private final PreparationLimiter planning;
  private final PreparationLimiter fetching;

  private final Backlog toFetch;
  private final FamilyLines families;

  // Guarded by this.
  private final Map<CompletableFuture<?>, Function<String, VarveException>> unanswered =
      new LinkedHashMap<>();
  private final Map<String, Attempt> lastByKey = new HashMap<>();
  private boolean open = true;

  /** What the latest refusals wait for, until the log is asked. */
  private @Nullable CompletableFuture<Unit> confirmation;

  public WriterTerm(
      Host host,
      long epoch,
      CurrentValueCache live,
      TxRules rules,
      Committer committer,
      Applier applier,
      Retries retries,
      SlowAnswers slow,
      BooleanSupplier isAlmostWarm,
      BooleanSupplier isCold,
      TransactorConfig config) {
    this.host = host;
    this.epoch = epoch;
    this.borrowed = new BorrowedTime(host::nowNs);
    this.planning = new PreparationLimiter(() -> PREPARED_AT_ONCE, host::nowNs);
    this.fetching =
        new PreparationLimiter(
            () -> isAlmostWarm.getAsBoolean() ? FETCHED_WHILE_WARMING : PREPARED_AT_ONCE,
            host::nowNs);
    // A cold writer's overload will pass, and a request that waits meanwhile costs nothing.
    LongSupplier keptNs =
        () ->
            isAlmostWarm.getAsBoolean()
                ? Long.MAX_VALUE
                : isCold.getAsBoolean() ? Backlog.LONG_NS : Backlog.SHORT_NS;
    this.toFetch = new Backlog(2 * PREPARED_AT_ONCE, keptNs, host.nowNs());
    this.families = new FamilyLines(host::nowNs, config.queuedBytes() / 4);
    this.live = live;
    this.preparation = new Preparation(host, live, rules, new Prefetcher(host, live), applier);
    this.retries = retries;
    this.slow = slow;
    this.detector = new SlowWriterDetector(host::nowNs);
    this.config = config;
    this.committer = committer;
    this.applier = applier;
    this.guard = applier.guard();
    this.tickets = guard.tickets;
    this.admission =
        new Admission(
            config, new Backlog(2 * PREPARED_AT_ONCE, keptNs, host.nowNs()), host.nowNs());
    Metrics metrics = host.metrics();
    this.replyNs = metrics.timer("transactor_reply", "From a request's arrival to its answer");
    this.notAdmitted = metrics.counter("transactor_shed", "Requests that were not admitted");
    metrics.gauge(
        "transactor_queued_bytes", "Bytes of unanswered requests", admission::queuedBytes);
  }

  public long epoch() {
    return epoch;
  }

  /** As {@link SlowWriterDetector#sample}. */
  public TxProtocol.@Nullable Shortfall shortfall() {
    return detector.sample();
  }

  /** Tells whether it has requests that it has not answered. */
  public boolean isBusy() {
    return admission.queuedBytes() > 0;
  }

  /** Tells whether requests come faster than it can fetch for them. */
  public boolean hasFetchBacklog() {
    return fetching.hasBacklog();
  }

  /**
   * Takes an offer.
   *
   * @param number its sender's count of attempts, or null if it began in its peer's own process
   * @param cleared has to succeed before anything is done for it
   */
  CompletableFuture<TxProtocol.Answer> offer(
      TxProtocol.Offer offer,
      @Nullable Long number,
      Author author,
      Sending sending,
      CompletableFuture<?> cleared) {
    if (!tickets.isOwn(offer.ticket())) {
      return CompletableFuture.completedFuture(new TxProtocol.Answer(tickets.issue(), null, null));
    }
    boolean isKeyless = offer.waitedNs() == TxProtocol.Offer.ONLY_CALL;
    long least = isKeyless ? 0 : TxProtocol.Relayed.INQUIRY;
    if (number != null && (number < least || number > TxProtocol.Relayed.HIGHEST)) {
      throw VarveException.invalid(
          "the attempt of a transaction %s must be from %d to %d"
              .formatted(
                  isKeyless ? "without a key" : "with a key", least, TxProtocol.Relayed.HIGHEST));
    }
    Origin origin =
        number == null || isKeyless
            ? tickets.origin(offer.ticket(), offer.waitedNs())
            : new Origin.Numbered(number);
    EncodedRequest request = offer.submit().encoded();
    Admission.Verdict verdict =
        admission.admit(
            request.body().length,
            live.noveltyBytes(),
            config.noveltyLimit(committer.committed()),
            host.nowNs());
    if (!(verdict instanceof Admission.Admit)) {
      notAdmitted.increment();
      detector.turnedAway();
    }
    if (verdict instanceof Admission.Shed shed && isNew(request.key())) {
      CompletableFuture<TxProtocol.Answer> reply = new CompletableFuture<>();
      reply.whenComplete((_, _) -> admission.release(shed));
      refuse(reply, shed.refusal());
      return reply;
    }
    Attempt attempt = admit(request, verdict, author, origin, sending, cleared);
    return attempt.released.handle((result, failure) ->
        failure == null
            ? new TxProtocol.Answer(tickets.issue(), result, null)
            : answer(attempt, VarveException.from(failure)));
  }

  private TxProtocol.Answer answer(Attempt attempt, VarveException failure) {
    if (attempt.fate == Attempt.Fate.HANDED_BACK) {
      return new TxProtocol.Answer(tickets.issue(), null, null);
    }
    if (attempt.fate == Attempt.Fate.OVERTAKEN || Verdicts.isVerdict(failure)) {
      return new TxProtocol.Answer(tickets.issue(), null, TxProtocol.Refusal.of(failure));
    }
    throw failure;
  }

  public CompletableFuture<TxProtocol.Ticket> ticket() {
    return sync().thenApply(_ -> tickets.issue());
  }

  public CompletableFuture<ConflictException.Age> age(TxProtocol.Refused refused) {
    long askedNs = host.nowNs();
    return sync().thenApply(_ -> tickets.age(refused, askedNs));
  }

  public CompletableFuture<SavedKeys.Recent> recentRefusals() {
    return CompletableFuture.completedFuture(tickets.recent());
  }

  public CompletableFuture<long[]> ages(SavedKeys keys) {
    return host.spawn(() -> {
      try {
        return guard.agesMicros(keys.keys());
      } catch (VarveException e) {
        throw new VarveException(ErrorCode.TIMEOUT, "cannot read refused keys: " + e.getMessage());
      }
    });
  }

  /** Tells, from memory, that a key is neither in flight nor saved. */
  private boolean isNew(@Nullable String key) {
    synchronized (this) {
      if (lastByKey.containsKey(key)) {
        return false;
      }
    }
    return preparation.isCertainlyUnsaved(key);
  }

  /** A successor may have saved the key, unless the log confirms that there is none. */
  private void refuse(CompletableFuture<?> reply, VarveException refusal) {
    confirmation()
        .whenComplete((_, ended) ->
            reply.completeExceptionally(ended == null ? refusal : Retries.unknown(stopped())));
  }

  /** It completes in a task of its own, so that refusals take no time from the last stage. */
  private synchronized CompletableFuture<Unit> confirmation() {
    if (confirmation == null) {
      confirmation =
          host.spawn(() -> {
            host.await(host.delay(REFUSED_TOGETHER));
            synchronized (this) {
              confirmation = null;
            }
            host.await(sync());
            return Unit.UNIT;
          });
    }
    return confirmation;
  }

  private Attempt admit(
      EncodedRequest request,
      Admission.Verdict verdict,
      Author author,
      Origin origin,
      Sending sending,
      CompletableFuture<?> cleared) {
    long arrivedNs = host.nowNs();
    String key = request.key();
    Attempt attempt =
        switch (verdict) {
          case Admission.Admit _ -> new Attempt(request, author, origin);
          case Admission.Shed shed -> new Attempt(request, shed.refusal());
          case Admission.Drop _ -> throw TOO_BUSY_TO_LOOK;
        };
    if (verdict instanceof Admission.Admit) {
      attempt.countIn(admission.backlog);
    }
    attempt.arrivedNs = arrivedNs;
    attempt.sending = sending;
    attempt.mayBeRefused = true;
    long leftNs = sending.leftNs();
    if (leftNs > 0) {
      attempt.refuseByNs = OptionalLong.of(arrivedNs + leftNs - Math.min(REPLY_NS, leftNs / 5));
    }
    attempt.preparer = this::prepareAgain;
    if (attempt.refusal == null && attempt.origin.isInquiry()) {
      attempt.refusal = VarveException.invalid("an inquiry asks only about its key");
    }
    Attempt earlier = enter(attempt);
    long delayNs = verdict instanceof Admission.Admit admit ? admit.delayNs() : 0;
    if (earlier != null) {
      earlier.reply.whenComplete((saved, _) -> {
        if (saved != null) {
          // Or each of a queue of resends would wait for the log in turn.
          retries.repeat(attempt, earlier, saved);
        } else {
          shareSlowVerdict(attempt, earlier);
          startOnce(cleared, attempt, delayNs);
        }
      });
    } else {
      startOnce(cleared, attempt, delayNs);
    }
    attempt.released =
        attempt.reply.whenComplete((_, failure) -> {
          leave(attempt, key);
          admission.release(verdict);
          boolean wasServed =
              failure == null || VarveException.from(failure).code() != ErrorCode.OVERLOADED;
          attempt.leaveBacklog(wasServed, host.nowNs());
          attempt.judged.complete(Unit.UNIT);
          replyNs.accept(host.nowNs() - arrivedNs);
          slow.answered(attempt, arrivedNs);
          // Indexing that is behind would hold back any writer.
          if (verdict instanceof Admission.Admit && delayNs == 0 && !attempt.waitedForFamily) {
            count(attempt, failure, arrivedNs);
          }
        });
    return attempt;
  }

  /** A refusal waits to be stored one batch at a time, which no faster link would mend. */
  private void count(Attempt answered, @Nullable Throwable failure, long arrivedNs) {
    if (Admission.BEHIND.equals(failure) || CANNOT_FETCH.equals(failure)) {
      detector.expired(host.nowNs() - arrivedNs);
    } else {
      long nowNs = host.nowNs();
      detector.served(
          nowNs - arrivedNs,
          failure == null ? nowNs - answered.judgedNs.orElse(nowNs) : 0,
          answered.request.body().length);
    }
  }

  /** A verdict can take longer than a caller waits, so a resend that came meanwhile gets it too. */
  private static void shareSlowVerdict(Attempt attempt, Attempt earlier) {
    if (attempt.refusal == null
        && earlier.slowVerdict != null
        && attempt.origin.mayRepeat(earlier.origin)
        && attempt.digest() == earlier.digest()
        && (earlier.author.admin()
            || earlier.slowVerdict.code() != ErrorCode.FORBIDDEN
            || !attempt.hasUncheckedToken())
        && attempt.author.name().equals(earlier.author.name())
        && Objects.equals(attempt.author.viewer(), earlier.author.viewer())) {
      attempt.refusal = earlier.slowVerdict;
      attempt.slowVerdict = earlier.slowVerdict;
    }
  }

  public CompletableFuture<TxProtocol.Loaded> load(TxProtocol.Load call, Author author) {
    long bytes = 0;
    for (EncodedRequest request : call.requests()) {
      if (request.key() == null) {
        throw VarveException.invalid("every transaction of an import needs a key");
      }
      bytes += request.body().length + Admission.OVERHEAD_BYTES / 4;
    }
    CompletableFuture<TxProtocol.Loaded> reply = expect(Retries::unknown);
    try {
      ImportSession load =
          loads.of(
              call,
              () ->
                  new ImportSession(
                      host,
                      call.session(),
                      author,
                      preparation,
                      applier,
                      retries,
                      this::hasRoomToLoad));
      Admission.Admit admitted = admission.admitLoad(bytes);
      reply.whenComplete((_, _) -> admission.release(admitted));
      load.take(call, reply);
    } catch (VarveException e) {
      reply.completeExceptionally(e);
    }
    return reply;
  }

  public CompletableFuture<TxProtocol.Awaited> awaitLoad(TxProtocol.LoadName call) {
    CompletableFuture<TxProtocol.Loaded> reply =
        loads.find(call.name(), call.session()).reply(call.call());
    return CompletableFuture.anyOf(reply, host.delay(LOAD_POLL))
        .thenApply(_ -> new TxProtocol.Awaited(reply.isDone() ? reply.join() : null));
  }

  /** Waits for any earlier run that is still saving these keys, so that a new one sees its work. */
  public CompletableFuture<SavedKeys.Digests> digests(SavedKeys keys) {
    return host.spawn(() -> {
      host.await(loads.answered(keys.keys()));
      long[] found = host.await(keys.findIn(live.latest(), host));
      host.await(settled());
      return retries.digests(found);
    });
  }

  public CompletableFuture<SavedKeys.Labels> labels(long t) {
    if (t < 1 || t > committer.committed().t()) {
      throw unavailable("transaction " + t + " has not committed here");
    }
    return host.spawn(() -> retries.labels(t));
  }

  public CompletableFuture<Long> mostUnindexed() {
    return CompletableFuture.completedFuture(live.mostInterimValues());
  }

  /** An import stops short of slowing other writes. */
  private boolean hasRoomToLoad() {
    return live.noveltyBytes() < config.noveltyLimit(committer.committed()) / 2;
  }

  public CompletableFuture<Position> sync() {
    CompletableFuture<Position> reply = expect(WriterTerm::unavailable);
    committer.confirm(reply::complete);
    return reply;
  }

  /** Completes once all that the serial stage has begun to judge is committed or refused. */
  public CompletableFuture<Position> settled() {
    CompletableFuture<Position> reply = expect(WriterTerm::unavailable);
    applier.confirm(reply::complete);
    return reply;
  }

  /** Waits for the indexer first, since a live database refuses writes with so much unindexed. */
  public CompletableFuture<Position> goLive() {
    if (!committer.committed().live() && live.noveltyBytes() > config.noveltyBytes() / 2) {
      throw new VarveException(
          ErrorCode.OVERLOADED, live.noveltyDatoms() + " imported facts are not indexed yet");
    }
    CompletableFuture<Position> reply =
        expect(cause -> new VarveException(ErrorCode.UNKNOWN_OUTCOME, cause + ": ask again"));
    applier.goLive(reply::complete);
    return reply;
  }

  /** Takes no more requests, and returns a future that completes when all are answered. */
  public synchronized CompletableFuture<Unit> drain() {
    open = false;
    return Unit.all(unanswered.keySet()).exceptionally(_ -> Unit.UNIT);
  }

  /** Takes no more requests, and returns the keys whose outcome is not known. */
  public synchronized Set<String> keysInDoubt() {
    open = false;
    return new HashSet<>(lastByKey.keySet());
  }

  /** Fails whatever is unanswered. */
  public void abandon(String cause) {
    Map<CompletableFuture<?>, Function<String, VarveException>> left;
    synchronized (this) {
      open = false;
      left = new LinkedHashMap<>(unanswered);
      unanswered.clear();
      loads.stop();
    }
    left.forEach(
        (reply, error) -> reply.completeExceptionally(error.apply(stopped() + ": " + cause)));
  }

  private synchronized <T> CompletableFuture<T> expect(Function<String, VarveException> ifEnded) {
    if (!open) {
      throw unavailable(stopped());
    }
    CompletableFuture<T> reply = new CompletableFuture<>();
    unanswered.put(reply, ifEnded);
    reply.whenComplete((_, _) -> forget(reply));
    return reply;
  }

  /** Puts an attempt behind the unanswered one that came last with its key, and returns that. */
  private synchronized @Nullable Attempt enter(Attempt attempt) {
    String key = attempt.request.key();
    if (!open) {
      throw key != null && lastByKey.containsKey(key)
          ? Retries.unknown(stopped())
          : unavailable(stopped());
    }
    unanswered.put(attempt.reply, Retries::unknown);
    return key == null ? null : lastByKey.put(key, attempt);
  }

  /** The key of an abandoned attempt stays, so that it is not called unsaved. */
  private synchronized void leave(Attempt attempt, @Nullable String key) {
    if (forget(attempt.reply) && key != null) {
      lastByKey.remove(key, attempt);
    }
  }

  private synchronized boolean forget(CompletableFuture<?> reply) {
    return unanswered.remove(reply) != null;
  }

  private void startOnce(CompletableFuture<?> cleared, Attempt attempt, long delayNs) {
    cleared.whenComplete((_, failure) -> {
      if (failure != null) {
        attempt.reply.completeExceptionally(failure);
      } else {
        start(attempt, delayNs);
      }
    });
  }

  /** Makes an attempt an admin's, or gives it the refusal that it gets unless its key is saved. */
  private static CompletableFuture<Unit> checkAdmin(Attempt attempt) {
    return Objects.requireNonNull(attempt.sending.adminCheck())
        .get()
        .handle((_, failure) -> {
          Author author = attempt.author;
          if (failure == null) {
            attempt.author = new Author(author.name(), true, author.isRevoked(), author.viewer());
          } else {
            VarveException e = VarveException.from(failure);
            attempt.refusal = Verdicts.isVerdict(e) ? unavailable(e.getMessage()) : e;
          }
          return Unit.UNIT;
        });
  }

  /** It keeps its place before those with its key. */
  private void prepareAgain(Attempt attempt, MissedTurns.Missed turn) {
    if (attempt.wantsAdmin && attempt.hasUncheckedToken()) {
      attempt.refusal = attempt.slowVerdict;
      host.await(checkAdmin(attempt));
    }
    guard.lookIfNeeded(attempt);
    preparation.prepareAgain(attempt, turn);
  }

  private void start(Attempt attempt, long delayNs) {
    if (delayNs > 0) {
      host.schedule(Duration.ofNanos(delayNs), () -> start(attempt, 0));
      return;
    }
    try {
      if (isShed(attempt)) {
        fetch(attempt, true);
      } else if (!borrowed.run(() -> prepareHere(attempt))) {
        pass(planning, Admission.BEHIND, attempt, () -> plan(attempt));
      }
    } catch (RuntimeException | Error e) {
      failToPrepare(attempt, e);
    }
  }

  /** Waking a thread takes longer than preparing a short request whose facts are in memory. */
  private boolean prepareHere(Attempt attempt) {
    boolean prepared =
        attempt.refusal == null
            && !attempt.reply.isDone()
            && admission.queuedBytes() <= QUIET_BYTES
            && guard.isKnown(attempt)
            && preparation.prepareAtOnce(attempt);
    if (prepared) {
      offerPrepared(attempt);
    }
    return prepared;
  }

  /** A request that needs nothing from storage does not wait behind those that do. */
  private CompletableFuture<Unit> plan(Attempt attempt) {
    attempt.startedNs = OptionalLong.of(host.nowNs());
    boolean isKnown = guard.isKnown(attempt);
    if (isKnown && preparation.planIfKnown(attempt)) {
      return lineUp(attempt);
    }
    if (!attempt.moveTo(toFetch, host.nowNs())) {
      shed(attempt, CANNOT_FETCH);
    }
    fetch(attempt, isKnown);
    return Unit.done();
  }

  /** Takes whether the past refusals of its key need no look. */
  private void fetch(Attempt attempt, boolean isKnown) {
    pass(
        fetching,
        CANNOT_FETCH,
        attempt,
        () -> {
          if (!isKnown && attempt.refusal == null) {
            guard.refuseIfCopy(attempt);
          }
          preparation.fetch(List.of(attempt));
          return lineUp(attempt);
        });
  }

  /**
   * Rehearses an attempt whose key has been looked up, and lines it up with the others that change
   * its family. Only a rehearsal shows whether it does, but one before a long wait would be wasted.
   */
  private CompletableFuture<Unit> lineUp(Attempt attempt) {
    long family = families.isAnyFull() ? preparation.lineOf(attempt) : BusiestFamily.NONE;
    boolean isRehearsed = family == BusiestFamily.NONE || !families.isFull(family);
    if (isRehearsed) {
      preparation.rehearseAlone(attempt);
      family = preparation.lineOf(attempt);
    }
    if (family != BusiestFamily.NONE
        && !families.enter(family, attempt, () -> run(attempt, () -> rehearse(attempt)))) {
      return Unit.done();
    }
    if (isShed(attempt) && attempt.saved == Ids.NONE) {
      refuse(attempt.reply, Objects.requireNonNull(attempt.refusal));
      return Unit.done();
    }
    return isRehearsed ? offerPrepared(attempt) : rehearse(attempt);
  }

  private CompletableFuture<Unit> rehearse(Attempt attempt) {
    preparation.rehearseAlone(attempt);
    return offerPrepared(attempt);
  }

  private CompletableFuture<Unit> offerPrepared(Attempt attempt) {
    attempt.preparedNs = OptionalLong.of(host.nowNs());
    VarveException refusal = attempt.plan == null ? null : attempt.plan.refusal();
    if (refusal != null) {
      // An overrun counts, whatever has been written since.
      Preparation.failed(attempt, refusal);
    }
    return applier.offer(attempt);
  }

  /** Runs a step in its turn. An attempt whose time is up before that gets the given refusal. */
  private void pass(
      PreparationLimiter turnstile,
      VarveException late,
      Attempt attempt,
      Supplier<CompletableFuture<Unit>> step) {
    if (refuseAtOnce(attempt)) {
      return;
    }
    AtomicBoolean isWaiting = new AtomicBoolean(true);
    attempt.queuedNs = host.nowNs();
    turnstile.enter(() -> {
      if (!isWaiting.getAndSet(false)) {
        return Unit.done();
      }
      if (attempt.isAbandoned(host.nowNs())) {
        shed(attempt, late);
      }
      return run(attempt, step);
    });
    if (isWaiting.get()) {
      attempt.refuseByNs.ifPresent(byNs -> refuseUnlessStarted(attempt, isWaiting, byNs, late));
    }
  }

  /** Starts a step that may block, and returns when the next attempt may have its place. */
  private CompletableFuture<Unit> run(Attempt attempt, Supplier<CompletableFuture<Unit>> step) {
    if (attempt.reply.isDone() || refuseAtOnce(attempt)) {
      return Unit.done();
    }
    return preparation
        .spawn(attempt.request.body().length, step::get)
        .thenCompose(room -> room)
        .exceptionally(failure -> {
          failToPrepare(attempt, failure);
          return Unit.UNIT;
        });
  }

  private void shed(Attempt attempt, VarveException refusal) {
    if (attempt.refusal == null) {
      notAdmitted.increment();
      attempt.refusal = refusal;
    }
  }

  /** Tells whether it has a refusal that says nothing of the database. */
  private static boolean isShed(Attempt attempt) {
    return attempt.refusal != null && attempt.refusal.code() == ErrorCode.OVERLOADED;
  }

  /** Refuses an attempt that is shed, unless its key has to be looked up. */
  private boolean refuseAtOnce(Attempt attempt) {
    boolean isRefused = isShed(attempt) && preparation.isCertainlyUnsaved(attempt.request.key());
    if (isRefused) {
      refuse(attempt.reply, Objects.requireNonNull(attempt.refusal));
    }
    return isRefused;
  }

  /** A caller that hears nothing in time cannot know that nothing was saved. */
  private void refuseUnlessStarted(
      Attempt attempt, AtomicBoolean isWaiting, long byNs, VarveException late) {
    Timer timer =
        host.schedule(
            Duration.ofNanos(Math.max(0, byNs - host.nowNs())),
            () -> {
              if (preparation.isCertainlyUnsaved(attempt.request.key())
                  && isWaiting.getAndSet(false)) {
                notAdmitted.increment();
                refuse(attempt.reply, late);
              }
            });
    attempt.reply.whenComplete((_, _) -> timer.cancel());
  }

  private void failToPrepare(Attempt attempt, Throwable failure) {
    VarveException e = VarveException.from(failure);
    applier.endIfBroken(e);
    attempt.reply.completeExceptionally(
        Retries.unknown("the transactor could not read from storage: " + e.getMessage()));
  }

  private String stopped() {
    return host.name() + " has stopped writing";
  }

  private static VarveException unavailable(String cause) {
    return new VarveException(ErrorCode.UNAVAILABLE, cause);
  }
}
