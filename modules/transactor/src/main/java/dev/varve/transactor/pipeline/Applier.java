package dev.varve.transactor.pipeline;

import dev.varve.db.rights.RightsSchema;
import dev.varve.index.run.Runs;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Position;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Unit;
import dev.varve.storage.access.RevokedTokens;
import dev.varve.tx.Verdicts;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.rules.Draft;
import dev.varve.tx.rules.KeyIsSaved;
import dev.varve.tx.rules.RecentChanges;
import dev.varve.tx.rules.Stamp;
import dev.varve.tx.rules.Turns;
import dev.varve.tx.rules.TxRules;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The serial stage. It alone changes the private database and the position, so transactions and
 * watermarks take their instants in one order. A refusal leaves both as they were.
 *
 * <p>It loads nothing and scans nothing: an attempt that would need that goes to {@link
 * MissedTurns}. Those whose rules have to run again get half of its time, while others wait.
 *
 * <p>While it is idle, a short draft is applied by the thread that offers it. All else has a thread
 * of its own.
 */
public final class Applier implements AutoCloseable {
  /** What the serial stage takes in one piece. */
  sealed interface Work permits Attempt, ImportSession.Slice {}

  /** What came of an attempt's turn. */
  private sealed interface Turn {}

  private record Passed(TxRules.Outcome outcome) implements Turn {}

  private record FoundSaved(long t) implements Turn {}

  private record Refused(VarveException why) implements Turn {}

  private record SentBack(CompletableFuture<Unit> ready) implements Turn {}

  private static final Logger LOG = LoggerFactory.getLogger(Applier.class);

  /** How many attempts share one hand-over to the committer, at most. */
  private static final int BURST = 32;

  /** An attempt that finds more before it keeps its place in preparation, which so slows down. */
  private static final int MOST_READY = 2 * BURST;

  /** Later slices are rehearsed without the transactions that wait, so those must be few. */
  private static final int SLICES_APPENDED_TOGETHER = 2;

  /** After this long it commits what it has, and turns to others. One transaction may run over. */
  private static final long TURN_NS = 50_000_000;

  /** The same for costly attempts. */
  private static final long COSTLY_TURN_NS = 500_000;

  /** The table takes 4 MiB, and ten thousand changes in flight spoil one note in a thousand. */
  private static final int RECENT_BITS = 18;

  /** What the three links of a ref take, which is the most that any datom has. */
  private static final int NOVELTY_BYTES_PER_DATOM = 128;

  private final Host host;
  private final DatabaseInfo database;
  private final CurrentValueCache live;
  private final AppendBuffer buffer;
  private final Turns turns;
  private final Committer committer;
  private final Retries retries;
  private final RefusalGuard guard;
  private final RevokedTokens tokens;
  private final TransactorConfig config;
  private final Consumer<Throwable> fail;
  private final Loop loop;
  private final MissedTurns missed;
  private final LongAdder busyNs;
  private final LongAdder rejudged;
  private final Queue<Work> ready = new ConcurrentLinkedQueue<>();
  private final Queue<Attempt> costly = new ArrayDeque<>();
  private final Queue<ImportSession.Slice> slices = new ArrayDeque<>();
  private final AtomicBoolean drainIsDue = new AtomicBoolean();
  private final RecentChanges recent = new RecentChanges(RECENT_BITS);
  private final AtomicInteger readyAttempts = new AtomicInteger();
  private Position position;
  private volatile long rulesT;
  private boolean broken;
  private long costlyDueNs;
  private long slicesDueNs;
  private volatile long lastTickNs;

  public Applier(
      Host host,
      DatabaseInfo database,
      CurrentValueCache live,
      TxRules rules,
      Committer committer,
      Retries retries,
      RefusalGuard guard,
      RevokedTokens tokens,
      TransactorConfig config,
      Consumer<Throwable> fail) {
    this.host = host;
    this.database = database;
    this.live = live;
    this.buffer = new AppendBuffer(live);
    this.turns = new Turns(rules);
    this.committer = committer;
    this.retries = retries;
    this.guard = guard;
    this.tokens = tokens;
    this.config = config;
    this.fail = fail;
    this.position = committer.committed();
    this.lastTickNs = host.nowNs();
    this.costlyDueNs = lastTickNs;
    this.slicesDueNs = lastTickNs;
    this.busyNs =
        host.metrics().counter("transactor_apply_nanoseconds", "Time spent in the serial stage");
    this.rejudged =
        host.metrics()
            .counter("transactor_rejudged", "Transactions whose rules ran in the serial stage");
    this.missed = new MissedTurns(host);
    this.loop = host.newStrand("apply");
    run(this::settle);
    loop.every(config.watermarkEvery(), () -> guarded(this::settle));
  }

  /** Returns the last transaction that changed the rules. It is set before that one is appended. */
  long rulesT() {
    return rulesT;
  }

  RecentChanges recent() {
    return recent;
  }

  RefusalGuard guard() {
    return guard;
  }

  /** Returns when there is room for another to be prepared. */
  CompletableFuture<Unit> offer(Attempt attempt) {
    CompletableFuture<Unit> taken =
        readyAttempts.incrementAndGet() > MOST_READY ? new CompletableFuture<>() : null;
    attempt.taken = taken;
    attempt.queuedNs = host.nowNs();
    enqueue(attempt);
    return taken == null ? Unit.done() : taken;
  }

  void offer(ImportSession.Slice slice) {
    enqueue(slice);
  }

  private void enqueue(Work work) {
    ready.add(work);
    if (drainIsDue.compareAndSet(false, true)) {
      loop.execute(() -> guarded(() -> drain(false)));
    }
  }

  /**
   * Ends importing, and calls back once that has committed. Whatever the clock says, no later
   * transaction gets a date that a restore has lost.
   */
  void goLive(Consumer<Position> then) {
    run(() -> {
      long settled = Math.max(position.settledMicros(), database.lastLostMicros());
      position = new Position(position.t(), settled, true);
      settle();
      committer.confirm(then);
    });
  }

  /** As {@link Committer#confirm}, behind the transactions that this stage has in hand. */
  void confirm(Consumer<Position> then) {
    run(() -> committer.confirm(then));
  }

  /**
   * Drops indexed novelty. Runs past what this writer has committed may hold a successor's facts.
   */
  void adopt(Runs runs) {
    run(() -> {
      if (runs.indexedT() >= live.indexedT() && runs.indexedT() <= committer.committed().t()) {
        live.adopt(runs);
      }
    });
  }

  /**
   * Ends the term if a failure is an Error, which may have left shared state half changed. A stack
   * overflow is its request's own doing.
   */
  void endIfBroken(VarveException failure) {
    if (failure.getCause() instanceof Error error && !(error instanceof StackOverflowError)) {
      fail.accept(failure);
    }
  }

  public boolean isStalled() {
    return host.nowNs() - lastTickNs > config.stallLimit().toNanos();
  }

  @Override
  public void close() {
    loop.close();
  }

  private void run(Runnable task) {
    loop.executeBlocking(() -> guarded(task));
  }

  /** After a failure here the private database cannot be trusted, so the term ends. */
  private void guarded(Runnable task) {
    try {
      if (!broken) {
        task.run();
      }
    } catch (RuntimeException | Error e) {
      broken = true;
      fail.accept(e);
    }
  }

  private void settle() {
    lastTickNs = host.nowNs();
    if (position.live()) {
      long settled = Math.max(position.settledMicros(), host.wallMicros());
      position = new Position(position.t(), settled, true);
      committer.commit(new Group(position));
    }
  }

  private void scheduleDrain() {
    if (drainIsDue.compareAndSet(false, true)) {
      run(() -> drain(true));
    }
  }

  private void drain(boolean mayBlock) {
    long startNs = host.nowNs();
    Group group = new Group(position);
    List<CompletableFuture<Unit>> taken = new ArrayList<>();
    for (int left = BURST; left > 0 && !isFull(group) && !isOver(startNs); left--) {
      Work work = mayBlock || isQuick(ready.peek()) ? ready.poll() : null;
      if (work instanceof Attempt attempt) {
        if (!mayBlock || !isCostly(attempt)) {
          take(attempt, group, taken);
          continue;
        }
        costly.add(attempt);
        if (host.nowNs() - costlyDueNs >= 0) {
          break;
        }
      } else if (work instanceof ImportSession.Slice slice) {
        slices.add(slice);
      } else {
        break;
      }
    }
    if (mayBlock && !costly.isEmpty() && (ready.isEmpty() || host.nowNs() - costlyDueNs >= 0)) {
      release(taken);
      commit(group);
      group = new Group(group.end);
      takeCostly(group, taken);
    }
    release(taken);
    if (mayBlock && nextSlice() != null && (ready.isEmpty() || host.nowNs() - slicesDueNs >= 0)) {
      // Those before it must not wait for it.
      commit(group);
      group = applySlices(new Group(group.end));
    }
    position = group.end;
    commit(group);
    busyNs.add(host.nowNs() - startNs);
    drainIsDue.set(false);
    if (!ready.isEmpty() || !costly.isEmpty() || nextSlice() != null) {
      scheduleDrain();
    }
  }

  private void commit(Group group) {
    buffer.flush();
    committer.commit(group);
  }

  /** Tells whether applying some work now would take microseconds, and read nothing. */
  private boolean isQuick(@Nullable Work work) {
    if (!(work instanceof Attempt attempt) || attempt.plan == null || attempt.refusal != null) {
      return false;
    }
    Draft draft = attempt.plan.draft();
    return draft != null
        && draft.isShort()
        && draft.stands(rulesT, recent)
        && guard.isStillKnown(attempt);
  }

  /** Tells whether the rules, and perhaps its functions, will have to run in an attempt's turn. */
  private boolean isCostly(Attempt attempt) {
    return attempt.refusal == null
        && attempt.saved == Ids.NONE
        && (attempt.plan == null || !attempt.plan.mayStand(rulesT, recent));
  }

  /** Gives costly attempts a turn. The others may then have as much time before the next. */
  private void takeCostly(Group group, List<CompletableFuture<Unit>> taken) {
    long startNs = host.nowNs();
    int left = BURST;
    do {
      take(costly.remove(), group, taken);
    } while (--left > 0
        && !costly.isEmpty()
        && !isFull(group)
        && host.nowNs() - startNs < COSTLY_TURN_NS);
    costlyDueNs = 2 * host.nowNs() - startNs;
  }

  private boolean isOver(long turnNs) {
    return host.nowNs() - turnNs > TURN_NS;
  }

  private ImportSession.@Nullable Slice nextSlice() {
    for (ImportSession.Slice slice : slices) {
      if (!slice.isHeld()) {
        return slice;
      }
    }
    return null;
  }

  /** Gives imports a turn. If that runs over, other writes get as much time before the next. */
  private Group applySlices(Group open) {
    long startNs = host.nowNs();
    Group group = open;
    List<CompletableFuture<Unit>> judged = new ArrayList<>();
    for (ImportSession.Slice slice = nextSlice();
        slice != null && !isOver(startNs);
        slice = nextSlice()) {
      group = apply(slice, group, startNs);
      if (slice.attempts.isEmpty()) {
        slices.remove(slice);
        slice.end();
        judged.add(slice.judged);
      }
      if (judged.size() == SLICES_APPENDED_TOGETHER) {
        release(judged);
      }
    }
    release(judged);
    slicesDueNs = isOver(startNs) ? 2 * host.nowNs() - startNs : startNs;
    return group;
  }

  /** Lets the slices or preparations go on that wait for these. */
  private void release(List<CompletableFuture<Unit>> judged) {
    buffer.flush();
    List<CompletableFuture<Unit>> all = List.copyOf(judged);
    judged.clear();
    if (!all.isEmpty()) {
      // That starts several tasks, and waking a thread for each is slow.
      host.spawn(() -> {
        all.forEach(one -> one.complete(Unit.UNIT));
        return Unit.UNIT;
      });
    }
  }

  private void take(Attempt attempt, Group group, List<CompletableFuture<Unit>> taken) {
    readyAttempts.decrementAndGet();
    if (attempt.taken != null) {
      taken.add(attempt.taken);
    }
    if (attempt.refusal == null && attempt.isAbandoned(host.nowNs())) {
      attempt.refusal = Admission.BEHIND;
    }
    CompletableFuture<TxResult> reply = attempt.reply;
    switch (attempt.saved == Ids.NONE
        ? turn(attempt, group.end)
        : new FoundSaved(Ids.t(attempt.saved))) {
      case SentBack(CompletableFuture<Unit> ready) -> {
        ready.thenRun(() -> {
          attempt.preparedNs = OptionalLong.of(host.nowNs());
          offer(attempt);
        });
        return;
      }
      case FoundSaved(long t) -> group.onConfirm.add(_ -> retries.repeat(attempt, t));
      case Refused(VarveException why) ->
          group.onConfirm.add(
              _ -> once(binding(attempt, why), () -> reply.completeExceptionally(why), reply));
      case Passed(TxRules.Outcome outcome) -> {
        append(outcome, group);
        group.onCommit.add(() -> reply.complete(outcome.result()));
      }
    }
    missed.end(attempt);
    attempt.judgedNs = OptionalLong.of(host.nowNs());
    attempt.judged.complete(Unit.UNIT);
  }

  private Turn turn(Attempt attempt, Position after) {
    try {
      while (true) {
        Optional<TxRules.Outcome> outcome = judge(attempt, after);
        if (outcome.isPresent()) {
          return new Passed(outcome.get());
        }
        // Its preparation must see all that came before it.
        buffer.flush();
        CompletableFuture<Unit> ready = missed.sendBack(attempt, after);
        if (!missed.waitBriefly(attempt, ready)) {
          return new SentBack(ready);
        }
      }
    } catch (KeyIsSaved e) {
      return new FoundSaved(e.t());
    } catch (RuntimeException | StackOverflowError e) {
      return new Refused(refusal(attempt, e));
    }
  }

  private boolean isFull(Group group) {
    return group.bytes >= config.groupBytes() / 4;
  }

  /**
   * Takes attempts from a slice until the turn is over. Returns the group that is open afterwards:
   * short requests can become long frames.
   */
  private Group apply(ImportSession.Slice slice, Group open, long turnNs) {
    Group group = open;
    prefetch(slice.attempts);
    while (!slice.attempts.isEmpty()) {
      if (isOver(turnNs)) {
        return group;
      }
      Attempt attempt = slice.attempts.getFirst();
      if (isFull(group)) {
        Group full = group;
        group = new Group(full.end);
        commit(full);
      }
      CompletableFuture<Unit> awaited = take(attempt, slice, group);
      if (awaited != null) {
        hold(slice, awaited);
        return group;
      }
      missed.end(slice.attempts.removeFirst());
      if (slice.call.isRefused()) {
        break;
      }
    }
    slice.attempts.clear();
    if (slice.endsCall) {
      ImportSession.Call call = slice.call;
      group.onConfirm.add(_ -> once(call.binding.get(), call::answer, call.reply));
    }
    return group;
  }

  /** Returns the long work that an import's attempt must wait for, or null once it is judged. */
  private @Nullable CompletableFuture<Unit> take(
      Attempt attempt, ImportSession.Slice slice, Group group) {
    if (slice.isStopped()) {
      slice.refuse(ImportSession.startAgain());
    } else if (attempt.saved != Ids.NONE && attempt.refusal == null) {
      slice.call.foundSaved(Ids.t(attempt.saved));
    } else {
      switch (turn(attempt, group.end)) {
        case SentBack(CompletableFuture<Unit> ready) -> {
          return ready;
        }
        // A key that was saved just now is compared in the next session.
        case FoundSaved _ -> slice.refuse(ImportSession.startAgain());
        case Refused(VarveException why) -> {
          slice.call.binding = () -> binding(attempt, why);
          slice.refuse(why);
        }
        case Passed(TxRules.Outcome outcome) -> {
          append(outcome, group);
          slice.call.applied(outcome.frame());
        }
      }
    }
    return null;
  }

  private void prefetch(List<Attempt> attempts) {
    List<Draft> drafts = new ArrayList<>(attempts.size());
    for (Attempt attempt : attempts) {
      Draft draft = attempt.lastDraft();
      if (draft != null) {
        drafts.add(draft);
      }
    }
    Draft.prefetch(drafts, recent);
  }

  /** Has an import wait until its next attempt is ready, while others write. */
  private void hold(ImportSession.Slice slice, CompletableFuture<Unit> ready) {
    slice.hold(true);
    ready.thenRun(() ->
        run(() -> {
          slice.hold(false);
          scheduleDrain();
        }));
  }

  /**
   * Stores a refusal, once the log has confirmed the state that it rests on. A deposed writer would
   * otherwise hand its successor verdicts on a state that had passed.
   */
  private CompletableFuture<Unit> binding(Attempt attempt, VarveException refusal) {
    return Verdicts.isVerdict(refusal) ? guard.binding(attempt) : Unit.done();
  }

  /** A refusal that could not be stored is no answer, so its sender is left to ask again. */
  private static void once(
      CompletableFuture<Unit> binding, Runnable answer, CompletableFuture<?> reply) {
    binding.whenComplete((_, failure) -> {
      if (failure == null) {
        answer.run();
      } else {
        reply.completeExceptionally(Retries.unknown(VarveException.from(failure).getMessage()));
      }
    });
  }

  private void append(TxRules.Outcome outcome, Group group) {
    if (outcome.changedRules()) {
      rulesT = outcome.frame().t();
    }
    if (!outcome.asRehearsed()) {
      rejudged.increment();
    }
    buffer.add(outcome);
    group.add(outcome.frame());
  }

  /**
   * Returns nothing if an attempt has to be prepared again. The rules go first, so that a call
   * which is late and at fault hears of its fault.
   */
  private Optional<TxRules.Outcome> judge(Attempt attempt, Position after) {
    TxRules.Outcome outcome;
    try {
      outcome = guard.needsLook(attempt) ? null : applyRules(attempt, after).orElse(null);
      if (outcome == null) {
        return Optional.empty();
      }
      if (outcome.changedRules()) {
        requireRightsRequired(outcome.frame());
      }
    } catch (VarveException e) {
      if (!Verdicts.isVerdict(e)) {
        throw e;
      }
      requireAccess(attempt);
      if (e.code() == ErrorCode.FORBIDDEN && attempt.hasUncheckedToken()) {
        attempt.wantsAdmin = true;
        return Optional.empty();
      }
      if (TxRules.isOverrun(e) || (attempt.plan != null && attempt.plan.wasSlow())) {
        attempt.slowVerdict = e;
      }
      attempt.mayBeRefused = true;
      if (guard.needsLook(attempt)) {
        return Optional.empty();
      }
      throw guard.refuse(attempt, e);
    }
    requireAccess(attempt);
    guard.requireSentAnew(attempt);
    requireRoom(outcome.frame(), after);
    return Optional.of(outcome);
  }

  /**
   * Peers and restores take an access list that does not require rights to mean that none apply.
   */
  private void requireRightsRequired(Frame frame) {
    if (!tokens.shutsOutOldPeers() && RightsSchema.isEnabledBy(frame)) {
      throw VarveException.invalid("to enable rights, run \"varve rights enable\"");
    }
  }

  /** Its key has been looked up by now. A verdict needs access too, since it quotes facts. */
  private void requireAccess(Attempt attempt) {
    if (attempt.author.isRevoked().getAsBoolean()) {
      // Not final: the same request may be on its way through another peer.
      throw new VarveException(ErrorCode.UNAVAILABLE, "its sender's credentials have been revoked");
    }
    String tokenHash = attempt.sending.tokenHash();
    if (tokenHash == null) {
      return;
    }
    boolean isRecent = tokens.isRecent();
    if (tokens.isRevoked(tokenHash)) {
      throw new VarveException(ErrorCode.UNAUTHORIZED, "the token has been revoked");
    }
    if (!isRecent) {
      attempt.fate = Attempt.Fate.HANDED_BACK;
      throw new VarveException(ErrorCode.UNAVAILABLE, "its token may have been revoked");
    }
  }

  /**
   * Followers have to hold whatever commits. A frame that is large enough to pass the limit goes in
   * only beside little else. An import's followers move from root to root instead.
   */
  private void requireRoom(Frame frame, Position after) {
    long held = live.noveltyBytes();
    long limit = config.noveltyBytes();
    long weight = frame.bytes().length + (long) frame.datomCount() * NOVELTY_BYTES_PER_DATOM;
    if (after.live() && held + weight > limit && held > limit / 4) {
      throw Admission.INDEXING_IS_BEHIND;
    }
  }

  private Optional<TxRules.Outcome> applyRules(Attempt attempt, Position after) {
    VarveException refusal = attempt.refusal;
    if (refusal != null) {
      if (Verdicts.isVerdict(refusal)
          && attempt.saved == Ids.NONE
          && !turns.isUnsaved(buffer.latest(), attempt.request.key())) {
        return Optional.empty();
      }
      throw refusal;
    }
    if (live.noveltyBytes() >= config.noveltyLimit(after)) {
      throw Admission.INDEXING_IS_BEHIND;
    }
    Stamp stamp = new Stamp(attempt.author, after, host.wallMicros());
    Draft draft = attempt.lastDraft();
    if (draft != null && draft.stands(rulesT, recent)) {
      return Optional.of(buffer.complete(draft, stamp, recent));
    }
    return turns.take(buffer.latest(), attempt.request, attempt.plan, rulesT, stamp, recent);
  }

  private VarveException refusal(Attempt attempt, Throwable thrown) {
    VarveException e = VarveException.from(thrown);
    endIfBroken(e);
    if (Verdicts.isVerdict(e)
        || attempt.fate != Attempt.Fate.PLAIN
        || e.getCause() instanceof ClassNotFoundException
        || e.code() == ErrorCode.OVERLOADED
        || e.code() == ErrorCode.UNAUTHORIZED
        || e.code() == ErrorCode.LOST_HISTORY
        || e.code() == ErrorCode.INTERNAL) {
      return e;
    }
    LOG.warn("A transaction could not read what it needs: {}", e.getMessage());
    return new VarveException(
        ErrorCode.UNAVAILABLE, "the transactor could not read from storage: " + e.getMessage(), e);
  }
}
