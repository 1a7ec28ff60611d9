package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.query.budget.Budget;
import dev.varve.query.budget.Lanes;
import dev.varve.query.budget.PauseDebt;
import dev.varve.runtime.Host;
import dev.varve.runtime.Pauses;
import dev.varve.runtime.Unit;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class BudgetTest {
  @Test
  void workAfterItHasClosedTakesNoLane() {
    Desk desk = new Desk(1, DbConfig.defaults());
    Lanes lanes = new Lanes(1);
    Budget.Shared shared =
        new Budget.Shared(
            desk.host, lanes, new PauseDebt(0), () -> desk.live.latest().allowance(), false);
    Budget budget = new Budget(shared, Duration.ofMinutes(1), 1 << 20);

    budget.close();
    budget.work(1 << 20);

    assertThat(lanes.free()).isEqualTo(1);
  }

  @Test
  void restsLeaveAQueryHalfOfItsTime() {
    Desk desk = new Desk(1, DbConfig.defaults());
    Host host = desk.host;
    PauseDebt debt = new PauseDebt(host.nowNs());
    debt.add(Pauses.NONE, new Pauses(1, 1000), false, host.nowNs());
    Budget.Shared shared =
        new Budget.Shared(host, new Lanes(1), debt, () -> desk.live.latest().allowance(), false);
    host.spawn(() -> {
      for (int read = 0; read < 1000; read++) {
        desk.live.latest().allowance().close();
        host.await(host.delay(Duration.ofMillis(10)));
      }
      return Unit.UNIT;
    });
    long startNs = host.nowNs();

    try (Budget budget = new Budget(shared, Duration.ofSeconds(3), 1 << 20)) {
      budget.work(1 << 20);
      host.await(host.delay(Duration.ofMillis(200)));
      budget.work(1 << 20);
      budget.work(1 << 20);
    }

    assertThat(Duration.ofNanos(host.nowNs() - startNs))
        .isBetween(Duration.ofMillis(1400), Duration.ofMillis(1600));
  }
}
