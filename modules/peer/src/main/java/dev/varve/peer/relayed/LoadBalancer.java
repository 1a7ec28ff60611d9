package dev.varve.peer.relayed;

import dev.varve.model.Position;
import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Finds a relay that would answer sooner. Each round asks the one in use and one other for their
 * load. Mostly that is the second choice, whose connection thus stays open for hedges. All peers
 * see the same loads, so each moves only by chance, and few move at once. For one thread.
 */
final class LoadBalancer {
  private static final long PACE_NS = Duration.ofMillis(700).toNanos();

  /** One round in so many looks at the relays in turn. */
  private static final int ROUNDS_PER_SURVEY = 3;

  /** A smaller gain is not worth a move. */
  private static final long MARGIN_NS = Duration.ofNanos(500_000).toNanos();

  /** What it is worth to stay on the peer's machine, or in its zone. */
  private static final long NEARNESS_NS = Duration.ofMillis(5).toNanos();

  /** The chance of a move grows with its gain, and is greatest from this on. */
  private static final double LARGE_GAIN_NS = (double) Duration.ofMillis(10).toNanos();

  private static final double LEAST_CHANCE = 0.05;
  private static final double MOST_CHANCE = 0.25;

  private final Host host;
  private final Supplier<Position> goal;
  private long askedNs;
  private long dueNs;
  private int rounds;

  /** The other relay of this round, until it has been weighed. */
  private @Nullable RelayLink rival;

  /** The relay that last proved better, which is looked at again. */
  private @Nullable RelayLink tempting;

  LoadBalancer(Host host, Supplier<Position> goal) {
    this.host = host;
    this.goal = goal;
  }

  /** Returns one of the relays that come later in the order, if the peer is to move there. */
  @Nullable RelayLink step(long clockNs, RelayLink used, List<RelayLink> later) {
    RelayLink other = rival;
    if (clockNs >= dueNs) {
      askedNs = clockNs;
      dueNs = clockNs + PACE_NS + host.random().nextLong(PACE_NS);
      used.ask(goal.get());
      rival = later.isEmpty() ? null : pick(later);
      if (rival != null) {
        rival.ask(goal.get());
      }
    } else if (other != null && other.isKnownSince(askedNs) && used.isKnownSince(askedNs)) {
      rival = null;
      long gainNs = gainNs(used, other);
      if (gainNs > MARGIN_NS && other.state() == used.state() && later.contains(other)) {
        tempting = other;
        double chance = Math.clamp(MOST_CHANCE * gainNs / LARGE_GAIN_NS, LEAST_CHANCE, MOST_CHANCE);
        return host.random().nextDouble() < chance ? other : null;
      }
    }
    return null;
  }

  private RelayLink pick(List<RelayLink> later) {
    RelayLink again = tempting;
    tempting = null;
    if (again != null && later.contains(again)) {
      return again;
    }
    RelayLink second = later.getFirst();
    for (RelayLink link : later) {
      second = link.state().compareTo(second.state()) < 0 ? link : second;
    }
    rounds++;
    return rounds % ROUNDS_PER_SURVEY == 0
        ? later.get(rounds / ROUNDS_PER_SURVEY % later.size())
        : second;
  }

  private static long gainNs(RelayLink used, RelayLink other) {
    int nearer = Integer.signum(used.distance - other.distance);
    long nearnessNs = nearer * NEARNESS_NS;
    long shorterNs = used.roundTripNs() - other.roundTripNs();
    // One that is twice as far away is most likely in another zone. A smaller difference would
    // draw every peer to whichever machine is a little quicker.
    if (Math.abs(shorterNs)
        > Math.max(MARGIN_NS, Math.min(used.roundTripNs(), other.roundTripNs()))) {
      // Only a real gain brings such a peer back, or it would keep returning to a full zone.
      nearnessNs += shorterNs - (nearer == 0 && shorterNs < 0 ? NEARNESS_NS : 0);
    }
    // The other's queue counts twice, since it grows as peers come. That stops them swinging.
    return used.queuedNs() - (nearer > 0 ? 1 : 2) * other.queuedNs() + nearnessNs;
  }
}
