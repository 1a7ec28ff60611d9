package dev.varve.runtime.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.lang.ref.WeakReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class TimerThreadTest {
  private static final Duration DAY = Duration.ofDays(1);

  private final TimerThread timers = new TimerThread(Thread.ofPlatform().daemon().factory());

  @AfterEach
  void stop() throws InterruptedException {
    timers.shutdown();
    timers.awaitTermination(DAY.toNanos());
    assertThat(timers.isTerminated()).isTrue();
  }

  @Test
  void tasksThatAreDueAtOnceRunInTheOrderOfTheirArrival() throws InterruptedException {
    List<Integer> ran = new ArrayList<>();
    CountDownLatch done = new CountDownLatch(1);
    IntStream.range(0, 10_000).forEach(i -> timers.schedule(Duration.ZERO, () -> ran.add(i)));
    timers.schedule(Duration.ZERO, done::countDown);
    done.await();
    assertThat(ran).hasSize(10_000).isSorted();
  }

  @Test
  void aThreadThatSleepsWithNoTaskMissesNoNewOne() throws InterruptedException {
    Semaphore ran = new Semaphore(0);
    for (int i = 0; i < 20_000; i++) {
      timers.schedule(Duration.ofNanos(i % 3 * 1000L), ran::release);
      ran.acquire();
    }
    assertThat(ran.availablePermits()).isZero();
  }

  @Test
  void aTaskRunsNoSoonerThanItIsDueAndNotIfItWasCancelled() throws InterruptedException {
    Semaphore ran = new Semaphore(0);
    CountDownLatch held = new CountDownLatch(1);
    long startNs = System.nanoTime();
    timers.schedule(Duration.ZERO, () -> timers.schedule(Duration.ZERO, held::countDown).cancel());
    timers.schedule(Duration.ofSeconds(Long.MAX_VALUE), held::countDown);
    timers.every(Duration.ofMillis(20), ran::release);
    ran.acquire(3);
    assertThat(Duration.ofNanos(System.nanoTime() - startNs)).isGreaterThan(Duration.ofMillis(60));
    assertThat(held.getCount()).isOne();
  }

  @Test
  void aCancelledTaskIsLetGoLongBeforeItIsDue() throws InterruptedException {
    timers.schedule(DAY, () -> {});
    WeakReference<?> timer = cancelledLater();
    while (!timer.refersTo(null)) {
      System.gc();
      Thread.sleep(100);
    }
    assertThat(timers.isTerminated()).isFalse();
  }

  private WeakReference<?> cancelledLater() {
    var timer = timers.schedule(DAY.multipliedBy(2), () -> {});
    timers.schedule(Duration.ofMillis(10), timer::cancel);
    return new WeakReference<>(timer);
  }
}
