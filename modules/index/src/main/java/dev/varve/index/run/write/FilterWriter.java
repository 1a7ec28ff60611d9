package dev.varve.index.run.write;

import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.Order;
import dev.varve.index.run.format.ValueFilter;
import dev.varve.index.run.read.Cursor;
import dev.varve.index.run.read.RunInput;
import dev.varve.model.Schema;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Makes the filters of a run that is being written, in bounded memory. Those that fit are filled as
 * AVET is written. Any other is made afterwards, a part at a time, by reading its values again.
 */
final class FilterWriter {
  /** About what a value takes in a stored block, for pacing. */
  private static final int VALUE_BYTES = 16;

  private static final int VALUES_PER_PACE = 1 << 14;

  private final int mostWords;
  private final Map<Integer, Integer> words = new TreeMap<>();
  private final Map<Integer, ValueFilter> filling = new TreeMap<>();

  /** Takes the number of datoms that each attribute has. */
  FilterWriter(Schema schema, Map<Integer, Long> counts, long mostBytes) {
    long pages = Math.clamp(mostBytes / Long.BYTES / ValueFilter.PAGE_WORDS, 1, 1 << 16);
    mostWords = (int) pages * ValueFilter.PAGE_WORDS;
    long roomWords = mostWords;
    for (Map.Entry<Integer, Long> count : counts.entrySet()) {
      if (schema.attributeOf(count.getKey()).isUnique()) {
        int needed = ValueFilter.wordsFor(count.getValue());
        words.put(count.getKey(), needed);
        if (needed <= roomWords) {
          roomWords -= needed;
          filling.put(count.getKey(), ValueFilter.sizedFor(count.getValue()));
        }
      }
    }
  }

  /** Returns the size of each attribute's filter. */
  Map<Integer, Integer> words() {
    return words;
  }

  /** Takes a block of AVET. Thread-safe. */
  void see(DatomRows block) {
    ValueFilter filter = null;
    for (int i = 0; i < block.size; i++) {
      filter = i > 0 && block.a[i] == block.a[i - 1] ? filter : filling.get(block.a[i]);
      if (filter != null) {
        filter.add(Key.hash(block, i));
      }
    }
  }

  /** Stores every filter, once all of AVET has been seen. Blocks. */
  void write(List<? extends RunInput> sources, RunOutput output) {
    List<Integer> others = words.keySet().stream().filter(a -> !filling.containsKey(a)).toList();
    filling.forEach((a, filter) -> filter.write(a, new ExtentWriter(output)));
    filling.clear();
    for (int a : others) {
      int all = words.getOrDefault(a, 0);
      for (long first = 0; first < all; first += mostWords) {
        part(a, (int) first, all, sources, output).write(a, (int) first, new ExtentWriter(output));
      }
    }
  }

  private ValueFilter part(
      int a, int firstWord, int allWords, List<? extends RunInput> sources, RunOutput output) {
    ValueFilter part =
        new ValueFilter(
            new long[Math.min(mostWords, allWords - firstWord)], ValueFilter.GROUP_WORDS);
    List<Cursor> cursors = new ArrayList<>();
    for (RunInput source : sources) {
      cursors.addAll(
          source.cursors(Order.AVET, new Key().number(a).start(), new Key().number(a + 1).start()));
    }
    long values = 0;
    for (Cursor cursor : cursors) {
      while (cursor.next()) {
        part.add(Key.hash(cursor.rows, cursor.at), firstWord, allWords);
        if (++values % VALUES_PER_PACE == 0) {
          output.pace(VALUES_PER_PACE * VALUE_BYTES);
        }
      }
    }
    return part;
  }
}
