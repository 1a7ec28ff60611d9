package dev.varve.index.run;

import dev.varve.model.VarveException;
import dev.varve.storage.Block;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Tells which values a unique attribute cannot have in a run. It is a split-block Bloom filter: a
 * value sets one bit in each of eight neighbouring words, so a probe costs about one cache miss. At
 * 16 bits a value it lets through about one absent value in a thousand.
 *
 * <p>It is stored as pages of big-endian words, keyed by attribute and first word.
 */
record ValueFilter(long[] words) {
  private static final int GROUP_WORDS = 8;
  private static final int VALUES_PER_GROUP = 32;
  private static final int PAGE_WORDS = 8192;
  private static final VarHandle WORD = MethodHandles.arrayElementVarHandle(long[].class);

  static ValueFilter sizedFor(long values) {
    return new ValueFilter(
        new long[Math.toIntExact(Math.ceilDiv(values, VALUES_PER_GROUP) * GROUP_WORDS)]);
  }

  /** Thread-safe. */
  void add(long hash) {
    int group = group(hash);
    long bits = bits(hash);
    for (int i = 0; i < GROUP_WORDS; i++, bits >>>= 6) {
      WORD.getAndBitwiseOr(words, group + i, 1L << bits);
    }
  }

  boolean mayHold(long hash) {
    int group = group(hash);
    long bits = bits(hash);
    for (int i = 0; i < GROUP_WORDS; i++, bits >>>= 6) {
      if ((words[group + i] & (1L << bits)) == 0) {
        return false;
      }
    }
    return true;
  }

  private int group(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, words.length / GROUP_WORDS) * GROUP_WORDS;
  }

  private static long bits(long hash) {
    return (hash * 0x9E3779B97F4A7C15L) >>> 16;
  }

  void write(int a, RunOutput output) {
    ExtentWriter extents = new ExtentWriter(output);
    for (int at = 0; at < words.length; at += PAGE_WORDS) {
      int count = Math.min(PAGE_WORDS, words.length - at);
      ByteBuffer page = ByteBuffer.allocate(count * Long.BYTES);
      page.asLongBuffer().put(words, at, count);
      byte[] key = pageKey(a, at);
      extents.add(key, key, page.array(), 0);
    }
    extents.finish();
  }

  /** Blocks. */
  static ValueFilter read(OpenRun run, AttributeStats stats) {
    Key prefix = new Key().number(stats.a());
    BlockStream pages = run.blocks(Key.FILTERS, prefix.start(), prefix.end()).bulk();
    long[] words = new long[stats.filterWords()];
    for (int at = 0; at < words.length; at += PAGE_WORDS) {
      int count = Math.min(PAGE_WORDS, words.length - at);
      Block page = pages.next();
      if (page == null
          || !Arrays.equals(page.firstKey(), pageKey(stats.a(), at))
          || page.payload().length != count * Long.BYTES) {
        throw VarveException.corrupt(run + " lacks a page of attribute " + stats.a() + "'s filter");
      }
      ByteBuffer.wrap(page.payload()).asLongBuffer().get(words, at, count);
    }
    return new ValueFilter(words);
  }

  private static byte[] pageKey(int a, int firstWord) {
    return Key.stored(Key.FILTERS, new Key().number(a).number(firstWord).start());
  }
}
