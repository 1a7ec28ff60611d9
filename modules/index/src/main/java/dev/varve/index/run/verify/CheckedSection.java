package dev.varve.index.run.verify;

import dev.varve.index.run.format.BlockDecoder;
import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.Extent;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.Order;
import dev.varve.index.run.read.BlockStream;
import dev.varve.index.run.read.Cursor;
import dev.varve.index.run.read.OpenRun;
import dev.varve.model.VarveException;
import dev.varve.storage.Block;
import java.util.Arrays;
import java.util.Iterator;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Walks one section of a run that may be forged, and proves the keys by which reads find its rows.
 * A block's keys must be those of its rows, the blocks must tile their extent, and the extent's
 * keys must be those of its blocks. With the directory in order, no seek can then pass over a row.
 */
final class CheckedSection extends Cursor {
  private final OpenRun run;
  private final Order order;
  private final int section;
  private final Consumer<DatomRows> witness;
  private final BlockStream blocks;
  private final Iterator<Extent> extents;
  private @Nullable Extent extent;
  private byte[] nextKey = Key.LOWEST;
  private long rowsLeft;

  /** The witness sees each block as it is reached. */
  CheckedSection(OpenRun run, Order order, int section, Consumer<DatomRows> witness) {
    this.run = run;
    this.order = order;
    this.section = section;
    this.witness = witness;
    blocks = run.blocks(section, Key.LOWEST, Key.highest()).bulk();
    extents = run.extents.stream().filter(next -> next.section() == section).iterator();
  }

  /** Throws unless the directory can be searched: its extents are in order, each in one section. */
  static void checkDirectory(OpenRun run) {
    byte[] previous = Key.LOWEST;
    for (Extent extent : run.extents) {
      byte[] first = extent.firstKey();
      byte[] last = extent.lastKey();
      check(
          run,
          first.length > 0
              && Key.compare(previous, first) <= 0
              && Key.compare(first, last) <= 0
              && first[0] == last[0]
              && extent.blocks() > 0,
          "its directory");
      previous = last;
    }
  }

  static void check(OpenRun run, boolean agrees, String what) {
    if (!agrees) {
      throw VarveException.corrupt("the datoms of " + run + " disagree with " + what);
    }
  }

  @Override
  public boolean next() {
    if (++at < rows.size) {
      return true;
    }
    Block block = blocks.next();
    if (block == null) {
      check(run, extent == null && !extents.hasNext(), "its directory");
      return false;
    }
    rows = BlockDecoder.decode(block.payload());
    at = 0;
    checkKeys(block);
    witness.accept(rows);
    return true;
  }

  private void checkKeys(Block block) {
    Extent current = extent;
    if (current == null) {
      check(run, extents.hasNext(), "its directory");
      current = extents.next();
      nextKey = current.firstKey();
      rowsLeft = current.rows();
    }
    byte[] lastRow = Key.stored(section, order.key(rows, rows.size - 1));
    check(run, startsAt(block.firstKey()), "a block's keys");
    check(run, Key.compare(lastRow, block.lastKey()) <= 0, "a block's keys");
    check(run, Arrays.equals(block.firstKey(), nextKey), "its directory");
    nextKey = block.lastKey();
    rowsLeft -= rows.size;
    extent = block.number() == current.lastBlock() ? null : current;
    check(
        run,
        extent != null
            || (rowsLeft == 0
                && Arrays.equals(lastRow, nextKey)
                && Arrays.equals(lastRow, current.lastKey())),
        "its directory");
  }

  private boolean startsAt(byte[] key) {
    return Arrays.equals(key, Key.stored(section, order.key(rows, 0)))
        || (order == Order.EAVT
            && Arrays.equals(key, Key.stored(section, Key.beforeFamily(rows.e[0]))));
  }
}
