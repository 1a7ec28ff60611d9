package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BudgetTest {
  @Test
  void workAfterItHasClosedTakesNoLane() {
    Desk desk = new Desk(1, DbConfig.defaults());
    Lanes lanes = new Lanes(1);
    Budget.Shared shared =
        new Budget.Shared(desk.host, lanes, new PauseDebt(0), () -> desk.live.latest().allowance());
    Budget budget = new Budget(shared, Duration.ofMinutes(1), 1 << 20);

    budget.close();
    budget.work(1 << 20);

    assertThat(lanes.free()).isEqualTo(1);
  }
}
