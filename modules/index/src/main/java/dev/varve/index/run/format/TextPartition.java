package dev.varve.index.run.format;

import dev.varve.index.text.Tokenizer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.List;

/**
 * A part of a run's full-text index. An attribute's assertions, in AEVT order, are cut into
 * partitions that can each be inverted in memory. A partition lists, for each word, the entities
 * whose texts have it, in {@link PostingBlock}s. It starts with the empty word, so it is never
 * empty.
 *
 * <pre>
 * key = 8 "text" tokenizer a firstText word 0 entity          (parts of a {@link Key})
 * </pre>
 *
 * <p>These keys follow those of the filters, where releases without full-text search never read.
 * Only the directory says that they exist. A run has all of an attribute's partitions, or none.
 *
 * @param firstText how many assertions come before its first
 */
public record TextPartition(int a, long firstText) {
  /** Longer words are indexed by their start. Part of the stored format. */
  private static final int WORD_BYTES = 32;

  /** Returns the keys of all of an attribute's partitions. */
  public static KeyRange keysOf(int a) {
    return new KeyRange(prefix(a).start(), prefix(a).end());
  }

  /** Lists an attribute's partitions, given the extents within {@link #keysOf}. */
  public static List<TextPartition> in(List<Extent> extents, int a) {
    int start = 1 + prefix(a).start().length;
    return extents.stream()
        .map(Extent::firstKey)
        .map(key -> Key.firstNumber(Arrays.copyOfRange(key, start, start + 1 + Long.BYTES)))
        .distinct()
        .map(firstText -> new TextPartition(a, firstText))
        .toList();
  }

  /** Returns a word as the index has it. No such bytes are 0 or 0xFF. */
  public static byte[] indexed(String word) {
    byte[] bytes = word.getBytes(StandardCharsets.UTF_8);
    return bytes.length <= WORD_BYTES ? bytes : Arrays.copyOf(bytes, WORD_BYTES);
  }

  /** Returns the keys of a word's postings, or of those of every word that starts so. */
  public KeyRange keys(byte[] word, boolean isPrefix) {
    Key key = prefix(a).number(firstText).raw(isPrefix ? word : ended(word));
    return new KeyRange(key.start(), key.end());
  }

  public byte[] storedKey(byte[] word, long e) {
    return Key.stored(Key.FILTERS, prefix(a).number(firstText).raw(ended(word)).number(e).start());
  }

  private static byte[] ended(byte[] word) {
    return Arrays.copyOf(word, word.length + 1);
  }

  private static Key prefix(int a) {
    return new Key().value("text").number(Tokenizer.VERSION).number(a);
  }
}
