package dev.varve.index.run.cache;

import dev.varve.model.Search;
import dev.varve.runtime.flow.FifoCache;
import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The blocks that short reads fetched, found by key, since a reader has no directory of blocks.
 * Those that arrived together are evicted together. Thread-safe, and finding takes no lock.
 */
public final class BlockCache {
  private static final int MOST_SLAB_BLOCKS = 16;
  private static final Slab[] NONE = {};

  public record Name(SegmentId segment, int number) {}

  private final long limitBytes;

  /** Each slab, by its first block. */
  private final FifoCache<Name, Slab> slabs;

  /** Each segment's slabs, in order. An array is replaced, under the lock of {@link #slabs}. */
  private final Map<SegmentId, Slab[]> bySegment = new ConcurrentHashMap<>();

  /** What the process's budget now leaves of the limit. */
  private volatile long roomBytes;

  public BlockCache(long limitBytes) {
    this.limitBytes = limitBytes;
    this.roomBytes = limitBytes;
    this.slabs = new FifoCache<>(limitBytes, Slab::heapBytes, (name, unused) -> unlist(name));
  }

  public long bytes() {
    return slabs.bytes();
  }

  public void resize(long bytes) {
    roomBytes = bytes;
    slabs.resize(bytes);
  }

  /** Tells whether blocks can be put in on a guess, without pushing any out. */
  public boolean hasRoom() {
    return bytes() < roomBytes - roomBytes / 8;
  }

  public @Nullable Block get(SegmentId segment, int number) {
    Slab slab = holding(segment, number);
    return slab == null ? null : use(segment, slab).block(number);
  }

  /** Returns the first block that reaches a key, if it is here and starts below the key. */
  public @Nullable Block find(SegmentId segment, byte[] key) {
    Slab[] held = bySegment.getOrDefault(segment, NONE);
    int below = Search.first(held.length, i -> !held[i].startsBelow(key));
    Block block = below == 0 ? null : held[below - 1].reaching(key);
    if (block != null) {
      use(segment, held[below - 1]);
    }
    return block;
  }

  /** Takes consecutive blocks, and keeps those that it lacks. */
  public void put(SegmentId segment, List<Block> blocks) {
    synchronized (slabs) {
      for (int first = 0, end; first < blocks.size(); first = Math.max(end, first + 1)) {
        end = first;
        while (end < Math.min(blocks.size(), first + MOST_SLAB_BLOCKS)
            && holding(segment, blocks.get(end).number()) == null) {
          end++;
        }
        if (end > first) {
          add(segment, new Slab(blocks.subList(first, end)));
        }
      }
    }
  }

  /** Removes a block, with those that arrived with it. */
  public void remove(Name name) {
    Slab slab = holding(name.segment(), name.number());
    if (slab != null) {
      slabs.remove(new Name(name.segment(), slab.firstNumber));
    }
  }

  private @Nullable Slab holding(SegmentId segment, int number) {
    Slab[] held = bySegment.getOrDefault(segment, NONE);
    int place = place(held, number);
    return place < held.length && held[place].firstNumber <= number ? held[place] : null;
  }

  private Slab use(SegmentId segment, Slab slab) {
    slabs.get(new Name(segment, slab.firstNumber));
    return slab;
  }

  private void add(SegmentId segment, Slab slab) {
    if (slab.heapBytes() <= limitBytes / 4) {
      Slab[] held = bySegment.getOrDefault(segment, NONE);
      int place = place(held, slab.firstNumber);
      Slab[] more = Arrays.copyOf(held, held.length + 1);
      System.arraycopy(held, place, more, place + 1, held.length - place);
      more[place] = slab;
      bySegment.put(segment, more);
      slabs.merge(new Name(segment, slab.firstNumber), slab, (old, unused) -> old);
    }
  }

  private void unlist(Name name) {
    bySegment.computeIfPresent(
        name.segment(),
        (unused, held) -> {
          int place = place(held, name.number());
          Slab[] fewer = Arrays.copyOf(held, held.length - 1);
          System.arraycopy(held, place + 1, fewer, place, fewer.length - place);
          return fewer.length == 0 ? null : fewer;
        });
  }

  /** Returns the place of the first slab that ends after a block. */
  private static int place(Slab[] held, int number) {
    return Search.first(held.length, i -> held[i].endNumber() > number);
  }
}
