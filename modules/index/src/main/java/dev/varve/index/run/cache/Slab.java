package dev.varve.index.run.cache;

import dev.varve.model.Search;
import dev.varve.storage.Block;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Consecutive blocks of a segment in one array, as a cache holds them. Gigabytes of small blocks
 * would otherwise be tens of millions of objects for the collector to trace. Immutable.
 */
public final class Slab {
  private static final int PARTS = 3;
  private static final int OVERHEAD_BYTES = 176;

  final int firstNumber;

  /** Where each block's first key, last key and payload start, and where the last one ends. */
  private final int[] starts;

  private final byte[] bytes;

  public Slab(List<Block> blocks) {
    firstNumber = blocks.getFirst().number();
    starts = new int[PARTS * blocks.size() + 1];
    bytes = new byte[blocks.stream().mapToInt(Block::bytes).sum()];
    int part = 0;
    for (Block block : blocks) {
      for (byte[] next : List.of(block.firstKey(), block.lastKey(), block.payload())) {
        System.arraycopy(next, 0, bytes, starts[part], next.length);
        starts[part + 1] = starts[part] + next.length;
        part++;
      }
    }
  }

  int endNumber() {
    return firstNumber + starts.length / PARTS;
  }

  public int heapBytes() {
    return OVERHEAD_BYTES + Integer.BYTES * starts.length + bytes.length;
  }

  public Block block(int number) {
    int first = PARTS * (number - firstNumber);
    return new Block(number, part(first), part(first + 1), part(first + 2));
  }

  public boolean holds(int number) {
    return firstNumber <= number && number < endNumber();
  }

  public boolean startsBelow(byte[] key) {
    return compare(0, key) < 0;
  }

  /**
   * Returns the last block that starts below a key, if it reaches the key. One must start below.
   */
  public @Nullable Block reaching(byte[] key) {
    int last = Search.first(starts.length / PARTS, i -> compare(PARTS * i, key) >= 0) - 1;
    return compare(PARTS * last + 1, key) >= 0 ? block(firstNumber + last) : null;
  }

  private byte[] part(int part) {
    return Arrays.copyOfRange(bytes, starts[part], starts[part + 1]);
  }

  private int compare(int part, byte[] key) {
    return Arrays.compareUnsigned(bytes, starts[part], starts[part + 1], key, 0, key.length);
  }
}
