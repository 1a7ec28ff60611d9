package dev.varve.faults;

import picocli.CommandLine.Option;

/** The flags that shape the load. */
final class Pace {
  @Option(
      names = "--seed",
      description = "Decides the data, the questions and the faults. Default: 1.")
  long seed = 1;

  @Option(names = "--writes", description = "Claim transactions a second. Default: 3000.")
  int writes = 3000;

  @Option(
      names = "--reads",
      description = "Questions a second, besides reads of own writes. Default: 1000.")
  int reads = 1000;

  @Option(names = "--swaps", description = "Swaps a second on five registers. Default: 100.")
  int swaps = 100;

  @Option(
      names = "--open-claims",
      description = "Claims that are open at a time. Default, and the fewest: 7 times --writes.")
  int claims;

  /** At least enough that one claim's writes, which go one after another, do not queue. */
  int openClaims() {
    return Math.max(claims, Math.max(100, writes * 7));
  }
}
