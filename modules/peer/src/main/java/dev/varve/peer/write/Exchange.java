package dev.varve.peer.write;

import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.peer.write.WriterSearch.Finding;
import dev.varve.peer.write.WriterSearch.Route;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.RetryBudget;
import dev.varve.runtime.Timer;
import java.time.Duration;
import java.util.HashSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One request to the writer, from its first attempt to its answer. Thread-safe.
 *
 * <p>A request that is turned away or goes unanswered is sent again, after a rest or when a writer
 * is found. Once one attempt may have been saved, only a refusal by the rules is passed on as such:
 * the writer sees to it that no attempt from before that can commit.
 */
final class Exchange<R> {
  /** Makes one attempt, for a caller that has waited so long already. */
  interface Sender<R> {
    CompletableFuture<Reply<R>> send(Finding to, long waitedNs, Duration limit);
  }

  /** What the writer says to an attempt. */
  sealed interface Reply<R> {}

  /** The request has its result. */
  record Done<R>(R result) implements Reply<R> {}

  /** The request is not to be sent again. */
  record Refused<R>(VarveException why) implements Reply<R> {}

  /** The attempt did nothing, and may be made again at once. */
  record Again<R>() implements Reply<R> {}

  private static final Duration FIRST_REST = Duration.ofMillis(200);
  private static final Duration LONGEST_REST = Duration.ofSeconds(1);

  /** A busy writer still has the first attempt, so only a very patient caller sends it a second. */
  private static final Duration MIN_ATTEMPT = Duration.ofSeconds(5);

  private static final Duration AMPLE = Duration.ofSeconds(2);

  private final Host host;
  private final WriterSearch search;
  private final RetryBudget budget;
  private final Consumer<Exchange<?>> queue;
  private final @Nullable String key;
  private final Sender<R> sender;
  private final long startNs;
  private final long deadlineNs;
  private final CompletableFuture<R> answer = new CompletableFuture<>();

  // Guarded by this.
  private final Set<Route> waitingOn = new HashSet<>();
  private @Nullable Route failedOn;
  private int attempts;
  private boolean uncertain;

  /** Set with a verdict, under the lock, since the answer is completed only after leaving it. */
  private boolean decided;

  /** The writer that last had no answer for this request. It is asked again after a rest. */
  private @Nullable Route struggling;

  private long restNs;
  private long restedNs;

  /** The number of the finding that led to a transactor which turned this request away. */
  private long refuted = -1;

  private long refutedNs;
  private String lastFailure = "no transactor answered";
  private @Nullable Supplier<VarveException> ifNeverSent;
  private @Nullable Timer retry;
  private @Nullable Timer deadline;

  /**
   * Makes an exchange that has not started.
   *
   * @param queue has {@link #attempt} called, in its turn
   * @param key that of a request that changes something, or null for one that is harmless to lose
   */
  Exchange(
      Host host,
      WriterSearch search,
      Consumer<Exchange<?>> queue,
      @Nullable String key,
      Duration timeout,
      Sender<R> sender) {
    this.host = host;
    this.search = search;
    this.budget = RetryBudget.of(host);
    this.queue = queue;
    this.key = key;
    this.sender = sender;
    this.startNs = host.nowNs();
    this.deadlineNs = startNs + Math.min(TimeUnit.NANOSECONDS.convert(timeout), Long.MAX_VALUE / 4);
  }

  CompletableFuture<R> start(Loop deadlines) {
    synchronized (this) {
      deadline =
          deadlines.schedule(
              Duration.ofNanos(Math.max(0, remainingNs())),
              () -> answer.completeExceptionally(outOfTime()));
    }
    answer.whenComplete((unused, unused2) -> stopTimers());
    try {
      queue.accept(this);
    } catch (RuntimeException | VirtualMachineError e) {
      giveUp(e.toString());
    }
    return answer;
  }

  /** Says what its caller hears if its time runs out before its first attempt. */
  synchronized void ifNeverSent(Supplier<VarveException> failure) {
    ifNeverSent = failure;
  }

  long waitedNs() {
    return host.nowNs() - startNs;
  }

  boolean isOutOfTime() {
    return remainingNs() <= 0;
  }

  /** Tells whether its caller will wait for two more seconds, or for as long again. */
  boolean hasTime() {
    return remainingNs() > Math.min(AMPLE.toNanos(), waitedNs());
  }

  /** Sends no more attempts, and fails unless there is an answer already. */
  void giveUp(String cause) {
    VarveException verdict;
    synchronized (this) {
      decided = true;
      lastFailure = cause;
      verdict = mayBeSaved() ? unknownOutcome() : new VarveException(ErrorCode.UNAVAILABLE, cause);
    }
    answer.completeExceptionally(verdict);
  }

  /**
   * Sends the request, unless that writer has it already or should be left alone for now.
   *
   * @return false if it has failed there before, and has to wait for the {@link RetryBudget}
   */
  boolean attempt(Finding finding) {
    Route route = finding.route();
    int number;
    boolean isRetry;
    synchronized (this) {
      boolean resting =
          (route.equals(struggling) && host.nowNs() - restedNs < 0)
              || (finding.number() == refuted && host.nowNs() - refutedNs < LONGEST_REST.toNanos());
      if (decided || answer.isDone() || isOutOfTime() || resting || waitingOn.contains(route)) {
        return true;
      }
      isRetry = route.equals(failedOn);
      if (isRetry && !budget.trySpend()) {
        return false;
      }
      waitingOn.add(route);
      number = ++attempts;
    }
    Duration limit = Duration.ofNanos(Math.max(MIN_ATTEMPT.toNanos(), remainingNs() / 2));
    try {
      sender
          .send(finding, waitedNs(), limit)
          .whenComplete((reply, failure) -> {
            if (reply != null) {
              budget.earn();
              if (isRetry) {
                budget.refund();
              }
            }
            switch (reply) {
              case null -> failed(finding, VarveException.from(failure));
              case Done<R> done -> answer.complete(done.result());
              case Refused<R> refused -> refused(route, number, refused.why());
              case Again<R> unused -> again(route);
            }
          });
    } catch (RuntimeException e) {
      failed(finding, VarveException.from(e));
    }
    return true;
  }

  private void again(Route route) {
    synchronized (this) {
      waitingOn.remove(route);
    }
    queue.accept(this);
  }

  private void refused(Route route, int number, VarveException why) {
    VarveException verdict;
    synchronized (this) {
      waitingOn.remove(route);
      lastFailure = why.getMessage();
      if (!mayBeSaved() || isKeyReused(why)) {
        verdict = why;
      } else if (why.code() == ErrorCode.UNAVAILABLE) {
        verdict = unknownOutcome();
      } else if (number == attempts) {
        verdict = why;
      } else {
        // A later attempt went to a later epoch, which this refusal does not bind.
        retryAfter(FIRST_REST.toNanos());
        return;
      }
      decided = true;
    }
    answer.completeExceptionally(verdict);
  }

  private void failed(Finding finding, VarveException failure) {
    VarveException verdict;
    long pauseNs;
    synchronized (this) {
      waitingOn.remove(finding.route());
      failedOn = finding.route();
      lastFailure = failure.getMessage();
      if (failure.code() == ErrorCode.UNAVAILABLE) {
        refuted = finding.number();
        refutedNs = host.nowNs();
        search.doubt(finding);
        pauseNs = LONGEST_REST.toNanos();
      } else {
        pauseNs = restFrom(finding.route());
      }
      verdict =
          switch (failure.code()) {
            case UNAVAILABLE -> null;
            case UNKNOWN_OUTCOME, FENCED, TIMEOUT -> {
              uncertain = true;
              yield null;
            }
            case OVERLOADED -> mayBeSaved() ? null : failure;
            case INTERNAL, CORRUPT, GONE, NOT_READY -> key == null ? failure : unknownOutcome();
            default -> mayBeSaved() ? unknownOutcome() : failure;
          };
      decided |= verdict != null;
    }
    if (verdict != null) {
      answer.completeExceptionally(verdict);
    } else {
      search.search();
      retryAfter(pauseNs);
      if (search.finding().number() != finding.number()) {
        queue.accept(this);
      }
    }
  }

  /** Asking a busy writer again at once would keep it busy for good. Returns the pause. */
  private synchronized long restFrom(Route route) {
    restNs =
        route.equals(struggling)
            ? Math.min(2 * restNs, LONGEST_REST.toNanos())
            : FIRST_REST.toNanos();
    long pauseNs = restNs / 2 + host.random().nextLong(restNs / 2);
    restedNs = host.nowNs() + pauseNs;
    struggling = route;
    return pauseNs;
  }

  /** Tries again after a pause, unless a new finding has it sent sooner. */
  private synchronized void retryAfter(long pauseNs) {
    if (retry != null) {
      retry.cancel();
    }
    if (!answer.isDone()) {
      retry = host.schedule(Duration.ofNanos(pauseNs), () -> queue.accept(this));
    }
  }

  private synchronized void stopTimers() {
    if (retry != null) {
      retry.cancel();
    }
    if (deadline != null) {
      deadline.cancel();
    }
  }

  private synchronized VarveException outOfTime() {
    decided = true;
    if (attempts == 0 && ifNeverSent != null) {
      return ifNeverSent.get();
    }
    return mayBeSaved()
        ? unknownOutcome()
        : new VarveException(ErrorCode.UNAVAILABLE, "no transactor is writing: " + lastFailure);
  }

  private synchronized boolean mayBeSaved() {
    return key != null && (uncertain || !waitingOn.isEmpty());
  }

  private synchronized VarveException unknownOutcome() {
    return new VarveException(
        ErrorCode.UNKNOWN_OUTCOME,
        "the transaction may have been saved, so send it again with its key, \""
            + key
            + "\". Last heard: "
            + lastFailure);
  }

  long remainingNs() {
    return deadlineNs - host.nowNs();
  }

  /** Another transaction holds the key for good, so no attempt of this one can ever commit. */
  private static boolean isKeyReused(VarveException failure) {
    return failure instanceof ConflictException conflict
        && conflict.detail().reason() == ConflictException.Reason.KEY_REUSED;
  }
}
