package dev.varve.indexer;

import dev.varve.index.log.Stretch;
import dev.varve.index.root.Catalog;
import dev.varve.index.root.Root;
import dev.varve.index.run.RunRef;
import dev.varve.model.Batch;
import dev.varve.model.BuiltIns;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Frontier;
import dev.varve.runtime.Host;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Unit;
import dev.varve.storage.LogTail;
import dev.varve.storage.SegmentId;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the log, and publishes each piece of it as a run and a sealed stretch.
 *
 * <p>While it keeps up, one small flush is under way at a time, or in a surge a few. While it is
 * behind, or those are slow, frames gather into pieces of the largest size, which are written side
 * by side, by standbys too, and published in order. It stops reading when all those places are
 * taken, which bounds its memory.
 */
final class Flusher {
  private record Piece(
      List<Frame> frames,
      boolean full,
      Schema schema,
      Frontier before,
      Frontier after,
      Position end) {}

  private static final int MOST_SMALL_FLUSHES = 3;

  /** Sorting takes about 50 bytes a fact however small it is, so none counts for less than this. */
  private static final int LEAST_FACT_BYTES = 8;

  private final Host host;
  private final IndexerTerm term;
  private final LogTail tail;
  private final TaskRunner runner;
  private final IndexScheduler scheduler;
  private final IndexerConfig config;
  private final LongAdder flushedFacts;
  private final LongAdder flushedBytes;
  private final LongConsumer flushTime;
  private final AtomicLong unindexedFacts = new AtomicLong();
  private final ArrayDeque<CompletableFuture<Unit>> flushes = new ArrayDeque<>();
  private List<Frame> waiting = new ArrayList<>();
  private long waitingFacts;
  private long waitingBytes;
  private long waitingSinceNs;
  private long publishedNs;
  private volatile long progressNs;
  private volatile boolean readPending;
  private volatile boolean flushFailed;
  private Position position;
  private @Nullable Schema schema;

  /** The tree before the waiting frames, and after them. */
  private Frontier tree;

  private Frontier treeAfter;

  /** While it is behind, the next batch is read as the last is hashed. */
  private @Nullable CompletableFuture<Batch> ahead;

  Flusher(
      Host host,
      IndexerTerm term,
      LogTail tail,
      TaskRunner runner,
      IndexScheduler scheduler,
      IndexerConfig config) {
    this.scheduler = scheduler;
    this.host = host;
    this.term = term;
    this.tail = tail;
    this.runner = runner;
    this.config = config;
    Catalog catalog = term.catalog();
    position = catalog.root().indexed();
    tree = catalog.log().tree();
    treeAfter = tree;
    publishedNs = host.nowNs();
    progressNs = publishedNs;
    Metrics metrics = host.metrics();
    flushedFacts = metrics.counter("indexer_flushed_facts", "Facts indexed from the log");
    flushedBytes = metrics.counter("indexer_flushed_bytes", "Bytes of runs written by flushes");
    flushTime = metrics.timer("indexer_flush", "Time to write, check and publish a flush");
    metrics.gauge(
        "indexer_unindexed_facts",
        "Facts read from the log and not yet in the root",
        () -> term.ended().isDone() ? 0 : unindexedFacts.doubleValue());
  }

  /**
   * Tells whether reading or flushing has been failing, with no progress for a while. A flush that
   * is only slow does not count: a successor would start it again, and be as slow. Thread-safe.
   */
  boolean isStuck(Duration limit) {
    return (readPending || flushFailed) && host.nowNs() - progressNs > limit.toNanos();
  }

  /** Reads once from the log, starts whatever is due, and returns how long to rest. */
  Duration step() {
    while (!flushes.isEmpty()
        && (flushes.element().isDone() || flushes.size() >= scheduler.places())) {
      host.await(flushes.element());
      flushes.remove();
    }
    readPending = flushes.isEmpty();
    CompletableFuture<Batch> reading = ahead != null ? ahead : read(position.t());
    ahead = null;
    Batch batch = host.await(reading);
    boolean caughtUp = batch.size() < config.limits().readBytes() / 2;
    CompletableFuture<Batch> next = caughtUp ? null : read(batch.end().t());
    take(batch);
    ahead = next;
    readPending = false;
    if (flushes.isEmpty()) {
      progressNs = host.nowNs();
    }
    if (isFull()) {
      flush();
    } else if (caughtUp && isSurging()) {
      flush();
    } else if (caughtUp && flushes.isEmpty()) {
      if (waiting.isEmpty()) {
        carryWatermark();
      } else if ((waitingFacts >= config.flushAfterFacts() && !isImportFlowing(batch))
          || host.nowNs() - waitingSinceNs >= config.timing().flush().toNanos()) {
        flush();
      }
    }
    return caughtUp ? config.timing().poll() : Duration.ZERO;
  }

  private CompletableFuture<Batch> read(long afterT) {
    return tail.read(afterT, config.limits().readBytes());
  }

  private boolean isFull() {
    return fillsFlush(config, waitingBytes, waitingFacts);
  }

  static boolean fillsFlush(IndexerConfig config, long bytes, long facts) {
    return Math.max(bytes, facts * LEAST_FACT_BYTES) >= config.limits().flushBytes();
  }

  /**
   * Waiting for the flush before would let unindexed facts slow the writer. One place stays free.
   */
  private boolean isSurging() {
    return position.live()
        && waitingFacts >= config.flushAfterFacts()
        && flushes.size() < Math.min(MOST_SMALL_FLUSHES, config.limits().parallelFlushes() - 1);
  }

  /** Small flushes of an import would only have to be merged once more. */
  private boolean isImportFlowing(Batch latest) {
    return !position.live() && !latest.frames().isEmpty();
  }

  private void take(Batch batch) {
    if (batch.afterT() != position.t()) {
      if (!batch.frames().isEmpty()) {
        throw VarveException.corrupt(
            "asked for the log after " + position.t() + ", and got it after " + batch.afterT());
      }
      // A watermark counts only at the very transaction that it follows.
      return;
    }
    Schema after = schema();
    long facts = 0;
    for (Frame frame : batch.frames()) {
      after = shapesSchema(frame) ? after.with(frame.datoms()) : after;
      facts += frame.datomCount();
    }
    if (waiting.isEmpty()) {
      waitingSinceNs = host.nowNs();
    }
    treeAfter = treeAfter.plus(batch.frames());
    schema = after;
    waiting.addAll(batch.frames());
    waitingFacts += facts;
    waitingBytes += batch.size();
    unindexedFacts.addAndGet(facts);
    position = position.max(batch.end());
  }

  /** Returns the schema after the frames taken so far. Before any, it is read from the root. */
  private Schema schema() {
    return schema != null ? schema : runner.schema(term.catalog().root().runs());
  }

  static boolean shapesSchema(Frame frame) {
    for (Frame.Cursor at = frame.cursor(); at.next(); ) {
      if (BuiltIns.shapesSchema(at.a())) {
        return true;
      }
    }
    return false;
  }

  private void carryWatermark() {
    Position indexed = term.catalog().root().indexed();
    boolean due = host.nowNs() - publishedNs >= config.timing().idle().toNanos();
    if (position.isAfter(indexed) && (due || position.live() != indexed.live())) {
      term.update(catalog -> catalog.settled(position));
      publishedNs = host.nowNs();
    }
  }

  private void flush() {
    Piece piece = new Piece(waiting, isFull(), schema(), tree, treeAfter, position);
    CompletableFuture<Unit> previous = flushes.isEmpty() ? Unit.done() : flushes.getLast();
    flushes.add(
        host.spawnHeavy("flush", () -> term.retry("a flush", () -> publish(piece, previous))));
    term.watch(flushes.getLast());
    tree = piece.after();
    waiting = new ArrayList<>();
    waitingFacts = 0;
    waitingBytes = 0;
    publishedNs = host.nowNs();
  }

  /** Makes one attempt, under new names: a failed one may have left anything under the old. */
  private Unit publish(Piece piece, CompletableFuture<Unit> previous) {
    long startNs = host.nowNs();
    SegmentId.Job runJob = term.begin(IndexerTerm.Kind.RUN);
    SegmentId.Job logJob = term.begin(IndexerTerm.Kind.STRETCH);
    try {
      Root root = term.catalog().root();
      Task.Flush task = new Task.Flush(runJob, logJob, piece.before(), piece.after(), root.runs());
      boolean shared = piece.full() && piece.schema().t() <= root.indexed().t();
      Task.Made made =
          scheduler.perform(task, shared, () -> runner.flush(task, piece.frames(), piece.schema()));
      RunRef run = made.runs().getFirst();
      Stretch stretch = made.stretches().getFirst();
      host.await(previous);
      term.update(catalog -> catalog.flushed(run, stretch, piece.after(), piece.end()));
      progressNs = host.nowNs();
      flushFailed = false;
      unindexedFacts.addAndGet(-run.datoms());
      flushedFacts.add(run.datoms());
      flushedBytes.add(run.bytes());
      flushTime.accept(host.nowNs() - startNs);
      return Unit.UNIT;
    } catch (RuntimeException e) {
      flushFailed = true;
      throw e;
    } finally {
      term.finish(runJob);
      term.finish(logJob);
    }
  }
}
