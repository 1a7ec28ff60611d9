package dev.varve.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;

class InstantFormatTest {
  @Test
  void everyFieldIsPaddedAndReadsBack() {
    for (String text :
        List.of(
            "0000-01-01T00:00:00.000Z",
            "0987-10-09T08:07:06.005Z",
            "1969-12-31T23:59:59.000010Z",
            "9999-12-31T23:59:59.999999Z")) {
      assertThat(Instants.format(Instant.parse(text))).isEqualTo(text);
    }
  }
}
