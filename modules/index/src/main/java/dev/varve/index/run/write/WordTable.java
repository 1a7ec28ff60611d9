package dev.varve.index.run.write;

import com.carrotsearch.hppc.IntArrayList;
import com.carrotsearch.hppc.LongIntHashMap;
import com.carrotsearch.hppc.sorting.IndirectSort;
import dev.varve.index.run.DatomDigest;
import dev.varve.model.ByteWriter;
import java.util.Arrays;

/** Numbers distinct words from 0, with no object for any. For one thread. */
final class WordTable {
  private static final int HEAP_BYTES_PER_WORD = 56;

  /** A word whose hash is taken by another has the next that is free. */
  private final LongIntHashMap byHash = new LongIntHashMap();

  private final ByteWriter bytes = new ByteWriter();
  private final IntArrayList starts = IntArrayList.from(0);

  int numberOf(byte[] word) {
    for (long hash = DatomDigest.hash(word, 0, word.length); ; hash++) {
      int number = byHash.getOrDefault(hash, size());
      if (number == size()) {
        byHash.put(hash, number);
        starts.add(bytes.writeRaw(word).size());
      }
      if (Arrays.equals(word, 0, word.length, bytes.buffer(), starts.get(number), end(number))) {
        return number;
      }
    }
  }

  int size() {
    return starts.size() - 1;
  }

  long heapBytes() {
    return (long) HEAP_BYTES_PER_WORD * size() + bytes.buffer().length;
  }

  byte[] word(int number) {
    return Arrays.copyOfRange(bytes.buffer(), starts.get(number), end(number));
  }

  /** Returns the numbers in the order of their words. */
  int[] sorted() {
    byte[] all = bytes.buffer();
    return IndirectSort.mergesort(
        0,
        size(),
        (i, j) -> Arrays.compareUnsigned(all, starts.get(i), end(i), all, starts.get(j), end(j)));
  }

  private int end(int number) {
    return starts.get(number + 1);
  }
}
