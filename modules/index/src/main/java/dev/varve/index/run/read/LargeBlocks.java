package dev.varve.index.run.read;

import dev.varve.index.run.RunRef;
import dev.varve.index.run.format.Extent;
import dev.varve.index.run.format.Order;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Set;
import java.util.function.LongConsumer;

/**
 * Says that an extent most likely has blocks of large values. A request brings one whole block
 * whatever its size, which no directory records, so this is how reads know not to start together.
 *
 * @param bytes about what those blocks take
 * @param isEach whether that is the size of each block, and not of a few among many small ones
 */
public record LargeBlocks(long bytes, boolean isEach) {
  /** The most that the first replies to streams that start together are likely to take. */
  public static final long TOGETHER_BYTES = 16 << 20;

  /** What is fetched is also decoded, and then packed. */
  static final int COPIES = 3;

  private static final long USUAL_BLOCK_BYTES = 8 << 10;
  private static final long USUAL_SEGMENT_BYTES = 4 << 20;
  private static final long LEAST_BYTES = 128 << 10;
  private static final int MOST_USUAL_DATOM_BYTES = 64;
  private static final int FEW_ROWS = 16;
  private static final int COPIES_IN_SCAN = 4;

  /** An extent in which a reply has shown one large block may be full of them. */
  static LargeBlocks shown() {
    return new LargeBlocks(USUAL_SEGMENT_BYTES, false);
  }

  /** Finds the extents with very few rows to a block, and the full segments with too few blocks. */
  static IdentityHashMap<Extent, LargeBlocks> find(RunRef run, List<Extent> extents) {
    IdentityHashMap<Extent, LargeBlocks> found = new IdentityHashMap<>();
    long segmentBytes = Math.min(run.bytes(), USUAL_SEGMENT_BYTES);
    boolean hasFullSegments = run.bytes() > extents.size() * USUAL_SEGMENT_BYTES / 4;
    for (int i = 0; i < extents.size(); i++) {
      Extent extent = extents.get(i);
      boolean isEach = extent.rows() < (long) FEW_ROWS * extent.blocks();
      boolean isFull =
          hasFullSegments && i + 1 < extents.size() && isFull(extent, extents.get(i + 1), run);
      long bytes =
          isEach
              ? segmentBytes / extent.blocks()
              : isFull ? segmentBytes - extent.blocks() * USUAL_BLOCK_BYTES : 0;
      if (bytes >= LEAST_BYTES) {
        found.put(extent, new LargeBlocks(bytes, isEach));
      }
    }
    return found;
  }

  /**
   * EAVT is also cut where a shard ends, however little that shard has. So few blocks there mean
   * large ones only in a run that is mostly large values. In any other, {@link #areShownBy} finds
   * them.
   */
  private static boolean isFull(Extent extent, Extent next, RunRef run) {
    boolean endsShard = extent.section() == Order.EAVT.live() && next.shard() != extent.shard();
    return next.section() == extent.section()
        && (!endsShard || run.bytes() > run.datoms() * MOST_USUAL_DATOM_BYTES);
  }

  /** Tells whether a reply starts with a large block, or stops well short of its limit for one. */
  static boolean areShownBy(BlockRequest request, BlockRequest.Reply reply) {
    List<Block> blocks = reply.blocks();
    if (!blocks.isEmpty() && blocks.getFirst().payload().length >= LEAST_BYTES) {
      return true;
    }
    return reply.more()
        && request.maxBytes() - blocks.stream().mapToLong(Block::bytes).sum()
            > Math.max(2 * USUAL_BLOCK_BYTES, request.maxBytes() / 4);
  }

  /** Adds up what the first replies to some streams are likely to take. */
  public static final class Tally {
    private final Set<LargeBlocks> met = Collections.newSetFromMap(new IdentityHashMap<>(0));
    private long largeBytes;
    private long streams;

    public void add(BlockStream stream) {
      streams++;
      LargeBlocks large = stream.large;
      if (large != null && (large.isEach() || met.add(large))) {
        largeBytes += large.bytes();
      }
    }

    public boolean isFull() {
      return largeBytes + streams * USUAL_BLOCK_BYTES >= TOGETHER_BYTES;
    }

    /**
     * Says what the large blocks will take, if there are any. A scan also reads ahead and decodes.
     */
    public void report(LongConsumer room) {
      if (largeBytes > 0) {
        room.accept(largeBytes + COPIES_IN_SCAN * Math.min(largeBytes, USUAL_SEGMENT_BYTES));
      }
    }

    long largeBytes() {
      return largeBytes;
    }

    /** Returns how much each stream may ask for, of what it would alone. */
    public int share(int wantedBytes) {
      return Math.clamp(
          TOGETHER_BYTES / Math.max(1, streams), (int) USUAL_BLOCK_BYTES, wantedBytes);
    }
  }
}
