package dev.varve.db.history;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Bytes;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Instant;
import java.time.LocalDate;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class DecoderTest {
  private final Random random = new Random(1);

  /** The ids, the lengths and the times take from one byte to three. */
  @Test
  void everyValueComesBackWithItsSize() {
    List<Object> values = values();
    long e = Ids.of(1, 0);
    for (int firstA : new int[] {1, 16_000}) {
      List<Datom> datoms = new ArrayList<>();
      for (Object value : values) {
        long t = 1L << random.nextInt(16);
        datoms.add(new Datom(e, firstA + datoms.size(), value, t, true));
      }
      Attributes at = new Attributes(1 << 16);
      at.open(History.EMPTY.plus(datoms), e);
      for (Datom datom : datoms) {
        assertThat(at.next()).isEqualTo(datom.a());
        assertThat(at.lastValue()).isEqualTo(datom.v());
        assertThat(at.lastHeapBytes()).as("%s", datom).isEqualTo(HeapSize.ofValue(datom.v()));
      }
      assertThat(at.next()).isEqualTo(Holdings.END);
    }
  }

  private List<Object> values() {
    List<Object> values =
        new ArrayList<>(
            List.of(
                true,
                false,
                1.5,
                2.5f,
                new UUID(-1, 2),
                BigInteger.TEN,
                URI.create("urn:a"),
                new Symbol("a"),
                LocalDate.of(2024, 2, 29),
                Bytes.copyOf(new byte[] {-1}),
                List.of(1L, "a"),
                Instant.parse("0000-01-01T00:00:00Z"),
                Instant.parse("1969-12-31T23:59:59.999999Z"),
                Instant.parse("9999-12-31T23:59:59.999999Z")));
    for (int bits = 0; bits < 72; bits++) {
      BigInteger power = BigInteger.ONE.shiftLeft(bits);
      for (BigInteger number : List.of(power, power.negate(), power.subtract(BigInteger.ONE))) {
        values.add(number.longValue());
        values.add(new BigDecimal(number, random.nextInt(-80, 80)));
      }
    }
    for (int length : new int[] {0, 1, 42, 43, 60, 61, 127, 128, 8_200, 17_000}) {
      for (String letter : List.of("a", "é", "日")) {
        values.add(letter.repeat(length));
        values.add(new Keyword("k" + letter.repeat(length)));
      }
    }
    return values;
  }
}
