package dev.varve.feed;

import dev.varve.index.root.StoredDatabase;
import dev.varve.model.Batch;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds what comes after a position: from the best server that answers, and from the log when none
 * does or the server no longer holds it. For one task at a time.
 */
public final class Upstream {
  private static final Logger LOG = LoggerFactory.getLogger(Upstream.class);

  /**
   * How long a server may go without news before the log is asked whether it has been left behind.
   */
  private static final long SUSPICION_NS = Duration.ofMillis(400).toNanos();

  /** How long a follower stays with its second choice before it tries its first again. */
  private static final long RETURN_NS = Duration.ofSeconds(5).toNanos();

  private static final Duration LATEST_REPLY = Duration.ofSeconds(3);
  private static final Duration IDLE = Duration.ofMillis(30);

  private record Request(Position after, long sentNs, CompletableFuture<FeedProtocol.News> reply) {}

  private final Host host;
  private final FeedConfig config;
  private final StoredDatabase stored;
  private final List<Address> servers;
  private final LongAdder logReads;
  private final LongAdder gaps;
  private final Map<Integer, Request> unanswered = new TreeMap<>();
  private int current;
  private int failuresInARow;

  /**
   * No server answered, and the log's reply was about full. Waiting for a frozen server before each
   * further one would make catching up slower than the writer.
   */
  private boolean logHasMore;

  /** A full heap can lose a read for good. This doubles, in case the link is only slow. */
  private Duration logPatience = Duration.ofSeconds(30);

  /** The log after a full reply, which is read while that is applied. */
  private @Nullable CompletableFuture<Batch> readAhead;

  private long readAheadT;
  private long quietSinceNs;
  private long lastReturnNs;
  private volatile boolean firstChoiceAnswered;
  private volatile @Nullable FeedWriter writer;

  /** Takes its servers in order of preference. */
  Upstream(Host host, FeedConfig config, StoredDatabase stored, List<Address> servers) {
    this.host = host;
    this.config = config;
    this.stored = stored;
    this.servers = servers;
    this.logReads =
        host.metrics().counter("feed_log_reads", "Reads of the log in place of the feed");
    this.gaps = host.metrics().counter("feed_gaps", "Times a server no longer held what came next");
    this.quietSinceNs = host.nowNs();
    this.lastReturnNs = quietSinceNs;
  }

  /** Returns the transactors other than this node. */
  public static List<Address> transactors(Host host, Cluster cluster) {
    return cluster.nodes(Role.TRANSACTOR).stream()
        .filter(node -> !node.name().equals(host.name()))
        .map(Cluster.Node::address)
        .toList();
  }

  /** Returns this machine's relays, and then the others in a random order, which spreads peers. */
  public static List<Address> relays(Host host, Cluster cluster) {
    List<Address> servers =
        new ArrayList<>(cluster.nodes(Role.RELAY).stream().map(Cluster.Node::address).toList());
    Collections.shuffle(servers, host.random());
    Set<Address> local =
        servers.stream().filter(host.network()::isLocal).collect(Collectors.toSet());
    servers.sort(Comparator.comparing(server -> !local.contains(server)));
    return servers;
  }

  List<Address> servers() {
    return servers;
  }

  /** Returns the writer with the highest epoch heard of. */
  @Nullable FeedWriter writer() {
    return writer;
  }

  /**
   * Blocks for a short time, and returns the batch that follows a position. With no news, that is a
   * watermark at the position itself.
   *
   * @param interruption ends the wait early
   */
  Batch next(Position after, CompletableFuture<Unit> interruption) {
    Batch offered = servers.isEmpty() || logHasMore ? null : poll(after, interruption);
    if (interruption.isDone()) {
      return Batch.watermark(after);
    }
    if (offered != null && follows(after, offered)) {
      quietSinceNs = host.nowNs();
      return offered;
    }
    if (offered != null && offered.afterT() > after.t()) {
      gaps.increment();
      return catchUp(after);
    }
    if (offered == null && failuresInARow >= servers.size()) {
      Batch logged = fromLog(after, interruption);
      logHasMore = logged.size() >= config.replyBytes() / 2;
      if (!logHasMore) {
        host.awaitAtMost(IDLE, interruption);
      }
      return logged;
    }
    if (offered != null && host.nowNs() - quietSinceNs > SUSPICION_NS) {
      quietSinceNs = host.nowNs();
      Batch logged = fromLog(after, interruption);
      if (follows(after, logged)) {
        turnToNext();
      }
      return logged;
    }
    return Batch.watermark(after);
  }

  /**
   * As {@link #next}, when more is known to have committed: reads the log without asking a server.
   */
  Batch catchUp(Position after) {
    Batch logged = fromLog(after, new CompletableFuture<>());
    if (logged.frames().isEmpty()) {
      host.await(host.delay(IDLE));
    }
    return logged;
  }

  /**
   * Asks the current server, and turns to the next if it does not answer in time. A late reply is
   * still used: throwing it away would leave a follower on a slow link or a busy core with nothing.
   */
  private @Nullable Batch poll(Position after, CompletableFuture<Unit> interruption) {
    considerReturning(after);
    int asked = current;
    CompletableFuture<@Nullable Request> sequel =
        sequel(asked, unanswered.computeIfAbsent(asked, unused -> send(asked, after)));
    CompletableFuture<Unit> woken = interruption.copy();

    unanswered.forEach((server, request) -> {
      if (server != asked) {
        request.reply.thenRun(() -> woken.complete(Unit.UNIT));
      }
    });
    sequel.whenComplete((unused, unused2) -> woken.complete(Unit.UNIT));
    host.awaitAtMost(config.patience(), woken);

    Batch best = null;
    for (int server : List.copyOf(unanswered.keySet())) {
      Batch batch = take(server, after);
      if (batch != null && (best == null || follows(after, batch))) {
        best = batch;
        current = follows(after, batch) ? server : current;
      }
    }
    if (best != null) {
      failuresInARow = 0;
      Request next = sequel.state() == Future.State.SUCCESS ? sequel.resultNow() : null;
      if (next != null && next.after.equals(best.end())) {
        unanswered.put(asked, next);
      }
    } else if (!interruption.isDone()) {
      failuresInARow++;
      turnToNext();
    }
    return best;
  }

  private Request send(int server, Position after) {
    return new Request(
        after,
        host.nowNs(),
        host.network().call(servers.get(server), FeedProtocol.POLL, after, LATEST_REPLY));
  }

  /**
   * Has the thread that receives a reply send the next request, if the pace allows it by then. That
   * request is under way while the follower wakes and applies the reply. A follower that was too
   * busy to wait for the reply asks when it is ready, and so gets newer news.
   */
  private CompletableFuture<@Nullable Request> sequel(int server, Request request) {
    if (request.reply.isDone()) {
      return CompletableFuture.completedFuture(null);
    }
    return request.reply.thenApply(news -> {
      Batch batch = news.batch();
      boolean due = host.nowNs() - request.sentNs >= config.pace().toNanos();
      return due && batch.end().live() && follows(request.after, batch)
          ? send(server, batch.end())
          : null;
    });
  }

  /** Takes a server's reply if it has come, less whatever has arrived by another way meanwhile. */
  private @Nullable Batch take(int server, Position after) {
    CompletableFuture<FeedProtocol.News> call =
        Objects.requireNonNull(unanswered.get(server)).reply;
    if (!call.isDone()) {
      return null;
    }
    unanswered.remove(server);
    if (call.isCompletedExceptionally()) {
      LOG.debug("No feed from {}: {}", servers.get(server), call.exceptionNow().getMessage());
      return null;
    }
    FeedProtocol.News news = call.resultNow();
    FeedWriter known = writer;
    if (news.writer() != null && (known == null || news.writer().epoch() > known.epoch())) {
      writer = news.writer();
    }
    Batch batch = news.batch();
    return batch.afterT() < after.t() && after.t() <= batch.end().t()
        ? batch.after(after.t())
        : batch;
  }

  /** Tries the first choice on the side, so that one that is still frozen costs no wait. */
  private void considerReturning(Position after) {
    if (firstChoiceAnswered) {
      firstChoiceAnswered = false;
      current = 0;
    } else if (current != 0 && host.nowNs() - lastReturnNs > RETURN_NS) {
      lastReturnNs = host.nowNs();
      host.network()
          .call(servers.getFirst(), FeedProtocol.POLL, after, config.patience())
          .thenAccept(news -> firstChoiceAnswered = news.batch().end().isAfter(after));
    }
  }

  private void turnToNext() {
    current = (current + 1) % servers.size();
  }

  /** As {@link #next}, without asking a server. */
  Batch fromLog(Position after, CompletableFuture<Unit> interruption) {
    CompletableFuture<Batch> read =
        readAhead != null && readAheadT == after.t() ? readAhead : readLog(after.t());
    readAhead = null;
    try {
      host.awaitAtMost(logPatience, CompletableFuture.anyOf(read, interruption));
      if (!read.isDone() && !interruption.isDone()) {
        logPatience = logPatience.multipliedBy(2);
      }
      if (read.isDone() && follows(after, host.await(read))) {
        Batch logged = host.await(read);
        if (logged.size() >= config.replyBytes() / 2) {
          readAheadT = logged.end().t();
          readAhead = readLog(readAheadT);
        }
        return logged;
      }
    } catch (VarveException e) {
      LOG.debug("Cannot read the log after {}: {}", after.t(), e.getMessage());
    }
    return Batch.watermark(after);
  }

  private CompletableFuture<Batch> readLog(long afterT) {
    logReads.increment();
    return stored.log(afterT, config.replyBytes());
  }

  private static boolean follows(Position after, Batch batch) {
    return batch.afterT() == after.t() && batch.end().isAfter(after);
  }
}
