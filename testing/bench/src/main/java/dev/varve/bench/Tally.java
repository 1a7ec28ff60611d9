package dev.varve.bench;

import dev.varve.model.VarveException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One driver's waits and failures. Thread-safe. */
final class Tally {
  static final String SUFFIX = ".tally.json";
  static final int WINDOW_SECONDS = 10;

  /** The wait that a refusal or a time-out counts as. */
  static final long FAILED_MICROS = 60_000_000;

  private static final Logger LOG = LoggerFactory.getLogger(Tally.class);
  private static final int LOGGED_OF_A_KIND = 2;

  /**
   * A tally on disk, with compressed histograms of microseconds.
   *
   * @param unindexedFacts one sample for each timed second
   * @param problems counts by kind, warm-up included
   */
  record Saved(
      Map<Measure, byte[]> waits,
      List<Map<Measure, byte[]>> windows,
      long[] unindexedFacts,
      Map<String, Long> problems,
      long wrongAnswers,
      double cpuSeconds,
      long peakResidentMiB) {}

  private final Plan plan;
  private final Map<Measure, Histogram> waits = histograms(Measure.values());
  private final List<Map<Measure, Histogram>> windows = new ArrayList<>();
  private final Map<String, Long> problems = new ConcurrentHashMap<>();
  private final AtomicLong wrongAnswers = new AtomicLong();

  Tally(Plan plan) {
    this.plan = plan;
    while (windows.size() * WINDOW_SECONDS < plan.seconds()) {
      windows.add(histograms(Measure.CLAIM, Measure.COMMIT));
    }
  }

  static Histogram histogram() {
    return new AtomicHistogram(FAILED_MICROS, 2);
  }

  static Histogram decode(byte[] bytes) {
    try {
      return Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0);
    } catch (java.util.zip.DataFormatException e) {
      throw new IllegalArgumentException("a tally holds a damaged histogram", e);
    }
  }

  /** Counts a wait, if it began in the timed part of the run. */
  void waited(long intendedNs, long doneNs, Measure... measures) {
    long timedNs = intendedNs - plan.warmupSeconds() * Plan.SECOND_NS;
    if (timedNs < 0 || intendedNs >= plan.endNs()) {
      return;
    }
    long micros = Math.clamp((doneNs - intendedNs) / 1000, 0, FAILED_MICROS);
    Map<Measure, Histogram> window = windows.get((int) (timedNs / Plan.SECOND_NS / WINDOW_SECONDS));
    for (Measure measure : measures) {
      Objects.requireNonNull(waits.get(measure)).recordValue(micros);
      Histogram windowed = window.get(measure);
      if (windowed != null) {
        windowed.recordValue(micros);
      }
    }
  }

  /** Counts a call as over every limit. Anything but a passing refusal is a wrong answer too. */
  void failed(long intendedNs, RuntimeException cause, Measure... measures) {
    waited(intendedNs, intendedNs + FAILED_MICROS * 1000, measures);
    boolean passing = isPassing(cause);
    if (passing && intendedNs >= plan.endNs()) {
      return;
    }
    wrongAnswers.addAndGet(passing ? 0 : 1);
    String kind =
        cause instanceof VarveException known
            ? known.code().label()
            : cause.getClass().getSimpleName();
    String call = measures.length == 0 ? "read for a neighbour" : measures[0].label();
    String problem =
        (intendedNs < plan.warmupSeconds() * Plan.SECOND_NS ? "warm-up, " : "")
            + call
            + ": "
            + kind;
    if (problems.merge(problem, 1L, Long::sum) <= LOGGED_OF_A_KIND) {
      LOG.atWarn()
          .setCause(passing ? null : cause)
          .log("{} at {} ms: {}", problem, intendedNs / 1_000_000, cause.getMessage());
    }
  }

  /** Tells whether a healthy database may fail so under load or faults. */
  static boolean isPassing(RuntimeException failure) {
    return failure instanceof VarveException known
        && switch (known.code()) {
          case NOT_READY, UNAVAILABLE, OVERLOADED, UNKNOWN_OUTCOME, TIMEOUT -> true;
          default -> false;
        };
  }

  Saved saved(long[] unindexedFacts, double cpuSeconds, long peakResidentMiB) {
    return new Saved(
        encoded(waits),
        windows.stream().map(Tally::encoded).toList(),
        unindexedFacts,
        new TreeMap<>(problems),
        wrongAnswers.get(),
        cpuSeconds,
        peakResidentMiB);
  }

  private static Map<Measure, Histogram> histograms(Measure... measures) {
    Map<Measure, Histogram> histograms = new EnumMap<>(Measure.class);
    Stream.of(measures).forEach(measure -> histograms.put(measure, histogram()));
    return histograms;
  }

  private static Map<Measure, byte[]> encoded(Map<Measure, Histogram> histograms) {
    Map<Measure, byte[]> encoded = new EnumMap<>(Measure.class);
    histograms.forEach((measure, histogram) -> {
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      int length = histogram.encodeIntoCompressedByteBuffer(buffer);
      encoded.put(measure, Arrays.copyOf(buffer.array(), length));
    });
    return encoded;
  }
}
