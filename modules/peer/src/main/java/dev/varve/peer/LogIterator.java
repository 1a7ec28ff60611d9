package dev.varve.peer;

import dev.varve.api.Transaction;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.NoSuchElementException;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Streams a stretch of the log that the peer knows to be committed. */
final class LogIterator implements Iterator<Transaction> {
  private static final int FIRST_READ_BYTES = 16 << 10;
  private static final int MAX_READ_BYTES = 1 << 20;

  /** A caller may hold this much to make a page, so those that have begun are finished first. */
  private static final int PAGE_BYTES = 8 << 20;

  private static final Duration RETRY = Duration.ofMillis(10);
  private static final Duration TIME_FOR_A_TRY = Duration.ofMillis(250);

  private final Host host;
  private final Runnable requireOpen;
  private final LogFetcher fetcher;
  private final UUID database;
  private final Schema schema;
  private final long lastT;

  /** Nothing counts these between steps, so the collector may take them. */
  private SoftReference<@Nullable Deque<Frame>> fetched = new SoftReference<>(null);

  private long afterT;
  private long givenBytes;
  private int readBytes = FIRST_READ_BYTES;

  /** Outlasts a step that runs out of time, so that asking again does not start it afresh. */
  private SoftReference<@Nullable CompletableFuture<List<Frame>>> reading =
      new SoftReference<>(null);

  /** Takes a schema that is as new as {@code lastT}. */
  LogIterator(
      Host host,
      Runnable requireOpen,
      LogFetcher fetcher,
      UUID database,
      Schema schema,
      long afterT,
      long lastT) {
    this.host = host;
    this.requireOpen = requireOpen;
    this.fetcher = fetcher;
    this.database = database;
    this.schema = schema;
    this.afterT = afterT;
    this.lastT = lastT;
  }

  @Override
  public boolean hasNext() {
    return afterT < lastT;
  }

  @Override
  public Transaction next() {
    Frame frame = nextFrame();
    LoggedFacts facts = LoggedFacts.of(schema.asOf(frame.t()), frame);
    return new Transaction(frame.t(), facts.provenance(), facts, database);
  }

  Frame nextFrame() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    // A recovery may have given up what has been fetched.
    requireOpen.run();
    Deque<Frame> frames = fetched.get();
    if (frames == null || frames.isEmpty()) {
      frames = TimeLimit.usual(host).read(this::fetch);
      fetched = new SoftReference<>(frames);
    }
    Frame frame = frames.removeFirst();
    afterT = frame.t();
    givenBytes += frame.bytes().length;
    return frame;
  }

  private CompletableFuture<List<Frame>> start() {
    return fetcher.start(afterT, readBytes, givenBytes > 0 && givenBytes < PAGE_BYTES);
  }

  /**
   * The feed can be ahead of what storage knows to be committed, for a moment, and storage that is
   * restarting has nothing for now.
   */
  private Deque<Frame> fetch() {
    Deque<Frame> frames = new ArrayDeque<>();
    while (frames.isEmpty()) {
      CompletableFuture<List<Frame>> read =
          Objects.requireNonNullElseGet(reading.get(), this::start);
      reading = new SoftReference<>(read);
      host.await(read.handle((unused, unused2) -> Unit.UNIT));
      reading.clear();
      String why = "no storage node that answers has transaction " + (afterT + 1);
      try {
        frames.addAll(host.await(read));
      } catch (VarveException e) {
        if (e.code() != ErrorCode.UNAVAILABLE) {
          throw e;
        }
        why = e.getMessage();
      }
      if (frames.isEmpty()) {
        if (host.timeLeftNs() < TIME_FOR_A_TRY.toNanos()) {
          throw new VarveException(ErrorCode.UNAVAILABLE, why);
        }
        host.await(host.delay(RETRY));
      }
    }
    readBytes = Math.min(MAX_READ_BYTES, readBytes * 4);
    return frames;
  }
}
