package dev.varve.tx.functions;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.runtime.Unit;
import dev.varve.tx.Limits;
import dev.varve.tx.reads.Reading;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Runs functions and predicates on threads that can be preempted and left behind, so that one which
 * never returns costs only its own transaction. Thread-safe.
 *
 * <p>Code that is left behind ends at its next read. Nothing can end a loop that reads nothing, so
 * each name may have only a few calls that are slow, and is refused meanwhile.
 */
public final class FunctionRunner {
  /** Work that takes longer is not done while others wait, or again for a resend. */
  public static final Duration QUICK = Duration.ofMillis(50);

  private static final Duration SLOW = Duration.ofSeconds(1);
  private static final Duration LEAST_WAIT = Duration.ofMillis(1);

  private final Extensions extensions;
  private final @Nullable Host host;
  private final int mostSlow;
  private final Map<String, Integer> slow = new ConcurrentHashMap<>();

  /** Without a host, the code runs on the caller's thread for as long as it takes. */
  public FunctionRunner(Extensions extensions, @Nullable Host host) {
    this.extensions = extensions;
    this.host = host;
    this.mostSlow = host == null ? 1 : Math.max(2, host.cores());
  }

  /**
   * Runs some work within the time limit.
   *
   * @param reading that of its database, if any. One that is hurried gives up once calls are slow
   */
  public <T> T run(@Nullable Reading reading, Function<Calls, T> work) {
    Calls calls = new Calls(extensions, this);
    if (host == null) {
      return work.apply(calls);
    }
    NonBlockingAttempt.beforeSlowWork();
    CompletableFuture<T> done = host.spawnHeavy("function", () -> work.apply(calls));
    try {
      if (reading == null || !reading.isHurried()) {
        host.awaitAtMost(SLOW, done);
      } else if (!awaitQuick(host, calls, done)) {
        throw reading.giveUp();
      }
    } catch (RuntimeException | Error e) {
      calls.stop();
      // Or callers that leave early could start any number of loops.
      Calls.Current left = calls.current();
      if (left != null) {
        countAsSlow(left, done);
      }
      throw e;
    }
    try {
      if (!done.isDone()) {
        awaitSlow(host, calls, done);
      }
      return host.await(done);
    } finally {
      calls.stop();
    }
  }

  /** Only the calls count, and not the reading of a long request around them. */
  private static boolean awaitQuick(Host waiter, Calls calls, CompletableFuture<?> done) {
    for (Duration left = QUICK;
        left.isPositive() && !done.isDone();
        left = QUICK.minusNanos(calls.spentNs())) {
      waiter.awaitAtMost(left.compareTo(LEAST_WAIT) < 0 ? LEAST_WAIT : left, done);
    }
    return done.isDone();
  }

  public long nowNs() {
    return host == null ? 0 : host.nowNs();
  }

  /** Runs a long scan of the rules' own on such a thread too, for as long as it takes. */
  public void aside(Runnable scan) {
    if (host == null) {
      scan.run();
      return;
    }
    NonBlockingAttempt.beforeSlowWork();
    host.await(
        host.spawnHeavy(
            "scan",
            () -> {
              scan.run();
              return Unit.UNIT;
            }));
  }

  private void awaitSlow(Host waiter, Calls calls, CompletableFuture<?> done) {
    Calls.Current first = calls.current();
    if (first != null && countAsSlow(first, done) > mostSlow) {
      throw overloaded(first.name());
    }
    waiter.awaitAtMost(Limits.CALL_TIME.minus(SLOW), done);
    if (!done.isDone()) {
      if (extensions.wereDisturbed()) {
        throw new VarveException(
            ErrorCode.OVERLOADED,
            "its functions or predicates ran out of time while their process was paused or replaced");
      }
      Calls.Current last = calls.current();
      throw new VarveException(
          ErrorCode.TOO_LARGE,
          "%sthe functions or predicates of a transaction may take %s s"
              .formatted(
                  last == null ? "" : last.place() + ": " + last.name() + " has not returned, and ",
                  Limits.CALL_TIME.toSeconds()),
          new TimeoutException());
    }
  }

  /** Counts a call until its work is done. Returns how many its name now has. */
  private int countAsSlow(Calls.Current call, CompletableFuture<?> done) {
    int count = slow.merge(call.name(), 1, Integer::sum);
    done.whenComplete((unused, unused2) ->
        slow.compute(call.name(), (unused3, n) -> n == null || n == 1 ? null : n - 1));
    return count;
  }

  /** Throws if a name has too many slow calls for another to begin. */
  void admit(String name) {
    if (slow.getOrDefault(name, 0) > mostSlow) {
      throw overloaded(name);
    }
  }

  private VarveException overloaded(String name) {
    return new VarveException(
        ErrorCode.OVERLOADED,
        "over %s calls of %s have run for more than a second, or outlasted their callers"
            .formatted(mostSlow, name));
  }
}
