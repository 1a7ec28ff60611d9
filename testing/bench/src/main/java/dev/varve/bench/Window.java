package dev.varve.bench;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.TreeMap;
import java.util.zip.DataFormatException;
import org.HdrHistogram.Histogram;

/** What some drivers counted in a stretch of a run. Not thread-safe. */
final class Window {
  /** The form in a {@link Summary}, with compressed histograms of microseconds. */
  record Saved(
      Map<Measure, byte[]> waits,
      Map<String, Long> problems,
      Map<Cost, Long> costs,
      long reads,
      long commits) {}

  private final Map<Measure, Histogram> waits = new EnumMap<>(Measure.class);
  final Map<String, Long> problems = new TreeMap<>();
  final Map<Cost, Long> costs = new EnumMap<>(Cost.class);

  /** Calls that succeeded in this stretch, whenever they were due. */
  long reads;

  long commits;

  Histogram waits(Measure measure) {
    return waits.computeIfAbsent(measure, _ -> new Histogram(Tally.FAILED_MICROS, 2));
  }

  void add(Saved other) {
    other
        .waits()
        .forEach((measure, bytes) -> {
          try {
            waits(measure).add(Histogram.decodeFromCompressedByteBuffer(ByteBuffer.wrap(bytes), 0));
          } catch (DataFormatException e) {
            throw new IllegalArgumentException("a summary holds a damaged histogram", e);
          }
        });
    other.problems().forEach((kind, count) -> problems.merge(kind, count, Long::sum));
    other.costs().forEach((cost, amount) -> costs.merge(cost, amount, Long::sum));
    reads += other.reads();
    commits += other.commits();
  }

  Saved saved() {
    Map<Measure, byte[]> encoded = new EnumMap<>(Measure.class);
    waits.forEach((measure, histogram) -> {
      ByteBuffer buffer = ByteBuffer.allocate(histogram.getNeededByteBufferCapacity());
      int length = histogram.encodeIntoCompressedByteBuffer(buffer);
      encoded.put(measure, Arrays.copyOf(buffer.array(), length));
    });
    return new Saved(encoded, problems, costs, reads, commits);
  }
}
