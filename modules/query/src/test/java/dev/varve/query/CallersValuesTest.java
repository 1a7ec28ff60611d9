package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class CallersValuesTest {
  private final CallersValues values = new CallersValues(new AtomicInteger(3));

  @Test
  void aNumberIsFoundInAnyTypeAndAsAPart() {
    values.add(List.of("7", List.of(8.0)));

    assertThat(values.contains(7L)).isTrue();
    assertThat(values.contains(List.of(8L, 7L))).isTrue();
    assertThat(values.contains(List.of(8L, 9L))).isFalse();
    assertThat(values.contains(List.of())).isFalse();
  }

  @Test
  void aValueForWhichThereWasNoRoomIsStillTheCallers() {
    values.add(List.of(1L, 2L, 3L, 4L, 5L));

    assertThat(values.contains(5L)).isTrue();
  }
}
