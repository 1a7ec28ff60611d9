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
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Walks one section of a run that may be forged, and proves the keys by which reads find its rows.
 * A block's keys must be those of its rows, the blocks must tile their extent, and the extent's
 * keys must be those of its blocks. With the directory in order, no seek can then pass over a row.
 *
 * <p>An instance proves the extents that start in one range of keys, so that ranges can be walked
 * side by side. Extents that share a key stay together. The rows of two instances are then in order
 * if the directory is.
 */
final class CheckedSection extends Cursor {
  private final OpenRun run;
  private final Order order;
  private final int section;
  private final Consumer<DatomRows> witness;
  private final byte[] to;
  private final BlockStream blocks;
  private final Iterator<Extent> extents;
  private @Nullable Extent extent;
  private byte[] nextKey = Key.LOWEST;
  private long rowsLeft;
  private int end;

  private CheckedSection(
      OpenRun run, Order order, List<Extent> own, byte[] to, Consumer<DatomRows> witness) {
    this.run = run;
    this.order = order;
    this.section = own.getFirst().section();
    this.to = to;
    this.witness = witness;
    blocks =
        run.blocks(section, start(own.getFirst()), Key.withoutSection(own.getLast().lastKey()))
            .bulk();
    extents = own.iterator();
  }

  /**
   * Returns the rows whose keys lie in [from, to). Once ranges that tile all keys have been read to
   * their ends, their witnesses have seen each block once between them.
   */
  static Cursor rows(
      OpenRun run, Order order, int section, byte[] from, byte[] to, Consumer<DatomRows> witness) {
    List<Extent> all = run.extents.stream().filter(next -> next.section() == section).toList();
    List<Extent> own = all.subList(firstFrom(all, from), firstFrom(all, to));
    List<Cursor> parts = new ArrayList<>();
    // An earlier range proves the extent that reaches into this one, and so this seek.
    byte[] ownFrom = own.isEmpty() ? to : Key.min(to, start(own.getFirst()));
    if (firstFrom(all, from) > 0 && Key.compare(from, ownFrom) < 0) {
      parts.add(run.blocks(section, from, ownFrom).bulk().rows(order));
    }
    if (!own.isEmpty()) {
      parts.add(new CheckedSection(run, order, own, to, witness));
    }
    return Cursor.chain(parts.iterator());
  }

  /** Finds the first extent that starts at or after a key, and shares none with the one before. */
  private static int firstFrom(List<Extent> all, byte[] key) {
    int i = 0;
    while (i < all.size()
        && (Key.compare(start(all.get(i)), key) < 0
            || (i > 0 && Arrays.equals(all.get(i - 1).lastKey(), all.get(i).firstKey())))) {
      i++;
    }
    return i;
  }

  private static byte[] start(Extent extent) {
    return Key.withoutSection(extent.firstKey());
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
              && Key.compare(start(extent), Key.highest()) < 0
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
    for (at++; at >= end; at = 0) {
      Block block = blocks.next();
      if (block == null) {
        check(run, extent == null && !extents.hasNext(), "its directory");
        return false;
      }
      rows = BlockDecoder.decode(block.payload());
      checkKeys(block);
      witness.accept(rows);
      end =
          Key.compare(Key.withoutSection(block.lastKey()), to) < 0
              ? rows.size
              : order.countBelow(to, rows, rows.size, i -> i);
    }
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
