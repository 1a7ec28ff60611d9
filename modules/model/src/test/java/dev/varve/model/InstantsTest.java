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
            "2024-03-01T04:30-05",
            "2024-03-01T06:00-0330")) {
      assertThat(Instants.parse(text)).as(text).isEqualTo(Instant.ofEpochSecond(1_709_285_400));
    }
  }

  @Test
  void anInstantNeedsATimeAndAWholeOffset() {
    for (String text :
        List.of(
            "2024-03-01",
            "01-03-2024",
            "2024-03-01T09:30:00",
            "2024-03-01T09:30:00+000",
            "2024-03-01T09:30:00+0060")) {
      assertThatThrownBy(() -> Instants.parse(text)).hasMessageContaining("with an offset");
    }
  }
}
