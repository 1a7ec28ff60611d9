package dev.varve.index.run;

import dev.varve.model.Search;
import dev.varve.runtime.FifoCache;
import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import java.util.Arrays;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that short reads fetched, found by key, since a reader has no directory of blocks.
 * Thread-safe, and finding takes no lock.
 */
final class BlockCache {
  private static final int ENTRY_BYTES = 240;
  private static final Block[] NONE = {};

  record Name(SegmentId segment, int number) {}

  private final long limitBytes;
  private final FifoCache<Name, Block> byName;

  /**
   * Each segment's cached blocks, in order. An array is replaced, under the lock of {@link
   * #byName}.
   */
  private final Map<SegmentId, Block[]> bySegment = new ConcurrentHashMap<>();

  BlockCache(long limitBytes) {
    this.limitBytes = limitBytes;
    this.byName = new FifoCache<>(limitBytes, BlockCache::weight, (name, _) -> unlist(name));
  }

  long bytes() {
    return byName.bytes();
  }

  /** Tells whether blocks can be put in on a guess, without pushing any out. */
  boolean hasRoom() {
    return bytes() < limitBytes - limitBytes / 8;
  }

  @Nullable Block get(SegmentId segment, int number) {
    return byName.get(new Name(segment, number));
  }

  /** Returns the first block that reaches a key, if it is here and starts below the key. */
  @Nullable Block find(SegmentId segment, byte[] key) {
    Block[] blocks = bySegment.getOrDefault(segment, NONE);
    int below = Search.first(blocks.length, i -> Key.compare(blocks[i].firstKey(), key) >= 0);
    return below > 0 && Key.compare(blocks[below - 1].lastKey(), key) >= 0
        ? get(segment, blocks[below - 1].number())
        : null;
  }

  void put(SegmentId segment, Block block) {
    Name name = new Name(segment, block.number());
    synchronized (byName) {
      if (weight(block) <= limitBytes / 4 && byName.peek(name) == null) {
        Block[] blocks = bySegment.getOrDefault(segment, NONE);
        int place = place(blocks, block.number());
        Block[] more = Arrays.copyOf(blocks, blocks.length + 1);
        System.arraycopy(blocks, place, more, place + 1, blocks.length - place);
        more[place] = block;
        bySegment.put(segment, more);
        byName.merge(name, block, (old, _) -> old);
      }
    }
  }

  void remove(Name name) {
    byName.remove(name);
  }

  private void unlist(Name name) {
    bySegment.computeIfPresent(
        name.segment(),
        (_, blocks) -> {
          int place = place(blocks, name.number());
          Block[] fewer = Arrays.copyOf(blocks, blocks.length - 1);
          System.arraycopy(blocks, place + 1, fewer, place, fewer.length - place);
          return fewer.length == 0 ? null : fewer;
        });
  }

  private static int place(Block[] blocks, int number) {
    return Search.first(blocks.length, i -> blocks[i].number() >= number);
  }

  private static int weight(Block block) {
    return RunOutput.bytes(block) + ENTRY_BYTES;
  }
}
