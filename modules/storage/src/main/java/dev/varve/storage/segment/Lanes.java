package dev.varve.storage.segment;

import dev.varve.storage.SegmentReader.Priority;
import dev.varve.storage.segment.Keepers.Keeper;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Decides when a range goes to a keeper. Guarded by the lock of its {@link Fetcher}.
 *
 * <p>Only a few messages of each kind are on their way to a keeper at once, and other ranges wait.
 * Without that, a backlog of replies that outlasts the call timeout is all thrown away and asked
 * for again. A range that has waited a moment joins the lanes of the other owners too, and goes
 * once, by the first with room. So a slow keeper gets the share that it can serve.
 *
 * <p>Waits are counted in ticks and not by the clock, so a pause of this process expires nothing.
 */
final class Lanes {
  static final Duration TICK = Duration.ofMillis(10);

  /** Replies share a connection, so bulk reads keep to this many while small ones are about. */
  private static final int BULK_MESSAGES_BESIDE_SMALL = 2;

  private static final long SMALL_READS_LINGER_NS = Duration.ofSeconds(1).toNanos();

  private static final int BULK_TICKS = 20;
  private static final int JAMMED_TICKS = 100;
  private static final int BULK_PATIENCE_FACTOR = 10;

  /** The classes of read. Each has lanes and a bound of its own. */
  enum Kind {
    /** A short read that fits one message. */
    SMALL(Priority.SHORT, 16, 8 << 20),
    LARGE(Priority.SHORT, 4, 32 << 20),
    SCAN(Priority.SCAN, 16, 8 << 20);

    final Priority priority;
    final int messagesInFlight;

    /** The memory of unfinished fetches at which further reads are refused. */
    final long maxPendingBytes;

    Kind(Priority priority, int messagesInFlight, long maxPendingBytes) {
      this.messagesInFlight = messagesInFlight;
      this.priority = priority;
      this.maxPendingBytes = maxPendingBytes;
    }

    static Kind of(Priority priority, int ranges) {
      return priority == Priority.SCAN
          ? SCAN
          : ranges <= SegmentProtocol.MAX_RANGES ? SMALL : LARGE;
    }
  }

  record Route(Keeper keeper, Kind kind, boolean confirm) {}

  /** One range that is to be put to one keeper. */
  static final class Ask {
    final Fetch fetch;
    final SegmentProtocol.Range range;
    final Route route;
    private final int generation;
    private long event;
    private long sinceTick;
    private boolean shared;
    private boolean taken;

    Ask(Fetch fetch, Route route) {
      this.fetch = fetch;
      this.route = route;
      this.range = fetch.rest;
      this.generation = fetch.generation;
    }

    /** Tells whether an answer would still be of use. */
    boolean current() {
      return fetch.generation == generation;
    }

    private boolean waits() {
      return current() && !taken;
    }
  }

  private static final class Lane {
    final Deque<Ask> waiting = new ArrayDeque<>();
    int inFlight;
  }

  private final Roster roster;
  private final long patienceTicks;
  private final Map<Route, Lane> lanes = new HashMap<>();
  private final Map<Keeper, Long> smallReadNs = new HashMap<>();
  private final Set<Route> changed = new LinkedHashSet<>();
  private final List<Ask> added = new ArrayList<>();
  private final List<Ask> waitingSmall = new ArrayList<>();
  private final List<Ask> waitingBulk = new ArrayList<>();
  private long events;
  private long ticks;

  Lanes(Roster roster, SegmentClientConfig config) {
    this.roster = roster;
    this.patienceTicks = config.readPatience().dividedBy(TICK);
  }

  void add(Ask ask) {
    ask.event = events;
    ask.sinceTick = ticks;
    added.add(ask);
    enqueue(ask.route, ask);
  }

  void landed(Route route) {
    lane(route).inFlight--;
    changed.add(route);
  }

  boolean hasRoom(Route route, long nowNs) {
    Long lastNs = route.kind == Kind.SMALL ? null : smallReadNs.get(route.keeper);
    boolean yields = lastNs != null && nowNs - lastNs < SMALL_READS_LINGER_NS;
    return lane(route).inFlight
        < (yields ? BULK_MESSAGES_BESIDE_SMALL : route.kind.messagesInFlight);
  }

  /** Tells whether a small read has waited so long here that one more would be of use to nobody. */
  boolean isJammed(Route route) {
    Deque<Ask> waiting = lane(route).waiting;
    while (!waiting.isEmpty() && !waiting.element().waits()) {
      waiting.remove();
    }
    return route.kind == Kind.SMALL
        && !waiting.isEmpty()
        && ticks - waiting.element().sinceTick > JAMMED_TICKS;
  }

  boolean hasWaiting() {
    return !waitingSmall.isEmpty() || !waitingBulk.isEmpty();
  }

  /** Ends an event, and hands over the messages that may go now. */
  void dispatch(long nowNs, BiConsumer<Route, List<Ask>> departures) {
    for (Route route : changed) {
      Lane lane = lane(route);
      while (!lane.waiting.isEmpty() && hasRoom(route, nowNs)) {
        List<Ask> asks = take(route, lane.waiting);
        if (!asks.isEmpty()) {
          lane.inFlight++;
          if (route.kind == Kind.SMALL) {
            smallReadNs.put(route.keeper, nowNs);
          }
          departures.accept(route, asks);
        }
      }
    }
    for (Ask ask : added) {
      if (ask.waits()) {
        (ask.route.kind == Kind.SMALL ? waitingSmall : waitingBulk).add(ask);
      }
    }
    changed.clear();
    added.clear();
    events++;
  }

  /**
   * Is called once a {@link #TICK} while anything waits, and hands over what has waited too long.
   */
  void tick(Consumer<Ask> expired) {
    ticks++;
    review(waitingSmall, patienceTicks, expired);
    if (ticks % BULK_TICKS == 0) {
      review(waitingBulk, BULK_PATIENCE_FACTOR * patienceTicks, expired);
    }
    if (ticks % BULK_TICKS == 0 || !hasWaiting()) {
      lanes.values().forEach(lane -> lane.waiting.removeIf(ask -> !ask.waits()));
    }
  }

  private void review(List<Ask> waiting, long limitTicks, Consumer<Ask> expired) {
    for (Ask ask : waiting) {
      if (ask.waits() && ticks - ask.sinceTick > limitTicks) {
        expired.accept(ask);
      } else if (ask.waits() && !ask.shared) {
        ask.shared = true;
        for (Keeper other : ask.fetch.unaskedOwners()) {
          if (!roster.health(other).down()) {
            enqueue(new Route(other, ask.route.kind, ask.route.confirm), ask);
          }
        }
      }
    }
    waiting.removeIf(ask -> !ask.waits());
  }

  /** The ranges of one event stay in one message, and those of others stay out of it. */
  private static List<Ask> take(Route route, Deque<Ask> waiting) {
    List<Ask> asks = new ArrayList<>();
    while (!waiting.isEmpty()
        && asks.size() < SegmentProtocol.MAX_RANGES
        && (asks.isEmpty() || waiting.element().event == asks.getLast().event)) {
      Ask next = waiting.remove();
      if (next.waits() && next.fetch.redirect(next.route.keeper, route.keeper)) {
        next.taken = true;
        asks.add(next);
      }
    }
    return asks;
  }

  private void enqueue(Route route, Ask ask) {
    lane(route).waiting.add(ask);
    changed.add(route);
  }

  private Lane lane(Route route) {
    return lanes.computeIfAbsent(route, unused -> new Lane());
  }
}
