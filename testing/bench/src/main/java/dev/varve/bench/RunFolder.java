package dev.varve.bench;

import dev.varve.api.Connection;
import dev.varve.model.VarveException;
import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.StandardLoad;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Stream;

/** The folder that holds one run's plan, tallies, evidence and report, or several such folders. */
record RunFolder(Path path) {
  private static final String PLAN = "plan.json";

  /** Replaces the run in this folder. Those in subfolders stay. */
  void save(Plan plan) throws IOException {
    Files.createDirectories(path);
    for (String suffix :
        List.of(
            Tally.SUFFIX,
            Evidence.SUFFIX,
            Summary.SUFFIX,
            Transcript.SUFFIX,
            Transcript.OPEN_SUFFIX,
            Marking.SUFFIX)) {
      for (Path stale : files(suffix, 1)) {
        Files.delete(stale);
      }
    }
    Json.save(path.resolve(PLAN), plan);
  }

  /** Moves the evidence of an earlier run here, so that this run's audit covers it. */
  void adoptEvidence(RunFolder earlier) throws IOException {
    for (Path file : earlier.files(Evidence.SUFFIX)) {
      Files.move(file, path.resolve("earlier-" + file.getFileName()));
    }
  }

  Plan plan() {
    return Json.MAPPER.readValue(path.resolve(PLAN), Plan.class);
  }

  /** Returns the plan that starts last, of this folder and its subfolders. */
  Plan lastPlan() throws IOException {
    List<Plan> plans =
        files(PLAN).stream().map(file -> Json.MAPPER.readValue(file, Plan.class)).toList();
    if (plans.stream().map(Plan::scale).distinct().count() != 1) {
      throw VarveException.invalid(path + " must hold plans, all for one store");
    }
    return Collections.max(
        plans, Comparator.comparingLong(Plan::firstTick).thenComparingLong(Plan::startMicros));
  }

  Audit.Result audit(Connection connection, Audit.Share share) throws IOException {
    check();
    mark(files(Transcript.OPEN_SUFFIX));
    List<Path> evidence = files(Evidence.SUFFIX);
    if (evidence.isEmpty()) {
      throw VarveException.invalid(path + " holds no driver's evidence");
    }
    Audit.Result result = Audit.run(connection, lastPlan(), evidence, share);
    for (Path verdict : files(Marking.SUFFIX)) {
      if (Files.size(verdict) > 0) {
        throw new WrongAnswer("the log is right, but %s holds a wrong answer", verdict);
      }
    }
    return result;
  }

  /** First checks the answers of the drivers that have ended. */
  Summary summary(int windowSeconds) throws IOException {
    List<Path> tallies = files(Tally.SUFFIX);
    if (tallies.isEmpty()) {
      throw VarveException.invalid(path + " holds no driver's tally");
    }
    Summary summary;
    // A driver that ends meanwhile must not count as ended while its answers are unchecked.
    do {
      check();
      summary =
          Summary.of(
              plan(),
              Stream.concat(tallies.stream(), files(Marking.SUFFIX).stream()).toList(),
              windowSeconds);
    } while (!files(Transcript.SUFFIX).isEmpty());
    return summary;
  }

  /** Replaces each closed transcript with its verdict and evidence. */
  private void check() throws IOException {
    List<Path> transcripts = files(Transcript.SUFFIX);
    mark(transcripts);
    for (Path transcript : transcripts) {
      Files.delete(transcript);
    }
  }

  private static void mark(List<Path> transcripts) {
    Map<Scale, StandardLoad> loads = new ConcurrentHashMap<>();
    Parallel.each(
        transcripts.size(),
        i -> {
          Path transcript = transcripts.get(i);
          Plan plan = Json.MAPPER.readValue(transcript.resolveSibling(PLAN), Plan.class);
          try {
            Marking.run(plan, loads.computeIfAbsent(plan.scale(), StandardLoad::of), transcript);
          } catch (IOException e) {
            throw new UncheckedIOException(e);
          }
        });
  }

  /**
   * Merges the summaries, or the tallies if there are any, into {@code report.json}, and plots them
   * in {@code report.svg}.
   */
  Report report(Report.Range range, int windowSeconds) throws IOException {
    List<Path> summaries = files(Summary.SUFFIX);
    Report report =
        Report.merge(
            summaries.isEmpty() || !files(Tally.SUFFIX).isEmpty()
                ? List.of(summary(windowSeconds))
                : summaries.stream().map(Summary::load).toList(),
            range);
    String name =
        range.from == 0 && range.to == null
            ? "report"
            : "report_" + report.whole().from() + "_" + report.whole().to();
    Json.save(path.resolve(name + ".json"), report);
    Files.writeString(path.resolve(name + ".svg"), Plot.of(report));
    return report;
  }

  /** Looks in subfolders too, where each machine's or each run's files may be. */
  private List<Path> files(String suffix) throws IOException {
    return files(suffix, Integer.MAX_VALUE);
  }

  private List<Path> files(String suffix, int depth) throws IOException {
    try (Stream<Path> all = Files.walk(path, depth)) {
      return all.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }
}
