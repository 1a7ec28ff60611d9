package dev.varve.index.run.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ValueCodec;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LongTextKeyTest {
  @ParameterizedTest
  @ValueSource(strings = {"a", "\0\1", "é", "語", "😀"})
  void aRowHasTheKeyOfItsWholeText(String unit) {
    for (int length = 0; length < 700; length++) {
      String text = "x".repeat(length % 5) + unit.repeat(length);
      DatomRows rows = new DatomRows();
      ValueCodec.write(rows.values, text);
      rows.add(7, 100, DatomRows.time(1, true), 0, rows.values.size());
      assertThat(Order.AVET.key(rows, 0))
          .isEqualTo(new Key().number(100).value(text).number(7).start());
    }
  }
}
