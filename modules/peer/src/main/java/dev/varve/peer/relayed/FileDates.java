package dev.varve.peer.relayed;

import static dev.varve.feed.CacheFile.BLOCK_BYTES;
import static dev.varve.feed.CacheFile.DATE_STRIDE;
import static dev.varve.feed.CacheFile.INSTANTS;

import dev.varve.feed.CacheFile;
import dev.varve.feed.Cell;
import dev.varve.model.Search;
import java.nio.ByteBuffer;

/**
 * Looks up dates in a relay's {@link CacheFile}, as a rule with one read. Thread-safe.
 *
 * <p>A copy of each block's first instant says which block to read. That is only a hint: an answer
 * comes from one whole block, which holds an instant on either side of the date.
 */
final class FileDates {
  private final FileReader file;
  private final CacheFile layout;
  private byte[] firsts = new byte[0];
  private long firstBlock;
  private long endBlock;

  FileDates(FileReader file, CacheFile layout) {
    this.file = file;
    this.layout = layout;
  }

  /** Finds the last transaction that is at or before an instant, or returns -1. */
  long tAt(long instantMicros) {
    long block = blockOf(instantMicros);
    Cell dates = block < 0 ? null : file.cell(layout.dates(block), BLOCK_BYTES);
    if (dates == null) {
      return -1;
    }
    int early =
        Search.first(
            DATE_STRIDE + 1, i -> dates.fields.getLong(INSTANTS + i * Long.BYTES) > instantMicros);
    return early == 0 || early > DATE_STRIDE
        ? -1
        : dates.fields.getLong(Cell.START) * DATE_STRIDE + early;
  }

  private synchronized long blockOf(long instantMicros) {
    if (firstBlock == endBlock || firstInstant(endBlock - 1) <= instantMicros) {
      extend();
    }
    int early =
        Search.first(
            (int) (endBlock - firstBlock), i -> firstInstant(firstBlock + i) > instantMicros);
    return early == 0 ? -1 : firstBlock + early - 1;
  }

  /** Copies the first instants of the blocks that have been added. */
  private void extend() {
    Cell range = file.cell(CacheFile.RANGE, CacheFile.RANGE_BYTES);
    if (range == null) {
      return;
    }
    if (firsts.length == 0) {
      firsts = new byte[layout.dateBlocks() * Long.BYTES];
    }
    firstBlock = range.fields.getLong(Cell.START);
    endBlock = Math.max(endBlock, firstBlock);
    for (long end = range.fields.getLong(Cell.START + Long.BYTES); endBlock < end; ) {
      int start = placeOf(endBlock);
      int length = (int) Math.min((end - endBlock) * Long.BYTES, firsts.length - start);
      if (!file.copy(layout.firstInstant(endBlock), firsts, start, length)) {
        return;
      }
      endBlock += length / Long.BYTES;
    }
  }

  private long firstInstant(long block) {
    return ByteBuffer.wrap(firsts).getLong(placeOf(block));
  }

  private int placeOf(long block) {
    return (int) (block * Long.BYTES % firsts.length);
  }
}
