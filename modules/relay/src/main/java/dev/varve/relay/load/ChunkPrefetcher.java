package dev.varve.relay.load;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.relay.store.FamilyStore;
import dev.varve.runtime.Host;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Readies a cache's chunks ahead of the one thread that puts them in a store. Other threads wait
 * for the source and decode the families.
 */
final class ChunkPrefetcher implements AutoCloseable {
  private static final int CHUNKS_AHEAD = 16;

  /** A chunk, and for each of its families a task that puts it in the store. */
  record Ready(CacheChunk chunk, List<Runnable> puts) {}

  private final Host host;
  private final CacheRestore.Source source;
  private final FamilyStore store;
  private final Deque<CompletableFuture<Optional<Ready>>> ahead = new ArrayDeque<>();

  /** Where the next read starts, once the one before has ended. It is 0 after the last. */
  private CompletableFuture<Long> below = CompletableFuture.completedFuture(CacheChunk.TOP);

  private volatile boolean closed;

  ChunkPrefetcher(Host host, CacheRestore.Source source, FamilyStore store) {
    this.host = host;
    this.source = source;
    this.store = store;
  }

  /** Returns the chunks in order, and then null. Blocks. */
  @Nullable Ready next() {
    while (ahead.size() < CHUNKS_AHEAD) {
      CompletableFuture<Optional<CacheChunk>> read =
          below.thenCompose(family -> host.spawnHeavy("relay-restore", () -> read(family)));
      below = read.thenApply(chunk -> chunk.map(CacheChunk::below).orElse(0L));
      ahead.add(
          read.thenCompose(
              chunk -> host.spawnHeavy("relay-restore", () -> chunk.map(this::ready))));
    }
    return host.await(ahead.remove()).orElse(null);
  }

  /** Starts no further read. One that is under way changes no family. */
  @Override
  public void close() {
    closed = true;
  }

  private Optional<CacheChunk> read(long family) {
    try {
      return family <= 0 || closed ? Optional.empty() : Optional.of(source.below(family));
    } catch (IOException e) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, Objects.requireNonNullElse(e.getMessage(), e.toString()), e);
    }
  }

  private Ready ready(CacheChunk chunk) {
    List<Runnable> puts = new ArrayList<>();
    chunk.forEach((family, usedT) -> puts.add(() -> store.put(family, usedT)));
    return new Ready(chunk, puts);
  }
}
