package dev.varve.bench;

import dev.varve.api.Connection;
import dev.varve.peer.Varve;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The flags that reach a cluster. */
final class Access {
  @Option(names = "--cluster", description = "The cluster file.")
  Path cluster = Path.of("cluster.json");

  @Option(names = "--credentials", description = "A peer's credentials.")
  Path credentials = Path.of("credentials", "peer.pem");

  Connection connect() {
    return Varve.connect(cluster, credentials);
  }
}
