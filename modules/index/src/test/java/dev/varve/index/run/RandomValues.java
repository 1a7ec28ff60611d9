package dev.varve.index.run;

import dev.varve.model.Bytes;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.random.RandomGenerator;

/**
 * Values of every type, drawn from few enough that they collide, and near each encoding's edges.
 */
public final class RandomValues {
  private static final long[] LONGS = {
    Long.MIN_VALUE,
    Long.MIN_VALUE + 1,
    -(1L << 20),
    -129,
    -1,
    0,
    1,
    127,
    128,
    1L << 20,
    3L << 20,
    Long.MAX_VALUE
  };
  private static final String[] PIECES = {"", "a", "b", "\0", "\1", "\2", "é", "\uFFFD", "😀"};

  private RandomValues() {}

  public static Object of(ValueType type, RandomGenerator random) {
    return switch (type) {
      case REF -> Ids.of(random.nextInt(1, 12), random.nextInt(3));
      case LONG -> number(random);
      case STRING -> text(random);
      case KEYWORD -> new Keyword("k/" + random.nextInt(6));
      case SYMBOL -> new Symbol("s" + random.nextInt(6));
      case URI -> URI.create("urn:x:" + "y".repeat(random.nextInt(1, 50)));
      case BIGINT -> integer(random);
      case BIGDEC -> new BigDecimal(integer(random), random.nextInt(-2, 3));
      case INSTANT ->
          Instants.ofMicros(
              random.nextLong(-5, 5)
                  * new long[] {1, 1000, 1_000_000, 86_400_000_000L}[random.nextInt(4)]);
      case DATE -> LocalDate.ofEpochDay(number(random) % 700_000);
      case UUID -> new UUID(number(random), number(random));
      case BOOLEAN -> random.nextBoolean();
      case BYTES -> Bytes.copyOf(text(random).getBytes(StandardCharsets.UTF_8));
      case DOUBLE -> number(random) / -3.0;
      case FLOAT -> number(random) / -3.0f;
      case TUPLE -> {
        List<Object> tuple = new ArrayList<>();
        for (ValueType slot :
            List.of(ValueType.BIGDEC, ValueType.STRING, ValueType.LONG)
                .subList(0, random.nextInt(4))) {
          tuple.add(random.nextInt(4) == 0 ? null : of(slot, random));
        }
        yield tuple;
      }
    };
  }

  public static <T> T oneOf(RandomGenerator random, T[] choices) {
    return choices[random.nextInt(choices.length)];
  }

  public static Object any(RandomGenerator random) {
    return of(oneOf(random, ValueType.values()), random);
  }

  private static long number(RandomGenerator random) {
    return random.nextBoolean() ? LONGS[random.nextInt(LONGS.length)] : random.nextInt(-3, 4) * 10L;
  }

  private static BigInteger integer(RandomGenerator random) {
    return BigInteger.valueOf(number(random))
        .multiply(BigInteger.TEN.pow(random.nextInt(8) == 0 ? 70 : random.nextInt(2)));
  }

  /** Some are too long for AEVT, and some differ only after the end of a key. */
  private static String text(RandomGenerator random) {
    StringBuilder text =
        new StringBuilder("x".repeat(new int[] {0, 0, 33, 154, 200}[random.nextInt(5)]));
    for (int i = random.nextInt(3); i > 0; i--) {
      text.append(PIECES[random.nextInt(PIECES.length)]);
    }
    return text.toString();
  }
}
