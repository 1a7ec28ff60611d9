package dev.varve.bench;

import dev.varve.oracle.load.Scale;
import picocli.CommandLine.Option;

/** The flags that decide a store's contents. */
final class StoreSize {
  @Option(names = "--facts", description = "Facts in the ten imported years.")
  long facts = 10_000_000;

  @Option(names = "--open-claims", description = "Claims open at a time; 0 scales it to --facts.")
  int openClaims;

  @Option(names = "--seed", description = "Decides every claim.")
  long seed = 1;

  @Option(
      names = "--constraints",
      description = "Declare constraints on the schema. `preload` then needs admin's credentials.")
  boolean constraints;

  Scale scale() {
    return openClaims == 0
        ? Scale.ofFacts(seed, facts)
        : new Scale(seed, openClaims, facts / Scale.MEAN_FACTS_PER_WRITE);
  }
}
