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
  private static final Duration HUNG = Duration.ofSeconds(10);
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
  private volatile @Nullable String failure;

  // Guarded by this.
  private Map<String, Batch> unwritten = new HashMap<>();
  private long unwrittenBytes;
  private long lastMicros;
  private @Nullable Long busySinceNs;
  private boolean closed;

  RowWriter(ReadFiles files) {
    this.files = files;
    this.writer = Thread.ofPlatform().daemon().name("read-log").start(this::run);
  }

  /** Takes an object of JSON. The future fails with {@code UNAVAILABLE} or {@code OVERLOADED}. */
  synchronized CompletableFuture<Unit> add(String client, byte[] row) {
    Batch batch = unwritten.get(client);
    int ownBytes = row.length + (batch == null ? 0 : batch.lines.size());
    if (closed || (unwrittenBytes > MAX_UNWRITTEN_BYTES && ownBytes > OWN_UNWRITTEN_BYTES)) {
      return CompletableFuture.failedFuture(
          refusal(closed ? ErrorCode.UNAVAILABLE : ErrorCode.OVERLOADED));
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
  synchronized @Nullable String trouble() {
    boolean hung = busySinceNs != null && System.nanoTime() - busySinceNs > HUNG.toNanos();
    return hung ? "its disk does not answer" : failure;
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
      notifyAll();
    }
    try {
      writer.join(HUNG);
    } catch (InterruptedException _) {
      Thread.currentThread().interrupt();
    }
    syncers.shutdown();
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
        batches
            .values()
            .forEach(batch -> batch.stored.completeExceptionally(refusal(ErrorCode.UNAVAILABLE)));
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
    busySinceNs = null;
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
    busySinceNs = System.nanoTime();
    return closed && batches.isEmpty() ? null : batches;
  }

  private static VarveException refusal(ErrorCode code) {
    return new VarveException(
        code,
        "this peer answers only what it has put in its log of reads, and cannot do that now: ask another");
  }
}
