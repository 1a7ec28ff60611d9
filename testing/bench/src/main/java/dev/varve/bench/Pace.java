package dev.varve.bench;

import picocli.CommandLine.Option;

/** The flags that say how hard and how long to drive. */
final class Pace {
  @Option(names = "--writes", description = "Transactions a second, over all peers.")
  double writesPerSecond = 3000;

  @Option(names = "--reads", description = "Reads a second, over all peers.")
  double readsPerSecond = 1280;

  @Option(names = "--warmup", description = "Seconds of load that are checked but not timed.")
  int warmupSeconds = 45;

  @Option(names = "--seconds", description = "Seconds of timed load. With 0, `run` only imports.")
  int seconds = 60;

  @Option(names = "--route-by-claim", description = "Send all reads of a claim to one peer.")
  boolean routeByClaim;

  @Option(
      names = "--ramp",
      description =
          "Seconds of the warm-up over which reads rise to their rate, while the JVMs compile.")
  int rampSeconds;

  @Option(
      names = "--retell",
      paramLabel = "N",
      description =
          "Check every value of one answer in N. The version and basis of each are always checked.")
  int retellOneIn = 1;

  @Option(
      names = "--writers",
      paramLabel = "N",
      description =
          "The first N drivers make all the writes and no reads. Each of a few readers then bears what one of 500 would. With 0, all write.")
  int writers;
}
