package dev.varve.cli.backup;

import dev.varve.audit.Backup;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.output.Console;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "backup",
    description = "Copy everything acknowledged so far, or bring such a copy up to date.")
public final class BackupCommand implements Callable<Integer> {
  @Mixin private final DirOption dir = new DirOption();

  @Option(
      names = "--to",
      required = true,
      paramLabel = "B",
      description = "A new directory, or an earlier backup of this database.")
  private Path to = Path.of("");

  @Mixin private final RateOption rate = new RateOption();

  @Override
  public Integer call() throws IOException {
    try (Sources sources = new Sources()) {
      Backup.Result result =
          Backup.run(sources.oneHistory(dir.get(), rate), sources.target(to), Console::note);
      result.replaced().forEach(damage -> Console.note("Copied again, because " + damage));
      Console.print(
          "%s holds database %s up to t = %d. Copied %d of its %d segments, %,d bytes"
              .formatted(
                  to,
                  result.database(),
                  result.end().t(),
                  result.copied(),
                  result.segments(),
                  result.copiedBytes()));
    }
    return 0;
  }
}
