package dev.varve.simhost;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.RetryBudget;
import dev.varve.runtime.Role;
import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RetryBudgetTest {
  private final SimWorld world = new SimWorld(1);
  private final RetryBudget budget = RetryBudget.of(world.host("peer", Role.PEER));

  @Test
  void aSpentBudgetComesBackWithAnswersRefundsAndTime() {
    assertThat(spendAll()).isEqualTo(100);
    IntStream.range(0, 55).forEach(_ -> budget.earn());
    assertThat(spendAll()).isEqualTo(5);
    budget.refund();
    assertThat(spendAll()).isEqualTo(1);
    world.runFor(Duration.ofSeconds(2));
    assertThat(spendAll()).isEqualTo(20);
    world.runFor(Duration.ofHours(1));
    assertThat(spendAll()).isEqualTo(100);
  }

  private long spendAll() {
    return IntStream.range(0, 1000).filter(_ -> budget.trySpend()).count();
  }
}
