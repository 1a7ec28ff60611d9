package dev.varve.feed;

import dev.varve.model.Batch;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Keeps the newest committed transactions in memory, and hands them to whoever asks. Thread-safe.
 */
public final class FeedServer {
  private record Waiter(
      Position after, long deadlineNs, CompletableFuture<FeedProtocol.News> reply) {}

  private final Host host;
  private final FeedConfig config;
  private final LongAdder polls;
  private final RecentPeak lag = new RecentPeak();

  /**
   * Consecutive frames ending at {@code position}. Those before {@code first} have been dropped.
   */
  private final List<@Nullable Frame> frames = new ArrayList<>();

  private int first;
  private long bytes;
  private @Nullable Position position;
  private @Nullable FeedWriter writer;
  private List<Waiter> waiters = new ArrayList<>();
  private boolean sweepScheduled;

  /** Starts shut. */
  public FeedServer(Host host, FeedConfig config) {
    this.host = host;
    this.config = config;
    this.polls = host.metrics().counter("feed_polls", "Requests for the feed");
    host.network().serve(FeedProtocol.POLL, (caller, after) -> poll(caller.role(), after));
    host.metrics()
        .gauge(
            "feed_peer_lag",
            "The most transactions that a peer lacked when it asked, in the last second or two",
            this::peerLag);
  }

  /** Starts serving what follows a committed position, forgetting anything earlier. */
  public void open(Position start, @Nullable FeedWriter from) {
    synchronized (this) {
      forget();
      position = start;
      writer = from;
    }
    wake();
  }

  /** Adds a committed batch, which must follow the last one. */
  public void publish(Batch batch) {
    synchronized (this) {
      if (position == null || batch.afterT() != position.t()) {
        throw new IllegalStateException(
            "a batch after " + batch.afterT() + " does not follow " + position);
      }
      position = position.max(batch.end());
      frames.addAll(batch.frames());
      bytes += batch.size();
      while (bytes > config.bufferBytes()) {
        bytes -= Objects.requireNonNull(frames.set(first++, null)).bytes().length;
      }
      if (first > frames.size() / 2) {
        frames.subList(0, first).clear();
        first = 0;
      }
    }
    wake();
  }

  /** Refuses requests until it is opened again, so that followers turn elsewhere. */
  public void shut() {
    synchronized (this) {
      forget();
      position = null;
    }
    wake();
  }

  /** Sets the writer that its replies name. */
  public synchronized void announce(@Nullable FeedWriter current) {
    writer = current;
  }

  /** Notes how many transactions a peer lacked when it asked for the news in another way. */
  public synchronized void notePeerLag(long transactions) {
    lag.note(host.nowNs(), transactions);
  }

  private synchronized double peerLag() {
    return lag.value(host.nowNs());
  }

  private void forget() {
    frames.clear();
    first = 0;
    bytes = 0;
  }

  private synchronized CompletableFuture<FeedProtocol.News> poll(Role caller, Position after) {
    polls.increment();
    if (caller == Role.PEER && position != null) {
      lag.note(host.nowNs(), position.t() - after.t());
    }
    if (position == null || position.isAfter(after)) {
      return news(after);
    }
    Waiter waiter =
        new Waiter(after, host.nowNs() + config.hold().toNanos(), new CompletableFuture<>());
    waiters.add(waiter);
    scheduleSweep();
    return waiter.reply();
  }

  private void scheduleSweep() {
    if (!sweepScheduled && !waiters.isEmpty()) {
      sweepScheduled = true;
      host.schedule(
          config.hold().dividedBy(2),
          () -> {
            wake();
            synchronized (this) {
              sweepScheduled = false;
              scheduleSweep();
            }
          });
    }
  }

  /** Answers every waiter that has news or has waited long enough. Replies are encoded unlocked. */
  private void wake() {
    List<Runnable> answers = new ArrayList<>();
    synchronized (this) {
      long nowNs = host.nowNs();
      List<Waiter> still = new ArrayList<>();
      for (Waiter waiter : waiters) {
        if (position != null
            && !position.isAfter(waiter.after())
            && nowNs - waiter.deadlineNs() < 0) {
          still.add(waiter);
        } else if (position == null) {
          answers.add(() -> waiter.reply().completeExceptionally(shutError()));
        } else {
          CompletableFuture<FeedProtocol.News> news = news(waiter.after());
          answers.add(() -> news.thenAccept(waiter.reply()::complete));
        }
      }
      waiters = still;
    }
    answers.forEach(Runnable::run);
  }

  private CompletableFuture<FeedProtocol.News> news(Position after) {
    return position == null
        ? CompletableFuture.failedFuture(shutError())
        : CompletableFuture.completedFuture(
            new FeedProtocol.News(batchAfter(after.t(), position), writer));
  }

  private Batch batchAfter(long t, Position end) {
    long behind = end.t() - t;
    if (behind <= 0 || behind > frames.size() - first) {
      return Batch.watermark(end);
    }
    List<Frame> next = new ArrayList<>();
    long size = 0;
    for (int i = frames.size() - (int) behind;
        i < frames.size() && size < config.replyBytes();
        i++) {
      Frame frame = Objects.requireNonNull(frames.get(i));
      next.add(frame);
      size += frame.bytes().length;
    }
    Frame last = next.getLast();
    // When the database went live is not kept, so only the last part of a reply can tell of it.
    return new Batch(
        next, last.t() == end.t() ? end : new Position(last.t(), last.instantMicros(), false));
  }

  private VarveException shutError() {
    return new VarveException(ErrorCode.UNAVAILABLE, host.name() + " has no feed to serve");
  }
}
