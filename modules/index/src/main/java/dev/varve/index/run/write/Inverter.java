package dev.varve.index.run.write;

import com.carrotsearch.hppc.LongArrayList;
import dev.varve.index.run.format.TextPartition;
import dev.varve.index.text.Tokenizer;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import java.util.Arrays;
import java.util.function.ObjLongConsumer;

/**
 * Turns the texts of one {@link TextPartition} into its postings, in memory. It notes their words
 * in order and sorts them by counting, since a list for each word would miss the processor's caches
 * several times a word. For one thread.
 */
public final class Inverter {
  private static final int SORTED_AT_ONCE = 4 << 20;

  private final WordTable words = new WordTable();
  private final int emptyWord = words.numberOf(new byte[0]);

  /** The numbers of each text's words, and then that of the empty word. */
  private final ByteWriter occurrences = new ByteWriter();

  private final LongArrayList entities = new LongArrayList();

  /** Takes the next text. Entities must not fall. */
  public void add(long e, String text) {
    Tokenizer.forEachWord(
        text, word -> occurrences.writeVarLong(words.numberOf(TextPartition.indexed(word))));
    occurrences.writeVarLong(emptyWord);
    entities.add(e);
  }

  public int texts() {
    return entities.size();
  }

  /** A buffer is two thirds full on average. */
  long heapBytes() {
    return words.heapBytes() + (occurrences.size() + (long) Long.BYTES * texts()) * 3 / 2;
  }

  /** Gives a taker every posting, by word and then by entity. */
  public void forEach(ObjLongConsumer<byte[]> taker) {
    int[] counts = new int[words.size()];
    for (ByteReader in = reader(); in.remaining() > 0; ) {
      counts[in.readVarInt()]++;
    }
    int[] sorted = words.sorted();
    taker.accept(words.word(emptyWord), 0);
    for (int from = 1, to; from < sorted.length; from = to) {
      int total = 0;
      for (to = from; to < sorted.length && total < SORTED_AT_ONCE; to++) {
        total += counts[sorted[to]];
      }
      forEach(Arrays.copyOfRange(sorted, from, to), counts, taker);
    }
  }

  private void forEach(int[] someWords, int[] counts, ObjLongConsumer<byte[]> taker) {
    int[] next = new int[counts.length];
    Arrays.fill(next, -1);
    int total = 0;
    for (int number : someWords) {
      next[number] = total;
      total += counts[number];
    }
    int[] texts = new int[total];
    int text = 0;
    for (ByteReader in = reader(); in.remaining() > 0; ) {
      int number = in.readVarInt();
      if (number == emptyWord) {
        text++;
      } else if (next[number] >= 0) {
        texts[next[number]++] = text;
      }
    }
    for (int number : someWords) {
      byte[] word = words.word(number);
      long last = -1;
      for (int i = next[number] - counts[number]; i < next[number]; i++) {
        long e = entities.get(texts[i]);
        if (e != last) {
          taker.accept(word, e);
        }
        last = e;
      }
    }
  }

  private ByteReader reader() {
    return new ByteReader(occurrences.buffer(), 0, occurrences.size());
  }
}
