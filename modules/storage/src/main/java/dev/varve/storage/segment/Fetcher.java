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
import dev.varve.storage.segment.Lanes.Ask;
import dev.varve.storage.segment.Lanes.Kind;
import dev.varve.storage.segment.Lanes.Route;
import dev.varve.storage.segment.SegmentProtocol.Answer;
import dev.varve.storage.segment.SegmentProtocol.Answers;
import dev.varve.storage.segment.SegmentProtocol.Outcome;
import dev.varve.storage.segment.SegmentProtocol.Range;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * The client's read path: turns ranges into {@link Fetch}es, and those into one message a keeper.
 *
 * <p>Every event (a read, a reply, a timer) is one {@link Step}, which changes state under this
 * object's lock. Checksums are checked before it, and sends and completions come after it.
 *
 * <p>Slowness must not make more work. {@link Lanes} bounds what is in flight, a hedge goes only
 * where there is room, and a read that could only wait is refused as {@code OVERLOADED}.
 */
final class Fetcher {
  private static final Duration SHUN_LACKING = Duration.ofSeconds(2);
  private static final Duration SHUN_OVERLOADED = Duration.ofMillis(100);
  private static final Duration MAX_BACKOFF = Duration.ofMillis(500);

  /** A short read that keepers shed is tried so many times, with pauses as of a later round. */
  private static final int ROUNDS_WHEN_SHED = 3;

  private static final int SHED_HEAD_START = 5;

  private record Checked(Outcome outcome, boolean hot, List<Block> blocks, int bytes) {}

  private final Host host;
  private final UUID database;
  private final Roster roster;
  private final SegmentClientConfig config;
  private final Hedging hedging;
  private final Spreading spreading = new Spreading();
  private final Map<Fetch.Key, Fetch> fetches = new HashMap<>();
  private final Map<Kind, Long> pendingBytes = new EnumMap<>(Kind.class);
  private final Lanes lanes;
  private final LongAdder rangeCount;
  private final LongAdder joinedCount;
  private final LongAdder messageCount;
  private final LongAdder byteCount;
  private final LongAdder hedgeCount;
  private final LongAdder denialCount;
  private final LongAdder refusalCount;
  private final LongConsumer waits;
  private boolean ticking;

  Fetcher(Host host, UUID database, Roster roster, SegmentClientConfig config) {
    this.host = host;
    this.database = database;
    this.roster = roster;
    this.config = config;
    this.hedging = new Hedging(config);
    this.lanes = new Lanes(roster, config);
    Metrics metrics = host.metrics();
    rangeCount = metrics.counter("segment_client_ranges", "Ranges of blocks asked for");
    joinedCount = metrics.counter("segment_client_joined", "Ranges that joined a fetch in flight");
    messageCount = metrics.counter("segment_client_requests", "Read messages sent to keepers");
    byteCount = metrics.counter("segment_client_read_bytes", "Bytes of blocks received");
    hedgeCount = metrics.counter("segment_client_hedges", "Late messages sent to another keeper");
    denialCount = metrics.counter("segment_client_denials", "Ranges that a keeper did not serve");
    refusalCount = metrics.counter("segment_client_refusals", "Ranges refused as overload");
    waits = metrics.timer("segment_client_wait", "Wait for the reply to a short read message");
  }

  /** Returns a future for each range. They may be shared, so callers must not complete them. */
  List<CompletableFuture<BlockRequest.Reply>> fetch(List<Range> ranges, Priority priority) {
    rangeCount.add(ranges.size());
    List<CompletableFuture<BlockRequest.Reply>> results = new ArrayList<>(ranges.size());
    Kind kind = Kind.of(priority, ranges.size());
    step(step -> {
      // A read is taken whole or not at all, so the bound is passed by one read at most.
      if (pendingBytes.getOrDefault(kind, 0L) >= kind.maxPendingBytes) {
        refusalCount.add(ranges.size());
        VarveException refusal =
            new VarveException(ErrorCode.OVERLOADED, "too many reads are waiting for storage");
        results.addAll(Collections.nCopies(ranges.size(), CompletableFuture.failedFuture(refusal)));
        return;
      }
      Keepers keepers = roster.keepers();
      Map<Long, List<Keeper>> owners = new HashMap<>();
      Set<Long> staying = new HashSet<>();
      List<Fetch> started = new ArrayList<>();
      for (Range range : ranges) {
        Fetch.Key key = new Fetch.Key(range, kind);
        Fetch fetch = fetches.get(key);
        if (fetch == null) {
          long shard = range.segment().shard();
          fetch = new Fetch(key, keepers, owners.computeIfAbsent(shard, keepers::owners), step.now);
          fetches.put(key, fetch);
          pendingBytes.merge(kind, (long) key.heapBytes(), Long::sum);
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
      lanes.dispatch(step.now, (route, asks) -> step.departing.add(new Message(route, asks)));
      if (!ticking && lanes.hasWaiting()) {
        ticking = true;
        step.afterwards.add(() -> host.schedule(Lanes.TICK, () -> step(this::tick)));
      }
    }
    step.departing.forEach(Message::send);
    step.passedOver.forEach(roster::probe);
    step.afterwards.forEach(Runnable::run);
  }

  private void tick(Step step) {
    ticking = false;
    lanes.tick(ask -> step.refuse(ask.fetch, ask.route.keeper()));
  }

  /** What one event leads to. */
  private final class Step {
    final long now = host.nowNs();
    final List<Message> departing = new ArrayList<>();
    final Set<Keeper> passedOver = new LinkedHashSet<>();
    final List<Runnable> afterwards = new ArrayList<>();
    private final List<Fetch> paused = new ArrayList<>();

    /** Returns the way to one more keeper, if this round has one left. */
    @Nullable Route next(Fetch fetch) {
      Keeper keeper = fetch.next(roster, passedOver);
      return keeper == null ? null : new Route(keeper, fetch.key.kind(), fetch.confirming);
    }

    void ask(Fetch fetch, Route route) {
      fetch.asking(route.keeper());
      lanes.add(new Ask(fetch, route));
    }

    /** Asks one more keeper, or gives up, or pauses before the next round. */
    void pursue(Fetch fetch) {
      fetch.follow(roster.keepers());
      if (fetch.deniedByAll()) {
        if (fetch.confirming) {
          reportLoss(fetch);
          return;
        }
        fetch.startConfirming();
      }
      if (fetch.round > 0 && now - fetch.progressNs > config.readPatience().toNanos()) {
        giveUp(fetch, fetch.wasShed());
        return;
      }
      Route route = next(fetch);
      if (route == null) {
        pause(fetch);
      } else if (lanes.isJammed(route)) {
        refuse(fetch, route.keeper());
      } else {
        ask(fetch, route);
      }
    }

    /** Denials prove nothing unless they came from the keepers of the present list. */
    private void reportLoss(Fetch fetch) {
      end(fetch);
      long deniedUnder = fetch.keepersVersion();
      VarveException loss = fetch.loss();
      VarveException doubt =
          cannotRead(fetch, ErrorCode.UNAVAILABLE, "the list of keepers may have changed");
      afterwards.add(() ->
          roster
              .checkedKeepers()
              .whenComplete((keepers, failure) ->
                  fetch.result.completeExceptionally(
                      failure == null && keepers.version() == deniedUnder ? loss : doubt)));
    }

    private void pause(Fetch fetch) {
      boolean shed = fetch.wasShed() && fetch.key.kind() != Kind.SCAN;
      if (shed && fetch.round + 1 >= ROUNDS_WHEN_SHED) {
        giveUp(fetch, true);
      } else if (!fetch.pausing) {
        fetch.pausing = true;
        if (paused.isEmpty()) {
          Duration pause = roster.backoff(fetch.round + (shed ? SHED_HEAD_START : 0), MAX_BACKOFF);
          afterwards.add(() -> host.schedule(pause, () -> step(next -> next.resume(paused))));
        }
        paused.add(fetch);
      }
    }

    /** Ends a fetch that would wait, or has waited, too long for its turn. */
    void refuse(Fetch fetch, Keeper keeper) {
      fetch.lastTrouble = keeper.name() + ": earlier reads are still waiting for it";
      giveUp(fetch, !roster.health(keeper).down());
    }

    private void giveUp(Fetch fetch, boolean overloaded) {
      refusalCount.add(overloaded ? 1 : 0);
      ErrorCode code = overloaded ? ErrorCode.OVERLOADED : ErrorCode.UNAVAILABLE;
      fail(fetch, cannotRead(fetch, code, fetch.lastTrouble));
    }

    private static VarveException cannotRead(Fetch fetch, ErrorCode code, String why) {
      return new VarveException(code, "cannot read " + fetch.rest.segment() + ": " + why);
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
      pendingBytes.merge(fetch.key.kind(), (long) -fetch.key.heapBytes(), Long::sum);
      fetch.generation++;
    }
  }

  /** One call to one keeper. */
  private final class Message {
    private final Route route;
    private final Priority priority;
    private final List<Ask> asks;
    private final Roster.Health health;
    private final Duration hedgeDelay;
    private final long sentNs = host.nowNs();
    private boolean over;

    Message(Route route, List<Ask> asks) {
      this.route = route;
      this.priority = route.kind().priority;
      this.asks = asks;
      this.health = roster.health(route.keeper());
      this.hedgeDelay = route.kind() == Kind.SMALL ? hedging.delay() : config.maxHedgeDelay();
    }

    void send() {
      messageCount.increment();
      Timer hedge = host.schedule(hedgeDelay, () -> step(step -> late(step, false)));
      List<Range> ranges = asks.stream().map(ask -> ask.range).toList();
      var read =
          new SegmentProtocol.Read(roster.keepers().version(), priority, route.confirm(), ranges);
      roster
          .call(route.keeper(), SegmentProtocol.READ, read, config.callTimeout())
          .thenApply(this::check)
          .whenComplete((accept, failure) -> {
            hedge.cancel();
            Consumer<Step> outcome =
                failure == null ? accept : step -> failed(step, VarveException.from(failure));
            step(outcome.andThen(unused -> lanes.landed(route)));
          });
    }

    /**
     * A hedge comes out of a budget, unless the keeper is silent. One that falls silent is charged
     * once, however many messages it leaves waiting.
     */
    private void late(Step step, boolean overdue) {
      if (over) {
        return;
      }
      if (overdue) {
        health.late(step.now - config.maxHedgeDelay().toNanos());
      }
      if (!health.silent() && !hedging.trySpend()) {
        later(step, config.maxHedgeDelay(), next -> late(next, true));
        return;
      }
      health.late(sentNs);
      hedge(step, asks);
    }

    /** Sends ranges to a second keeper, each once that keeper has room. */
    private void hedge(Step step, List<Ask> unhedged) {
      List<Ask> left = new ArrayList<>();
      boolean hedged = false;
      for (Ask ask : unhedged) {
        Route other = !over && ask.current() ? step.next(ask.fetch) : null;
        if (other != null && lanes.hasRoom(other, step.now)) {
          step.ask(ask.fetch, other);
          hedged = true;
        } else if (other != null) {
          left.add(ask);
        }
      }
      hedgeCount.add(hedged ? 1 : 0);
      if (!left.isEmpty()) {
        later(step, hedgeDelay.plus(Lanes.TICK), next -> hedge(next, left));
      }
    }

    private void later(Step step, Duration delay, Consumer<Step> change) {
      step.afterwards.add(() -> host.schedule(delay, () -> step(change)));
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
          step.deny(ask.fetch, route.keeper(), denial, failure.getMessage());
        }
      }
    }

    /** Checks a reply outside the lock, and returns what to do with it inside. */
    private Consumer<Step> check(Answers reply) {
      long waitNs = host.nowNs() - sentNs;
      roster.hear(reply.keepers());
      List<Checked> checked = new ArrayList<>(asks.size());
      for (int i = 0; i < asks.size(); i++) {
        checked.add(check(asks.get(i).range, reply.answers().get(i)));
      }
      return step -> {
        over = true;
        if (route.kind() == Kind.SMALL) {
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
      Keeper keeper = route.keeper();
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
