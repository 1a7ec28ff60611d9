package dev.varve.server.readlog;

import dev.varve.model.ErrorCode;
import dev.varve.model.Instants;
import dev.varve.model.VarveException;
import dev.varve.runtime.Unit;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.time.Instant;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Stores the rows of a {@link ReadLog} durably. All that come during one sync share the next.
 * Thread-safe.
 */
final class RowWriter implements AutoCloseable {
  static final String START = "{\"at\":\"";

  private static final Logger LOG = LoggerFactory.getLogger(RowWriter.class);
  private static final Duration RETRY = Duration.ofMillis(250);
  private static final Duration CLOSING = Duration.ofSeconds(10);

  /** A disk is hung after so many of {@link #RETRY}. A pause of this process adds only one. */
  private static final int HUNG_TICKS = 16;

  private static final int SYNCS_AT_ONCE = 16;
  private static final int MAX_UNWRITTEN_BYTES = 32 << 20;

  /** What each client may have unwritten, however much the others have. */
  private static final int OWN_UNWRITTEN_BYTES = 256 << 10;

  /** One client's unwritten lines. */
  private record Batch(
      long firstMicros, ByteArrayOutputStream lines, CompletableFuture<Unit> stored) {}

  private final ReadFiles files;
  private final Thread writer;
  private final ExecutorService syncers =
      Executors.newFixedThreadPool(
          SYNCS_AT_ONCE, Thread.ofPlatform().daemon().name("read-log-sync").factory());
  private final ScheduledExecutorService ticker =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().daemon().name("read-log-watch").factory());
  private volatile @Nullable String failure;
  private volatile boolean hung;

  // Guarded by this.
  private Map<String, Batch> unwritten = new HashMap<>();
  private long unwrittenBytes;
  private long lastMicros;
  private @Nullable Map<String, Batch> writing;
  private int ticks;
  private boolean closed;

  RowWriter(ReadFiles files) {
    this.files = files;
    this.writer = Thread.ofPlatform().daemon().name("read-log").start(this::run);
    ticker.scheduleWithFixedDelay(this::tick, 0, RETRY.toMillis(), TimeUnit.MILLISECONDS);
  }

  /** Takes an object of JSON. The future fails with {@code UNAVAILABLE} or {@code OVERLOADED}. */
  synchronized CompletableFuture<Unit> add(String client, byte[] row) {
    Batch batch = unwritten.get(client);
    int ownBytes = row.length + (batch == null ? 0 : batch.lines.size());
    if (closed
        || hung
        || (unwrittenBytes > MAX_UNWRITTEN_BYTES && ownBytes > OWN_UNWRITTEN_BYTES)) {
      return CompletableFuture.failedFuture(
          refusal(closed || hung ? ErrorCode.UNAVAILABLE : ErrorCode.OVERLOADED));
    }
    lastMicros = Math.max(lastMicros + 1, Instants.toMicros(Instant.now()));
    if (batch == null) {
      batch = new Batch(lastMicros, new ByteArrayOutputStream(), new CompletableFuture<>());
      unwritten.put(client, batch);
      notifyAll();
    }
    LineChecksum.write(
        START + Instants.format(Instants.ofMicros(lastMicros)) + "\",", row, batch.lines);
    unwrittenBytes += row.length;
    return batch.stored;
  }

  /** Says why rows cannot be stored, or returns null if they can. */
  @Nullable String trouble() {
    return hung ? "its disk does not answer" : failure;
  }

  /** Throws if no row could be added just now, so that a read need not be tried. */
  void requireAnsweringDisk() {
    if (hung) {
      throw refusal(ErrorCode.UNAVAILABLE);
    }
  }

  private synchronized void tick() {
    if (writing != null && ++ticks == HUNG_TICKS) {
      hung = true;
      refuse(writing);
      refuse(unwritten);
      unwritten.clear();
    }
  }

  private static void refuse(Map<String, Batch> batches) {
    batches
        .values()
        .forEach(batch -> batch.stored.completeExceptionally(refusal(ErrorCode.UNAVAILABLE)));
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    try {
      writer.join(CLOSING);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    syncers.shutdown();
    ticker.shutdown();
  }

  private void run() {
    for (Map<String, Batch> batches = next(); batches != null; batches = next()) {
      try {
        store(batches);
        failure = null;
        batches.values().forEach(batch -> batch.stored.complete(Unit.UNIT));
      } catch (IOException | RuntimeException | OutOfMemoryError e) {
        if (failure == null) {
          LOG.error("Reads are refused, since they cannot be logged: {}", e.toString());
        }
        failure = e.toString();
        refuse(batches);
      }
    }
  }

  private void store(Map<String, Batch> batches) throws IOException {
    if (batches.isEmpty()) {
      files.probe(); // No reads may come until the peer is healthy again.
    }
    for (Map.Entry<String, Batch> one : batches.entrySet()) {
      files.append(one.getKey(), one.getValue().lines.toByteArray(), one.getValue().firstMicros);
    }
    files.sync(syncers);
  }

  /** Waits for rows, or for the time to try a failed disk again. Returns null at the end. */
  private synchronized @Nullable Map<String, Batch> next() {
    writing = null;
    ticks = 0;
    hung = false;
    try {
      for (boolean due = false; unwritten.isEmpty() && !closed && !due; due = failure != null) {
        wait(RETRY.toMillis());
      }
    } catch (InterruptedException _) {
      closed = true;
    }
    Map<String, Batch> batches = unwritten;
    unwritten = new HashMap<>();
    unwrittenBytes = 0;
    writing = batches;
    return closed && batches.isEmpty() ? null : batches;
  }

  private static VarveException refusal(ErrorCode code) {
    return new VarveException(
        code,
        "this peer answers only what it has put in its log of reads, and cannot do that now: ask another");
  }
}
