package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.model.VarveException;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.Past;
import dev.varve.oracle.load.StandardLoad;
import java.time.Instant;
import java.util.Arrays;
import java.util.Iterator;
import java.util.Locale;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.HdrHistogram.AtomicHistogram;
import org.HdrHistogram.Histogram;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** An auditor's pass over the whole book, beside whatever else is running. */
@Command(
    name = "sweep",
    description =
        "Read every claim, in the order of their numbers, as it stood on a past date. Check each.")
final class Sweep implements Callable<Integer> {
  @Mixin Access access = new Access();
  @Mixin StoreSize size = new StoreSize();

  @Option(
      names = "--as-of",
      paramLabel = "INSTANT",
      description = "A date in the ten imported years.")
  Instant date = Instant.parse("2025-01-01T00:00:00Z");

  @Option(names = "--threads", description = "How many reads to make at once.")
  int threads = 16;

  @Option(names = "--seconds", description = "Stop after so long, if there are claims left.")
  int seconds = Integer.MAX_VALUE;

  private final Histogram waits = new AtomicHistogram(Tally.FAILED_MICROS, 2);

  @Override
  public Integer call() {
    try (Connection connection = access.connect()) {
      StandardLoad load = StandardLoad.of(Preload.imported(connection.db(), size.scale()));
      Past past = load.past();
      if (threads < 1
          || date.isBefore(past.instant(past.tOf(0)))
          || !date.isBefore(past.instant(past.lastT()))) {
        throw VarveException.invalid(
            "a sweep needs a thread, and a date in the ten imported years");
      }
      Target target = new EmbeddedTarget(connection);
      Basis basis = Basis.NEWEST.asOf(date);
      long ticks = past.ticksAt(connection.db(basis).t());
      // In the imported past, every check is a calculation.
      Checker checker = new Checker(load, _ -> {});
      int[] ranks = Claim.inOrder(IntStream.range(0, load.scale().openClaims())).toArray();
      int[] ends = IntStream.of(ranks).map(rank -> load.schedule().opened(rank, ticks)).toArray();
      Arrays.parallelPrefix(ends, Integer::sum);
      Iterator<Claim> claims =
          IntStream.range(0, ranks.length)
              .boxed()
              .flatMap(i ->
                  IntStream.range(0, ends[i] - (i == 0 ? 0 : ends[i - 1]))
                      .mapToObj(generation -> new Claim(ranks[i], generation)))
              .iterator();
      long startNs = System.nanoTime();
      Parallel.each(
          ends[ends.length - 1],
          threads,
          _ -> {
            long sentNs = System.nanoTime();
            if (sentNs - startNs < seconds * Plan.SECOND_NS) {
              Claim claim;
              synchronized (claims) {
                claim = claims.next();
              }
              Target.Pulled answer = Patience.get(() -> target.pull(claim, basis));
              waits.recordValue(Math.min((System.nanoTime() - sentNs) / 1000, Tally.FAILED_MICROS));
              checker.checkClaim(claim, basis, answer);
            }
          });
      double took = (System.nanoTime() - startNs) / 1e9;
      Report.Waits w = Report.Waits.of(waits);
      System.out.printf(
          Locale.ROOT,
          "Swept %,d of %,d claims as of %s in %.1f s on %d threads, every value right: %,.0f a second, p50 %.2f ms, p99 %.2f ms, max %.2f ms%n",
          w.count(),
          ends[ends.length - 1],
          date,
          took,
          threads,
          w.count() / took,
          w.p50Ms(),
          w.p99Ms(),
          w.maxMs());
    }
    return 0;
  }
}
