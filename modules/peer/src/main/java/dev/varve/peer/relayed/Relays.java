package dev.varve.peer.relayed;

import dev.varve.feed.RelayLoad;
import dev.varve.feed.RelayProtocol;
import dev.varve.feed.RelayProtocol.Heard;
import dev.varve.feed.RelayProtocol.Read;
import dev.varve.feed.RelayProtocol.Reply;
import dev.varve.feed.RelayProtocol.Wait;
import dev.varve.feed.Timed;
import dev.varve.model.Position;
import dev.varve.peer.relayed.RelayLink.Distance;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Outlined;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.Backoff;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Chooses the relay that a peer reads through. Thread-safe.
 *
 * <p>The relays stand in an order of preference: the nearest first, and otherwise at random, until
 * the {@link LoadBalancer} puts another in front. The peer moves along that order in two ways:
 *
 * <ul>
 *   <li>Away, when its relay has stopped, has fallen behind the log, or keeps failing reads that
 *       another answers. It reads storage itself only if no relay answers and keeps up.
 *   <li>Back, when an earlier relay answers a probe and is warm and up to date. Probes are made at
 *       random moments, so a relay gets its peers back one by one.
 * </ul>
 */
final class Relays {
  private static final Logger LOG = LoggerFactory.getLogger(Relays.class);

  /**
   * Probes slow down from the one pace to the other while a relay is away. One that was restarted
   * then gets its peers over several seconds, in which it compiles its code.
   */
  private static final Duration PROBE_PACE = Duration.ofSeconds(1);

  private static final Duration SLOWEST_PROBE_PACE = Duration.ofSeconds(5);
  private static final int ABSENCE_PER_PACE = 4;

  /** A probe cannot tell whether a relay reaches storage, so one that has failed reads rests. */
  private static final Duration REST = Duration.ofSeconds(3);

  /** How long the other relays get to answer, before the peer turns to storage. */
  private static final Duration ROLL_CALL = Duration.ofMillis(500);

  private static final Read EMPTY_READ =
      new Read(
          new Heard(0, 0, new BitSet()).withoutNews(),
          new Wait(Position.start(false), 0, false),
          List.of(),
          null);

  private final Host host;
  private final List<RelayLink> links = new ArrayList<>();
  private final Supplier<Position> goal;
  private final PauseDetector pauses;
  private final Watchdog watchdog;
  private final LoadBalancer balancer;
  private final HedgedRead.Shared reads;
  private final long[] nextProbeNs;
  private volatile List<RelayLink> order;
  private volatile int current;
  private volatile CompletableFuture<Unit> returned = Unit.done();
  private long movedNs;

  /** The place that was last left for its silence alone, or -1. */
  private int suspect = -1;

  /** Takes the source of the position that an up-to-date relay has reached. */
  Relays(Host host, Cluster cluster, Supplier<Position> goal) {
    this.host = host;
    this.goal = goal;
    pauses = new PauseDetector(host);
    for (Cluster.Node relay : cluster.nodes(Role.RELAY)) {
      links.add(
          new RelayLink(
              host, pauses, links.size(), relay.address(), distance(host, cluster, relay)));
    }
    List<RelayLink> preferred = new ArrayList<>(links);
    Collections.shuffle(preferred, host.random());
    preferred.sort(Comparator.comparing(link -> link.distance));
    order = preferred;
    current = preferred.getFirst().place;
    watchdog = new Watchdog(host, this);
    balancer = new LoadBalancer(host, this);
    reads = new HedgedRead.Shared(host, this);
    movedNs = host.nowNs();
    nextProbeNs = new long[size()];
    Arrays.fill(nextProbeNs, movedNs);
    host.metrics()
        .gauge(
            "peer_relays_passed",
            "How many relays that this peer would prefer it is not using",
            this::passed);
  }

  private static Distance distance(Host host, Cluster cluster, Cluster.Node relay) {
    if (host.network().isLocal(relay.address())) {
      return Distance.MACHINE;
    }
    return relay.zone().equals(cluster.zoneOf(host.name())) ? Distance.ZONE : Distance.ELSEWHERE;
  }

  /** Returns the current relay's place, which is {@link #size} if no relay is in use. */
  int current() {
    return current;
  }

  int size() {
    return links.size();
  }

  Address at(int place) {
    return links.get(place).address;
  }

  PauseDetector pauses() {
    return pauses;
  }

  Watchdog watchdog() {
    return watchdog;
  }

  List<RelayLink> inOrder() {
    return order;
  }

  @Nullable RelayLink inUse() {
    int place = current;
    return place < size() ? links.get(place) : null;
  }

  /** Completes once a relay is in use. */
  CompletableFuture<Unit> whenInUse() {
    return returned;
  }

  /** Returns the first other relay that answers, and a warm one if there is any. */
  @Nullable RelayLink second(RelayLink first) {
    return second(first, List.of());
  }

  /** As {@link #second(RelayLink)}, passing over some more. */
  @Nullable RelayLink second(RelayLink first, List<RelayLink> tried) {
    RelayLink cold = null;
    for (RelayLink link : order) {
      if (link != first && link.answers() && !tried.contains(link)) {
        if (!link.isCold()) {
          return link;
        }
        cold = cold == null ? link : cold;
      }
    }
    return cold;
  }

  /**
   * Makes a read, on this thread.
   *
   * @param relayed makes it through the relays
   * @param direct makes it without them. It may run on another thread, and outlast this call
   */
  <R> R read(Function<Via, R> relayed, Supplier<R> direct) {
    return Outlined.call(() -> new HedgedRead<>(reads, direct).make(relayed));
  }

  /** Waits for another read's fetch, and turns to storage when its own would. */
  <R> R join(CompletableFuture<R> other, Supplier<R> direct) {
    return new HedgedRead<>(reads, direct).join(other);
  }

  /** Makes a call that only saves work, or returns null while there is time to do without it. */
  <Q, R> @Nullable R offer(Rpc<Timed<Q>, R> rpc, Q request) {
    return Outlined.<@Nullable R>call(() -> new HedgedRead<R>(reads, null).offer(rpc, request));
  }

  /** A read's way to the relays. Any of them may answer. */
  interface Via {
    <Q, R> R call(Timed.Priority priority, Rpc<Timed<Q>, R> rpc, Q request);

    default <Q, R> R call(Rpc<Timed<Q>, R> rpc, Q request) {
      return call(Timed.Priority.LIST, rpc, request);
    }
  }

  /** Asks the relay at a place for the news, once. */
  Reply poll(int place, Read poll, Duration limit) {
    Reply reply;
    watchdog.beginPoll();
    try {
      reply = host.exchange(at(place), RelayProtocol.READ, poll, limit, () -> current == place);
    } finally {
      watchdog.endPoll();
    }
    heard(links.get(place));
    return reply;
  }

  void heard(RelayLink link) {
    link.heard();
    if (link.place == current) {
      watchdog.heard(true);
    }
  }

  /** Tells whether the peer has moved past a relay. */
  boolean hasLeft(RelayLink link) {
    return link.place != current && rank(link.place) < passed();
  }

  /** Asks a relay for its load, and whether it has reached this peer's position. */
  CompletableFuture<RelayLoad> ask(int place) {
    return links.get(place).ask(goal.get());
  }

  /**
   * Asks all the other relays, and completes with the place of the best one, or else with {@link
   * #size}. Even a cold relay is better than none, since its peers share what it fetches.
   *
   * @param evenBehind whether one that has yet to reach this peer's position will do
   */
  CompletableFuture<Integer> successor(int place, boolean evenBehind) {
    List<RelayLink> others = order.stream().filter(link -> link.place != place).toList();
    List<CompletableFuture<RelayLoad>> loads = others.stream().map(to -> ask(to.place)).toList();
    CompletableFuture<Integer> found = new CompletableFuture<>();
    Runnable decide = () -> found.complete(best(others, loads, evenBehind));
    long askedNs = host.nowNs();
    for (CompletableFuture<RelayLoad> load : loads) {
      // The rest get as long again as the first that will do.
      load.thenAccept(answer -> {
        if (answer.upToDate()) {
          host.schedule(Duration.ofNanos(2 * (host.nowNs() - askedNs)), decide);
        }
      });
    }
    CompletableFuture.allOf(loads.toArray(CompletableFuture<?>[]::new))
        .whenComplete((all, failure) -> decide.run());
    host.schedule(
        ROLL_CALL.plus(watchdog.patience().dividedBy(4)).plusNanos(pauses.ownDelayNs()), decide);
    return found;
  }

  private int best(
      List<RelayLink> others, List<CompletableFuture<RelayLoad>> loads, boolean evenBehind) {
    int best = size();
    int fewestFlaws = Integer.MAX_VALUE;
    for (int i = 0; i < others.size(); i++) {
      if (loads.get(i).state() == Future.State.SUCCESS) {
        RelayLoad load = loads.get(i).resultNow();
        int flaws =
            (load.upToDate() ? 0 : 4) + (load.warm() ? 0 : 2) + (others.get(i).isBusy() ? 1 : 0);
        if (flaws < fewestFlaws && (load.upToDate() || evenBehind)) {
          fewestFlaws = flaws;
          best = others.get(i).place;
        }
      }
    }
    return best;
  }

  /** Leaves the relay at a place for its {@link #successor}, if it is the current one. Blocks. */
  void leave(int place, String why) {
    if (current == place) {
      CompletableFuture<Integer> next = successor(place, true);
      host.awaitAtMost(Backoff.READ_TIMEOUT, next);
      if (next.isDone()) {
        move(place, host.await(next), why);
      }
    }
  }

  /** Leaves a relay that has failed a read for the one that answered it, if that one is fit. */
  void replace(
      RelayLink failing, RelayLink answering, CompletableFuture<RelayLoad> itsLoad, String how) {
    itsLoad.thenAccept(load -> {
      if (load.upToDate() && load.warm()) {
        move(
            failing.place,
            answering.place,
            REST,
            "it failed a read that another answered: " + how,
            () -> {});
      }
    });
  }

  /** Moves from a silent relay to one that answers, until the first is {@link #excuse excused}. */
  void turn(int from, int to, String why) {
    move(from, to, Duration.ZERO, why, () -> suspect = from);
  }

  /** Takes note that a suspected relay has answered. */
  void excuse(int place) {
    if (place == current) {
      watchdog.heard(false);
    } else if (clearSuspicion(place)) {
      returnTo(place);
    }
  }

  private synchronized boolean clearSuspicion(int place) {
    boolean suspected = place == suspect;
    suspect = suspected ? -1 : suspect;
    return suspected;
  }

  /** Puts another relay before the current one, which works, and moves there. */
  void prefer(RelayLink from, RelayLink to, String why) {
    Runnable reorder =
        () -> {
          List<RelayLink> preferred = new ArrayList<>(order);
          preferred.remove(to);
          preferred.add(preferred.indexOf(from), to);
          order = preferred;
        };
    move(from.place, to.place, Duration.ZERO, why, reorder);
  }

  /** Keeps in touch with the relays, and probes an earlier one if that is due. For one thread. */
  void probe() {
    balancer.step(reads.calls.sum());
    long nowNs = host.nowNs();
    RelayLink link = dueForProbe(nowNs);
    if (link != null) {
      ask(link.place).thenAccept(load -> returnIfFit(link, load, host.nowNs() - nowNs));
    }
  }

  private synchronized @Nullable RelayLink dueForProbe(long nowNs) {
    for (RelayLink link : order.subList(0, passed())) {
      if (nowNs - nextProbeNs[link.place] >= 0) {
        long absenceNs = current == size() ? 0 : nowNs - movedNs;
        long paceNs =
            Math.clamp(
                absenceNs / ABSENCE_PER_PACE, PROBE_PACE.toNanos(), SLOWEST_PROBE_PACE.toNanos());
        nextProbeNs[link.place] = nowNs + jitteredNs(current == size() ? paceNs / 4 : paceNs);
        return link;
      }
    }
    return null;
  }

  private void returnIfFit(RelayLink link, RelayLoad load, long waitedNs) {
    // A late answer, as after a pause, says only that the relay had what was new then.
    boolean fit = load.warm() && waitedNs < 2 * watchdog.patience().toNanos();
    if (load.upToDate() && current == size()) {
      // Storage works, so it is left only for a relay that takes reads as well as probes.
      Duration limit = watchdog.grace();
      host.network()
          .call(
              link.address, Timed.READ, link.stamp(Timed.Priority.CLAIM, EMPTY_READ, limit), limit)
          .thenRun(() -> returnTo(link.place));
    } else if (load.upToDate() && fit) {
      returnTo(link.place);
    }
  }

  private void returnTo(int place) {
    CompletableFuture<Unit> back;
    synchronized (this) {
      if (rank(place) >= passed()) {
        return;
      }
      settleOn(place);
      back = returned;
    }
    back.complete(Unit.UNIT);
    LOG.info("Reading through {} again", at(place).node());
  }

  void move(int from, int to, String why) {
    move(from, to, Duration.ZERO, why, () -> {});
  }

  /** On Java 21, an application's logger could deadlock with readers that wait for this monitor. */
  private void move(int from, int to, Duration rest, String why, Runnable inTheSameStep) {
    synchronized (this) {
      if (current != from) {
        return;
      }
      if (to == size()) {
        Arrays.fill(nextProbeNs, host.nowNs());
        returned = new CompletableFuture<>();
      }
      nextProbeNs[from] = host.nowNs() + jitteredNs(PROBE_PACE.plus(rest).toNanos());
      settleOn(to);
      inTheSameStep.run();
    }
    LOG.info(
        "Leaving {} for {}: {}", at(from).node(), to < size() ? at(to).node() : "storage", why);
  }

  private void settleOn(int place) {
    watchdog.heard(false);
    current = place;
    suspect = -1;
    movedNs = host.nowNs();
  }

  private synchronized int passed() {
    return rank(current);
  }

  private int rank(int place) {
    return place < size() ? order.indexOf(links.get(place)) : size();
  }

  /** Returns from once to twice a duration. */
  private long jitteredNs(long leastNs) {
    return leastNs + host.random().nextLong(leastNs);
  }
}
