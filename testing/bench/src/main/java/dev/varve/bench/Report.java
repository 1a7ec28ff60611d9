package dev.varve.bench;

import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/**
 * The summaries of all machines, merged over a range of seconds. A failed call counts as a wait of
 * 60,000 ms.
 *
 * @param drivers how many left a tally, of which some have {@code ended} with every call counted
 * @param stages the parts of the plan's stages that are in the range
 * @param unindexedFacts the most that any peer held, for each second
 * @param problems those of the range, and of the warm-up if it starts at 0
 * @param outages those that began in the range. None is looked for without every writing driver
 * @param wrongAnswers those of the whole run
 * @param firstAnswerMillis from each JVM's start, in rising order
 */
record Report(
    Plan plan,
    int drivers,
    int ended,
    int windowSeconds,
    Stretch whole,
    List<Stretch> stages,
    List<Stretch> windows,
    long[] unindexedFacts,
    Map<String, Long> problems,
    List<Outages.Outage> outages,
    long wrongAnswers,
    long[] firstAnswerMillis,
    long peakResidentMiB) {
  static final int PROMPT_MS = 50;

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

  /**
   * The calls that were due from one second up to another.
   *
   * @param readsPerSecond those answered meanwhile, whenever they were due. Likewise for commits
   * @param promptPerSecond the reads that were answered within {@link #PROMPT_MS}
   * @param costs of all drivers' processes
   * @param slowest how many of each measure's waits reached the p99 of whole claims
   */
  record Stretch(
      int from,
      int to,
      Map<Measure, Waits> waits,
      double readsPerSecond,
      double commitsPerSecond,
      double promptPerSecond,
      Map<Cost, Long> costs,
      Map<Measure, Long> slowest) {
    int seconds() {
      return to - from;
    }

    long spent(Cost cost) {
      return costs.getOrDefault(cost, 0L);
    }

    /** Shares an amount among the reads that were answered. */
    double perRead(long amount) {
      return amount / Math.max(1, readsPerSecond * seconds());
    }

    double driverCores() {
      return (spent(Cost.PROCESS) + spent(Cost.WRITERS)) / 1e9 / seconds();
    }

    long failedReads() {
      return Measure.READS.stream().mapToLong(kind -> of(kind).failed()).sum();
    }

    Waits of(Measure measure) {
      return Objects.requireNonNull(waits.get(measure));
    }
  }

  /** The flags that narrow a report. */
  static final class Range {
    @Option(
        names = "--from",
        paramLabel = "SECOND",
        description = "Start here, counted from the end of the warm-up, which is negative.")
    int from;

    @Option(
        names = "--to",
        paramLabel = "SECOND",
        description = "Stop before this second. Both are widened to whole windows.")
    @Nullable Integer to;

    static Range of(int from, int to) {
      Range range = new Range();
      range.from = from;
      range.to = to;
      return range;
    }
  }

  static Report merge(List<Summary> parts, Range range) {
    Plan plan = parts.getFirst().plan();
    int window = parts.getFirst().windowSeconds();
    Set<Integer> drivers = new HashSet<>();
    TreeMap<Integer, Long> unindexed = new TreeMap<>();
    Map<Long, Summary.Sighting> sightings = new HashMap<>();
    for (Summary part : parts) {
      if (!part.plan().equals(plan)
          || part.windowSeconds() != window
          || !Collections.disjoint(drivers, part.drivers())) {
        throw VarveException.invalid(
            "the summaries differ in their plan or window, or repeat a driver");
      }
      drivers.addAll(part.drivers());
      part.unindexedFacts().forEach((second, facts) -> unindexed.merge(second, facts, Math::max));
      part.sightings()
          .forEach((t, sighting) -> sightings.merge(t, sighting, Summary.Sighting::slower));
    }
    int reached = unindexed.isEmpty() ? -plan.warmupSeconds() : unindexed.lastKey() + 1;
    int from = Math.max(-plan.warmupSeconds(), Math.floorDiv(range.from, window) * window);
    int to =
        range.to == null
            ? reached
            : (int) Math.min(reached, Math.ceilDiv((long) range.to, window) * window);
    if (from >= to) {
      throw VarveException.invalid(
          "the range is empty: the run has reached second "
              + reached
              + ", and --from may be negative");
    }
    Merger merger = new Merger(parts, sightings.values(), window);
    List<Stretch> stages = new ArrayList<>();
    for (int i = 0; i < plan.stages().size(); i++) {
      int end = (int) (plan.endNs(i) / Plan.SECOND_NS) - plan.warmupSeconds();
      // A window that two stages share counts in neither.
      int first =
          Math.max(from, Math.ceilDiv(end - plan.stages().get(i).seconds(), window) * window);
      int last = end >= to ? to : Math.floorDiv(end, window) * window;
      if (first < last) {
        stages.add(merger.stretch(first, last));
      }
    }
    return new Report(
        plan,
        drivers.size(),
        parts.stream().mapToInt(Summary::ended).sum(),
        window,
        merger.stretch(from, to),
        stages,
        IntStream.iterate(Math.floorDiv(from, window) * window, at -> at < to, at -> at + window)
            .mapToObj(at -> merger.stretch(Math.max(from, at), Math.min(to, at + window)))
            .toList(),
        IntStream.range(from, to).mapToLong(second -> unindexed.getOrDefault(second, 0L)).toArray(),
        merger.sum(from == 0 ? -plan.warmupSeconds() - 1 : from, to).problems,
        IntStream.range(0, plan.owners()).allMatch(drivers::contains)
            ? outages(parts, reached).stream().filter(o -> o.at() >= from && o.at() < to).toList()
            : List.of(),
        parts.stream().mapToLong(Summary::wrongAnswers).sum(),
        parts.stream()
            .flatMap(part -> part.firstAnswerMillis().stream())
            .mapToLong(Long::longValue)
            .sorted()
            .toArray(),
        parts.stream().mapToLong(Summary::peakResidentMiB).max().orElseThrow());
  }

  private static List<Outages.Outage> outages(List<Summary> parts, int seconds) {
    int[] acknowledged = new int[Math.max(0, seconds) * (1000 / Outages.SLOT_MILLIS)];
    Arrays.setAll(
        acknowledged, slot -> parts.stream().mapToInt(part -> part.acknowledged()[slot]).sum());
    return new Outages(parts.getFirst().plan(), acknowledged).find();
  }

  private record Merger(List<Summary> parts, Collection<Summary.Sighting> sightings, int window) {
    Window sum(int from, int to) {
      Window sum = new Window();
      for (Summary part : parts) {
        part.windows()
            .forEach((first, saved) -> {
              if (first + window > from && first < to) {
                sum.add(saved);
              }
            });
      }
      return sum;
    }

    Stretch stretch(int from, int to) {
      Window sum = sum(from, to);
      for (Summary.Sighting sighting : sightings) {
        if (sighting.second() >= from && sighting.second() < to) {
          sum.waits(Measure.VISIBLE_EVERYWHERE).recordValue(sighting.micros());
        }
      }
      Map<Measure, Waits> waits = new EnumMap<>(Measure.class);
      Map<Measure, Long> slowest = new EnumMap<>(Measure.class);
      long slowMicros = sum.waits(Measure.CLAIM).getValueAtPercentile(99);
      for (Measure measure : Measure.values()) {
        waits.put(measure, Waits.of(sum.waits(measure)));
        slowest.put(
            measure, sum.waits(measure).getCountBetweenValues(slowMicros, Tally.FAILED_MICROS));
      }
      double seconds = to - from;
      return new Stretch(
          from,
          to,
          waits,
          sum.reads / seconds,
          sum.commits / seconds,
          Measure.READS.stream()
                  .mapToLong(kind -> sum.waits(kind).getCountBetweenValues(0, PROMPT_MS * 1000L))
                  .sum()
              / seconds,
          sum.costs,
          slowest);
    }
  }
}
