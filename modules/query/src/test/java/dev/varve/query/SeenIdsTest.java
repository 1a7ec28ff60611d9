package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.query.budget.Budget;
import dev.varve.query.budget.Lanes;
import dev.varve.query.budget.PauseDebt;
import dev.varve.query.rows.SeenIds;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

/** One repeated id is found wherever it lies, in so little memory that most ids are on disk. */
class SeenIdsTest {
  private static final int PARTS = 3;

  private final Desk desk = new Desk(1, DbConfig.defaults());

  @Test
  void findsARepeatExactlyWhenThereIsOne() {
    for (int seed = 0; seed < 200; seed++) {
      Random random = new Random(seed);
      long range = seed % 3 == 0 ? 20_000 : 1L << 40;
      List<Long> ids =
          new ArrayList<>(
              random
                  .longs(1 + random.nextInt(3000), -range, range)
                  .distinct()
                  .sorted()
                  .boxed()
                  .toList());
      if (random.nextBoolean()) {
        Collections.shuffle(ids, random);
      }
      assertThat(repeats(ids)).as("seed %d", seed).isFalse();
      ids.add(random.nextInt(ids.size() + 1), ids.get(random.nextInt(ids.size())));
      assertThat(repeats(ids)).as("seed %d", seed).isTrue();
    }
  }

  private boolean repeats(List<Long> ids) {
    Budget.Shared shared =
        new Budget.Shared(
            desk.host, new Lanes(1), new PauseDebt(0), desk.live.latest()::allowance, false);
    try (Budget budget = new Budget(shared, Duration.ofMinutes(1), 128 << 10)) {
      List<SeenIds> sets = new ArrayList<>();
      for (int part = 0; part < PARTS; part++) {
        SeenIds set = new SeenIds(budget);
        ids.subList(ids.size() * part / PARTS, ids.size() * (part + 1) / PARTS).forEach(set::add);
        set.seal();
        sets.add(set);
      }
      return sets.stream().anyMatch(SeenIds::sawRepeat) || SeenIds.overlap(sets, budget);
    }
  }
}
