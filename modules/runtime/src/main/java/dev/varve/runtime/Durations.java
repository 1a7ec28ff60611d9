package dev.varve.runtime;

import io.prometheus.metrics.model.snapshots.ClassicHistogramBuckets;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot;
import io.prometheus.metrics.model.snapshots.HistogramSnapshot.HistogramDataPointSnapshot;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongConsumer;

/**
 * Counts nanoseconds in buckets that double from 125 µs to 8 s. Prometheus's own histogram would be
 * loaded and compiled by every application, whether or not it is ever scraped. Thread-safe.
 */
final class Durations implements LongConsumer {
  private static final long FIRST_BOUND_NS = 125_000;
  private static final int BOUNDS = 17;

  private final LongAdder[] counts = new LongAdder[BOUNDS + 1];
  private final LongAdder sumNs = new LongAdder();

  Durations() {
    for (int i = 0; i < counts.length; i++) {
      counts[i] = new LongAdder();
    }
  }

  @Override
  public void accept(long nanos) {
    int doublings = Long.SIZE - Long.numberOfLeadingZeros(Math.max(0, nanos - 1) / FIRST_BOUND_NS);
    counts[Math.min(doublings, BOUNDS)].increment();
    sumNs.add(nanos);
  }

  List<Long> counts() {
    return Arrays.stream(counts).map(LongAdder::sum).toList();
  }

  HistogramSnapshot snapshot(String name, String help) {
    ClassicHistogramBuckets.Builder buckets = ClassicHistogramBuckets.builder();
    for (int i = 0; i < counts.length; i++) {
      buckets.bucket(
          i < BOUNDS ? (FIRST_BOUND_NS << i) / 1e9 : Double.POSITIVE_INFINITY, counts[i].sum());
    }
    return HistogramSnapshot.builder()
        .name(name)
        .help(help)
        .dataPoint(
            HistogramDataPointSnapshot.builder()
                .classicHistogramBuckets(buckets.build())
                .sum(sumNs.sum() / 1e9)
                .build())
        .build();
  }
}
