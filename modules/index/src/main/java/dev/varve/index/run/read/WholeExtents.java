package dev.varve.index.run.read;

import dev.varve.index.run.cache.Residents;
import dev.varve.index.run.cache.Slab;
import dev.varve.index.run.format.AttributeStats;
import dev.varve.index.run.format.Extent;
import dev.varve.index.run.format.Key;
import dev.varve.model.Scan;
import dev.varve.storage.Block;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The extents of one run that a large cache keeps whole, as {@link Residents}. Where the order
 * starts with the attribute, each attribute's blocks are kept apart. Thread-safe.
 *
 * <p>Unique values and small families are asked for at random, so block by block they would take
 * hours to arrive, and each miss adds a round trip before or after that for a claim's family. A
 * small run lies on other nodes than the rest of a family, so it adds a message.
 */
public final class WholeExtents {
  /** Sending this much in bulk costs the two ends about as much as one short message. */
  public static final long BYTES_PER_MISS = 128 << 10;

  private static final int LIKELY_BYTES_PER_ROW = 8;

  private record Name(int part, int firstBlock, int a) {}

  private final class Slot extends Residents.Slot<Slab> {
    private final Extent extent;
    private final int a;

    Slot(Extent extent, int a, long rows) {
      super(owner, rows * LIKELY_BYTES_PER_ROW);
      this.extent = extent;
      this.a = a;
    }

    @Override
    protected Slab read() {
      byte[] from = extent.firstKey();
      byte[] to = extent.lastKey();
      if (a != Scan.ANY) {
        Key prefix = new Key().number(a);
        from = Key.max(from, Key.stored(extent.section(), prefix.start()));
        to = Key.min(to, Key.stored(extent.section(), prefix.end()));
      }
      BlockStream stream =
          new BlockStream(fetcher, run.ref().job(), List.of(extent), from, to).bulk();
      List<Block> blocks = new ArrayList<>();
      for (Block block = stream.next(); block != null; block = stream.next()) {
        blocks.add(block);
      }
      return new Slab(blocks);
    }

    @Override
    protected long bytes(Slab slab) {
      return slab.heapBytes();
    }

    @Override
    public String toString() {
      return "a whole extent of " + run;
    }
  }

  private final OpenRun owner;
  private final BlockFetcher fetcher;
  private final Map<Name, Slot> slots = new ConcurrentHashMap<>();

  public WholeExtents(OpenRun owner, BlockFetcher fetcher) {
    this.owner = owner;
    this.fetcher = fetcher;
  }

  /** Returns an extent's blocks, or those of one attribute in it, if they are loaded. */
  public @Nullable Slab held(Extent extent, int a) {
    Slot slot = slots.get(new Name(extent.part(), extent.firstBlock(), a));
    return slot == null ? null : slot.use(fetcher.host.nowNs());
  }

  /** Notes that a read went to storage for want of them. */
  public void missed(Extent extent, int a) {
    AttributeStats stats = owner.stats(a);
    long rows = stats == null ? extent.rows() : Math.min(extent.rows(), stats.datoms());
    fetcher.wholes.missed(
        slots.computeIfAbsent(
            new Name(extent.part(), extent.firstBlock(), a), unused -> new Slot(extent, a, rows)));
  }
}
