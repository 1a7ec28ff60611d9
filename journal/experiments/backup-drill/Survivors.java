package dev.varve.bench;

import dev.varve.api.Connection;
import dev.varve.peer.Varve;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;

/**
 * Audits a restored cluster against what a driver was told up to the fork. Takes the driver's results
 * folder, the restored cluster and its identity.
 */
final class Survivors {
  public static void main(String[] arguments) throws Exception {
    Path results = Path.of(arguments[0]);
    Path kept = results.resolve("before-the-fork");
    try (Connection restored = Varve.connect(Path.of(arguments[1]), UUID.fromString(arguments[2]))) {
      long fork = restored.info().forks().getLast().t();
      try (Evidence out = new Evidence(kept)) {
        Evidence.read(
            results.resolve("driver-0" + Evidence.SUFFIX),
            statement -> {
              if (statement.t() <= fork) {
                out.add(statement);
              }
            },
            listing -> {
              if (listing.t() <= fork) {
                out.add(listing);
              }
            });
      }
      System.out.println(
          Audit.run(restored, new RunFolder(results).plan(), List.of(kept), new Audit.Share()));
    }
  }
}
