package dev.varve.relay.serve;

import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.feed.Follower;
import dev.varve.feed.RelayLoad;
import dev.varve.feed.Timed;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.relay.load.FamilyLoader;
import dev.varve.relay.store.RelayDb;
import dev.varve.runtime.Host;
import dev.varve.runtime.Rpc;
import java.time.Duration;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Function;

/**
 * What a peer's call must pass before a relay works on it: it has not queued for too long, the
 * relay has its transaction, and there is room for its kind of work. Each kind has room of its own,
 * so lists and guesses never keep a claim out. A relay that is filling its cache, or has just done
 * so, refuses nothing, since its peers have nowhere better to go. Thread-safe.
 */
public final class Gate {
  /** What a task is taken to hold, besides what it fetches. */
  static final int TASK_BYTES = 256 << 10;

  /** What the blocks for one short read of the runs take. */
  static final int FETCH_BYTES = 64 << 10;

  /** How long a relay that is a little behind its peer may take to catch up. */
  private static final Duration CATCH_UP = Duration.ofMillis(400);

  /** How long one that is asked for its load may take. */
  private static final Duration BRIEF_CATCH_UP = Duration.ofMillis(100);

  private static final int ROOM_BYTES = 64 << 20;
  private static final int LEAST_PLACES = 4;
  private static final int GUESS_SHARE = 8;

  /** Fetches for requests of a few keys. */
  final Admission claims;

  final Admission lists;

  /** Fetches of what nobody has asked for yet. */
  final Admission guesses;

  /** Leaves the cores to loading, since a miss costs many times what loading its family does. */
  private final Admission whileFilling;

  private final Host host;
  private final RelayDb db;
  private final Follower follower;
  private final FamilyLoader loader;
  private final QueueDelay queue;
  private final LongAdder refusals;

  public Gate(Host host, RelayDb db, Follower follower, FamilyLoader loader) {
    this.loader = loader;
    this.host = host;
    this.db = db;
    this.follower = follower;
    queue = new QueueDelay(host.nowNs());
    refusals = host.metrics().counter("relay_refusals", "Requests refused as overload");
    host.metrics()
        .gauge(
            "relay_queue_seconds",
            "How long calls have lately queued, on average",
            () -> queue.lastingNs(host.nowNs()) / 1e9);
    LongAdder skipped =
        host.metrics().counter("relay_guesses_skipped", "Fetches ahead of need that found no room");
    BooleanSupplier waits = loader::isRecovering;
    claims = new Admission(host, "reads of storage", ROOM_BYTES, LEAST_PLACES, refusals, waits);
    lists = new Admission(host, "lists", ROOM_BYTES, LEAST_PLACES, refusals, waits);
    guesses =
        new Admission(
            host, "guesses", ROOM_BYTES / GUESS_SHARE, LEAST_PLACES, skipped, () -> false);
    whileFilling = new Admission(host, "calls", ROOM_BYTES, host.cores(), refusals, () -> true);
  }

  /** Starts answering a call, unless it has queued for too long. */
  public <Q, R> void serve(Rpc<Timed<Q>, R> rpc, Function<Timed<Q>, CompletableFuture<R>> handler) {
    host.network()
        .serve(
            rpc,
            (_, call) -> {
              Admission.requireAwaited(host, call);
              shedIfLate(call);
              return call.sentNs() != Timed.UNKNOWN && loader.isFilling()
                  ? whileFilling.admit(call, ROOM_BYTES, () -> handler.apply(call))
                  : handler.apply(call);
            });
  }

  private void shedIfLate(Timed<?> call) {
    long nowNs = host.nowNs();
    if (call.sentNs() != Timed.UNKNOWN
        && !queue.admits(call.priority(), call.waitedNs(nowNs), nowNs)
        && !loader.isRecovering()) {
      refusals.increment();
      throw VarveException.shed(host.name() + " is asked for more reads than it can serve");
    }
  }

  /** Reports the relay's load, once it has reached a position or has had a moment to. */
  public CompletableFuture<RelayLoad> report(Position goal) {
    return follower
        .within(goal, BRIEF_CATCH_UP, false)
        .thenApply(_ -> {
          long nowNs = host.nowNs();
          return new RelayLoad(
              nowNs,
              !goal.isAfter(follower.position()),
              loader.isWarm(),
              loader.isFilling(),
              queue.lastingNs(nowNs));
        });
  }

  /** Completes with the newest view once that has reached t, or fails as not ready. */
  CompletableFuture<Follower.View> reach(long t) {
    return follower
        .within(new Position(t, Position.NEVER, false), CATCH_UP, true)
        .thenApply(_ -> {
          Follower.View newest = follower.view();
          if (newest.db().t() < t) {
            throw new VarveException(
                ErrorCode.NOT_READY,
                host.name() + " is at transaction " + newest.db().t() + ", and lacks " + t);
          }
          return newest;
        });
  }

  /** Fetches histories up to t, if there is room for small ones. A large one takes its own. */
  CompletableFuture<Map<Key, History>> load(
      Admission room, Timed<?> call, Collection<Key> keys, long t) {
    return room.admit(call, (long) keys.size() * FETCH_BYTES, () -> db.tiered.load(keys, t));
  }
}
