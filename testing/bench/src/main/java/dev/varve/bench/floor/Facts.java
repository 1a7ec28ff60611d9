package dev.varve.bench.floor;

import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Random bytes that stand for claims, and the work of making a result from them. */
public final class Facts {
  private static final int MOST_FACT_BYTES = 24;
  private static final int MOST_FACTS = 12_000;
  private static final int LONGEST_VALUE = 256;
  private static final String[] NAMES =
      IntStream.range(0, 64).mapToObj(i -> "claim/attribute-" + i).toArray(String[]::new);

  /** Far more than a processor's caches hold. */
  private final byte[] memory = random(256 << 20);

  Facts() {}

  /**
   * Returns the size of a fact at which a read brings as much as Varve's does. That was 4.0 KB from
   * 115 million facts and 6.0 from 5 billion, and is taken to grow with the logarithm between.
   */
  public static int bytesEach(long storedFacts) {
    double size = Math.log(storedFacts / 115e6) / Math.log(5e9 / 115e6);
    return Math.clamp(Math.round(6.8 + 3.6 * size), 7, MOST_FACT_BYTES);
  }

  /** Returns a copy of a claim. */
  byte[] of(long claim, int factBytes) {
    int at =
        new SplittableRandom(~claim)
            .nextInt(memory.length - MOST_FACTS * MOST_FACT_BYTES - LONGEST_VALUE);
    return Arrays.copyOfRange(memory, at, at + bytesOf(claim, factBytes));
  }

  /** Claims have 450 facts at the median and 4,000 at p99. */
  public static int bytesOf(long claim, int factBytes) {
    double facts = 450 * Math.exp(0.94 * new SplittableRandom(claim).nextGaussian());
    return Math.clamp((long) facts, 20, MOST_FACTS) * factBytes + LONGEST_VALUE;
  }

  /** Returns bytes from 0 to 99, which serve as percentages and as letters. */
  public static byte[] random(int size) {
    byte[] bytes = new byte[size];
    new SplittableRandom(size).nextBytes(bytes);
    for (int i = 0; i < size; i++) {
      bytes[i] = (byte) (((bytes[i] & 0xff) * 100) >> 8);
    }
    return bytes;
  }

  /** Builds a tree of maps from the two thirds of the facts that hold at the basis. */
  public static Map<String, Object> build(byte[] facts, int factBytes) {
    ByteBuffer numbers = ByteBuffer.wrap(facts);
    List<Map<String, Object>> children = new ArrayList<>();
    for (int at = 0, held = 0; at + LONGEST_VALUE < facts.length; at += factBytes) {
      if (facts[at] < 67) {
        if (held++ % 8 == 0) {
          children.add(new HashMap<>());
        }
        children
            .getLast()
            .put(NAMES[facts[at + 2] & 63], value(facts, at, numbers.getLong(at + 8)));
      }
    }
    return Map.of("claim/children", children);
  }

  private static Object value(byte[] facts, int at, long number) {
    int kind = facts[at + 1];
    if (kind < 30) {
      return new String(facts, at + 8, kind < 3 ? 200 : 12, StandardCharsets.UTF_8);
    }
    if (kind < 55) {
      return BigDecimal.valueOf(number, 2);
    }
    return kind < 75 ? Instant.ofEpochMilli(number >> 24) : (Object) number;
  }
}
