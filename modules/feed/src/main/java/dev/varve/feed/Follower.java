package dev.varve.feed;

import dev.varve.db.Db;
import dev.varve.db.LiveDb;
import dev.varve.index.root.StoredDatabase;
import dev.varve.model.Batch;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a {@link LiveDb} up to date with what has committed, for a peer or a standby.
 *
 * <p>It asks for news at a relaxed pace, which keeps following cheap, and at once whenever someone
 * is waiting. It adopts new roots as it finds them, and jumps to one that is ahead of it.
 */
public final class Follower implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Follower.class);

  /**
   * A database value and what is known about its dates.
   *
   * @param position its t is the value's
   */
  public record View(Db db, Position position) {}

  private final Host host;
  private final StoredDatabase stored;
  private final LiveDb live;
  private final FeedConfig config;
  private final Upstream upstream;
  private final Progress progress;
  private final Loop loop;
  private final LongAdder jumps;
  private final AtomicReference<StoredDatabase.@Nullable Opened> foundRoot =
      new AtomicReference<>();
  private final CompletableFuture<Position> stopped = new CompletableFuture<>();
  private volatile CompletableFuture<Unit> interruption = new CompletableFuture<>();
  private volatile View view;
  private volatile boolean stopping;
  private final AtomicLong committedT = new AtomicLong();
  private volatile long rootVersion;

  private Follower(
      Host host,
      List<Address> servers,
      StoredDatabase stored,
      Position start,
      LiveDb live,
      FeedConfig config) {
    this.host = host;
    this.stored = stored;
    this.live = live;
    this.config = config;
    this.upstream = new Upstream(host, config, stored, servers);
    this.progress = new Progress(start);
    this.view = new View(live.latest(), start);
    this.loop = host.newLoop("follower");
    this.jumps =
        host.metrics().counter("feed_jumps", "Jumps to a root that was ahead of this node");
  }

  /**
   * Starts following, and owns the database's {@code append} and {@code adopt} until it is stopped.
   * A transactor follows the other transactors, and anyone else the relays.
   *
   * @param live a database that stands at the root's position
   */
  public static Follower start(
      Host host,
      Cluster cluster,
      StoredDatabase stored,
      StoredDatabase.Opened root,
      LiveDb live,
      FeedConfig config) {
    boolean standby =
        cluster.nodes(Role.TRANSACTOR).stream().anyMatch(node -> node.name().equals(host.name()));
    List<Address> servers =
        standby ? Upstream.transactors(host, cluster) : Upstream.relaysFirst(host, cluster);
    Follower follower = new Follower(host, servers, stored, root.root().indexed(), live, config);
    follower.loop.execute(follower::step);
    follower.lookForRootLater();
    return follower;
  }

  /** Returns the newest value with its position. */
  public View view() {
    return view;
  }

  public Position position() {
    return progress.position();
  }

  /** Returns the transactor that was last heard to be writing. */
  public @Nullable FeedWriter writer() {
    return upstream.writer();
  }

  /**
   * Completes once {@link #view} meets a goal, which may be never. To give up, complete the future.
   * Its callbacks must not block.
   */
  public CompletableFuture<Position> when(Predicate<Position> goal) {
    return progress.when(goal);
  }

  /**
   * Catches up with a transaction that is known to be committed, from the log if no server has it.
   */
  public CompletableFuture<Position> reach(long t) {
    committedT.accumulateAndGet(t, Math::max);
    if (position().t() < t) {
      interruption.complete(Unit.UNIT);
    }
    return when(position -> position.t() >= t);
  }

  /** Lets go of the database, and completes with the position at which it stands. */
  public CompletableFuture<Position> stop() {
    stopping = true;
    interruption.complete(Unit.UNIT);
    return stopped;
  }

  @Override
  public void close() {
    stop();
  }

  private void step() {
    CompletableFuture<Unit> urgent = new CompletableFuture<>();
    interruption = urgent;
    if (stopping) {
      loop.close();
      stopped.complete(position());
      return;
    }
    long startNs = host.nowNs();
    try {
      adoptFoundRoot();
      if (live.noveltyBytes() > config.maxNoveltyBytes()) {
        host.awaitAtMost(config.hold(), urgent);
        return;
      }
      Batch batch =
          position().t() < committedT.get()
              ? upstream.catchUp(position())
              : upstream.next(position(), urgent);
      apply(batch);
      long restNs =
          config.restAfter(batch, position(), config.pace()).toNanos() - (host.nowNs() - startNs);
      if (restNs > 0) {
        host.awaitAtMost(
            Duration.ofNanos(restNs), CompletableFuture.anyOf(progress.wanted(), urgent));
      }
    } catch (RuntimeException e) {
      LOG.error("Cannot follow past {}", position(), e);
      host.await(host.delay(config.rootPace()));
    } finally {
      loop.execute(this::step);
    }
  }

  private void apply(Batch batch) {
    long held = live.latest().t();
    if (held <= batch.end().t()) {
      batch.after(held).frames().forEach(live::append);
      moveTo(batch.end());
    }
  }

  private void adoptFoundRoot() {
    StoredDatabase.Opened found = foundRoot.getAndSet(null);
    if (found != null && found.runs().indexedT() >= live.indexedT()) {
      jumps.add(found.runs().indexedT() > position().t() ? 1 : 0);
      live.adopt(found.runs());
      moveTo(found.root().indexed());
    }
  }

  private void moveTo(Position reached) {
    Position next = position().max(reached);
    view = new View(live.latest().asOf(next.t()), next);
    progress.advance(next);
  }

  /** The jitter keeps many peers from opening a new run at the same moment. */
  private void lookForRootLater() {
    long paceNs = config.rootPace().toNanos();
    host.schedule(
        Duration.ofNanos(paceNs / 2 + host.random().nextLong(paceNs)),
        () -> {
          if (!stopping) {
            stored
                .newest()
                .whenComplete((opened, failure) -> {
                  if (failure != null) {
                    LOG.debug(
                        "Cannot open the newest root: {}",
                        VarveException.from(failure).getMessage());
                  } else if (opened.root().version() > rootVersion) {
                    rootVersion = opened.root().version();
                    foundRoot.set(opened);
                  }
                  lookForRootLater();
                });
          }
        });
  }
}
