package dev.varve.peer.relayed;

import dev.varve.feed.RelayLoad;
import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Moves a peer to a relay that would answer it sooner. Each round asks the current relay and one
 * other for their load. Mostly that is the second choice, whose connection thus stays open for
 * hedges. All peers see the same loads, so each moves only by chance, and few move at once.
 */
final class LoadBalancer {
  private static final long PACE_NS = Duration.ofMillis(700).toNanos();
  private static final long IDLE_PACE_NS = Duration.ofSeconds(5).toNanos();

  /** One round in so many looks at the relays in turn. */
  private static final int ROUNDS_PER_SURVEY = 3;

  /** A smaller gain is not worth a move. */
  private static final long MARGIN_NS = Duration.ofNanos(500_000).toNanos();

  /** What it is worth to stay on the peer's machine, or in its zone. */
  private static final long NEARNESS_NS = Duration.ofMillis(5).toNanos();

  /** What a call costs more while a relay is loading. */
  private static final long COLD_NS = Duration.ofMillis(50).toNanos();

  /** The chance of a move grows with its gain, and is greatest from this on. */
  private static final double LARGE_GAIN_NS = (double) Duration.ofMillis(10).toNanos();

  private static final double LEAST_CHANCE = 0.05;
  private static final double MOST_CHANCE = 0.25;

  private final Host host;
  private final Relays relays;
  private long dueNs;
  private long callsSeen = -1;
  private int rounds;

  /** The relay that last proved better, which is looked at again. */
  private volatile @Nullable RelayLink better;

  LoadBalancer(Host host, Relays relays) {
    this.host = host;
    this.relays = relays;
    dueNs = host.nowNs();
  }

  /** Starts a round if one is due, given the peer's calls so far. For one thread at a time. */
  void step(long calls) {
    RelayLink used = relays.inUse();
    if (used == null || host.nowNs() - dueNs < (calls == callsSeen ? IDLE_PACE_NS : 0)) {
      return;
    }
    callsSeen = calls;
    dueNs = host.nowNs() + PACE_NS + host.random().nextLong(PACE_NS);
    CompletableFuture<RelayLoad> own = relays.ask(used.place);
    List<RelayLink> others = relays.inOrder().stream().filter(link -> link != used).toList();
    if (others.isEmpty()) {
      return;
    }
    RelayLink tempting = better;
    better = null;
    RelayLink second = tempting != null && tempting != used ? tempting : relays.second(used);
    int turn = second == null ? rounds : rounds / ROUNDS_PER_SURVEY;
    RelayLink other =
        second == null || (tempting == null && rounds % ROUNDS_PER_SURVEY == 0)
            ? others.get(turn % others.size())
            : second;
    rounds++;
    own.thenAcceptBoth(
        relays.ask(other.place),
        (ownLoad, otherLoad) -> {
          if (otherLoad.upToDate()) {
            weigh(used, other);
          }
        });
  }

  private void weigh(RelayLink used, RelayLink other) {
    int nearer = Integer.signum(used.distance.compareTo(other.distance));
    long nearnessNs = nearer * NEARNESS_NS;
    long shorterNs = used.roundTripNs() - other.roundTripNs();
    if (areApart(used, other)) {
      // Only a real gain brings such a peer back, or it would keep returning to a full zone.
      nearnessNs += shorterNs - (nearer == 0 && shorterNs < 0 ? NEARNESS_NS : 0);
    }
    // The other's queue counts twice, since it grows as peers come. That stops them swinging.
    long gainNs = costNs(used) - costNs(other) + nearnessNs - (nearer > 0 ? 0 : other.queuedNs());
    if (gainNs <= MARGIN_NS || relays.hasLeft(other)) {
      return;
    }
    better = other;
    if (host.random().nextDouble()
        < Math.clamp(MOST_CHANCE * gainNs / LARGE_GAIN_NS, LEAST_CHANCE, MOST_CHANCE)) {
      relays.prefer(
          used, other, used.isCold() ? "it is loading" : "that one is nearer or has more room");
    }
  }

  /**
   * Tells whether one is twice as far away as the other, and so most likely in another zone. A
   * smaller difference would draw every peer to whichever machine is a little quicker.
   */
  private static boolean areApart(RelayLink one, RelayLink other) {
    long shortestNs = Math.min(one.roundTripNs(), other.roundTripNs());
    return Math.abs(one.roundTripNs() - other.roundTripNs()) > Math.max(MARGIN_NS, shortestNs);
  }

  private static long costNs(RelayLink link) {
    return link.queuedNs() + (link.isCold() ? COLD_NS : 0);
  }
}
