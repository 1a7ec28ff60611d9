package dev.varve.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.text.Edn;
import java.math.BigDecimal;
import java.sql.Date;
import java.sql.Timestamp;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class CoercionTest {
  @Test
  void readsWhatJsonCanSay() {
    assertThat(Coercion.to(ValueType.LONG, "9223372036854775807")).isEqualTo(Long.MAX_VALUE);
    assertThat(Coercion.to(ValueType.BIGDEC, "12.50")).hasToString("12.50");
    assertThat(Coercion.to(ValueType.KEYWORD, ":status/open"))
        .isEqualTo(new Keyword("status/open"));
    assertThat(Coercion.to(ValueType.INSTANT, "2024-03-01 10:30:00.000001+01:00"))
        .isEqualTo(Instant.parse("2024-03-01T09:30:00.000001Z"));
    assertThat(Coercion.to(ValueType.BYTES, "AQI=")).isEqualTo(Bytes.copyOf(new byte[] {1, 2}));
  }

  @Test
  void cutsAnInstantToTheMicrosecond() {
    assertThat(Coercion.to(ValueType.INSTANT, "1969-12-31T23:59:59.999999999Z"))
        .hasToString("1969-12-31T23:59:59.999999Z");
  }

  @Test
  void roundsNoNumber() {
    assertThatThrownBy(() -> Coercion.to(ValueType.LONG, new BigDecimal("1.5")))
        .hasMessage("1.5 is not of type long");
    assertThatThrownBy(() -> Coercion.to(ValueType.LONG, "9223372036854775808"))
        .hasMessageEndingWith("is not of type long");
    assertThatThrownBy(() -> Coercion.to(ValueType.BIGDEC, 0.1))
        .hasMessage("0.1 is not of type bigdec");
    assertThatThrownBy(() -> Coercion.to(ValueType.UUID, "1-2-3-4-5"))
        .hasMessageEndingWith("is not of type uuid");
    assertThatThrownBy(() -> Coercion.to(ValueType.BIGINT, "1e999999999"))
        .hasMessageContaining("more than 1024 digits");
    assertThatThrownBy(() -> Coercion.to(ValueType.BIGDEC, "1".repeat(3000)))
        .hasMessageContaining("more than 1024 digits");
  }

  @Test
  void aDateNeedsAnOffset() {
    assertThatThrownBy(() -> Coercion.to(ValueType.INSTANT, "2024-03-01"))
        .hasMessageContaining("with an offset");
  }

  @Test
  void aTimestampKeepsItsMicrosecondsAndADayIsNoInstant() {
    Instant at = Instant.parse("2024-03-01T10:00:00.123456Z");

    assertThat(Coercion.to(ValueType.INSTANT, Timestamp.from(at))).isEqualTo(at);
    assertThatThrownBy(() -> Coercion.to(ValueType.INSTANT, Date.valueOf("2024-03-01")))
        .hasMessage("2024-03-01 is not of type instant");
  }

  @Test
  void aNumberThatWasPrintedIsReadBackAsItself() {
    Object vast = Coercion.to(ValueType.BIGINT, "1e1024");

    assertThat(Coercion.to(ValueType.BIGINT, vast.toString())).isEqualTo(vast);
    assertThat(Coercion.to(ValueType.FLOAT, Edn.parse(Edn.print(7.038531E-26f))))
        .isEqualTo(7.038531E-26f);
  }
}
