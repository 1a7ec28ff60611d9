package dev.varve.peer.relayed;

import dev.varve.feed.RelayProtocol.Read;
import dev.varve.feed.Timed;
import dev.varve.model.Position;
import dev.varve.peer.relayed.RelayLink.State;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the relay that a peer reads through. Any thread may ask, and the watchdog decides.
 *
 * <p>The relays stand in an order: the nearest first, and otherwise at random, until the {@link
 * LoadBalancer} puts another in front. The peer uses the first of those in the best {@link State}.
 * It moves only to one that has just answered it, since a silence may be the peer's own fault. It
 * reads storage once none has been of use for two seconds, or all are gone.
 */
final class RelayChoice {
  private static final Logger LOG = LoggerFactory.getLogger(RelayChoice.class);

  /** To read storage from cold costs a slow machine far more than a short wait does. */
  private static final long GRACE_NS = Duration.ofSeconds(2).toNanos();

  /** A later answer, as after a pause, says only that the relay had what was new then. */
  private static final long FRESH_NS = Duration.ofMillis(400).toNanos();

  /** In trouble the second choice is asked at once, and after this all the relays. */
  private static final long ROLL_CALL_NS = Duration.ofMillis(100).toNanos();

  private static final long ASK_AGAIN_NS = Duration.ofMillis(250).toNanos();

  /**
   * Questions to the relays that were passed slow down from the one pace to the other. One that was
   * restarted then gets its peers over several seconds, in which it compiles its code.
   */
  private static final long PROBE_NS = Duration.ofSeconds(1).toNanos();

  private static final long SLOWEST_PROBE_NS = Duration.ofSeconds(5).toNanos();

  private static final Read EMPTY_READ = new Read(0, Position.NEVER, false, List.of());
  private static final Duration TRIAL_LIMIT = Duration.ofSeconds(2);

  private final Host host;
  private final Watchdog watchdog;
  private final LagDetector lag;
  private final LoadBalancer balancer;
  private volatile List<RelayLink> order;
  private volatile @Nullable RelayLink inUse;
  private volatile CompletableFuture<Unit> nextMove = new CompletableFuture<>();
  private CompletableFuture<?> trial = Unit.done();
  private @Nullable RelayLink onTrial;

  // These are on the watchdog's clock.
  private long troubleNs = -1;
  private long movedNs;
  private long probeNs;

  RelayChoice(Host host, Cluster cluster, Watchdog watchdog, LagDetector lag) {
    this.host = host;
    this.watchdog = watchdog;
    this.lag = lag;
    List<RelayLink> links = new ArrayList<>();
    for (Cluster.Node relay : cluster.nodes(Role.RELAY)) {
      boolean inZone = relay.zone().equals(cluster.zoneOf(host.name()));
      int distance = host.network().isLocal(relay.address()) ? 0 : inZone ? 1 : 2;
      links.add(new RelayLink(host, watchdog, relay.address(), distance));
    }
    Collections.shuffle(links, host.random());
    links.sort(Comparator.comparingInt(link -> link.distance));
    order = links;
    inUse = links.getFirst();
    balancer = new LoadBalancer(host, lag::goal);
    host.metrics()
        .gauge(
            "peer_relays_passed",
            "How many relays that this peer would prefer it is not using",
            () -> rank(inUse));
  }

  /** Returns null while the peer reads storage. */
  @Nullable RelayLink inUse() {
    return inUse;
  }

  /** Completes when another relay, or none, comes into use. */
  CompletableFuture<Unit> nextMove() {
    return nextMove;
  }

  /** Returns the best of the relays that are not gone, passing over some. */
  @Nullable RelayLink bestExcept(List<RelayLink> tried) {
    RelayLink best = null;
    for (RelayLink link : order) {
      if (!tried.contains(link) && isBetter(link, best == null ? State.GONE : best.state())) {
        best = link;
      }
    }
    return best;
  }

  /** Takes note that one relay has answered a call that another did not. */
  void outdone(RelayLink failing, RelayLink answering) {
    failing.setFailing();
    answering.ask(lag.goal()).thenRun(watchdog::hurry);
  }

  /** Is the watchdog's work at each tick. Tells whether it wants the next soon. */
  boolean review() {
    long clockNs = watchdog.clockNs();
    boolean soon = false;
    for (RelayLink link : order) {
      soon |= link.pingIfLate(host.nowNs());
    }
    lag.follow();
    RelayLink used = inUse;
    boolean inTrouble = used == null || !used.isUsable();
    troubleNs = !inTrouble ? -1 : troubleNs < 0 ? clockNs : troubleNs;
    RelayLink best = bestKnownSince(Math.max(troubleNs, clockNs - FRESH_NS), used);
    if (best != null && best != used && (used != null || takesReads(best))) {
      boolean isBack = used == null || rank(best) < rank(used);
      move(best, isBack ? "" : "it is " + describe(used));
    } else if (inTrouble) {
      seek(used, clockNs - troubleNs);
      soon |= clockNs - troubleNs < 2 * ROLL_CALL_NS;
    } else if (used != null) {
      keepInTouch(used, clockNs);
    }
    return soon;
  }

  /** Storage works, so it is left only for a relay that answers a read as well as a question. */
  private boolean takesReads(RelayLink link) {
    boolean ended = trial.isDone();
    boolean passed = ended && link == onTrial && !trial.isCompletedExceptionally();
    if (passed) {
      onTrial = null;
    } else if (ended) {
      onTrial = link;
      Timed<Read> read = new Timed<>(Timed.UNKNOWN, Timed.Priority.CLAIM, EMPTY_READ);
      trial = host.network().call(link.address, Timed.READ, read, TRIAL_LIMIT);
      trial.whenComplete((unused, failure) -> {
        if (failure != null) {
          link.setFailing();
        }
      });
    }
    return passed;
  }

  private @Nullable RelayLink bestKnownSince(long sinceNs, @Nullable RelayLink used) {
    RelayLink best = null;
    for (RelayLink link : order) {
      if ((link == used || link.isKnownSince(sinceNs))
          && isBetter(link, best == null ? State.BEHIND : best.state())) {
        best = link;
      }
    }
    return best;
  }

  private static boolean isBetter(RelayLink link, State than) {
    return link.state().compareTo(than) < 0;
  }

  private void seek(@Nullable RelayLink used, long forNs) {
    RelayLink second = bestExcept(used == null ? List.of() : List.of(used));
    for (RelayLink link : order) {
      boolean wanted = link == second || second == null || forNs >= ROLL_CALL_NS;
      if (wanted && link.sinceAskedNs() > Math.min(forNs, ASK_AGAIN_NS)) {
        link.ask(lag.goal());
      }
    }
    if (used != null && (forNs >= GRACE_NS || bestExcept(List.of()) == null)) {
      move(null, "it is " + describe(used) + ", and no other relay is of use");
    }
  }

  private void keepInTouch(RelayLink used, long clockNs) {
    lag.check(used);
    if (used.state() == State.LOADING && used.sinceAskedNs() > PROBE_NS) {
      used.ask(lag.goal());
    }
    int rank = rank(used);
    if (rank > 0 && clockNs >= probeNs) {
      long paceNs = Math.clamp((clockNs - movedNs) / 4, PROBE_NS, SLOWEST_PROBE_NS);
      probeNs = clockNs + paceNs + host.random().nextLong(paceNs);
      order.subList(0, rank).forEach(link -> link.ask(lag.goal()));
    }
    RelayLink better = balancer.step(clockNs, used, order.subList(rank + 1, order.size()));
    if (better != null) {
      List<RelayLink> preferred = new ArrayList<>(order);
      preferred.remove(better);
      preferred.add(rank, better);
      order = preferred;
      move(better, "that one is nearer or has more room");
    }
  }

  private void move(@Nullable RelayLink to, String why) {
    RelayLink from = inUse;
    inUse = to;
    troubleNs = to == null ? troubleNs : -1;
    movedNs = watchdog.clockNs();
    probeNs = movedNs + PROBE_NS + host.random().nextLong(PROBE_NS);
    CompletableFuture<Unit> moved = nextMove;
    nextMove = new CompletableFuture<>();
    moved.complete(Unit.UNIT);
    if (why.isEmpty()) {
      LOG.info("Reading through {} again", name(to));
    } else {
      LOG.info("Leaving {} for {}: {}", name(from), name(to), why);
    }
  }

  private int rank(@Nullable RelayLink link) {
    return link == null ? order.size() : order.indexOf(link);
  }

  private static String name(@Nullable RelayLink link) {
    return link == null ? "storage" : String.valueOf(link.address.node());
  }

  private static String describe(@Nullable RelayLink link) {
    return (link == null ? State.GONE : link.state()).name().toLowerCase(Locale.ROOT);
  }
}
