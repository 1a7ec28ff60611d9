package dev.varve.bench;

import dev.varve.oracle.load.Scale;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.function.ToDoubleFunction;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A {@link Report} as text. */
final class Tables {
  private Tables() {}

  /** Returns a short table, with the number that matters most on its last line. */
  static String of(Report report) {
    return waits(report) + costs(report.whole()) + verdict(report);
  }

  static String waits(Report report) {
    Plan plan = report.plan();
    Report.Stretch whole = report.whole();
    Formatter out = new Formatter(Locale.ROOT);
    out.format(
        "%,d facts, %,d open claims, %d peers%n",
        plan.firstTick() * Scale.MEAN_FACTS_PER_WRITE,
        plan.scale().openClaims(),
        plan.drivers().size());
    for (Report.Stretch stage : report.stages()) {
      out.format(
          "Seconds %d to %d: %s%n",
          stage.from(),
          stage.to(),
          plan.stageAt((plan.warmupSeconds() + stage.from()) * Plan.SECOND_NS));
    }
    if (report.stages().size() > 1) {
      out.format("%s", rows(report.stages()));
    }
    out.format(
        "%-28s%12s%10s%9s%9s%9s%9s%n",
        "ms, seconds " + whole.from() + " to " + whole.to(),
        "count",
        "failed",
        "p50",
        "p99",
        "p99.9",
        "max");
    for (Measure measure : Measure.values()) {
      if (!Measure.CAUSES.contains(measure)) {
        Report.Waits w = whole.of(measure);
        out.format(
            "%-28s%,12d%,10d %8.2f %8.2f %8.2f %8.2f%n",
            measure.label(), w.count(), w.failed(), w.p50Ms(), w.p99Ms(), w.p999Ms(), w.maxMs());
      }
    }
    out.format(
        "Done a second: %,.0f reads, %,.0f commits%n",
        whole.readsPerSecond(), whole.commitsPerSecond());
    out.format(
        "Worst %d s window, p99: whole claim %.2f ms, commit %.2f ms%n",
        report.windowSeconds(), worst(report, Measure.CLAIM), worst(report, Measure.COMMIT));
    out.format(
        "Most unindexed facts: %,d. Drivers: %.2f cores in all, at most %d MiB resident each%n",
        LongStream.of(report.unindexedFacts()).max().orElse(0),
        whole.driverCores(),
        report.peakResidentMiB());
    long[] first = report.firstAnswerMillis();
    if (first.length > 0) {
      out.format(
          "First answer after a JVM's start, of %d: median %.1f s, slowest %.1f s%n",
          first.length, first[first.length / 2] / 1000.0, first[first.length - 1] / 1000.0);
    }
    for (Outages.Outage outage : report.outages()) {
      out.format(
          "No commits from second %.1f: resumed %s, full rate %s, caught up %s%n",
          outage.at(), after(outage.resumed()), after(outage.fullRate()), after(outage.caughtUp()));
    }
    report.problems().forEach((kind, count) -> out.format("%,d of %s%n", count, kind));
    return out.toString();
  }

  /**
   * Returns what each answered read cost the drivers' processes, with the load's own part apart.
   */
  static String costs(Report.Stretch stretch) {
    Formatter out = new Formatter(Locale.ROOT);
    ToDoubleFunction<Cost> each = cost -> stretch.perRead(stretch.spent(cost));
    ToDoubleFunction<Cost> micros = cost -> each.applyAsDouble(cost) / 1e3;
    double inside = Measure.READS.stream().map(Cost::inside).mapToDouble(micros).sum();
    double driver = micros.applyAsDouble(Cost.DRIVER_THREADS) - inside;
    double peer = micros.applyAsDouble(Cost.PROCESS) - driver;
    double compiling = micros.applyAsDouble(Cost.COMPILING);
    double collecting = micros.applyAsDouble(Cost.COLLECTING);
    out.format(
        "Peer us/read: %.0f (in the call %.0f, compiling %.0f, collecting %.0f, other %.0f)%n",
        peer, inside, compiling, collecting, peer - inside - compiling - collecting);
    out.format("  us in a call:");
    for (Measure kind : Measure.READS) {
      out.format(
          " %s %.0f",
          kind.label(),
          stretch.spent(Cost.inside(kind))
              / 1e3
              / Math.max(1, stretch.of(kind).count() - stretch.of(kind).failed()));
    }
    out.format(
        "%n  a read: %.2f calls to relays, %.2f to storage, %.2f file reads, %.1f KB in, %.2f out%n",
        each.applyAsDouble(Cost.RELAY_CALLS),
        each.applyAsDouble(Cost.STORAGE_CALLS),
        each.applyAsDouble(Cost.FILE_READS),
        each.applyAsDouble(Cost.BYTES_IN) / 1e3,
        each.applyAsDouble(Cost.BYTES_OUT) / 1e3);
    out.format("Slowest 1%% of claims / all, in %%:%s%n", shares(stretch, Measure.KINDS));
    out.format("  mostly:%s%n", shares(stretch, Measure.CAUSES));
    Report.Waits young = stretch.of(Measure.PAUSE);
    Report.Waits full = stretch.of(Measure.FULL_COLLECTION);
    out.format(
        "Heap: %.1f KB a read; %d pauses, mean %.1f ms, longest %.0f; %d full collections, longest %.0f%n",
        each.applyAsDouble(Cost.ALLOCATED) / 1e3,
        young.count(),
        stretch.spent(Cost.PAUSED) / 1e6 / Math.max(1, young.count()),
        young.maxMs(),
        full.count(),
        full.maxMs());
    out.format(
        "Driver us/read: %.0f (recording %.0f)%n", driver, micros.applyAsDouble(Cost.RECORDING));
    return out.toString();
  }

  /** Returns each measure's share of the slowest claims and of all, among those that have one. */
  private static String shares(Report.Stretch stretch, List<Measure> measures) {
    ToDoubleFunction<Measure> slow = measure -> stretch.slowest().getOrDefault(measure, 0L);
    ToDoubleFunction<Measure> all = measure -> stretch.of(measure).count();
    Formatter out = new Formatter(Locale.ROOT);
    for (Measure measure : measures) {
      out.format(
          " %s %.0f/%.0f;",
          measure.label().replace("whole claim,", "").strip(),
          100
              * slow.applyAsDouble(measure)
              / Math.max(1, measures.stream().mapToDouble(slow).sum()),
          100 * all.applyAsDouble(measure) / Math.max(1, measures.stream().mapToDouble(all).sum()));
    }
    return out.toString();
  }

  static String verdict(Report report) {
    Plan plan = report.plan();
    Formatter out = new Formatter(Locale.ROOT);
    if (report.ended() < plan.drivers().size()) {
      out.format(
          "INCOMPLETE: %d drivers left a tally, and %d have ended and been checked%n",
          report.drivers(), report.ended());
    }
    out.format(
        "Wrong answers: %,d%s%n",
        report.wrongAnswers(),
        plan.retellOneIn() == 1
            ? ""
            : ", with every value checked in one answer of " + plan.retellOneIn());
    out.format("Whole-claim read p99: %.2f ms", report.whole().of(Measure.CLAIM).p99Ms());
    return out.toString();
  }

  /** Returns a line for each stretch. */
  static String rows(List<Report.Stretch> stretches) {
    Formatter out = new Formatter(Locale.ROOT);
    out.format(
        "%6s%12s%9s%9s%8s%12s%9s%9s%8s%9s%9s%9s%7s%n",
        "second",
        "claim: p50",
        "p99",
        "max",
        "failed",
        "commit: p50",
        "p99",
        "max",
        "failed",
        "all fail",
        "reads/s",
        "tx/s",
        "cores");
    for (Report.Stretch stretch : stretches) {
      out.format("%6d", stretch.from());
      for (Measure measure : List.of(Measure.CLAIM, Measure.COMMIT)) {
        Report.Waits w = stretch.of(measure);
        out.format("%12.2f %8.2f %8.1f%8d", w.p50Ms(), w.p99Ms(), w.maxMs(), w.failed());
      }
      long failed =
          Stream.of(Measure.CLAIM, Measure.DATALOG, Measure.HISTORY, Measure.COMMIT)
              .mapToLong(measure -> stretch.of(measure).failed())
              .sum();
      out.format(
          "%9d%9.0f%9.0f%7.1f%n",
          failed, stretch.readsPerSecond(), stretch.commitsPerSecond(), stretch.driverCores());
    }
    return out.toString();
  }

  static String after(@Nullable Double seconds) {
    return seconds == null ? "never" : String.format(Locale.ROOT, "after %.2f s", seconds);
  }

  private static double worst(Report report, Measure measure) {
    return report.windows().stream()
        .mapToDouble(window -> window.of(measure).p99Ms())
        .max()
        .orElse(0);
  }
}
