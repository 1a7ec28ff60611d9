package dev.varve.peer;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.tx.EncodedRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Makes and encodes an import's transactions side by side, and hands them out in order. */
final class ImportEncoder {
  /**
   * An encoded transaction.
   *
   * @param keyless whether its key stands for its place, and is not its own
   * @param hash of its key and its request
   */
  record Entry(ImportItem item, long number, boolean keyless, EncodedRequest request, long hash) {
    String key() {
      return Objects.requireNonNull(request.key());
    }

    String place() {
      return item.place(number);
    }

    Import.Mark after(Import.Mark before) {
      return new Import.Mark(
          before.transactions() + 1, HASHER.hashLongLongToLong(before.digest(), hash));
    }
  }

  /** The entries before the first that failed, if one did. */
  private record Batch(List<Entry> entries, long bytes, @Nullable RuntimeException failure) {}

  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final int BATCH_BYTES = 256 << 10;
  private static final int BATCH_ITEMS = 1024;
  private static final int MOST_WORKERS = 16;

  private final Host host;
  private final String name;
  private final Iterator<? extends ImportItem> items;
  private final Deque<CompletableFuture<Batch>> batches = new ArrayDeque<>();
  private final Deque<Entry> entries = new ArrayDeque<>();
  private final Consumer<Entry> watcher;
  private int batchItems = 1;
  private long listed;
  private boolean listedAll;
  private boolean ownKeys;
  private @Nullable RuntimeException failure;

  /** The watcher sees each transaction, in order, before it is handed out. */
  ImportEncoder(
      Host host, String name, Iterator<? extends ImportItem> items, Consumer<Entry> watcher) {
    this.watcher = watcher;
    this.host = host;
    this.name = name;
    this.items = items;
  }

  /**
   * Returns the next transaction, or null at the end, at a {@link #failure} or where a pipe pauses.
   * Blocks.
   */
  @Nullable Entry next() {
    while (entries.isEmpty() && failure == null) {
      while (batches.size() < Math.clamp(host.cores(), 2, MOST_WORKERS) && mayList()) {
        list();
      }
      if (batches.isEmpty()) {
        return null;
      }
      Batch batch = host.await(batches.remove());
      batch.entries().forEach(watcher);
      entries.addAll(batch.entries());
      ownKeys = ownKeys || batch.entries().stream().anyMatch(entry -> !entry.keyless());
      failure = batch.failure();
      long fitting = (long) BATCH_BYTES * batch.entries().size() / (batch.bytes() + 1);
      batchItems = Math.clamp(fitting, 1, Math.min(BATCH_ITEMS, 2 * batchItems));
    }
    return entries.poll();
  }

  /** After {@link #next} has returned null, waits for a pipe to go on. Returns false at the end. */
  boolean awaitMore() {
    if (!listedAll && failure == null && items instanceof ImportPipe pipe) {
      pipe.resume();
      return true;
    }
    return false;
  }

  boolean isPaused() {
    return !listedAll && !mayList();
  }

  /** Returns whether any transaction so far has had a key of its own. */
  boolean hasOwnKeys() {
    return ownKeys;
  }

  /** Returns the key of a transaction that has none of its own. */
  String keyOf(long number) {
    return name + "/" + number;
  }

  /** Returns why {@link #next} ended early. */
  @Nullable RuntimeException failure() {
    return failure;
  }

  private boolean mayList() {
    return !listedAll && !(items instanceof ImportPipe pipe && pipe.pauses());
  }

  private void list() {
    List<ImportItem> batch = new ArrayList<>(batchItems);
    RuntimeException broken = null;
    try {
      for (long bytes = 0; batch.size() < batchItems && bytes < 4 * BATCH_BYTES && mayList(); ) {
        listedAll = !items.hasNext();
        if (!listedAll) {
          batch.add(items.next());
          bytes += batch.getLast().bytes();
        }
      }
    } catch (RuntimeException e) {
      broken = e;
      listedAll = true;
    }
    long before = listed;
    RuntimeException after = broken;
    listed += batch.size();
    batches.add(host.spawnHeavy("import", () -> encode(batch, before, after)));
  }

  private Batch encode(List<ImportItem> batch, long before, @Nullable RuntimeException after) {
    List<Entry> encoded = new ArrayList<>(batch.size());
    long bytes = 0;
    for (ImportItem item : batch) {
      long number = before + encoded.size() + 1;
      try {
        TxRequest given = item.request();
        String key = given.key() == null ? keyOf(number) : given.key();
        EncodedRequest request = EncodedRequest.of(given.withKey(key));
        long hash = HASHER.hashLongLongToLong(HASHER.hashCharsToLong(key), request.digest());
        encoded.add(new Entry(item, number, given.key() == null, request, hash));
        bytes += request.body().length;
      } catch (VarveException e) {
        String message = item.place(number) + ": " + e.getMessage();
        return new Batch(encoded, bytes, new VarveException(e.code(), message, e));
      } catch (RuntimeException e) {
        return new Batch(encoded, bytes, e);
      }
    }
    return new Batch(encoded, bytes, after);
  }
}
