package dev.varve.sim;

import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The program behind {@code bin/simulate}. */
@Command(
    name = "simulate",
    showDefaultValues = true,
    description =
        "Runs a whole cluster under faults, once for each seed. Exits with 1 if an invariant breaks.")
public final class Simulate implements Callable<Integer> {
  @Parameters(index = "0", paramLabel = "FIRST", description = "The first seed.")
  private long first;

  @Parameters(index = "1", arity = "0..1", paramLabel = "COUNT", description = "How many seeds.")
  private int count = 1;

  @Option(names = "--threads", description = "How many seeds run at once.")
  private int threads = Runtime.getRuntime().availableProcessors();

  @Option(names = "--plant", description = "A fault to plant: ${COMPLETION-CANDIDATES}.")
  private Plant plant = Plant.NONE;

  @Option(
      names = "--faults",
      split = ",",
      paramLabel = "FAULT",
      description = "Use only some of: ${COMPLETION-CANDIDATES}.",
      showDefaultValue = CommandLine.Help.Visibility.NEVER)
  private Fault[] faults = {};

  @Option(
      names = "--log",
      paramLabel = "LEVEL",
      description = "Print the nodes' logs: info or debug.")
  private @Nullable String level;

  @Option(
      names = "--zones",
      description = "Run in three zones, which die, are cut off and come back empty.")
  private boolean zones;

  @Option(
      names = "--growth",
      description = "Grow the cluster, put back disks from before, and stop what can-lose allows.")
  private boolean growth;

  @Option(names = "--traces", description = "Print the trace hash of seeds that pass, too.")
  private boolean traces;

  @Option(names = "--coverage", description = "Print how often each fault and path came up.")
  private boolean coverage;

  @Option(
      names = "--having",
      paramLabel = "COUNTER",
      description = "Print the seeds that raise a coverage counter, too.")
  private String having = "";

  @Option(names = "--help", usageHelp = true, description = "Print this.")
  @SuppressWarnings("UnusedVariable") // Picocli reads it.
  private boolean help;

  private Simulate() {}

  public static void main(String[] arguments) {
    System.exit(
        new CommandLine(new Simulate())
            .setCaseInsensitiveEnumValuesAllowed(true)
            .execute(arguments));
  }

  @Override
  public Integer call() throws InterruptedException, ExecutionException {
    if (level != null) {
      Logs.print(level);
    }
    long startNs = System.nanoTime();
    Lab lab = new Lab(plant);
    Map<Invariant, Integer> broken = new TreeMap<>();
    Map<String, long[]> timesAndSeeds = new TreeMap<>();
    try (ExecutorService pool = Executors.newFixedThreadPool(threads)) {
      List<Future<Outcome>> outcomes =
          LongStream.range(first, first + count)
              .mapToObj(seed -> pool.submit(() -> run(lab, seed)))
              .toList();
      for (Future<Outcome> future : outcomes) {
        Outcome outcome = future.get();
        if (outcome.broken() != null) {
          broken.merge(outcome.broken(), 1, Integer::sum);
        }
        if (outcome.broken() != null
            || traces
            || count == 1
            || outcome.coverage().getOrDefault(having, 0L) > 0) {
          System.out.println(outcome);
        }
        outcome
            .coverage()
            .forEach((what, times) -> {
              long[] sums = timesAndSeeds.computeIfAbsent(what, _ -> new long[2]);
              sums[0] += times;
              sums[1] += Long.signum(times);
            });
      }
    }
    if (coverage) {
      timesAndSeeds.forEach(
          (what, sums) -> System.out.printf("%-50s %,15d in %,7d seeds%n", what, sums[0], sums[1]));
    }
    System.out.printf(
        "%,d seeds in %d s: %s%n",
        count,
        Duration.ofNanos(System.nanoTime() - startNs).toSeconds(),
        broken.isEmpty() ? "no invariant broken" : broken);
    return broken.isEmpty() ? 0 : 1;
  }

  private Outcome run(Lab lab, long seed) {
    if (growth) {
      return lab.runGrowing(seed, faults);
    }
    return zones ? lab.runInZones(seed, faults) : lab.run(seed, faults);
  }
}
