package dev.varve.cli.directory;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --dir} option. */
public final class DirOption {
  @Option(
      names = "--dir",
      required = true,
      paramLabel = "D",
      defaultValue = "${env:VARVE_DIR}",
      description = "The cluster's directory. Default: $$VARVE_DIR.")
  private Path path = Path.of("");

  public ClusterDir get() {
    return new ClusterDir(path);
  }
}
