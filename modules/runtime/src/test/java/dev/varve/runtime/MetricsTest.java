package dev.varve.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class MetricsTest {
  @Test
  void aTimerCountsEachWaitUnderEveryBoundThatItDoesNotExceed() {
    Metrics metrics = new Metrics();
    LongStream.of(0, 125_000, 125_001, 250_000, 250_001, 8_192_000_000L, 8_192_000_001L)
        .forEach(metrics.timer("wait", "Waits"));
    assertThat(metrics.scrape().lines())
        .contains(
            "# TYPE varve_wait_seconds histogram",
            "varve_wait_seconds_bucket{le=\"1.25E-4\"} 2",
            "varve_wait_seconds_bucket{le=\"2.5E-4\"} 4",
            "varve_wait_seconds_bucket{le=\"5.0E-4\"} 5",
            "varve_wait_seconds_bucket{le=\"4.096\"} 5",
            "varve_wait_seconds_bucket{le=\"8.192\"} 6",
            "varve_wait_seconds_bucket{le=\"+Inf\"} 7",
            "varve_wait_seconds_count 7",
            "varve_wait_seconds_sum 16.384750003");
  }
}
