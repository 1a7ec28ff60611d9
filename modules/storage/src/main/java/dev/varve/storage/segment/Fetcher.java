package dev.varve.storage.segment;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Timer;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader.Priority;
import dev.varve.storage.segment.Fetch.Denial;
import dev.varve.storage.segment.Keepers.Keeper;
import dev.varve.storage.segment.SegmentProtocol.Answer;
import dev.varve.storage.segment.SegmentProtocol.Answers;
import dev.varve.storage.segment.SegmentProtocol.Outcome;
import dev.varve.storage.segment.SegmentProtocol.Range;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongConsumer;

/**
 * The client's read path: turns ranges into {@link Fetch}es, and those into one message a keeper.
 *
 * <p>Every event (a read, a reply, a timer) is one {@link Step}, which changes state under this
 * object's lock. Checksums are checked before it, and sends and completions come after it.
 *
 * <p>Only a few messages are on their way to a keeper at once, and the rest wait in a {@link Lane}.
 * Without that, a backlog of replies that outlasts the call timeout is all thrown away and asked
 * for again, and a peer that falls behind once never recovers.
 */
final class Fetcher {
  private static final Duration SHUN_LACKING = Duration.ofSeconds(2);
  private static final Duration SHUN_OVERLOADED = Duration.ofMillis(100);
  private static final Duration MAX_BACKOFF = Duration.ofMillis(500);
  private static final int MESSAGES_IN_FLIGHT = 16;

  private record Route(Keeper keeper, Priority priority, boolean confirm) {}

  private record Ask(Fetch fetch, int generation, Range range) {
    boolean current() {
      return fetch.generation == generation;
    }
  }

  private record Checked(Outcome outcome, boolean hot, List<Block> blocks, int bytes) {}

  private final Host host;
  private final UUID database;
  private final Roster roster;
  private final SegmentClientConfig config;
  private final Hedging hedging;
  private final Spreading spreading = new Spreading();
  private final Map<Fetch.Key, Fetch> fetches = new HashMap<>();
  private final Map<Route, Lane> lanes = new HashMap<>();
  private final LongAdder rangeCount;
  private final LongAdder joinedCount;
  private final LongAdder messageCount;
  private final LongAdder byteCount;
  private final LongAdder hedgeCount;
  private final LongAdder denialCount;
  private final LongConsumer waits;

  Fetcher(Host host, UUID database, Roster roster, SegmentClientConfig config) {
    this.host = host;
    this.database = database;
    this.roster = roster;
    this.config = config;
    this.hedging = new Hedging(config);
    Metrics metrics = host.metrics();
    rangeCount = metrics.counter("segment_client_ranges", "Ranges of blocks asked for");
    joinedCount = metrics.counter("segment_client_joined", "Ranges that joined a fetch in flight");
    messageCount = metrics.counter("segment_client_requests", "Read messages sent to keepers");
    byteCount = metrics.counter("segment_client_read_bytes", "Bytes of blocks received");
    hedgeCount = metrics.counter("segment_client_hedges", "Late messages sent to another keeper");
    denialCount = metrics.counter("segment_client_denials", "Ranges that a keeper did not serve");
    waits = metrics.timer("segment_client_wait", "Wait for the reply to a short read message");
  }

  /** Returns a future for each range. They may be shared, so callers must not complete them. */
  List<CompletableFuture<BlockRequest.Reply>> fetch(List<Range> ranges, Priority priority) {
    rangeCount.add(ranges.size());
    List<CompletableFuture<BlockRequest.Reply>> results = new ArrayList<>(ranges.size());
    step(step -> {
      Keepers keepers = roster.keepers();
      Map<Long, List<Keeper>> owners = new HashMap<>();
      Set<Long> staying = new HashSet<>();
      List<Fetch> started = new ArrayList<>();
      for (Range range : ranges) {
        Fetch.Key key = new Fetch.Key(range, priority);
        Fetch fetch = fetches.get(key);
        if (fetch == null) {
          long shard = range.segment().shard();
          fetch = new Fetch(key, keepers, owners.computeIfAbsent(shard, keepers::owners), step.now);
          fetches.put(key, fetch);
          started.add(fetch);
          if (!spreading.spreads(range.segment(), step.now)) {
            staying.add(shard);
          }
        } else {
          joinedCount.increment();
        }
        results.add(fetch.result);
      }
      // A shard's ranges spread together or not at all, so they stay in one message.
      int rotation = host.random().nextInt(keepers.copies());
      for (Fetch fetch : started) {
        fetch.rotation = staying.contains(fetch.rest.segment().shard()) ? 0 : rotation;
        step.pursue(fetch);
      }
    });
    return results;
  }

  private void step(Consumer<Step> change) {
    Step step = new Step();
    synchronized (this) {
      change.accept(step);
      step.outbox.forEach((route, asks) -> lanes.computeIfAbsent(route, Lane::new).add(asks, step));
    }
    step.starting.forEach(Message::startClock);
    step.departing.forEach(Message::send);
    step.passedOver.forEach(roster::probe);
    step.afterwards.forEach(Runnable::run);
  }

  /** What one event leads to. */
  private final class Step {
    final long now = host.nowNs();
    final Map<Route, List<Ask>> outbox = new LinkedHashMap<>();
    final List<Message> starting = new ArrayList<>();
    final List<Message> departing = new ArrayList<>();
    final Set<Keeper> passedOver = new LinkedHashSet<>();
    final List<Runnable> afterwards = new ArrayList<>();
    private final List<Fetch> paused = new ArrayList<>();

    /** Asks one more keeper, if this round has one left. */
    boolean ask(Fetch fetch) {
      fetch.follow(roster.keepers());
      Keeper keeper = fetch.next(roster, passedOver);
      if (keeper != null) {
        outbox
            .computeIfAbsent(
                new Route(keeper, fetch.key.priority(), fetch.confirming), _ -> new ArrayList<>())
            .add(new Ask(fetch, fetch.generation, fetch.rest));
      }
      return keeper != null;
    }

    /** Asks one more keeper, or gives up, or pauses before the next round. */
    void pursue(Fetch fetch) {
      fetch.follow(roster.keepers());
      if (fetch.deniedByAll()) {
        if (fetch.confirming) {
          fail(fetch, fetch.loss());
          return;
        }
        fetch.startConfirming();
      }
      if (fetch.round > 0 && now - fetch.progressNs > config.readPatience().toNanos()) {
        String message = "cannot read " + fetch.rest.segment() + ": " + fetch.lastTrouble;
        fail(fetch, new VarveException(ErrorCode.UNAVAILABLE, message));
      } else if (!ask(fetch) && !fetch.pausing) {
        fetch.pausing = true;
        if (paused.isEmpty()) {
          Duration pause = roster.backoff(fetch.round, MAX_BACKOFF);
          afterwards.add(() -> host.schedule(pause, () -> step(next -> next.resume(paused))));
        }
        paused.add(fetch);
      }
    }

    private void resume(List<Fetch> waiting) {
      afterwards.add(roster::refresh);
      for (Fetch fetch : waiting) {
        fetch.pausing = false;
        if (fetch.equals(fetches.get(fetch.key))) {
          fetch.nextRound();
          pursue(fetch);
        }
      }
    }

    void deny(Fetch fetch, Keeper keeper, Denial denial, String trouble) {
      denialCount.increment();
      if (denial != Denial.MISSING) {
        fetch.lastTrouble = keeper.name() + ": " + trouble;
      }
      fetch.denied(keeper, denial);
      pursue(fetch);
    }

    void succeed(Fetch fetch, List<Block> last, boolean more) {
      end(fetch);
      fetch.blocks.addAll(last);
      var reply = new BlockRequest.Reply(Collections.unmodifiableList(fetch.blocks), more);
      afterwards.add(() -> fetch.result.complete(reply));
    }

    void fail(Fetch fetch, VarveException failure) {
      end(fetch);
      afterwards.add(() -> fetch.result.completeExceptionally(failure));
    }

    private void end(Fetch fetch) {
      fetches.remove(fetch.key);
      fetch.generation++;
    }
  }

  /** The messages on one route: those in flight, and those waiting for their turn. */
  private final class Lane {
    private final Route route;
    private final Deque<Message> waiting = new ArrayDeque<>();
    private int inFlight;

    Lane(Route route) {
      this.route = route;
    }

    void add(List<Ask> asks, Step step) {
      for (int from = 0; from < asks.size(); from += SegmentProtocol.MAX_RANGES) {
        int to = Math.min(asks.size(), from + SegmentProtocol.MAX_RANGES);
        waiting.add(new Message(this, asks.subList(from, to)));
        step.starting.add(waiting.getLast());
      }
      advance(step);
    }

    void landed(Step step) {
      inFlight--;
      advance(step);
    }

    /** Leaves out whatever another keeper has answered meanwhile. */
    private void advance(Step step) {
      while (inFlight < MESSAGES_IN_FLIGHT && !waiting.isEmpty()) {
        Message next = waiting.remove();
        next.asks = next.asks.stream().filter(Ask::current).toList();
        next.over = next.asks.isEmpty();
        if (!next.over) {
          inFlight++;
          next.departed = true;
          step.departing.add(next);
        }
      }
    }
  }

  /** One call to one keeper. */
  private final class Message {
    private final Lane lane;
    private final Route route;
    private final Roster.Health health;
    private final Duration hedgeDelay;
    private List<Ask> asks;
    private volatile long sentNs = host.nowNs();
    private volatile Timer hedge = () -> {};
    private boolean departed;
    private boolean over;

    Message(Lane lane, List<Ask> asks) {
      this.lane = lane;
      this.route = lane.route;
      this.asks = asks;
      this.health = roster.health(route.keeper);
      this.hedgeDelay = route.priority == Priority.SHORT ? hedging.delay() : config.maxHedgeDelay();
    }

    /** Runs from before the message departs, so that none is stuck behind a silent keeper. */
    void startClock() {
      hedge = host.schedule(hedgeDelay, () -> step(step -> late(step, false)));
    }

    void send() {
      messageCount.increment();
      sentNs = host.nowNs();
      List<Range> ranges = asks.stream().map(Ask::range).toList();
      var read =
          new SegmentProtocol.Read(
              roster.keepers().version(), route.priority, route.confirm, ranges);
      roster
          .call(route.keeper, SegmentProtocol.READ, read, config.callTimeout())
          .thenApply(this::check)
          .whenComplete((accept, failure) -> {
            hedge.cancel();
            Consumer<Step> outcome =
                failure == null ? accept : step -> failed(step, VarveException.from(failure));
            step(outcome.andThen(lane::landed));
          });
    }

    /** A keeper that falls silent is charged once, however many messages it leaves waiting. */
    private void late(Step step, boolean overdue) {
      if (over) {
        return;
      }
      if (overdue && !departed) {
        health.late(step.now - config.maxHedgeDelay().toNanos());
      }
      // Waiting behind messages that are being answered says nothing against the keeper.
      if (!health.silent() && (!departed || (!overdue && !hedging.trySpend()))) {
        step.afterwards.add(
            () -> host.schedule(config.maxHedgeDelay(), () -> step(next -> late(next, true))));
        return;
      }
      health.late(sentNs);
      boolean hedged = false;
      for (Ask ask : asks) {
        hedged |= ask.current() && step.ask(ask.fetch);
      }
      hedgeCount.add(hedged ? 1 : 0);
    }

    private void failed(Step step, VarveException failure) {
      over = true;
      boolean overloaded = failure.code() == ErrorCode.OVERLOADED;
      if (overloaded) {
        health.shun(SHUN_OVERLOADED);
      }
      for (Ask ask : asks) {
        if (ask.current()) {
          Denial denial = overloaded ? Denial.OVERLOADED : Denial.FAILED;
          step.deny(ask.fetch, route.keeper, denial, failure.getMessage());
        }
      }
    }

    /** Checks a reply outside the lock, and returns what to do with it inside. */
    private Consumer<Step> check(Answers reply) {
      long waitNs = host.nowNs() - sentNs;
      roster.learn(reply.keepers());
      List<Checked> checked = new ArrayList<>(asks.size());
      for (int i = 0; i < asks.size(); i++) {
        checked.add(check(asks.get(i).range, reply.answers().get(i)));
      }
      return step -> {
        over = true;
        if (route.priority == Priority.SHORT) {
          waits.accept(waitNs);
          hedging.answered(waitNs);
        }
        for (int i = 0; i < asks.size(); i++) {
          if (asks.get(i).current()) {
            accept(step, asks.get(i).fetch, checked.get(i), reply.keepers().version());
          }
        }
      };
    }

    private Checked check(Range range, Answer answer) {
      byteCount.add(answer.blocks().length);
      try {
        List<Block> blocks =
            new SegmentFile(database, range.segment())
                .decodeBlocks(answer.firstBlock(), answer.blocks());
        return new Checked(answer.outcome(), answer.hot(), blocks, answer.blocks().length);
      } catch (VarveException damage) {
        return new Checked(Outcome.DAMAGED, false, List.of(), 0);
      }
    }

    private void accept(Step step, Fetch fetch, Checked answer, long keepersVersion) {
      SegmentId id = fetch.rest.segment();
      Keeper keeper = route.keeper;
      if (answer.hot) {
        spreading.calledHot(id.shard(), step.now);
      }
      switch (answer.outcome) {
        case COMPLETE -> step.succeed(fetch, answer.blocks, false);
        case LIMITED -> step.succeed(fetch, answer.blocks, true);
        case CUT -> {
          if (answer.bytes > 0 && answer.bytes >= fetch.rest.maxBytes()) {
            step.succeed(fetch, answer.blocks, true);
          } else {
            fetch.advance(answer.blocks, answer.bytes, step.now);
            step.pursue(fetch);
          }
        }
        case DELETED -> step.fail(fetch, new VarveException(ErrorCode.GONE, id + " was deleted"));
        case UNREADABLE -> step.deny(fetch, keeper, Denial.FAILED, "its disk refuses to read");
        case DAMAGED -> step.deny(fetch, keeper, Denial.DAMAGED, "its copy is damaged");
        case MISSING -> {
          if (fetch.owner(keeper)) {
            health.shun(SHUN_LACKING);
          }
          boolean agreed = keepersVersion == fetch.keepersVersion();
          step.deny(
              fetch, keeper, agreed ? Denial.MISSING : Denial.FAILED, "it has another keeper list");
        }
      }
    }
  }
}
