package dev.varve.index.run.read;

import dev.varve.index.run.cache.BlockCache;
import dev.varve.index.run.cache.Residents;
import dev.varve.index.run.cache.SegmentCache;
import dev.varve.runtime.Host;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/** Storage and the cache in front of it, as the open runs of one reader share them. */
public final class BlockFetcher {
  public final Host host;
  public final SegmentReader reader;
  final BlockCache cache;

  /** Null for a reader that keeps no segments on a disk. */
  final @Nullable SegmentCache segments;

  /** Bounds the {@link ValueColumns} of all runs. */
  final Residents columns;

  private final LongAdder requests;
  private final LongAdder blocks;
  private final LongAdder bytes;

  public BlockFetcher(Host host, SegmentReader reader, long cacheBytes) {
    this(host, reader, cacheBytes, 0, 0);
  }

  BlockFetcher(Host host, SegmentReader reader, long cacheBytes, long diskBytes, long columnBytes) {
    this.host = host;
    this.reader = reader;
    this.cache = new BlockCache(cacheBytes);
    host.heap().cache("blocks", cacheBytes, cache::resize);
    this.columns = new Residents(host, columnBytes, ValueColumns.BYTES_PER_MISS);
    host.heap().cache("columns", columnBytes, columns::resize);
    this.requests = host.metrics().counter("run_fetches", "Batches of block requests sent");
    this.blocks = host.metrics().counter("run_fetched_blocks", "Blocks fetched from storage");
    this.bytes = host.metrics().counter("run_fetched_bytes", "Bytes of the blocks fetched");
    this.segments = diskBytes == 0 ? null : new SegmentCache(host, reader, this::fetch, diskBytes);
  }

  /** Tells whether blocks of a segment are worth fetching on a guess. */
  boolean wantsMoreOf(SegmentId segment) {
    return cache.hasRoom() && (segments == null || !segments.holds(segment));
  }

  CompletableFuture<List<BlockRequest.Reply>> read(
      List<BlockRequest> batch, SegmentReader.Priority priority, SegmentReader.ReplyFilter filter) {
    return segments == null
        ? fetch(batch, priority, filter)
        : segments.read(batch, priority, filter);
  }

  /** Keeps the blocks of short reads. A scan's are not kept, so it evicts nothing. */
  private CompletableFuture<List<BlockRequest.Reply>> fetch(
      List<BlockRequest> batch, SegmentReader.Priority priority, SegmentReader.ReplyFilter filter) {
    requests.increment();
    return reader
        .read(batch, priority, filter)
        .thenApply(replies -> {
          for (int i = 0; i < batch.size(); i++) {
            for (Block block : replies.get(i).blocks()) {
              blocks.increment();
              bytes.add(block.payload().length);
            }
            if (priority == SegmentReader.Priority.SHORT) {
              cache.put(batch.get(i).segment(), replies.get(i).blocks());
            }
          }
          return replies;
        });
  }
}
