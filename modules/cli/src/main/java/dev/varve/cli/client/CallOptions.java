package dev.varve.cli.client;

import dev.varve.cli.directory.DirOption;
import dev.varve.server.format.Format;
import java.time.Duration;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** What every command that makes an HTTP call takes. */
public final class CallOptions {
  @Mixin public final DirOption dir = new DirOption();

  @Option(
      names = "--timeout-ms",
      paramLabel = "MS",
      description = "How long to wait. Default: 30000.")
  private @Nullable Long timeoutMs;

  @Mixin public final DatabaseOption database = new DatabaseOption();

  @Option(names = "--edn", description = "Print EDN instead of JSON.")
  private boolean edn;

  @Option(
      names = "--format",
      paramLabel = "json|edn",
      description =
          "The format of a file or of standard input. Default: edn if its name ends with .edn, or else json.")
  private @Nullable Format inputFormat;

  public DataFile file(String name) {
    return new DataFile(name, inputFormat);
  }

  public Format format() {
    return edn ? Format.EDN : Format.JSON;
  }

  /**
   * Puts these options among a request's fields, and returns the time limit. The fields' own limit
   * stands unless one was given.
   */
  public Duration limit(Map<String, @Nullable Object> fields) {
    database.putIn(fields);
    if (timeoutMs != null || fields.get("timeoutMs") == null) {
      fields.put("timeoutMs", timeoutMs == null ? 30_000L : timeoutMs);
    }
    return Duration.ofMillis(
        fields.get("timeoutMs") instanceof Long ms ? Math.clamp(ms, 0, Integer.MAX_VALUE) : 0);
  }
}
