package dev.varve.datomic;

import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;

/** The long run behind {@code bin/compare-datomic}. */
final class CompareDatomic {
  private CompareDatomic() {}

  /** Takes a scratch directory, the number of queries, the first seed and the number of threads. */
  static void main(String[] args) throws InterruptedException, ExecutionException {
    Report report =
        run(
            Path.of(args[0]),
            Integer.parseInt(args[1]),
            Long.parseLong(args[2]),
            Integer.parseInt(args[3]));
    report.mismatches().forEach(System.out::println);
    System.out.println(report);
    // Datomic leaves threads behind.
    System.exit(report.mismatches().isEmpty() ? 0 : 1);
  }

  static Report run(Path directory, int queries, long firstSeed, int threads)
      throws InterruptedException, ExecutionException {
    Report report = new Report();
    List<Callable<Object>> trials =
        LongStream.range(firstSeed, firstSeed + Math.ceilDiv(queries, Trial.QUERIES))
            .mapToObj(seed ->
                Executors.callable(() -> {
                  try {
                    Trial.run(seed, directory.resolve("seed-" + seed), report);
                  } catch (RuntimeException e) {
                    report.mismatch(
                        "seed " + seed + " stopped",
                        "",
                        e + " at " + Arrays.toString(e.getStackTrace()));
                  }
                }))
            .toList();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      for (Future<Object> trial : pool.invokeAll(trials)) {
        trial.get();
      }
    }
    return report;
  }
}
