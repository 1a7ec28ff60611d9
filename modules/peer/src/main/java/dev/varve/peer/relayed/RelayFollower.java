package dev.varve.peer.relayed;

import dev.varve.db.DbConfig;
import dev.varve.db.memory.ReadMemory;
import dev.varve.feed.FeedConfig;
import dev.varve.feed.FeedWriter;
import dev.varve.feed.Follower;
import dev.varve.feed.Following;
import dev.varve.feed.RelayProtocol.Read;
import dev.varve.feed.RelayProtocol.Reply;
import dev.varve.feed.RelayProtocol.Wait;
import dev.varve.feed.Timed;
import dev.varve.index.root.StoredDatabase;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Refusal;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a peer that reads through relays up to date. Reads bring the news with their replies, so it
 * polls only for a read of the newest basis that finds none recent, for one who waits for a
 * position, and after a second without any.
 *
 * <p>If the relay shares its file, the news is read from there, by the threads that ask for the
 * view. The poll of each second then shows that the relay still answers this peer.
 */
public final class RelayFollower implements Following {
  private static final Logger LOG = LoggerFactory.getLogger(RelayFollower.class);

  /**
   * The share of the cache that is left for what relays send, while the peer also reads for itself.
   */
  private static final int RELAYED_SHARE = 3;

  /**
   * A view that is asked for is first brought up to date from the file, if it is older than this.
   */
  private static final long GLANCE_NS = Duration.ofMillis(10).toNanos();

  /** A file that has stood still for this long may be that of a relay which has stopped. */
  private static final long STILL_FILE_NS = Duration.ofMillis(50).toNanos();

  /** A commit reaches the relay's file within about two round trips to the writer. */
  private static final long WATCH_NS = Duration.ofMillis(6).toNanos();

  private static final Duration WATCH_PACE = Duration.ofNanos(200_000);

  private static final long IDLE_POLL_NS = Duration.ofSeconds(1).toNanos();

  /** The loop also looks after the choice of relay. */
  private static final long LONGEST_REST_NS = Duration.ofMillis(500).toNanos();

  private static final int MOST_POLLING_WAITERS = 4;

  /** Readers' wish for the news, which stands until a poll has been answered. */
  private record Refresh(long startNs, CompletableFuture<Unit> done) {}

  private final Host host;
  private final FeedConfig config;
  private final long cacheBytes;
  private final Relays relays;
  private final LagDetector lag;
  private final Direct direct;
  private final RelayedDb db;
  private final Loop loop;
  private final LongAdder polls;

  /** A few waiters poll for themselves. The others share the polls of the loop. */
  private final Semaphore waiterPolling = new Semaphore(MOST_POLLING_WAITERS);

  private volatile CompletableFuture<Refresh> nextRefresh = new CompletableFuture<>();
  private volatile long refreshedNs;
  private volatile long ownT;
  private volatile boolean followsFile;
  private volatile boolean closed;
  private volatile long glancedNs;
  private volatile long heardFromFileNs;

  private RelayFollower(
      Host host, Cluster cluster, StoredDatabase stored, DbConfig dbConfig, FeedConfig config) {
    this.host = host;
    this.config = config;
    cacheBytes = dbConfig.cacheBytes();
    DbConfig directConfig = dbConfig.withCacheBytes(cacheBytes - cacheBytes / RELAYED_SHARE);
    ReadMemory memory = new ReadMemory(dbConfig.readBytes(), host);
    relays = new Relays(host, cluster, this::goal);
    lag = new LagDetector(host, stored, relays);
    direct = new Direct(host, cluster, stored, directConfig, config, memory);
    db = new RelayedDb(host, relays, direct, cacheBytes, memory);
    loop = host.newLoop("follower");
    polls = host.metrics().counter("peer_news_polls", "Calls that asked relays only for the news");
    glancedNs = host.nowNs();
    heardFromFileNs = glancedNs - STILL_FILE_NS;
    refreshedNs = glancedNs;
  }

  /** Starts following. Its view is at t = 0 until {@link #open} has returned. */
  public static RelayFollower start(
      Host host, Cluster cluster, StoredDatabase stored, DbConfig dbConfig, FeedConfig config) {
    RelayFollower follower = new RelayFollower(host, cluster, stored, dbConfig, config);
    follower.lag.watch(() -> follower.db.state().view().position(), () -> follower.closed);
    follower.loop.repeat(follower::step);
    return follower;
  }

  public RelayedQueries queries() {
    return new RelayedQueries(relays);
  }

  /** Blocks until it has a first position, from a relay or else from storage. */
  public DatabaseInfo open() {
    return relays.read(
        relay -> {
          DatabaseInfo database = relay.call(Timed.OPEN, Unit.UNIT);
          Read poll = db.poll(new Wait(Position.start(false), 0, false));
          while (!db.hear(poll, relay.call(Timed.READ, poll))) {
            host.await(db.access.release(Unit.UNIT));
          }
          return database;
        },
        () -> {
          Direct.Opened opened = direct.open();
          db.hear(opened.follower());
          return opened.database();
        });
  }

  @Override
  public Follower.View view() {
    glanceIfDue();
    return db.state().view();
  }

  /**
   * News that is a pace old is asked for again, and a reader waits for that once it is a third
   * older. A relay that is silent holds up readers only for the first pace, and one that was asked
   * in time not at all. Nor do they wait while the peer is shedding reads.
   */
  @Override
  public void refresh(Duration limit) {
    long nowNs = host.nowNs();
    long paceNs = config.pace().toNanos();
    // Writing this for every read would pass its cache line from core to core.
    if (nowNs - refreshedNs > GLANCE_NS) {
      refreshedNs = nowNs;
    }
    long ageNs = nowNs - db.heardNs();
    if (ageNs <= paceNs || relays.inUse() == null) {
      return;
    }
    glanceIfDue();
    if (followsFile && nowNs - heardFromFileNs < STILL_FILE_NS) {
      return;
    }
    CompletableFuture<Refresh> next = nextRefresh;
    next.complete(new Refresh(nowNs, new CompletableFuture<>()));
    Refresh refresh = next.resultNow();
    long waitNs =
        Math.min(
            refresh.startNs + paceNs - nowNs,
            Math.min(TimeUnit.NANOSECONDS.convert(limit), host.timeLeftNs()) / 2);
    long staleNs = nowNs - ageNs + paceNs + paceNs / 3;
    boolean mayWait = !followsFile && !ReadLimiter.of(host).isShedding();
    if (mayWait && nowNs - staleNs > 0 && waitNs > 0 && !db.awaitsNewsSince(staleNs)) {
      try {
        host.awaitAtMost(Duration.ofNanos(waitNs), refresh.done);
      } catch (VarveException e) {
        LOG.debug("A read goes on without the news: {}", e.getMessage());
      }
    }
  }

  @Override
  public Position position() {
    return view().position();
  }

  @Override
  public @Nullable FeedWriter writer() {
    return db.state().status().writer();
  }

  @Override
  public CompletableFuture<Position> when(Predicate<Position> goal) {
    return db.progress().when(goal);
  }

  /** It is fetched ahead only for a peer that is being read, and will not find it in a file. */
  @Override
  public void expect(long t) {
    ownT = t;
    if (db.file.reader() == null && host.nowNs() - refreshedNs < IDLE_POLL_NS) {
      Following.super.expect(t);
    }
  }

  /**
   * A position that is nearly due is asked for on this thread, which saves two hand-offs. Whoever
   * presents a number that is so new has most likely come to read what it wrote, so the reply
   * brings that too.
   */
  @Override
  public void await(Position goal, Duration limit) {
    long startNs = host.nowNs();
    if (goal.isAfter(db.state().view().position())) {
      glance();
    }
    int place = relays.current();
    if (place < relays.size()
        && limit.compareTo(config.hold()) > 0
        && goal.isAfter(position())
        && waiterPolling.tryAcquire()) {
      try {
        if (!watchFile(goal, startNs)) {
          boolean presented = goal.t() > ownT && goal.settledMicros() == Position.NEVER;
          poll(place, new Wait(goal, holdMs(), true, presented), limit);
        }
      } catch (VarveException e) {
        LOG.debug("No news from {}: {}", relays.at(place).node(), e.getMessage());
      } finally {
        waiterPolling.release();
      }
    }
    db.progress().await(host, goal, limit.minusNanos(host.nowNs() - startNs));
  }

  @Override
  public long indexedT() {
    return db.state().status().indexedT();
  }

  @Override
  public long noveltyDatoms() {
    return db.state().status().noveltyDatoms();
  }

  @Override
  public void close() {
    closed = true;
    relays.watchdog().close();
    direct.close();
    db.file.close();
  }

  /** Returns what a relay must have reached to be worth turning to. */
  private Position goal() {
    return db.state().view().position().max(lag.missed());
  }

  private void step() {
    if (closed) {
      loop.close();
      return;
    }
    try {
      db.limitCache(direct.isOpen() ? cacheBytes / RELAYED_SHARE : cacheBytes);
      int place = relays.current();
      relays.probe();
      if (place == relays.size()) {
        followDirectly();
      } else {
        followRelay(place);
      }
    } catch (RuntimeException e) {
      LOG.debug("Cannot follow past {}", position(), e);
      host.await(host.delay(config.hold()));
    }
  }

  private void followDirectly() {
    // This loop also probes the relays, so it must not wait for storage.
    Direct.Opened opened = direct.openWithin(config.hold());
    if (opened == null) {
      return;
    }
    Follower own = opened.follower();
    own.await(justAfter(position()), config.hold());
    db.hear(own);
    host.awaitAtMost(config.pace(), db.progress().wanted());
  }

  private void followRelay(int place) {
    CompletableFuture<Unit> wanted = db.progress().wanted();
    long restNs = nextRefresh.isDone() ? 0 : IDLE_POLL_NS - (host.nowNs() - db.heardNs());
    if (restNs > 0 && !wanted.isDone()) {
      CompletableFuture<?> woken = CompletableFuture.anyOf(wanted, nextRefresh);
      host.awaitAtMost(Duration.ofNanos(Math.min(restNs, LONGEST_REST_NS)), woken);
      // This unlinks the wait from the refresh, which may not come for days.
      wanted.complete(Unit.UNIT);
    } else if (restNs <= 0 || !glance()) {
      Wait until = new Wait(justAfter(position()), restNs > 0 ? holdMs() : 0, wanted.isDone());
      long sentNs = host.nowNs();
      try {
        poll(place, until, relays.watchdog().grace());
      } catch (VarveException e) {
        db.file.permit(false);
        // Silence is for the watchdog to judge.
        if (!isSilence(e, host.nowNs() - sentNs)) {
          relays.leave(place, String.valueOf(e.getMessage()));
        }
      }
    }
    direct.closeIfIdle();
  }

  /** A call that times out while its connection is being opened fails as unavailable. */
  private static boolean isSilence(VarveException failure, long tookNs) {
    return failure.code() == ErrorCode.UNKNOWN_OUTCOME
        || (failure.code() == ErrorCode.UNAVAILABLE
            && !Refusal.caused(failure)
            && tookNs > LONGEST_REST_NS);
  }

  /**
   * Looks at the relay's file again and again for a moment, and tells whether it has reached a
   * position. A few short sleeps cost less than a call, which wakes three threads.
   */
  private boolean watchFile(Position goal, long startNs) {
    while (db.file.reader() != null && host.nowNs() - startNs < WATCH_NS) {
      host.awaitAtMost(WATCH_PACE, new CompletableFuture<>());
      glance();
      if (!goal.isAfter(db.state().view().position())) {
        return true;
      }
    }
    return false;
  }

  private void glanceIfDue() {
    if (host.nowNs() - glancedNs > GLANCE_NS) {
      glance();
    }
  }

  /** Takes the news from the relay's file, and tells whether the position has moved. */
  private boolean glance() {
    long startNs = host.nowNs();
    Position before = db.state().view().position();
    followsFile = db.hearFromFile();
    // Any sooner, and other readers would count on news that has not been applied yet.
    glancedNs = startNs;
    boolean moved = followsFile && db.state().view().position().isAfter(before);
    if (moved) {
      heardFromFileNs = startNs;
      relays.watchdog().heard(true);
    }
    return moved;
  }

  private int holdMs() {
    return (int) config.pace().toMillis();
  }

  private void poll(int place, Wait until, Duration limit) {
    polls.increment();
    Read poll = db.poll(until);
    Reply reply = relays.poll(place, poll, limit);
    if (!db.hear(poll, reply)) {
      host.awaitAtMost(config.hold(), db.access.whenHeld());
      return;
    }
    db.keepWritten(reply);
    endRefresh();
  }

  private synchronized void endRefresh() {
    CompletableFuture<Refresh> ended = nextRefresh;
    if (ended.isDone()) {
      nextRefresh = new CompletableFuture<>();
      ended.resultNow().done.complete(Unit.UNIT);
    }
  }

  /** Every transaction and watermark settles a later instant. */
  private static Position justAfter(Position position) {
    return new Position(position.t(), position.settledMicros() + 1, position.live());
  }
}
