package dev.varve.index.run;

import dev.varve.runtime.FifoCache;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/**
 * One machine's cache of blocks, between its peers and storage. It needs no invalidation, since
 * segments never change. A request is answered here only if cached blocks cover all of it.
 */
public final class SharedBlocks {
  /** What peers sent here, and got back. */
  public final LongAdder calls = new LongAdder();
  public final LongAdder bytes = new LongAdder();

  private record Page(SegmentId segment, ByteBuffer fromKey, int firstBlock) {}

  private final BlockCache blocks;

  /** Manifests and filters, which every peer asks for in the same words. */
  private final FifoCache<Page, BlockRequest.Reply> pages;

  public SharedBlocks(long limitBytes) {
    blocks = new BlockCache(limitBytes - limitBytes / 32);
    pages = new FifoCache<>(limitBytes / 32, SharedBlocks::size, (_, _) -> {});
  }

  public long heldBytes() {
    return blocks.bytes() + pages.bytes();
  }

  public SegmentReader before(SegmentReader storage) {
    return (batch, priority) -> {
      calls.increment();
      List<BlockRequest.Reply> replies = new ArrayList<>();
      List<Integer> missed = new ArrayList<>();
      for (BlockRequest request : batch) {
        replies.add(isPage(request) ? pages.get(page(request)) : cached(request));
        if (replies.getLast() == null) {
          missed.add(replies.size() - 1);
        }
      }
      CompletableFuture<List<BlockRequest.Reply>> fetched = missed.isEmpty()
          ? CompletableFuture.completedFuture(List.of())
          : storage.read(missed.stream().map(batch::get).toList(), priority);
      return fetched.thenApply(landed -> {
        for (int i = 0; i < missed.size(); i++) {
          BlockRequest request = batch.get(missed.get(i));
          replies.set(missed.get(i), landed.get(i));
          if (isPage(request)) {
            pages.merge(page(request), landed.get(i), (old, _) -> old);
          } else {
            landed.get(i).blocks().forEach(block -> blocks.put(request.segment(), block));
          }
        }
        replies.forEach(reply -> bytes.add(size(reply)));
        return replies;
      });
    };
  }

  /** A block that ends just at the range's end may have a successor, so the peer is told to go on. */
  private BlockRequest.Reply cached(BlockRequest request) {
    Block block = blocks.find(request.segment(), request.fromKey());
    if (block == null || block.number() < request.firstBlock()) {
      block = blocks.get(request.segment(), request.firstBlock());
    }
    List<Block> found = new ArrayList<>();
    for (long size = 0; block != null && Key.compare(block.lastKey(), request.fromKey()) >= 0; ) {
      found.add(block);
      size += block.payload().length;
      int beyond = Key.compare(block.lastKey(), request.toKey());
      if (beyond >= 0 || size >= request.maxBytes()) {
        return new BlockRequest.Reply(found, beyond <= 0);
      }
      block = blocks.get(request.segment(), block.number() + 1);
    }
    return null;
  }

  private static boolean isPage(BlockRequest request) {
    return request.fromKey()[0] >= Key.FILTERS;
  }

  private static Page page(BlockRequest request) {
    return new Page(request.segment(), ByteBuffer.wrap(request.fromKey()), request.firstBlock());
  }

  private static int size(BlockRequest.Reply reply) {
    return reply.blocks().stream().mapToInt(block -> block.payload().length).sum();
  }
}
