package dev.varve.peer.relayed;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.memory.ReadMemory;
import dev.varve.feed.FeedConfig;
import dev.varve.feed.FeedWriter;
import dev.varve.feed.Follower;
import dev.varve.feed.Following;
import dev.varve.feed.RelayProtocol;
import dev.varve.feed.RelayProtocol.News;
import dev.varve.feed.RelayProtocol.Poll;
import dev.varve.feed.Timed;
import dev.varve.index.root.StoredDatabase;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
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
 * Keeps a peer that reads through relays up to date. Every reply has a head, so it polls only for a
 * read of the newest basis that finds none recent, for one who waits for a position, and once a
 * second for the status.
 */
public final class RelayFollower implements Following {
  private static final Logger LOG = LoggerFactory.getLogger(RelayFollower.class);

  /**
   * The share of the cache that is left for what relays send, while the peer also reads for itself.
   */
  private static final int RELAYED_SHARE = 8;

  /** How closely the moment of the last read is kept. */
  private static final long READ_GRAIN_NS = Duration.ofMillis(10).toNanos();

  private static final long IDLE_POLL_NS = Duration.ofSeconds(1).toNanos();

  /** The loop also notices when no relay is in use. */
  private static final long LONGEST_REST_NS = Duration.ofMillis(500).toNanos();

  private static final int MOST_POLLING_WAITERS = 4;

  /** Readers' wish for the news, which stands until a poll has been answered. */
  private record Refresh(long startNs, CompletableFuture<Unit> done) {}

  private final Host host;
  private final FeedConfig config;
  private final long cacheBytes;
  private final Relays relays;
  private final Direct direct;
  private final RelayedDb db;
  private final RelayedQueries queries;
  private final Loop loop;
  private final LongAdder polls;

  /** A few waiters poll for themselves. The others share the polls of the loop. */
  private final Semaphore waiterPolling = new Semaphore(MOST_POLLING_WAITERS);

  private volatile CompletableFuture<Refresh> nextRefresh = new CompletableFuture<>();
  private volatile long refreshedNs;
  private volatile long polledNs;
  private volatile long ownT;
  private volatile boolean isReadSinceWrite;
  private volatile boolean closed;

  private RelayFollower(
      Host host, Cluster cluster, StoredDatabase stored, DbConfig dbConfig, FeedConfig config) {
    this.host = host;
    this.config = config;
    cacheBytes = dbConfig.cacheBytes();
    DbConfig directConfig = dbConfig.withCacheBytes(cacheBytes - cacheBytes / RELAYED_SHARE);
    ReadMemory memory = new ReadMemory(dbConfig.readBytes(), host);
    relays = new Relays(host, cluster, stored, this::position);
    direct = new Direct(host, cluster, stored, directConfig, config, memory);
    db = new RelayedDb(host, relays, direct, cacheBytes, memory);
    queries = new RelayedQueries(relays, db);
    loop = host.newLoop("follower");
    polls = host.metrics().counter("peer_news_polls", "Calls that asked relays only for the news");
    refreshedNs = host.nowNs();
    polledNs = refreshedNs;
  }

  /** Starts following. Its view is at t = 0 until {@link #open} has returned. */
  public static RelayFollower start(
      Host host, Cluster cluster, StoredDatabase stored, DbConfig dbConfig, FeedConfig config) {
    RelayFollower follower = new RelayFollower(host, cluster, stored, dbConfig, config);
    follower.db.busy.onStart(follower::askForNews);
    follower.relays.start();
    follower.loop.repeat(follower::step);
    return follower;
  }

  public RelayedDb db() {
    return db;
  }

  public RelayedQueries queries() {
    return queries;
  }

  /** Blocks until it has a first position, from a relay or else from storage. */
  public DatabaseInfo open() {
    DatabaseInfo database =
        relays.read(Timed.Priority.LIST, Timed.OPEN, Unit.UNIT, info -> info, this::openDirectly);
    host.await(db.newest.access.release(Unit.UNIT));
    if (!relays.usesRelay()) {
      return openDirectly();
    } else if (!poll(Position.start(false), 0, false, false)) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "the relay has sent no news");
    }
    return database;
  }

  private DatabaseInfo openDirectly() {
    Direct.Opened opened = direct.open();
    db.newest.hear(opened.follower());
    return opened.database();
  }

  @Override
  public Follower.View view() {
    return db.newest.view();
  }

  /**
   * News that is a pace old is asked for again, and a reader waits for that once it is a third
   * older. A relay that is silent holds up readers only for the first pace. They do not wait while
   * the peer is shedding reads.
   */
  @Override
  public void refresh(Duration limit) {
    long nowNs = host.nowNs();
    long paceNs = config.pace().toNanos();
    // Writing this for every read would pass its cache line from core to core.
    if (nowNs - refreshedNs > READ_GRAIN_NS || !isReadSinceWrite) {
      refreshedNs = nowNs;
      isReadSinceWrite = true;
    }
    long ageNs = nowNs - db.newest.heardNs();
    if (ageNs <= paceNs || !polls()) {
      return;
    }
    Refresh refresh = askForNews();
    long waitNs =
        Math.min(
            refresh.startNs + paceNs - nowNs,
            Math.min(TimeUnit.NANOSECONDS.convert(limit), host.timeLeftNs()) / 2);
    if (ageNs > paceNs + paceNs / 3 && waitNs > 0 && !relays.isShedding()) {
      try {
        host.awaitAtMost(Duration.ofNanos(waitNs), refresh.done);
      } catch (VarveException e) {
        LOG.debug("A read goes on without the news: {}", e.getMessage());
      }
    }
  }

  /** Wakes the loop, unless that has been done. */
  private Refresh askForNews() {
    CompletableFuture<Refresh> next = nextRefresh;
    next.complete(new Refresh(host.nowNs(), new CompletableFuture<>()));
    return next.resultNow();
  }

  @Override
  public Position position() {
    return view().position();
  }

  @Override
  public @Nullable FeedWriter writer() {
    return db.newest.status().writer();
  }

  @Override
  public CompletableFuture<Position> when(Predicate<Position> goal) {
    return db.newest.progress.when(goal);
  }

  /**
   * It is fetched ahead only for a peer that is being read, and no more often than that. So a peer
   * that mostly writes makes no call for each commit.
   */
  @Override
  public void expect(long t) {
    ownT = t;
    if ((isReadSinceWrite || !polls()) && host.nowNs() - refreshedNs < IDLE_POLL_NS) {
      isReadSinceWrite = false;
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
    if (polls()
        && limit.compareTo(config.hold()) > 0
        && goal.isAfter(position())
        && waiterPolling.tryAcquire()) {
      try {
        boolean presented = goal.t() > ownT && goal.settledMicros() == Position.NEVER;
        host.limited(
            limit,
            () -> new VarveException(ErrorCode.TIMEOUT, "the relay is silent"),
            () -> poll(goal, holdMs(), true, presented));
      } catch (VarveException e) {
        LOG.debug("No news: {}", e.getMessage());
      } finally {
        waiterPolling.release();
      }
    }
    db.newest.progress.await(host, goal, limit.minusNanos(host.nowNs() - startNs));
  }

  @Override
  public long indexedT() {
    return db.newest.status().indexedT();
  }

  @Override
  public long noveltyDatoms() {
    return db.newest.status().noveltyDatoms();
  }

  @Override
  public void close() {
    closed = true;
    relays.close();
    direct.close();
  }

  private void step() {
    if (closed) {
      loop.close();
      return;
    }
    try {
      db.limitCache(
          direct.isOpen() && !db.busy.isStarting() ? cacheBytes / RELAYED_SHARE : cacheBytes);
      db.busy.endIfDue();
      if (!relays.usesRelay()) {
        direct.standIn();
      }
      if (polls()) {
        followRelay();
      } else if (!followDirectly() && relays.usesRelay()) {
        poll(position(), 0, false, false);
      }
    } catch (RuntimeException e) {
      LOG.debug("Cannot follow past {}", position(), e);
      host.await(host.delay(config.hold()));
    }
  }

  /** Tells whether its position comes from the relays' replies, and not from its own feed. */
  private boolean polls() {
    return relays.usesRelay() && !db.busy.isOn();
  }

  /** Takes what its own feed has, and tells whether that was anything new. */
  private boolean followDirectly() {
    // A relay may come back, so this must not wait for storage.
    Direct.Opened opened = direct.openWithin(config.hold());
    if (opened == null) {
      return false;
    }
    Position before = position();
    Follower own = opened.follower();
    CompletableFuture<Unit> wanted = db.newest.progress.wanted();
    host.await(
        CompletableFuture.anyOf(own.within(justAfter(before), config.hold(), false), wanted));
    if (wanted.isDone()) {
      own.await(justAfter(before), config.hold());
    }
    db.newest.hear(own);
    endRefresh();
    return position().isAfter(before);
  }

  private void followRelay() {
    CompletableFuture<Unit> wanted = db.newest.progress.wanted();
    long restNs = nextRefresh.isDone() ? 0 : IDLE_POLL_NS - (host.nowNs() - polledNs);
    if (restNs > 0 && !wanted.isDone()) {
      CompletableFuture<?> woken = CompletableFuture.anyOf(wanted, nextRefresh);
      host.awaitAtMost(Duration.ofNanos(Math.min(restNs, LONGEST_REST_NS)), woken);
      // This unlinks the wait from the refresh, which may not come for days.
      wanted.complete(Unit.UNIT);
    } else {
      poll(justAfter(position()), restNs > 0 ? holdMs() : 0, wanted.isDone(), false);
    }
    direct.closeIfIdle();
  }

  private int holdMs() {
    return (int) config.pace().toMillis();
  }

  /** Asks for the news once, and tells whether it came and could be taken. See {@link Poll}. */
  private boolean poll(Position goal, int holdMs, boolean urgent, boolean bringsWritten) {
    polls.increment();
    Db held = view().db();
    Poll poll = new Poll(held.t(), held.schema().t(), goal, holdMs, urgent, bringsWritten);
    News news = relays.poll(RelayProtocol.NEWS, poll, Duration.ofMillis(holdMs));
    if (news == null) {
      return false;
    }
    // These come first, since others may read at the new position at once.
    db.keepWritten(news);
    if (!db.newest.hear(news)) {
      host.awaitAtMost(config.hold(), db.newest.access.whenHeld());
      return false;
    }
    polledNs = host.nowNs();
    endRefresh();
    return true;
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
