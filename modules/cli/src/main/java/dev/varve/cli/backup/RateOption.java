package dev.varve.cli.backup;

import dev.varve.model.VarveException;
import picocli.CommandLine.Option;

/** The option of the commands that read all that a running cluster has stored. */
public final class RateOption {
  @Option(
      names = "--rate",
      paramLabel = "MIB",
      description = "The most MiB a second to read from a running cluster. Default: 40.")
  private int mib = 40;

  long bytesPerSecond() {
    if (mib < 1) {
      throw VarveException.invalid("--rate must be at least 1");
    }
    return (long) mib << 20;
  }
}
