package dev.varve.transactor.pipeline;

import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.tx.Author;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One session of an import: calls of many transactions, applied in order until the first that is
 * refused. Thread-safe.
 *
 * <p>Calls are cut into slices, which are prepared side by side in two steps. The first runs far
 * ahead of the serial stage, to hide storage: it fetches, or drafts what needs no fetch. A draft is
 * spoilt by any transaction in between that touches the same family, so the second runs just ahead,
 * and rehearses whatever has no draft that stands.
 */
final class ImportSession {
  /** What has become of one call. The serial stage owns it. */
  static final class Call {
    final CompletableFuture<TxProtocol.Loaded> reply;

    /** Completes once its refusal, if it has one, binds later writers. */
    Supplier<CompletableFuture<Unit>> binding = Unit::done;

    private int saved;
    private int repeated;
    private long facts;
    private long t;
    private @Nullable VarveException refusal;

    private Call(CompletableFuture<TxProtocol.Loaded> reply) {
      this.reply = reply;
    }

    void applied(Frame frame) {
      saved++;
      facts += frame.datomCount();
      t = frame.t();
    }

    void foundSaved(long earlierT) {
      saved++;
      repeated++;
      t = Math.max(t, earlierT);
    }

    boolean isRefused() {
      return refusal != null;
    }

    void answer() {
      reply.complete(
          new TxProtocol.Loaded(
              saved, repeated, facts, t, refusal == null ? null : TxProtocol.Refusal.of(refusal)));
    }
  }

  /** What the serial stage may have to wait for, before it can take a slice. */
  private enum Step {
    SENDER,
    INDEXER,
    DRAFT,
    STORAGE,
    REHEARSAL
  }

  /** Consecutive attempts of one call. */
  final class Slice implements Applier.Work {
    final Call call;
    final List<Attempt> attempts = new ArrayList<>();
    final CompletableFuture<Unit> judged = new CompletableFuture<>();
    boolean endsCall;
    private long bytes;

    /** When it had passed each {@link Step}. */
    private final Map<Step, Long> passedNs = new EnumMap<>(Step.class);

    private Slice(Call call) {
      this.call = call;
      pass(Step.SENDER);
    }

    /** Counts the time since the serial stage ended the slice before, by what this one lacked. */
    void end() {
      waitedNs.forEach((step, waited) -> {
        long waitNs = Math.max(0, passedNs.getOrDefault(step, lastEndNs) - lastEndNs);
        waited.add(waitNs);
        lastEndNs += waitNs;
      });
      lastEndNs = host.nowNs();
    }

    private void pass(Step step) {
      passedNs.put(step, host.nowNs());
    }

    boolean isStopped() {
      return stopped;
    }

    /** Tells whether its session waits for long work, outside the serial stage. */
    boolean isHeld() {
      return held;
    }

    void hold(boolean isHeld) {
      held = isHeld;
    }

    void refuse(VarveException why) {
      stop();
      if (call.refusal == null) {
        call.refusal = why;
      }
    }
  }

  private static final int SLICE_ATTEMPTS = 64;
  private static final int SLICE_BYTES = 56 << 10;
  private static final int FETCHED_AHEAD = 96;
  private static final int REHEARSED_AHEAD = 6;

  /** An importer has no more calls in flight. */
  private static final int REPLIES_KEPT = 128;

  private static final Duration ROOM_POLL = Duration.ofMillis(20);
  private static final Duration ROOM_PATIENCE = Duration.ofSeconds(10);

  final long session;
  private final Host host;
  private final Author author;
  private final Origin origin;
  private final Preparation preparation;
  private final Applier applier;
  private final Retries retries;
  private final BooleanSupplier hasRoom;
  private final Map<Step, LongAdder> waitedNs = new EnumMap<>(Step.class);

  // Guarded by this.
  private final List<CompletableFuture<Unit>> lastJudged = new ArrayList<>();
  private CompletableFuture<?> lastOffered = Unit.done();
  private final Map<Long, CompletableFuture<TxProtocol.Loaded>> replies = new HashMap<>();
  private long calls;

  private final Map<Call, List<EncodedRequest>> unanswered = new ConcurrentHashMap<>();

  private volatile boolean stopped;

  /** The serial stage owns it. */
  private boolean held;

  private long lastEndNs;

  /** Takes a test of whether novelty has room for more. */
  ImportSession(
      Host host,
      long session,
      Author author,
      Preparation preparation,
      Applier applier,
      Retries retries,
      BooleanSupplier hasRoom) {
    this.host = host;
    this.session = session;
    this.author = author;
    this.origin = applier.guard().tickets.session();
    this.preparation = preparation;
    this.applier = applier;
    this.retries = retries;
    this.hasRoom = hasRoom;
    this.lastEndNs = host.nowNs();
    for (Step step : Step.values()) {
      String name = step.name().toLowerCase(Locale.ROOT);
      waitedNs.put(
          step,
          host.metrics()
              .counter(
                  "transactor_import_" + name + "_nanoseconds",
                  "Time in which an import's next transaction waited for its " + name));
    }
  }

  static VarveException startAgain() {
    return new VarveException(ErrorCode.UNAVAILABLE, "this session of the import has ended");
  }

  /** Applies nothing more. */
  void stop() {
    stopped = true;
  }

  synchronized void take(TxProtocol.Load load, CompletableFuture<TxProtocol.Loaded> reply) {
    if (stopped || load.call() != calls) {
      reply.completeExceptionally(startAgain());
      return;
    }
    replies.remove(calls - REPLIES_KEPT);
    replies.put(calls++, reply);
    BooleanSupplier isStopped = () -> stopped;
    MissedTurns.Preparer preparer =
        (attempt, turn) -> {
          applier.guard().lookIfNeeded(attempt);
          preparation.prepareAgain(attempt, turn);
        };
    Call call = new Call(reply);
    unanswered.put(call, load.requests());
    reply.whenComplete((_, _) -> unanswered.remove(call));
    Slice slice = new Slice(call);
    for (EncodedRequest request : load.requests()) {
      if (slice.attempts.size() == SLICE_ATTEMPTS || slice.bytes >= SLICE_BYTES) {
        start(slice);
        slice = new Slice(call);
      }
      Attempt attempt = new Attempt(request, author, origin);
      attempt.preparer = preparer;
      attempt.isDropped = isStopped;
      slice.attempts.add(attempt);
      slice.bytes += request.body().length;
    }
    slice.endsCall = true;
    start(slice);
  }

  /** Returns the reply to one of the last calls that it has taken. */
  synchronized CompletableFuture<TxProtocol.Loaded> reply(long call) {
    CompletableFuture<TxProtocol.Loaded> reply = replies.get(call);
    if (reply == null) {
      throw startAgain();
    }
    return reply;
  }

  boolean isIdle() {
    return unanswered.isEmpty();
  }

  /** Returns the replies that are still to come to calls with any of some keys. */
  Stream<CompletableFuture<TxProtocol.Loaded>> callsWith(Set<String> keys) {
    return unanswered.entrySet().stream()
        .filter(call -> call.getValue().stream().anyMatch(request -> keys.contains(request.key())))
        .map(call -> call.getKey().reply);
  }

  private void start(Slice slice) {
    CompletableFuture<Unit> mayRehearse = judged(REHEARSED_AHEAD);
    CompletableFuture<Unit> prepared =
        judged(FETCHED_AHEAD)
            .thenCompose(_ -> step(slice, this::fetch))
            .thenCompose(_ -> mayRehearse)
            .thenCompose(_ -> step(slice, this::rehearse))
            .exceptionally(failure -> {
              slice.attempts.forEach(attempt -> attempt.refusal = VarveException.from(failure));
              return Unit.UNIT;
            });
    lastOffered = lastOffered.runAfterBoth(prepared, () -> applier.offer(slice));
    lastJudged.add(slice.judged);
    if (lastJudged.size() > FETCHED_AHEAD) {
      lastJudged.removeFirst();
    }
  }

  /** Completes when the slice so many places back has been through the serial stage. */
  private CompletableFuture<Unit> judged(int back) {
    return lastJudged.size() < back ? Unit.done() : lastJudged.get(lastJudged.size() - back);
  }

  private CompletableFuture<Unit> step(Slice slice, Consumer<Slice> step) {
    return stopped
        ? Unit.done()
        : preparation.spawn(
            slice.bytes,
            () -> {
              step.accept(slice);
              return Unit.UNIT;
            });
  }

  private void fetch(Slice slice) {
    for (long startNs = host.nowNs(); !stopped && !hasRoom.getAsBoolean(); ) {
      if (host.nowNs() - startNs > ROOM_PATIENCE.toNanos()) {
        throw Admission.INDEXING_IS_BEHIND;
      }
      host.await(host.delay(ROOM_POLL));
      slice.pass(Step.INDEXER);
    }
    List<Attempt> cold = preparation.draft(slice.attempts);
    slice.pass(Step.DRAFT);
    if (!cold.isEmpty()) {
      preparation.fetch(cold);
    }
    retries.check(slice.attempts);
    slice.pass(Step.STORAGE);
  }

  private void rehearse(Slice slice) {
    preparation.rehearse(slice.attempts);
    slice.pass(Step.REHEARSAL);
  }
}
