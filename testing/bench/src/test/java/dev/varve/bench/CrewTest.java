package dev.varve.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;

class CrewTest {
  @Test
  void slowCallsHoldUpNoOthersUntilEveryWorkerIsInOne() {
    int workers = 20;
    CountDownLatch together = new CountDownLatch(workers);
    AtomicInteger met = new AtomicInteger();
    AtomicLong times = new AtomicLong();
    RunClock clock = new RunClock(PlanTest.plan(1, new Stage(1, 1, 1, false)));
    long startNs = clock.nowNs();
    new Crew(
            clock,
            () ->
                times.incrementAndGet() > 100 ? Long.MAX_VALUE : startNs + times.get() * 2_000_000,
            intendedNs ->
                () -> {
                  assertThat(clock.nowNs()).isGreaterThanOrEqualTo(intendedNs);
                  together.countDown();
                  try {
                    met.addAndGet(together.await(10, TimeUnit.SECONDS) ? 1 : 0);
                  } catch (InterruptedException e) {
                    throw new AssertionError(e);
                  }
                })
        .run(workers);
    assertThat(met).hasValue(100);
  }
}
