package dev.varve.relay.store;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class LongTableTest {
  @Test
  void agreesWithAMapAsItGrowsAndShrinks() {
    LongTable table = new LongTable();
    Map<Long, Long> model = new HashMap<>();
    Random random = new Random(1);
    for (long step = 1; step <= 400_000; step++) {
      long key = 1L + random.nextInt(6000);
      assertThat(table.get(key)).isEqualTo(model.getOrDefault(key, LongTable.NONE));
      assertThat(table.stamp(key)).isEqualTo(2 * table.get(key));
      if (random.nextInt(4) < step / 50_000 % 4) {
        table.remove(key);
        model.remove(key);
      } else {
        table.put(key, step, 2 * step);
        model.put(key, step);
      }
    }
    assertThat(table.get(LongTable.NONE)).isEqualTo(LongTable.NONE);
  }

  @Test
  void whatIsTakenForOldIsAmongTheOlderHalf() {
    LongTable table = new LongTable();
    int size = 10_000;
    for (long key = 1; key <= 10L * size; key++) {
      table.put(key, key, key);
      if (key > size) {
        long old = table.oldOtherThan(key);
        assertThat(old).isBetween(1L, key - size / 2);
        table.remove(old);
      }
    }
  }
}
