package dev.varve.peer.imports;

import com.dynatrace.hash4j.hashing.Hasher64;
import com.dynatrace.hash4j.hashing.Hashing;
import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.model.Coercion;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.tx.protocol.EncodedRequest;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Makes and encodes an import's transactions side by side, and hands them out in order. */
final class ImportEncoder {
  /**
   * An encoded transaction.
   *
   * @param hash of its key and its request
   */
  record Entry(ImportItem item, long number, EncodedRequest request, long hash) {
    static Entry of(ImportItem item, long number, EncodedRequest request) {
      long key = HASHER.hashCharsToLong(Objects.requireNonNull(request.key()));
      return new Entry(item, number, request, HASHER.hashLongLongToLong(key, request.digest()));
    }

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
  private record Batch(
      List<Entry> entries, BitSet keyless, long bytes, @Nullable RuntimeException failure) {}

  private static final Hasher64 HASHER = Hashing.komihash5_0();
  private static final int BATCH_BYTES = 256 << 10;
  private static final int BATCH_ITEMS = 1024;
  private static final int MOST_WORKERS = 16;

  private final Host host;
  private final PlaceKeys keys;
  private final Supplier<@Nullable ImportItem> items;
  private final Deque<CompletableFuture<Batch>> batches = new ArrayDeque<>();
  private final Deque<Entry> entries = new ArrayDeque<>();
  private int batchItems = 1;
  private long listed;
  private boolean isBroken;
  private boolean hasSeenKey;
  private @Nullable RuntimeException failure;

  /**
   * Takes a source that gives null when it has no item, though it may have more later.
   *
   * @param passed how many items came before its first
   */
  ImportEncoder(Host host, String name, long passed, Supplier<@Nullable ImportItem> items) {
    this.host = host;
    this.keys = new PlaceKeys(name);
    this.listed = passed;
    this.items = items;
  }

  /** Starts a pass over a job's items, of which the first so many are not made. */
  static ImportEncoder after(long passed, Host host, Import job) {
    Iterator<? extends ImportItem> items = job.items().iterator();
    for (long i = 0; i < passed && items.hasNext(); i++) {
      items.next();
    }
    return new ImportEncoder(
        host,
        job.name(),
        passed,
        () -> items.hasNext() ? Objects.requireNonNull(items.next()) : null);
  }

  /** Takes a batch from a source. The same transactions are always cut at the same places. */
  static List<Entry> batch(Supplier<@Nullable Entry> source) {
    List<Entry> batch = new ArrayList<>();
    for (long bytes = 0; batch.size() < BATCH_ITEMS && bytes < BATCH_BYTES; ) {
      Entry entry = source.get();
      if (entry == null) {
        break;
      }
      batch.add(entry);
      bytes += entry.request().body().length + entry.item().bytes() / 4;
    }
    return batch;
  }

  /** Returns the next transaction, or null if there is none or it cannot be made. Blocks. */
  @Nullable Entry next() {
    while (entries.isEmpty() && failure == null) {
      boolean hasMore = true;
      while (hasMore && !isBroken && batches.size() < Math.clamp(host.cores(), 2, MOST_WORKERS)) {
        hasMore = list();
      }
      if (batches.isEmpty()) {
        return null;
      }
      Batch batch = host.await(batches.remove());
      take(batch);
      long fitting = (long) BATCH_BYTES * batch.entries().size() / (batch.bytes() + 1);
      batchItems = Math.clamp(fitting, 1, Math.min(BATCH_ITEMS, 2 * batchItems));
    }
    return entries.poll();
  }

  /** As {@link #next}, but null means only that there is none. */
  @Nullable Entry nextOrThrow() {
    Entry entry = next();
    if (entry == null) {
      throwAnyFailure();
    }
    return entry;
  }

  /** Returns the key of a transaction that has none of its own. */
  String keyOf(long number) {
    return keys.keyOf(number);
  }

  boolean hasOwnKey(Entry entry) {
    return !entry.key().equals(keyOf(entry.number()));
  }

  /** Throws the reason, if {@link #next} ended early. */
  void throwAnyFailure() {
    if (failure != null) {
      throw failure;
    }
  }

  /**
   * A transaction without a key is known by its place. After some with keys it would move if those
   * were cut, and be saved again.
   */
  private void take(Batch batch) {
    failure = batch.failure();
    for (int i = 0; i < batch.entries().size(); i++) {
      Entry entry = batch.entries().get(i);
      if (hasSeenKey && batch.keyless().get(i)) {
        failure =
            VarveException.invalid(
                entry.place()
                    + ": this has no key, and follows a transaction that has one. Give it the key "
                    + Coercion.describe(entry.key())
                    + ", under which an earlier run may have saved it");
        return;
      }
      hasSeenKey = !batch.keyless().get(i);
      entries.add(entry);
    }
  }

  /** Starts on a batch, and returns false if the source ran out. */
  private boolean list() {
    List<ImportItem> batch = new ArrayList<>();
    RuntimeException broken = null;
    boolean hasMore = true;
    try {
      for (long bytes = 0; batch.size() < batchItems && bytes < 4 * BATCH_BYTES; ) {
        ImportItem item = items.get();
        if (item == null) {
          hasMore = false;
          break;
        }
        batch.add(item);
        bytes += item.bytes();
      }
    } catch (RuntimeException e) {
      broken = e;
      isBroken = true;
    }
    long before = listed;
    RuntimeException after = broken;
    listed += batch.size();
    if (isBroken || !batch.isEmpty()) {
      batches.add(host.spawnHeavy("import", () -> encode(batch, before, after)));
    }
    return hasMore;
  }

  private Batch encode(List<ImportItem> batch, long before, @Nullable RuntimeException after) {
    List<Entry> encoded = new ArrayList<>(batch.size());
    BitSet keyless = new BitSet();
    long bytes = 0;
    for (ImportItem item : batch) {
      long number = before + encoded.size() + 1;
      try {
        TxRequest given = item.request();
        String key = given.key() == null ? keyOf(number) : given.key();
        EncodedRequest request = EncodedRequest.of(given.withKey(key));
        keyless.set(encoded.size(), given.key() == null);
        encoded.add(Entry.of(item, number, request));
        bytes += request.body().length;
      } catch (VarveException e) {
        String message = item.place(number, e) + ": " + e.getMessage();
        return new Batch(encoded, keyless, bytes, new VarveException(e.code(), message, e));
      } catch (RuntimeException e) {
        return new Batch(encoded, keyless, bytes, e);
      }
    }
    return new Batch(encoded, keyless, bytes, after);
  }
}
