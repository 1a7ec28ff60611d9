package dev.varve.peer;

import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.model.codec.ByteWriter;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Timer;
import dev.varve.runtime.Unit;
import dev.varve.tx.TxProtocol;
import java.time.Duration;
import java.util.Base64;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * Sends requests to whichever transactor is writing, across failovers. Thread-safe.
 *
 * <p>A request that is refused or goes unanswered starts a search for the writer, and is sent again
 * with the same key. Once one attempt may have been saved, no later refusal is passed on as such:
 * the first attempt could still arrive.
 */
public final class WriterClient {
  private static final int MAX_PENDING = 20_000;
  private static final Duration SUSPICION = Duration.ofMillis(150);
  private static final Duration CHECK_PACE = Duration.ofMillis(50);
  private static final Duration LONGEST_REST = Duration.ofSeconds(1);
  private static final Duration MIN_ATTEMPT = Duration.ofSeconds(1);

  private final Host host;
  private final WriterSearch search;
  private final AtomicInteger pending = new AtomicInteger();

  public WriterClient(Host host, Cluster cluster) {
    this.host = host;
    this.search = new WriterSearch(host, cluster);
  }

  /** Commits a transaction, giving it a key if it has none. */
  public CompletableFuture<TxResult> transact(
      TxRequest request, @Nullable String onBehalfOf, Duration timeout) {
    String key = request.key() == null ? freshKey() : request.key();
    return new Exchange<>(
            TxProtocol.TRANSACT,
            new TxProtocol.Submit(request.withKey(key), onBehalfOf),
            key,
            timeout)
        .start();
  }

  /** Returns a position that covers everything acknowledged before this call. */
  public CompletableFuture<Position> sync(Duration timeout) {
    return new Exchange<>(TxProtocol.SYNC, Unit.UNIT, null, timeout).start();
  }

  /** Ends importing. Needs an operator's credentials. */
  public CompletableFuture<Position> goLive(Duration timeout) {
    return new Exchange<>(TxProtocol.GO_LIVE, Unit.UNIT, null, timeout).start();
  }

  /**
   * Starts with the time, so that fresh keys sort together and compress. Uniqueness rests on
   * chance.
   */
  private String freshKey() {
    byte[] chance =
        new ByteWriter(12)
            .writeLong(host.random().nextLong())
            .writeInt(host.random().nextInt())
            .toArray();
    return Long.toString(host.wallMicros() / 1000, 36)
        + Base64.getUrlEncoder().encodeToString(chance);
  }

  /** One request, from its first attempt to its answer. */
  private final class Exchange<Q, R> {
    private final Rpc<Q, R> rpc;
    private final Q request;
    private final @Nullable String key;
    private final long deadlineNs;
    private final CompletableFuture<R> answer = new CompletableFuture<>();
    private final Set<Address> waitingOn = new HashSet<>();
    private boolean uncertain;

    /** Set with a verdict, under the lock, since the answer is completed only after leaving it. */
    private boolean decided;

    /** The transactor that last had no answer for this request, and when to ask it again. */
    private @Nullable Address struggling;

    /** The finding that led to a transactor which turned this request away. */
    private WriterSearch.@Nullable Finding refuted;

    private long refutedNs;
    private long restNs;
    private long restedNs;

    private String lastFailure = "no transactor answered";
    private @Nullable Timer timer;

    /**
     * Takes the key of a request that changes something, and null for one that is harmless to lose.
     */
    Exchange(Rpc<Q, R> rpc, Q request, @Nullable String key, Duration timeout) {
      this.rpc = rpc;
      this.request = request;
      this.key = key;
      this.deadlineNs =
          host.nowNs() + Math.min(TimeUnit.NANOSECONDS.convert(timeout), Long.MAX_VALUE / 4);
    }

    CompletableFuture<R> start() {
      answer.whenComplete((_, _) -> finished());
      if (pending.incrementAndGet() > MAX_PENDING) {
        answer.completeExceptionally(
            new VarveException(
                ErrorCode.OVERLOADED,
                "this peer has " + MAX_PENDING + " requests waiting for the transactor"));
      } else if (remainingNs() <= 0) {
        answer.completeExceptionally(
            new VarveException(
                ErrorCode.UNAVAILABLE, "a timeout of 0 leaves no time to reach the transactor"));
      } else {
        search.keepInTouch();
        checkAfter(SUSPICION);
        attempt();
      }
      return answer;
    }

    private void attempt() {
      WriterSearch.Finding finding = search.finding();
      Address target = finding.writer();
      synchronized (this) {
        boolean resting =
            (target.equals(struggling) && host.nowNs() - restedNs < 0)
                || (finding.equals(refuted) && host.nowNs() - refutedNs < LONGEST_REST.toNanos());
        if (decided || answer.isDone() || remainingNs() <= 0 || resting || !waitingOn.add(target)) {
          return;
        }
      }
      Duration limit = Duration.ofNanos(Math.max(MIN_ATTEMPT.toNanos(), remainingNs() / 2));
      try {
        host.network()
            .call(target, rpc, request, limit)
            .whenComplete((reply, failure) -> {
              if (failure == null) {
                answer.complete(reply);
              } else {
                failed(finding, VarveException.from(failure));
              }
            });
      } catch (VarveException e) {
        answer.completeExceptionally(e);
      }
    }

    private void failed(WriterSearch.Finding finding, VarveException failure) {
      Address target = finding.writer();
      VarveException verdict;
      synchronized (this) {
        waitingOn.remove(target);
        lastFailure = failure.getMessage();
        if (failure.code() == ErrorCode.UNAVAILABLE) {
          refuted = finding;
          refutedNs = host.nowNs();
          search.doubt(finding);
        } else {
          // Asking a busy writer again at once would keep it busy for good.
          restNs =
              target.equals(struggling)
                  ? Math.min(2 * restNs, LONGEST_REST.toNanos())
                  : CHECK_PACE.toNanos();
          restedNs = host.nowNs() + restNs / 2 + host.random().nextLong(restNs / 2);
          struggling = target;
        }
        verdict =
            switch (failure.code()) {
              case UNAVAILABLE -> null;
              case UNKNOWN_OUTCOME, FENCED, TIMEOUT -> {
                uncertain = true;
                yield null;
              }
              case OVERLOADED -> mayBeSaved() ? null : failure;
              case INTERNAL -> key == null ? failure : unknownOutcome();
              default -> mayBeSaved() && !isKeyReused(failure) ? unknownOutcome() : failure;
            };
        decided |= verdict != null;
      }
      if (verdict != null) {
        answer.completeExceptionally(verdict);
      } else {
        search.search();
        checkAfter(CHECK_PACE.dividedBy(2));
      }
    }

    private void check() {
      if (remainingNs() <= 0) {
        answer.completeExceptionally(outOfTime());
        return;
      }
      checkAfter(CHECK_PACE);
      search.search();
      attempt();
    }

    private synchronized void checkAfter(Duration delay) {
      if (timer != null) {
        timer.cancel();
      }
      if (!answer.isDone()) {
        timer =
            host.schedule(
                Duration.ofNanos(Math.clamp(remainingNs(), 0, delay.toNanos())), this::check);
      }
    }

    private synchronized void finished() {
      pending.decrementAndGet();
      if (timer != null) {
        timer.cancel();
      }
    }

    private synchronized VarveException outOfTime() {
      return mayBeSaved()
          ? unknownOutcome()
          : new VarveException(ErrorCode.UNAVAILABLE, "no transactor is writing: " + lastFailure);
    }

    private boolean mayBeSaved() {
      return key != null && (uncertain || !waitingOn.isEmpty());
    }

    private VarveException unknownOutcome() {
      return new VarveException(
          ErrorCode.UNKNOWN_OUTCOME,
          "the transaction may have been saved, so send it again with its key, \""
              + key
              + "\". Last heard: "
              + lastFailure);
    }

    private long remainingNs() {
      return deadlineNs - host.nowNs();
    }
  }

  /** Another transaction holds the key for good, so no attempt of this one can ever commit. */
  private static boolean isKeyReused(VarveException failure) {
    return failure instanceof ConflictException conflict
        && conflict.detail().reason() == ConflictException.Reason.KEY_REUSED;
  }
}
