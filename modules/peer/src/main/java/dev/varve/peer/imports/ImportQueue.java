package dev.varve.peer.imports;

import dev.varve.api.Import;
import dev.varve.api.ImportItem;
import dev.varve.api.ImportWriter;
import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** An import whose items come over time. A task of its own sends whatever has come. */
public final class ImportQueue implements ImportWriter {
  private static final int ROOM_BYTES = 4 << 20;
  private static final int OVERHEAD_BYTES = 512;

  private final Host host;
  private final UnaryOperator<ImportItem> check;
  private final CompletableFuture<Unit> ended = new CompletableFuture<>();
  private final LongSupplier clockNs;

  /** When each item that is not yet saved was given, by its number. */
  private final Map<Long, Long> givenNs = new ConcurrentHashMap<>();

  private volatile boolean hasThrown;

  // Guarded by this.
  private final Deque<ImportItem> waiting = new ArrayDeque<>();
  private Import.Progress progress = Importer.NOTHING;
  private @Nullable CompletableFuture<Unit> changed;
  private long bytes;
  private long added;
  private boolean closed;

  /** Refuses to be made without a key. */
  private record Keyed(ImportItem item) implements ImportItem {
    @Override
    public TxRequest request() {
      TxRequest request = item.request();
      if (request.key() == null) {
        throw VarveException.invalid(
            "this has no key, so it could be taken for an equal one that another writer saved. Give it one with withKey, or use importAll");
      }
      return request;
    }

    @Override
    public String place(long number) {
      return item.place(number);
    }

    @Override
    public int bytes() {
      return item.bytes();
    }
  }

  /** Opens one whose items need keys. Each is replaced by what the check makes of it. */
  public static ImportQueue ofKeyed(
      Host host,
      Cluster cluster,
      String name,
      UnaryOperator<ImportItem> check,
      Consumer<Import.Progress> listener) {
    return new ImportQueue(
        host, cluster, name, item -> new Keyed(check.apply(item)), listener, host::nowNs, false);
  }

  /**
   * Opens one that every run gives its input from the start, so that places can serve as keys.
   *
   * @param givenNs tells since when the caller has had the item that it is adding
   */
  public static ImportQueue ofWholeInput(
      Host host,
      Cluster cluster,
      String name,
      Consumer<Import.Progress> listener,
      LongSupplier givenNs) {
    return new ImportQueue(host, cluster, name, item -> item, listener, givenNs, true);
  }

  private ImportQueue(
      Host host,
      Cluster cluster,
      String name,
      UnaryOperator<ImportItem> check,
      Consumer<Import.Progress> listener,
      LongSupplier clockNs,
      boolean hasPlaceKeys) {
    this.clockNs = clockNs;
    this.host = host;
    this.check = check;
    Consumer<Import.Progress> told = saved -> host.callApplication(() -> listener.accept(saved));
    Importer importer =
        new Importer(
            host,
            cluster,
            name,
            told.andThen(this::advance),
            number -> Objects.requireNonNull(givenNs.get(number)));
    ImportEncoder encoder = new ImportEncoder(host, name, 0, this::poll);
    Supplier<ImportEncoder.@Nullable Entry> source =
        hasPlaceKeys
            ? ImportCheck.unordered(encoder, importer, encoder::nextOrThrow)
            : encoder::nextOrThrow;
    host.spawnHeavy(
            "import-sender",
            () -> {
              while (awaitItem()) {
                importer.sendAll(source);
              }
              return Unit.UNIT;
            })
        .whenComplete((unused, failure) -> {
          if (failure == null) {
            ended.complete(Unit.UNIT);
          } else {
            ended.completeExceptionally(failure);
          }
          signal();
        });
  }

  @Override
  public void add(ImportItem item) {
    long nowNs = clockNs.getAsLong();
    ImportItem checked = check.apply(item);
    awaitAsCaller(() -> offer(checked, nowNs));
    signal();
  }

  @Override
  public Import.Progress flush() {
    long wanted;
    synchronized (this) {
      wanted = added;
    }
    awaitAsCaller(() -> progress.saved().transactions() >= wanted);
    synchronized (this) {
      return progress;
    }
  }

  @Override
  public void close() {
    synchronized (this) {
      closed = true;
    }
    signal();
    if (!hasThrown) {
      flush();
    }
  }

  /** Completes once it is closed and all is saved, or fails as soon as a transaction does. */
  public CompletableFuture<Unit> ended() {
    return ended;
  }

  private synchronized boolean offer(ImportItem item, long nowNs) {
    if (closed && !ended.isCompletedExceptionally()) {
      throw VarveException.invalid("this import is closed");
    }
    if (bytes >= ROOM_BYTES || ended.isDone()) {
      return false;
    }
    waiting.add(item);
    bytes += item.bytes() + OVERHEAD_BYTES;
    givenNs.put(++added, nowNs);
    return true;
  }

  private synchronized @Nullable ImportItem poll() {
    ImportItem item = waiting.poll();
    bytes -= item == null ? 0 : item.bytes() + OVERHEAD_BYTES;
    return item;
  }

  /** Returns false if none will come. */
  private boolean awaitItem() {
    await(() -> closed || !waiting.isEmpty());
    synchronized (this) {
      return !waiting.isEmpty();
    }
  }

  private void advance(Import.Progress now) {
    synchronized (this) {
      LongStream.rangeClosed(progress.saved().transactions() + 1, now.saved().transactions())
          .forEach(givenNs::remove);
      progress = now;
    }
    signal();
  }

  private void awaitAsCaller(BooleanSupplier condition) {
    if (host.network().era().hasPassed()) {
      hasThrown = true;
      throw new VarveException(
          ErrorCode.LOST_HISTORY,
          "the database has been recovered, and may lack what this import saved: connect again, and add it all again");
    }
    try {
      await(condition);
    } catch (VarveException e) {
      hasThrown = ended.isDone();
      throw Importer.cutShort(e);
    }
  }

  /** Tests the condition with the lock held, and waits without it. */
  private void await(BooleanSupplier condition) {
    while (true) {
      CompletableFuture<Unit> next;
      synchronized (this) {
        if (condition.getAsBoolean()) {
          return;
        }
        if (changed == null) {
          changed = new CompletableFuture<>();
        }
        next = ended.isDone() ? ended : changed;
      }
      host.await(next);
    }
  }

  private void signal() {
    CompletableFuture<Unit> awaited;
    synchronized (this) {
      awaited = changed;
      changed = null;
    }
    if (awaited != null) {
      awaited.complete(Unit.UNIT);
    }
  }
}
