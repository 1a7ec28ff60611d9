package dev.varve.peer;

import dev.varve.api.PeerStatus;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.runtime.flow.Polling;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.tail.TailClient;
import dev.varve.storage.tail.TailProtocol.Glanced;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Measures how long ago a peer last held everything committed. Thread-safe.
 *
 * <p>The feed cannot tell: it is as silent when the writer is away as when the peer is cut off. So
 * the peer asks the log group how far the log has got, and believes only a member that is in touch
 * with a quorum. Once it holds that much, it is as current as the moment when it asked.
 */
final class Freshness implements AutoCloseable {
  private static final Duration PACE = Duration.ofSeconds(1);

  /**
   * It does not ask while another's question is this recent. Those come a little over a pace apart.
   */
  private static final long OVERHEARD_FOR_NS = PACE.toNanos() * 3 / 2;

  private static final int MAX_GOALS = 3600;

  private record Goal(long askedNs, long reachedT) {}

  private final Host host;
  private final TailClient tail;
  private final Supplier<Position> position;
  private final PolicyLease lease;
  private final Deque<Goal> goals = new ArrayDeque<>();
  private volatile long currentNs;
  private volatile long overheardNs;
  private volatile boolean hasBeenCurrent;
  private String trouble = "The log group has not answered";
  private volatile boolean closed;

  private Freshness(Host host, TailClient tail, Supplier<Position> position, PolicyLease lease) {
    this.lease = lease;
    this.host = host;
    this.tail = tail;
    this.position = position;
    this.currentNs = host.nowNs();
    this.overheardNs = currentNs - OVERHEARD_FOR_NS;
  }

  /** Takes a lease, which hears all that this does. */
  static Freshness start(
      Host host, TailClient tail, Supplier<Position> position, PolicyLease lease) {
    Freshness freshness = new Freshness(host, tail, position, lease);
    host.metrics()
        .gauge(
            "basis_age_seconds",
            "How long ago this peer was last known to hold everything committed",
            () -> freshness.age().toMillis() / 1e3);
    Polling.start(host, () -> PACE, () -> !freshness.closed, freshness::ask);
    return freshness;
  }

  /** During an import, peers trail the log on purpose, so being in touch with it is enough. */
  synchronized Duration age() {
    Position held = position.get();
    while (!goals.isEmpty() && (goals.getFirst().reachedT() <= held.t() || !held.live())) {
      currentNs = goals.removeFirst().askedNs();
      hasBeenCurrent = true;
    }
    long ageNs = host.nowNs() - currentNs;
    if (!hasBeenCurrent && held.live() && held.settledMicros() != Position.NEVER) {
      // It may have been behind when it started, by all that has come since its settled date.
      long sinceMicros = host.wallMicros() - held.settledMicros();
      ageNs = Math.max(ageNs, TimeUnit.MICROSECONDS.toNanos(sinceMicros));
    }
    return Duration.ofNanos(ageNs);
  }

  synchronized @Nullable String staleBecause() {
    if (age().compareTo(PeerStatus.MAX_BASIS_AGE) <= 0) {
      return null;
    }
    return goals.isEmpty() ? trouble : "The log has reached t = " + goals.getLast().reachedT();
  }

  /** Takes no lock while the peer is current. */
  boolean isStale() {
    return !(hasBeenCurrent && host.nowNs() - currentNs <= PeerStatus.MAX_BASIS_AGE.toNanos())
        && staleBecause() != null;
  }

  /** Until the log group answers, a peer cannot tell being behind from there being no writer. */
  CompletableFuture<?> askIfStale() {
    return staleBecause() == null ? Unit.done() : ask();
  }

  @Override
  public void close() {
    closed = true;
  }

  /** Takes the answers to a question that was asked anyway, which saves one of its own. */
  void overhear(List<Glanced> answers, long askedNs) {
    if (answers.stream().anyMatch(Glanced::suffices)) {
      overheardNs = askedNs;
      hear(askedNs, answers, null);
    }
  }

  private CompletableFuture<?> ask() {
    long askedNs = host.nowNs();
    if (askedNs - overheardNs < OVERHEARD_FOR_NS) {
      return Unit.done();
    }
    return tail.glance(AccessList.REF, Long.MAX_VALUE)
        .whenComplete((answers, failure) -> hear(askedNs, answers, failure));
  }

  private synchronized void hear(long askedNs, List<Glanced> answers, @Nullable Throwable failure) {
    if (failure != null) {
      trouble = "It is cut off: " + VarveException.from(failure).getMessage();
      return;
    }
    trouble = "It reaches no member of the log group that is in touch with a majority";
    if (answers.stream().anyMatch(Glanced::suffices)) {
      long reachedT = answers.stream().mapToLong(Glanced::reachedT).max().orElseThrow();
      // An earlier goal may lie in a tail that was never committed.
      while (goals.size() == MAX_GOALS
          || (!goals.isEmpty() && goals.getLast().reachedT() >= reachedT)) {
        goals.removeLast();
      }
      goals.add(new Goal(askedNs, reachedT));
      lease.hear(askedNs, answers);
      var unused = age();
    }
  }
}
