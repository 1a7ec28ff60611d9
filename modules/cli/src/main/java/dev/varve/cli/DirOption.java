package dev.varve.cli;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option. */
final class DirOption {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      defaultValue = "${env:VARVE_DIR}",
      description = "The cluster's directory. Default: $$VARVE_DIR.")
  private Path path = Path.of("");

  ClusterDir get() {
    return new ClusterDir(path);
  }
}
