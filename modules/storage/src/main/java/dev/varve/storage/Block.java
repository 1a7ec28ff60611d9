package dev.varve.storage;

import dev.varve.model.VarveException;
import java.util.Arrays;
import java.util.List;

/**
 * One block of a segment, whose checksum has been checked. Storage knows only that its content lies
 * between two keys, both included, which compare as unsigned bytes. Blocks do not overlap, though
 * one's last key may be the next one's first.
 *
 * @param number its place in the segment, from 0
 */
public record Block(int number, byte[] firstKey, byte[] lastKey, byte[] payload) {
  /** Throws unless these blocks are numbered from 0 and in key order, as a segment's must be. */
  public static void checkOrder(List<Block> blocks) {
    byte[] previousKey = new byte[0];
    for (int i = 0; i < blocks.size(); i++) {
      Block block = blocks.get(i);
      if (block.number != i
          || Arrays.compareUnsigned(previousKey, block.firstKey) > 0
          || Arrays.compareUnsigned(block.firstKey, block.lastKey) > 0) {
        throw VarveException.invalid("block " + i + " of a segment is misnumbered or out of order");
      }
      previousKey = block.lastKey;
    }
  }

  /** Returns the size of its keys and payload. */
  public int bytes() {
    return firstKey.length + lastKey.length + payload.length;
  }
}
