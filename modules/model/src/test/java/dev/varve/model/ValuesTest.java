package dev.varve.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.text.Edn;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class ValuesTest {
  /** One or more values of every kind, in order. */
  static final List<Object> ORDERED =
      List.of(
          false,
          true,
          Long.MIN_VALUE,
          -1L,
          0L,
          Long.MAX_VALUE,
          BigInteger.TEN.pow(30).negate(),
          BigInteger.ONE,
          new BigDecimal("-1E+40"),
          new BigDecimal("-0.01"),
          new BigDecimal("1.50"),
          new BigDecimal("123456789012345678901234567890.5"),
          1.5f,
          -2.5,
          2.5,
          Instant.parse("1969-12-31T23:59:59.999999Z"),
          Instant.parse("2024-01-01T00:00:00Z"),
          "",
          "a",
          "a\0",
          "\uffee",
          "\ud83d\ude00",
          Keyword.of("a/b"),
          new Symbol("x"),
          new UUID(1, -1),
          new UUID(-1, 0),
          URI.create("urn:x"),
          Bytes.copyOf(new byte[] {1}),
          Bytes.copyOf(new byte[] {-1}),
          Arrays.asList(null, 1L),
          List.of(1L),
          List.of(1L, "a"));

  @Test
  void ordersKindsAndValues() {
    List<Object> shuffled = new ArrayList<>(ORDERED);
    Collections.shuffle(shuffled, new Random(1));
    shuffled.sort(Values::compare);
    assertThat(shuffled).isEqualTo(ORDERED);
  }

  @Test
  void decimalsCompareByValue() {
    assertThat(Values.compare(new BigDecimal("1.0"), new BigDecimal("1.00"))).isZero();
    assertThat(Values.key(List.of(new BigDecimal("10.0"))))
        .isEqualTo(Values.key(List.of(new BigDecimal("10"))));
  }

  @Test
  void everyValueSurvivesEncodingAndSkipping() {
    for (Object value : ORDERED) {
      ByteWriter out = new ByteWriter();
      ValueCodec.write(out, value);
      assertThat(ValueCodec.read(new ByteReader(out.toArray()))).isEqualTo(value);
      ByteReader skipped = new ByteReader(out.toArray());
      ValueCodec.skip(skipped);
      assertThat(skipped.remaining()).isZero();
    }
  }

  @Test
  void halfASurrogatePairIsRefusedRatherThanChanged() {
    assertThatThrownBy(() -> ValueCodec.write(new ByteWriter(), "a\ud83d"))
        .hasMessage("the string that starts \"a\" has half a surrogate pair at character 2");
  }

  @Test
  void urisThatDifferInCaseAreTwoValues() {
    URI upper = URI.create("https://Files.example/a%2Fb");
    URI lower = URI.create("https://files.example/a%2fb");

    assertThat(new Datom(1, 2, upper, 3, true))
        .isNotEqualTo(new Datom(1, 2, lower, 3, true))
        .isEqualTo(new Datom(1, 2, URI.create(upper.toString()), 3, true));
    assertThat(new Datom(1, 2, List.of(upper), 3, true))
        .isNotEqualTo(new Datom(1, 2, List.of(lower), 3, true));
    assertThat(Values.spelling(upper)).isNotEqualTo(Values.spelling(new Symbol(upper.toString())));
    String set = "#{#uri \"" + upper + "\" #uri \"" + lower + "\"}";
    assertThat(Edn.print(Edn.parse(set))).isEqualTo(set);
  }
}
