package dev.varve.cli.data;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Which facts a query or a scan sees. */
final class ViewOptions {
  @Option(names = "--as-of", paramLabel = "WHEN", description = Reads.MOMENT)
  private @Nullable String asOf;

  @Option(names = "--since", paramLabel = "WHEN", description = "Only facts added after this.")
  private @Nullable String since;

  @Option(names = "--history", description = "Every assertion and retraction.")
  private boolean history;

  void putIn(Reads.Read read) {
    read.putMoment("asOf", asOf);
    read.putMoment("since", since);
    read.put("history", history);
  }
}
