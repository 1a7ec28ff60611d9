package dev.varve.storage.segment;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Rpc;
import dev.varve.storage.RefReader;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.segment.Keepers.Keeper;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * What a client knows of the keepers: the newest list that it has seen, and who is answering.
 *
 * <p>Replies carry a newer list, so the ref is read only at first and after trouble. A silent
 * keeper is probed beside the reads, so that no read has to find out whether it is back.
 *
 * <p>Once the log group has changed, a keeper may follow a former group, whose list has any version
 * and lacks the later keepers. So lists are then taken from the log alone.
 */
final class Roster {
  private static final Logger LOG = LoggerFactory.getLogger(Roster.class);
  private static final long PAUSE_NS = Duration.ofMillis(250).toNanos();
  private static final long DOWN_AFTER_NS = Duration.ofSeconds(1).toNanos();

  private final Host host;
  private final Cluster cluster;
  private final RefReader refs;
  private final Duration callTimeout;
  private final Map<String, Health> healths = new ConcurrentHashMap<>();
  private final AtomicReference<Keepers> keepers;
  private final AtomicLong nextPeekNs;

  /** The generation of the log group that was known when the log last gave a list. */
  private long peekedIn;

  Roster(Host host, Cluster cluster, RefReader refs, Duration callTimeout) {
    this.host = host;
    this.cluster = cluster;
    this.refs = refs;
    this.callTimeout = callTimeout;
    this.keepers = new AtomicReference<>(Keepers.of(cluster, RefReader.Ref.ABSENT));
    this.nextPeekNs = new AtomicLong(host.nowNs());
  }

  Keepers keepers() {
    return Objects.requireNonNull(keepers.get());
  }

  /**
   * Returns the list for a step that must not leave a keeper out. A former group's keepers would
   * agree with an outdated one.
   */
  CompletableFuture<Keepers> checkedKeepers() {
    return mayHaveFormerGroup()
        ? refs.peek(Keepers.REF).thenAccept(this::learnFromLog).thenApply(unused -> keepers())
        : CompletableFuture.completedFuture(keepers());
  }

  /** Takes in the list that came with a keeper's reply. */
  void hear(RefReader.Ref ref) {
    if (!mayHaveFormerGroup()) {
      learn(ref);
    } else if (ref.version() > keepers().version()) {
      refresh();
    }
  }

  private boolean mayHaveFormerGroup() {
    return refs.generation() > 0;
  }

  /** What was learned in an earlier generation may be a former group's, whatever its version. */
  private synchronized void learnFromLog(RefReader.Ref ref) {
    long generation = refs.generation();
    if (generation > peekedIn) {
      keepers.set(Keepers.of(cluster, ref));
      peekedIn = generation;
    } else {
      learn(ref);
    }
  }

  private void learn(RefReader.Ref ref) {
    if (ref.version() > keepers().version() && ref.bytes().length > 0) {
      keepers.accumulateAndGet(
          Keepers.of(cluster, ref), (old, next) -> next.version() > old.version() ? next : old);
    }
  }

  /** Looks for a newer list in the background, unless that was done a moment ago. */
  void refresh() {
    long due = nextPeekNs.get();
    long now = host.nowNs();
    if (now - due >= 0 && nextPeekNs.compareAndSet(due, now + PAUSE_NS)) {
      refs.peek(Keepers.REF).thenAccept(this::learnFromLog);
    }
  }

  Health health(Keeper keeper) {
    return healths.computeIfAbsent(keeper.name(), Health::new);
  }

  /** Makes a call, and notes whether the keeper answered. */
  <Q, R> CompletableFuture<R> call(Keeper keeper, Rpc<Q, R> rpc, Q request, Duration timeout) {
    return watch(
        keeper,
        host.nowNs(),
        host.network().call(keeper.address(), rpc, request, timeout),
        timeout);
  }

  /** As {@link #call}, on a connection that holds up no short call. */
  <Q, R> CompletableFuture<R> callApart(Keeper keeper, Rpc<Q, R> rpc, Q request, Duration timeout) {
    return watch(
        keeper,
        host.nowNs(),
        host.network().callApart(keeper.address(), rpc, request, timeout),
        timeout);
  }

  private <R> CompletableFuture<R> watch(
      Keeper keeper, long sentNs, CompletableFuture<R> call, Duration timeout) {
    return call.whenComplete((unused, failure) -> {
      ErrorCode code = failure == null ? null : VarveException.from(failure).code();
      if (code == ErrorCode.UNAVAILABLE || code == ErrorCode.UNKNOWN_OUTCOME) {
        // A call from before a keeper came back times out long after, and says nothing of it now.
        if (host.nowNs() - sentNs < timeout.toNanos() || !health(keeper).wasHeardSince(sentNs)) {
          health(keeper).failed(VarveException.from(failure));
        }
        refresh();
      } else {
        health(keeper).heard();
      }
    });
  }

  /** Asks a silent keeper whether it is back, unless it was asked a moment ago. */
  void probe(Keeper keeper) {
    if (health(keeper).startProbe()) {
      var ping =
          new SegmentProtocol.Read(
              keepers().version(), SegmentReader.Priority.SHORT, false, List.of());
      call(keeper, SegmentProtocol.READ, ping, callTimeout);
    }
  }

  /** Returns a random pause that grows with the attempt, from about 4 ms up to a limit. */
  Duration backoff(int attempt, Duration limit) {
    long ceilingNs = Math.min(4_000_000L << Math.min(attempt, 20), limit.toNanos());
    return Duration.ofNanos(host.random().nextLong(ceilingNs / 2, ceilingNs + 1));
  }

  /** How one keeper has behaved lately. */
  final class Health {
    private final String name;
    private long heardNs = host.nowNs();
    private long shunnedUntilNs = heardNs;
    private long nextProbeNs = heardNs;
    private long silentSinceNs;
    private boolean silent;
    private boolean failed;

    private Health(String name) {
      this.name = name;
    }

    /** Tells whether a call to it has been late or failed, and it has said nothing since. */
    synchronized boolean silent() {
      return silent;
    }

    /** Tells whether it is more than briefly silent. */
    synchronized boolean down() {
      return failed || (silent && host.nowNs() - silentSinceNs > DOWN_AFTER_NS);
    }

    synchronized boolean avoided() {
      return silent || host.nowNs() - shunnedUntilNs < 0;
    }

    /** Sends reads elsewhere for a while, because it is overloaded or lacks what it owns. */
    synchronized void shun(Duration time) {
      shunnedUntilNs = host.nowNs() + time.toNanos();
    }

    /** Notes that a call is late. That is silence unless another was answered meanwhile. */
    synchronized void late(long sentNs) {
      if (!silent && heardNs - sentNs <= 0) {
        silent = true;
        silentSinceNs = host.nowNs();
        nextProbeNs = silentSinceNs + PAUSE_NS;
      }
    }

    private void failed(VarveException cause) {
      boolean isNews;
      synchronized (this) {
        isNews = !failed;
        silent = true;
        failed = true;
      }
      if (isNews) {
        LOG.info("Segment keeper {} does not answer: {}", name, cause.getMessage());
      }
    }

    private synchronized boolean wasHeardSince(long thenNs) {
      return heardNs - thenNs > 0;
    }

    private synchronized void heard() {
      heardNs = host.nowNs();
      silent = false;
      failed = false;
    }

    private synchronized boolean startProbe() {
      if (!silent || host.nowNs() - nextProbeNs < 0) {
        return false;
      }
      nextProbeNs = host.nowNs() + 2 * PAUSE_NS;
      return true;
    }
  }
}
