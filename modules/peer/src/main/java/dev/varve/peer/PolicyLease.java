package dev.varve.peer;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.RefReader;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.tail.TailClient;
import dev.varve.storage.tail.TailProtocol.Glanced;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets a peer serve users' views for five minutes from a moment at which it is known to have missed
 * no change of rights. It starts expired. Thread-safe.
 *
 * <p>The peer knows that of the moment when it asked how far the log had got, once it holds that
 * much. A peer that cannot catch up may still learn from the access list that rights have never
 * been enabled.
 */
final class PolicyLease {
  static final Duration LENGTH = Duration.ofMinutes(5);

  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final Duration BETWEEN_QUESTIONS = Duration.ofMillis(100);
  private static final Duration RETRY = Duration.ofMillis(20);
  private static final long SHORTEST_SLEEP_NS = Duration.ofSeconds(1).toNanos();

  /** A reading of both clocks. The timer stands still while the machine sleeps. */
  record Moment(long timerNs, long wallMicros) {
    static Moment now(Host host) {
      return new Moment(host.nowNs(), host.wallMicros());
    }

    long nanosSince(Moment earlier) {
      return Math.max(
          timerNs - earlier.timerNs,
          TimeUnit.MICROSECONDS.toNanos(wallMicros - earlier.wallMicros));
    }
  }

  private record Goal(Moment asked, long reachedT) {}

  private final Host host;
  private final TailClient tail;
  private final LongSupplier heldT;
  private final BooleanSupplier hasRightsEnabled;
  private volatile @Nullable Moment start;
  private @Nullable Goal goal;
  private Moment lastHeard;
  private long awakeSinceNs;
  private CompletableFuture<?> question = Unit.done();

  PolicyLease(Host host, TailClient tail, LongSupplier heldT, BooleanSupplier hasRightsEnabled) {
    this.host = host;
    this.tail = tail;
    this.heldT = heldT;
    this.hasRightsEnabled = hasRightsEnabled;
    this.lastHeard = Moment.now(host);
    this.awakeSinceNs = lastHeard.timerNs;
  }

  boolean holds(Moment since) {
    return Moment.now(host).nanosSince(since) <= LENGTH.toNanos();
  }

  /** Returns the start of the lease, if it holds. What the peer holds afterwards is no older. */
  @Nullable Moment current() {
    Moment known = start;
    return known != null && holds(known) ? known : null;
  }

  /** As {@link #current}, but waits a little for a lease, and then refuses. */
  Moment await() {
    Moment known = current();
    if (known != null) {
      return known;
    }
    long startNs = host.nowNs();
    long patienceNs = Math.min(PATIENCE.toNanos(), host.timeLeftNs() / 4 * 3);
    while ((known = renewed()) == null || !holds(known)) {
      ask();
      if (host.nowNs() - startNs >= patienceNs) {
        throw new VarveException(
            ErrorCode.UNAVAILABLE,
            "this peer has not been sure of the newest transactions %s, so it cannot tell who may see what"
                .formatted(
                    known == null ? "since it started" : "for over " + LENGTH.toSeconds() + " s"));
      }
      host.await(host.delay(RETRY));
    }
    return known;
  }

  /** Takes the log group's answers, and believes only a member that is in touch with a quorum. */
  synchronized void hear(long askedNs, List<Glanced> answers) {
    if (answers.stream().noneMatch(Glanced::suffices)) {
      return;
    }
    long reachedT = answers.stream().mapToLong(Glanced::reachedT).max().orElseThrow();
    Moment now = Moment.now(host);
    if (now.nanosSince(lastHeard) - (now.timerNs - lastHeard.timerNs) > SHORTEST_SLEEP_NS) {
      awakeSinceNs = now.timerNs;
    }
    lastHeard = now;
    if (askedNs - awakeSinceNs < 0) {
      return; // The answer may be from before a sleep.
    }
    var unused = renewed();
    // An earlier goal that is not lower may lie in a tail that was never committed.
    if (goal == null || goal.reachedT >= reachedT || !holds(goal.asked)) {
      long agoMicros = TimeUnit.NANOSECONDS.toMicros(now.timerNs - askedNs);
      goal = new Goal(new Moment(askedNs, now.wallMicros - agoMicros), reachedT);
    }
  }

  private synchronized @Nullable Moment renewed() {
    if (goal != null && goal.reachedT <= heldT.getAsLong()) {
      renew(goal.asked);
      goal = null;
    }
    return start;
  }

  private synchronized void renew(Moment from) {
    Moment last = start;
    if (last == null || from.timerNs - last.timerNs >= 0) {
      start = from;
    }
  }

  /** Asks without waiting for the next regular question. All who wait share one. */
  private synchronized void ask() {
    if (question.isDone()) {
      Moment asked = Moment.now(host);
      question =
          tail.glance(AccessList.REF, hasRightsEnabled.getAsBoolean() ? Long.MAX_VALUE : 0)
              .thenAccept(answers -> {
                hear(asked.timerNs, answers);
                if (rulesOutRights(answers)) {
                  renew(asked);
                }
              })
              .handle((unused, unused2) -> Unit.UNIT)
              .thenCompose(unused -> host.delay(BETWEEN_QUESTIONS));
    }
  }

  /** Where there is an access list, the writer enables rights only once it has this line. */
  private static boolean rulesOutRights(List<Glanced> answers) {
    List<RefReader.Ref> lists =
        answers.stream().map(Glanced::newer).filter(Objects::nonNull).toList();
    return answers.stream().anyMatch(Glanced::suffices)
        && !lists.isEmpty()
        && lists.stream()
            .noneMatch(list -> AccessList.of(list).tokens().contains(AccessList.RIGHTS_REQUIRED));
  }
}
