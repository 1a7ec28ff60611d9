package dev.varve.transactor;

import dev.varve.db.Db;
import dev.varve.db.LiveDb;
import dev.varve.model.BuiltIns;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Unit;
import dev.varve.tx.EncodedRequest;
import dev.varve.tx.Plan;
import dev.varve.tx.TxRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * One epoch's writing: the way into the pipeline, and everything that is still unanswered.
 *
 * <p>Attempts with the same key go one after another, each once the one before is answered. So no
 * attempt is refused while another that may yet commit is in the pipeline, and what an attempt
 * finds out about its key stays true until it is applied.
 *
 * <p>Other attempts may overtake one another, except that one which names an earlier arrival by a
 * lookup ref on its key is applied after it. That lets a loader keep many in flight, in order.
 */
@SuppressWarnings("UndefinedEquals") // Replies are told apart by identity.
final class Term {
  /**
   * A request of this size takes milliseconds to plan, so it gets a thread that can be preempted.
   */
  private static final int HEAVY_BYTES = 64 << 10;

  private static final List<Object> KEY_NAMES =
      Arrays.asList("db/txKey", ":db/txKey", new Keyword("db/txKey"));

  private final Host host;
  private final long epoch;
  private final LiveDb live;
  private final TxRules rules;
  private final Committer committer;
  private final Applier applier;
  private final Admission admission;
  private final LongConsumer replyNs;
  private final LongAdder notAdmitted;
  private final AtomicLong arrivals = new AtomicLong();

  // Guarded by this.
  private final Map<CompletableFuture<?>, Function<String, VarveException>> unanswered =
      new LinkedHashMap<>();
  private final Map<String, Attempt> lastByKey = new HashMap<>();
  private boolean open = true;

  Term(
      Host host,
      long epoch,
      LiveDb live,
      TxRules rules,
      Committer committer,
      Applier applier,
      TransactorConfig config) {
    this.host = host;
    this.epoch = epoch;
    this.live = live;
    this.rules = rules;
    this.committer = committer;
    this.applier = applier;
    this.admission = new Admission(config, host.nowNs());
    Metrics metrics = host.metrics();
    this.replyNs = metrics.timer("transactor_reply", "From a request's arrival to its answer");
    this.notAdmitted = metrics.counter("transactor_shed", "Requests that were not admitted");
    metrics.gauge(
        "transactor_queued_bytes", "Bytes of unanswered requests", admission::queuedBytes);
  }

  long epoch() {
    return epoch;
  }

  CompletableFuture<TxResult> transact(EncodedRequest request, String author) {
    long arrivedNs = host.nowNs();
    String key = request.key();
    Admission.Verdict verdict =
        admission.admit(request.body().length, live.noveltyBytes(), arrivedNs);
    long number = arrivals.incrementAndGet();
    if (!(verdict instanceof Admission.Admit)) {
      notAdmitted.increment();
    }
    Attempt attempt =
        switch (verdict) {
          case Admission.Admit _ -> new Attempt(number, request, author);
          case Admission.Shed shed -> new Attempt(number, request, shed.refusal());
          case Admission.Drop _ ->
              throw Retries.unknown("the transactor is too busy to look for an earlier attempt");
        };
    Attempt earlier = enter(attempt);
    long delayNs = verdict instanceof Admission.Admit admit ? admit.delayNs() : 0;
    if (earlier != null) {
      earlier.reply.whenComplete((_, _) -> start(attempt, delayNs));
    } else {
      start(attempt, delayNs);
    }
    return attempt.reply.whenComplete((_, _) -> {
      attempt.judged.complete(Unit.UNIT);
      leave(attempt, key);
      admission.release(verdict);
      replyNs.accept(host.nowNs() - arrivedNs);
    });
  }

  CompletableFuture<Position> sync() {
    CompletableFuture<Position> reply = expect(Term::unavailable);
    committer.confirm(reply::complete);
    return reply;
  }

  CompletableFuture<Position> goLive() {
    CompletableFuture<Position> reply =
        expect(cause -> new VarveException(ErrorCode.UNKNOWN_OUTCOME, cause + ": ask again"));
    applier.goLive(reply::complete);
    return reply;
  }

  /** Takes no more requests, and returns a future that completes when all are answered. */
  synchronized CompletableFuture<Unit> drain() {
    open = false;
    return Unit.all(unanswered.keySet()).exceptionally(_ -> Unit.UNIT);
  }

  /** Takes no more requests, and returns the keys whose outcome is not known. */
  synchronized Set<String> keysInDoubt() {
    open = false;
    return new HashSet<>(lastByKey.keySet());
  }

  /** Fails whatever is unanswered. */
  void abandon(String cause) {
    Map<CompletableFuture<?>, Function<String, VarveException>> left;
    synchronized (this) {
      open = false;
      left = new LinkedHashMap<>(unanswered);
      unanswered.clear();
    }
    left.forEach(
        (reply, error) -> reply.completeExceptionally(error.apply(stopped() + ": " + cause)));
  }

  private synchronized CompletableFuture<Position> expect(
      Function<String, VarveException> ifEnded) {
    if (!open) {
      throw unavailable(stopped());
    }
    CompletableFuture<Position> reply = new CompletableFuture<>();
    unanswered.put(reply, ifEnded);
    reply.whenComplete((_, _) -> forget(reply));
    return reply;
  }

  /** Returns the unanswered attempt that came last with the same key. */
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

  /** Completes once the attempts with these keys are judged. Only earlier ones count: no cycles. */
  private synchronized CompletableFuture<Unit> judged(List<String> keys, long before) {
    List<CompletableFuture<Unit>> awaited = new ArrayList<>();
    for (String key : keys) {
      Attempt named = lastByKey.get(key);
      if (named != null && named.number < before) {
        awaited.add(named.judged);
      }
    }
    return Unit.all(awaited);
  }

  private void start(Attempt attempt, long delayNs) {
    if (delayNs > 0) {
      host.schedule(Duration.ofNanos(delayNs), () -> start(attempt, 0));
      return;
    }
    Callable<Unit> task = () -> prepare(attempt);
    (attempt.request.body().length > HEAVY_BYTES
            ? host.spawnHeavy("prepare", task)
            : host.spawn(task))
        .exceptionally(failure -> {
          String cause = VarveException.from(failure).getMessage();
          attempt.reply.completeExceptionally(
              Retries.unknown("the transactor could not read from storage: " + cause));
          return Unit.UNIT;
        });
  }

  /** Does all that needs no particular database, and fetches what the serial stage will read. */
  private Unit prepare(Attempt attempt) {
    Db db = live.latest();
    List<String> named = new ArrayList<>(0);
    if (attempt.refusal == null) {
      rehearse(
          attempt,
          () -> {
            TxRequest request = attempt.request.decode();
            findKeys(request.data(), named);
            attempt.plan = rules.plan(db, request, attempt.digest());
          });
    }
    Plan plan = attempt.plan;
    List<Scan> reads = plan == null ? new ArrayList<>() : TxRules.firstReads(plan);
    String key = attempt.request.key();
    if (key != null) {
      reads.add(Scan.value(BuiltIns.TX_KEY, key));
    }
    host.await(db.prefetch(reads));
    attempt.saved = key == null ? Ids.NONE : db.lookup(BuiltIns.TX_KEY, key);
    if (plan != null && attempt.saved == Ids.NONE) {
      rehearse(attempt, () -> rules.warm(host, db, plan));
    }

    if (named.isEmpty()) {
      applier.offer(attempt);
    } else {
      judged(named, attempt.number).thenRun(() -> applier.offer(attempt));
    }
    return Unit.UNIT;
  }

  /**
   * A verdict on an older database counts for nothing. But what cannot be read here would only hold
   * up the serial stage, so that refuses the attempt.
   */
  private static void rehearse(Attempt attempt, Runnable step) {
    try {
      step.run();
    } catch (VarveException e) {
      attempt.refusal = Applier.isVerdict(e) ? null : e;
    } catch (RuntimeException | StackOverflowError e) {
      attempt.refusal = VarveException.from(e);
    }
  }

  /** Finds lookup refs on keys without the schema, which may itself be still in flight. */
  private static void findKeys(@Nullable Object data, List<String> keys) {
    if (data instanceof Map<?, ?> map) {
      map.values().forEach(value -> findKeys(value, keys));
    } else if (data instanceof List<?> list) {
      if (list.size() == 2
          && list.get(1) instanceof String key
          && KEY_NAMES.contains(list.get(0))) {
        keys.add(key);
      } else {
        list.forEach(item -> findKeys(item, keys));
      }
    }
  }

  private String stopped() {
    return host.name() + " has stopped writing";
  }

  private static VarveException unavailable(String cause) {
    return new VarveException(ErrorCode.UNAVAILABLE, cause);
  }
}
