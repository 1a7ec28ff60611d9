package dev.varve.bench;

import dev.varve.api.Connection;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/** The folder that holds one run's plan, tallies, evidence and report. */
record RunFolder(Path path) {
  void save(Plan plan) throws IOException {
    Files.createDirectories(path);
    for (String suffix : List.of(Tally.SUFFIX, Evidence.SUFFIX)) {
      for (Path stale : files(suffix)) {
        Files.delete(stale);
      }
    }
    Json.save(path.resolve("plan.json"), plan);
  }

  Plan plan() {
    return Json.MAPPER.readValue(path.resolve("plan.json"), Plan.class);
  }

  Audit.Result audit(Connection connection, Audit.Share share) throws IOException {
    List<Path> evidence = files(Evidence.SUFFIX);
    if (evidence.isEmpty()) {
      throw VarveException.invalid(path + " holds no driver's evidence");
    }
    return Audit.run(connection, plan(), evidence, share);
  }

  /** Merges the tallies into {@code report.json}, and plots them in {@code report.svg}. */
  Report report() throws IOException {
    Report report = Report.merge(plan(), files(Tally.SUFFIX));
    Json.save(path.resolve("report.json"), report);
    Files.writeString(path.resolve("report.svg"), Plot.of(report));
    return report;
  }

  /** Looks in subfolders too, where each machine's files may have been copied. */
  private List<Path> files(String suffix) throws IOException {
    try (Stream<Path> all = Files.walk(path)) {
      return all.filter(file -> file.toString().endsWith(suffix)).sorted().toList();
    }
  }
}
