package dev.varve.peer.relayed;

import dev.varve.feed.RelayProtocol;
import dev.varve.feed.RelayProtocol.Read;
import dev.varve.feed.RelayProtocol.Status;
import dev.varve.feed.Upstream;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Outlined;
import dev.varve.runtime.Rpc;
import java.time.Duration;
import java.util.Arrays;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntFunction;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the relay that a peer reads through, and makes its calls. Thread-safe.
 *
 * <p>The relays stand in an order of preference: those on this machine, and then the others in an
 * order that differs for each peer. The <em>current</em> place in that order moves in two ways:
 *
 * <ul>
 *   <li>Forward, when its relay misses a poll, falls behind the log, or fails a read that the next
 *       source then answers. Past the last relay, the peer reads storage itself.
 *   <li>Back, when an earlier relay answers a probe and is warm and up to date. Probes are made at
 *       random moments, so a relay gets its peers back one by one.
 * </ul>
 *
 * <p>A slow read moves nothing and is not sent again. A refused one is sent again to the same
 * relay, after a growing pause.
 */
final class Relays {
  private static final Logger LOG = LoggerFactory.getLogger(Relays.class);

  /** Longer than a relay waits for storage, so that its own account of a failure comes first. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(10);

  private static final Duration FIRST_BACKOFF = Duration.ofMillis(4);
  private static final Duration LAST_BACKOFF = Duration.ofSeconds(2);
  private static final Duration PROBE_PACE = Duration.ofSeconds(1);

  /**
   * A probe cannot tell whether a relay reaches storage. So one that kept a read waiting and then
   * failed it rests so many times as long as that wait.
   */
  private static final int REST_PER_WAIT = 4;

  /**
   * If two relays fail a read, the fault is most likely in storage, and a third would only add
   * load.
   */
  private static final int TRIED_PER_READ = 2;

  private static final Set<ErrorCode> ANOTHER_MAY_ANSWER =
      EnumSet.of(
          ErrorCode.UNAVAILABLE,
          ErrorCode.UNKNOWN_OUTCOME,
          ErrorCode.NOT_READY,
          ErrorCode.INTERNAL,
          ErrorCode.UNAUTHORIZED);

  private final Host host;
  private final List<Address> order;
  private final long[] nextProbeNs;
  private final LongAdder calls;
  private final LongAdder refusals;
  private volatile int current;

  Relays(Host host, Cluster cluster) {
    this.host = host;
    order = Upstream.relays(host, cluster);
    nextProbeNs = new long[order.size()];
    Arrays.fill(nextProbeNs, host.nowNs());
    calls = host.metrics().counter("peer_relay_calls", "Calls that reads made to relays");
    refusals =
        host.metrics().counter("peer_relay_refusals", "Of those, the ones refused as overload");
    host.metrics()
        .gauge(
            "peer_relays_passed",
            "How many relays that this peer would prefer it is not using",
            () -> current);
  }

  /** Returns the current place, which is {@link #size} if no relay is in use. */
  int current() {
    return current;
  }

  int size() {
    return order.size();
  }

  Address at(int place) {
    return order.get(place);
  }

  /**
   * Makes a read, on this thread.
   *
   * @param relayed makes it through the relay at a place, by {@link #call}
   * @param direct makes it without a relay
   */
  <R> R read(IntFunction<R> relayed, Supplier<R> direct) {
    return Outlined.call(() -> readFromFirstThatAnswers(relayed, direct));
  }

  private <R> R readFromFirstThatAnswers(IntFunction<R> relayed, Supplier<R> direct) {
    int first = current;
    int end = Math.min(order.size(), first + TRIED_PER_READ);
    String why = "";
    long startNs = host.nowNs();
    long waitedNs = 0;
    for (int place = first; ; place++) {
      try {
        R answer = place < end ? relayed.apply(place) : direct.get();
        for (int failed = first; failed < place; failed++) {
          leave(failed, PROBE_PACE.plusNanos(REST_PER_WAIT * waitedNs), why);
        }
        return answer;
      } catch (VarveException e) {
        if (place >= end || !ANOTHER_MAY_ANSWER.contains(e.code())) {
          throw e;
        }
        why = String.valueOf(e.getMessage());
        waitedNs = host.nowNs() - startNs;
      }
    }
  }

  /** Calls the relay at a place, and gives up early if that relay is left meanwhile. */
  <Q, R> R call(int place, Rpc<Q, R> rpc, Q request) {
    for (Duration backoff = FIRST_BACKOFF; ; backoff = backoff.multipliedBy(2)) {
      try {
        calls.increment();
        return host.exchange(at(place), rpc, request, READ_TIMEOUT, () -> current <= place);
      } catch (VarveException e) {
        if (e.code() != ErrorCode.OVERLOADED || backoff.compareTo(LAST_BACKOFF) > 0) {
          throw e;
        }
        refusals.increment();
        host.await(host.delay(jittered(backoff)));
      }
    }
  }

  /** Moves past the relay at a place, if it is the current one. */
  void leave(int place, String why) {
    leave(place, PROBE_PACE, why);
  }

  /**
   * Probes the first earlier relay that is due. Does not block.
   *
   * @param poll a request for the news that the relay answers at once
   * @param held a relay that is behind this position is not returned to
   */
  synchronized void probe(Read poll, Position held) {
    for (int place = 0; place < current; place++) {
      if (host.nowNs() - nextProbeNs[place] >= 0) {
        nextProbeNs[place] = host.nowNs() + jittered(PROBE_PACE).toNanos();
        int probed = place;
        host.network()
            .call(at(place), RelayProtocol.READ, poll, PROBE_PACE)
            .thenAccept(reply -> consider(probed, reply.news().status(), held));
        return;
      }
    }
  }

  private synchronized void consider(int place, Status status, Position held) {
    // Even a cold relay is better than none, since its peers share what it fetches.
    if (place < current
        && !held.isAfter(status.position())
        && (status.warm() || current == order.size())) {
      LOG.info("Reading through {} again", at(place).node());
      current = place;
    }
  }

  private synchronized void leave(int place, Duration rest, String why) {
    if (current == place) {
      current = place + 1;
      nextProbeNs[place] = host.nowNs() + jittered(rest).toNanos();
      LOG.info(
          "Leaving {} for {}: {}",
          at(place).node(),
          current < order.size() ? at(current).node() : "storage",
          why);
    }
  }

  /** Returns from once to twice a duration. */
  private Duration jittered(Duration least) {
    return least.plusNanos(host.random().nextLong(least.toNanos()));
  }
}
