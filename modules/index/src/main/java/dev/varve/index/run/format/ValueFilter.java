package dev.varve.index.run.format;

import dev.varve.model.VarveException;
import dev.varve.storage.Block;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.Arrays;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells which values a unique attribute cannot have in a run. It is a split-block Bloom filter: a
 * value sets one bit in each of a group of eight words, so a probe costs about one cache miss. At
 * 16 bits a value it lets through about one absent value in a thousand.
 *
 * <p>The first few words of every group are a filter too, which is how a reader that lacks the
 * memory keeps a narrower one. Each word takes 2 bits a value, and stops three absent values in
 * five.
 *
 * <p>It is stored as pages of big-endian words, keyed by attribute and first word.
 *
 * @param width how many words of each group it has
 */
public record ValueFilter(long[] words, int width) {
  public static final int GROUP_WORDS = 8;
  public static final int PAGE_WORDS = 8192;

  private static final int VALUES_PER_GROUP = 32;
  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

  /** The share of absent values that each width lets through, given how unevenly groups fill. */
  private static final double[] PASSES = {1, .39, .16, .064, .027, .011, .0048, .0021, .0009};

  public static int wordsFor(long values) {
    return Math.toIntExact(Math.ceilDiv(values, VALUES_PER_GROUP) * GROUP_WORDS);
  }

  public static ValueFilter sizedFor(long values) {
    return new ValueFilter(new long[wordsFor(values)], GROUP_WORDS);
  }

  public static double passes(int width) {
    return PASSES[width];
  }

  /** Thread-safe. */
  public void add(long hash) {
    add(hash, 0, words.length);
  }

  /** Adds a value to a longer filter, of which this one is the words from some place on. */
  public void add(long hash, int firstWord, int allWords) {
    int at = group(hash, allWords / GROUP_WORDS) * GROUP_WORDS - firstWord;
    if (at >= 0 && at < words.length) {
      long bits = bits(hash);
      for (int i = 0; i < GROUP_WORDS; i++, bits >>>= 6) {
        WORD.getAndBitwiseOr(words, at + i, 1L << bits);
      }
    }
  }

  public boolean mayHold(long hash) {
    int at = group(hash, words.length / width) * width;
    long bits = bits(hash);
    for (int i = 0; i < width; i++, bits >>>= 6) {
      if ((words[at + i] & (1L << bits)) == 0) {
        return false;
      }
    }
    return true;
  }

  public long bytes() {
    return (long) words.length * Long.BYTES;
  }

  public ValueFilter narrowedTo(int narrower) {
    int groups = words.length / width;
    long[] kept = new long[groups * narrower];
    for (int group = 0; group < groups; group++) {
      System.arraycopy(words, group * width, kept, group * narrower, narrower);
    }
    return new ValueFilter(kept, narrower);
  }

  /** Returns which of so many groups holds a value. */
  public static int group(long hash, int groups) {
    return (int) Math.unsignedMultiplyHigh(hash, groups);
  }

  /** Returns six bits for each word of a value's group, which say the bit that it sets there. */
  public static long bits(long hash) {
    return (hash * 0x9E3779B97F4A7C15L) >>> 16;
  }

  public void write(int a, PageSink extents) {
    write(a, 0, extents);
  }

  /** Writes these words as those of a longer filter from the start of some page on. */
  public void write(int a, int firstWord, PageSink extents) {
    for (int at = 0; at < words.length; at += PAGE_WORDS) {
      int count = Math.min(PAGE_WORDS, words.length - at);
      ByteBuffer page = ByteBuffer.allocate(count * Long.BYTES);
      page.asLongBuffer().put(words, at, count);
      byte[] key = pageKey(a, firstWord + at);
      extents.add(key, key, page.array(), 0);
    }
    extents.finish();
  }

  /** Blocks. */
  public static ValueFilter read(PageSource run, AttributeStats stats) {
    return read(run, stats, GROUP_WORDS);
  }

  /** Reads all of a filter, and keeps so many words of each group. Blocks. */
  public static ValueFilter read(PageSource run, AttributeStats stats, int width) {
    Pages pages = new Pages(run, stats);
    long[] words = new long[stats.filterWords() / GROUP_WORDS * width];
    for (int at = 0; pages.hasNext(); at += PAGE_WORDS) {
      LongBuffer stored = pages.next();
      for (int i = 0; i < stored.limit(); i += GROUP_WORDS) {
        stored.get(i, words, (at + i) / GROUP_WORDS * width, width);
      }
    }
    return new ValueFilter(words, width);
  }

  /** The words of a stored filter, in pages of whole groups. Taking one blocks. */
  public static final class Pages {
    private final PageSource run;
    private final AttributeStats stats;
    private final Supplier<@Nullable Block> blocks;
    private int at;

    public Pages(PageSource run, AttributeStats stats) {
      Key prefix = new Key().number(stats.a());
      this.run = run;
      this.stats = stats;
      this.blocks = run.pages(prefix);
    }

    public boolean hasNext() {
      return at < stats.filterWords();
    }

    public LongBuffer next() {
      int count = Math.min(PAGE_WORDS, stats.filterWords() - at);
      Block page = blocks.get();
      if (page == null
          || !Arrays.equals(page.firstKey(), pageKey(stats.a(), at))
          || count % GROUP_WORDS != 0
          || page.payload().length != count * Long.BYTES) {
        throw VarveException.corrupt(run + " lacks a page of attribute " + stats.a() + "'s filter");
      }
      at += count;
      return ByteBuffer.wrap(page.payload()).asLongBuffer();
    }
  }

  private static byte[] pageKey(int a, int firstWord) {
    return Key.stored(Key.FILTERS, new Key().number(a).number(firstWord).start());
  }
}
