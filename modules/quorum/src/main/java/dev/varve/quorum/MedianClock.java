package dev.varve.quorum;

import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.Map;
import java.util.TreeMap;

/** The members' wall clocks, each carried forward from its last report by this node's timer. */
final class MedianClock {
  private static final long MAX_ROUND_TRIP_NS = Duration.ofSeconds(1).toNanos();
  private static final long MAX_AGE_NS = Duration.ofMinutes(1).toNanos();

  private record Sample(long wallMicros, long atNs) {}

  private final Host host;
  private final Map<String, Sample> samples = new TreeMap<>();

  MedianClock(Host host) {
    this.host = host;
  }

  void sample(String node, long wallMicros, long askedNs) {
    if (host.nowNs() - askedNs < MAX_ROUND_TRIP_NS) {
      samples.put(node, new Sample(wallMicros, askedNs));
    }
  }

  /** Returns the median, or the later of the middle two. */
  long nowMicros() {
    long nowNs = host.nowNs();
    samples.put(host.name(), new Sample(host.wallMicros(), nowNs));
    samples.values().removeIf(sample -> nowNs - sample.atNs > MAX_AGE_NS);
    long[] clocks =
        samples.values().stream()
            .mapToLong(sample -> sample.wallMicros + (nowNs - sample.atNs) / 1000)
            .sorted()
            .toArray();
    return clocks[clocks.length / 2];
  }
}
