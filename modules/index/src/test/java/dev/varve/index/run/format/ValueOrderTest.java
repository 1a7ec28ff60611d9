package dev.varve.index.run.format;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.index.run.History;
import dev.varve.index.run.RandomValues;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.Runs;
import dev.varve.index.run.Shelf;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.ValueCodec;
import dev.varve.model.ValueType;
import dev.varve.model.Values;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;

/** Keys, encoded values and hashes all agree with {@link Values#compare}. */
final class ValueOrderTest {
  @Test
  void everyFormAgreesOnRandomPairs() {
    RandomGenerator random = new SplittableRandom(1);
    for (int i = 0; i < 100_000; i++) {
      ValueType type = RandomValues.oneOf(random, ValueType.values());
      Object x = RandomValues.of(type, random);
      Object y = random.nextInt(4) == 0 ? RandomValues.any(random) : RandomValues.of(type, random);
      DatomRows rows = rowsOf(x, y);
      int expected = Integer.signum(Values.compare(x, y));
      byte[] keyX = new Key().value(x).start();
      byte[] keyY = new Key().value(y).start();
      int byKey = Integer.signum(Key.compare(keyX, keyY));
      boolean cutShort = byKey == 0 && keyX.length == Key.MAX_BYTES;
      assertThat(
              List.of(
                  cutShort ? expected : byKey,
                  Integer.signum(Order.compareValues(rows, 0, rows, 1))))
          .as("%s and %s", x, y)
          .containsOnly(expected);
      assertThat(Key.hash(rows, 0) == Key.hash(y)).as("%s and %s", x, y).isEqualTo(expected == 0);
    }
  }

  @Test
  void aDecimalIsFoundByValueAndKeepsItsScale() {
    History history = new History();
    int price = history.define(ValueType.BIGDEC, false);
    history.add(price, BuiltIns.UNIQUE, BuiltIns.UNIQUE_VALUE);
    history.commit();
    history.set(Ids.of(1, 0), price, new BigDecimal("1.50"));
    history.commit();
    Shelf shelf = new Shelf(1, RunConfig.defaults());
    shelf.flush(history);
    Runs runs = shelf.open(RunConfig.forTransactor());
    shelf.world.runFor(Duration.ofSeconds(1));

    assertThat(
            shelf.fetch(
                runs, new Runs.Read(Scan.value(price, new BigDecimal("1.5000")), 0, 2, false)))
        .containsExactly(new Datom(Ids.of(1, 0), price, new BigDecimal("1.50"), 2, true));
  }

  static DatomRows rowsOf(Object... values) {
    DatomRows rows = new DatomRows();
    for (Object value : values) {
      int start = rows.values.size();
      ValueCodec.write(rows.values, value);
      rows.add(0, 0, 0, start, rows.values.size() - start);
    }
    return rows;
  }
}
