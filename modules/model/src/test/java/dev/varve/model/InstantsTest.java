package dev.varve.model;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class InstantsTest {
  @Test
  void anOffsetMayBeSpeltInAnyOfTheUsualWays() {
    for (String text :
        List.of(
            "2024-03-01T09:30:00Z",
            "2024-03-01T09:30:00+00:00",
            "2024-03-01T09:30:00.000+0000",
            "2024-03-01 09:30:00+00",
            "2024-03-01T15:00:00+0530",
            "2024-03-01t09:30z",
            "2024-03-01 10:30:00 +0100",
            "2024-03-01 09:30:00 UTC",
            "2024-03-01T10:30:00,000000000+01:00",
            "20240301T093000Z",
            "2024-03-01T04:30-05",
            "2024-03-01T06:00-0330")) {
      assertThat(Instants.parse(text)).as(text).isEqualTo(Instant.ofEpochSecond(1_709_285_400));
    }
  }

  @Test
  void anInstantNeedsATimeAndAWholeOffset() {
    for (String text :
        List.of("2024-03-01", "01-03-2024", "2024-03-01T09:30:00", "2024-03-01 09:30:00 EST")) {
      assertThatThrownBy(() -> Instants.parse(text)).hasMessageContaining("with an offset");
    }
  }

  @Test
  void anImpossibleDateOrOffsetIsNamed() {
    assertThatThrownBy(() -> Instants.parse("2023-02-29T09:30:00Z"))
        .hasMessageContaining("not a leap year");
    for (String offset : List.of("+000", "+0060", "+19:00")) {
      assertThatThrownBy(() -> Instants.parse("2024-03-01T09:30:00" + offset))
          .hasMessageContaining("is no real time");
    }
  }
}
