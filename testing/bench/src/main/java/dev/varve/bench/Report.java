package dev.varve.bench;

import dev.varve.model.VarveException;
import dev.varve.oracle.load.Scale;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.EnumMap;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/**
 * The tallies of all drivers, merged. A failed call counts as a wait of 60,000 ms.
 *
 * @param unindexedFacts the most that any peer held, for each timed second
 * @param driverCores the processor time of all drivers, checks included, over the timed seconds
 */
record Report(
    Plan plan,
    Map<Measure, Waits> waits,
    List<Map<Measure, Waits>> windows,
    long[] unindexedFacts,
    Map<String, Long> problems,
    long wrongAnswers,
    double driverCores,
    long peakResidentMiB) {
  record Waits(long count, long failed, double p50Ms, double p99Ms, double p999Ms, double maxMs) {
    static Waits of(Histogram micros) {
      return new Waits(
          micros.getTotalCount(),
          micros.getCountAtValue(Tally.FAILED_MICROS),
          ms(micros, 50),
          ms(micros, 99),
          ms(micros, 99.9),
          ms(micros, 100));
    }

    private static double ms(Histogram micros, double percentile) {
      return Math.min(micros.getValueAtPercentile(percentile), Tally.FAILED_MICROS) / 1000.0;
    }
  }

  static Report merge(Plan plan, List<Path> files) {
    if (files.size() != plan.drivers().size()) {
      throw VarveException.invalid(
          "found " + files.size() + " tallies for " + plan.drivers().size() + " drivers");
    }
    List<Tally.Saved> tallies =
        files.stream().map(file -> Json.MAPPER.readValue(file, Tally.Saved.class)).toList();
    long[] unindexed = new long[plan.seconds()];
    Map<String, Long> problems = new TreeMap<>();
    for (Tally.Saved tally : tallies) {
      Arrays.setAll(
          unindexed, second -> Math.max(unindexed[second], tally.unindexedFacts()[second]));
      tally.problems().forEach((kind, count) -> problems.merge(kind, count, Long::sum));
    }
    return new Report(
        plan,
        merge(tallies.stream().map(Tally.Saved::waits)),
        IntStream.range(0, tallies.getFirst().windows().size())
            .mapToObj(window -> merge(tallies.stream().map(tally -> tally.windows().get(window))))
            .toList(),
        unindexed,
        problems,
        tallies.stream().mapToLong(Tally.Saved::wrongAnswers).sum(),
        tallies.stream().mapToDouble(Tally.Saved::cpuSeconds).sum() / plan.seconds(),
        tallies.stream().mapToLong(Tally.Saved::peakResidentMiB).max().orElseThrow());
  }

  private static Map<Measure, Waits> merge(Stream<Map<Measure, byte[]>> parts) {
    Map<Measure, Histogram> sums = new EnumMap<>(Measure.class);
    parts.forEach(part ->
        part.forEach((measure, bytes) ->
            sums.computeIfAbsent(measure, _ -> Tally.histogram()).add(Tally.decode(bytes))));
    Map<Measure, Waits> merged = new EnumMap<>(Measure.class);
    sums.forEach((measure, sum) -> merged.put(measure, Waits.of(sum)));
    return merged;
  }

  /** Returns a short table, with the number that matters most on its last line. */
  String table() {
    Formatter out = new Formatter(Locale.ROOT);
    out.format(
        "%,d facts, %,d open claims, %d peers, %,.0f tx/s and %,.0f reads/s for %d s%n",
        plan.firstTick() * Scale.MEAN_FACTS_PER_WRITE,
        plan.scale().openClaims(),
        plan.drivers().size(),
        plan.writesPerSecond(),
        plan.readsPerSecond(),
        plan.seconds());
    out.format("%-28s%11s%8s%9s%9s%9s%9s%n", "ms", "count", "failed", "p50", "p99", "p99.9", "max");
    waits.forEach((measure, w) ->
        out.format(
            "%-28s%,11d%,8d %8.2f %8.2f %8.2f %8.2f%n",
            measure.label(), w.count(), w.failed(), w.p50Ms(), w.p99Ms(), w.p999Ms(), w.maxMs()));
    out.format(
        "Worst %d s window, p99: whole claim %.2f ms, commit %.2f ms%n",
        Tally.WINDOW_SECONDS, worst(Measure.CLAIM), worst(Measure.COMMIT));
    out.format(
        "Most unindexed facts: %,d. Drivers: %.1f cores in all, at most %d MiB resident each%n",
        LongStream.of(unindexedFacts).max().orElse(0), driverCores, peakResidentMiB);
    problems.forEach((kind, count) -> out.format("%,d of %s%n", count, kind));
    out.format(
        "Wrong answers: %,d%s%n",
        wrongAnswers,
        plan.retellOneIn() == 1
            ? ""
            : ", with every value checked in one answer of " + plan.retellOneIn());
    out.format(
        "Whole-claim read p99: %.2f ms%n",
        Objects.requireNonNull(waits.get(Measure.CLAIM)).p99Ms());
    return out.toString().strip();
  }

  private double worst(Measure measure) {
    return windows.stream()
        .mapToDouble(window -> Objects.requireNonNull(window.get(measure)).p99Ms())
        .max()
        .orElse(0);
  }
}
