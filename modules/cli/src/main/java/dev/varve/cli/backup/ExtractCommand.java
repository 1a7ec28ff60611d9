package dev.varve.cli.backup;

import dev.varve.api.Bookmark;
import dev.varve.audit.source.StoredSnapshot;
import dev.varve.cli.client.DatabaseOption;
import dev.varve.cli.data.Reads;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.output.Console;
import dev.varve.extract.Extract;
import dev.varve.extract.Manifest;
import dev.varve.model.Instants;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "extract",
    description = "Write the database, or what has changed in it, as Parquet tables.")
public final class ExtractCommand implements Callable<Integer> {
  @Mixin private final DirOption dir = new DirOption();

  @Option(
      names = "--to",
      required = true,
      paramLabel = "FOLDER",
      description = "A new folder, or one with earlier extracts of this database.")
  private Path to = Path.of("");

  @Option(names = "--as-of", paramLabel = "WHEN", description = Reads.MOMENT)
  private @Nullable String asOf;

  @Option(
      names = "--since",
      paramLabel = "WHEN|T@DB|last",
      description =
          "Only what changed after this. \"last\" is the folder's newest extract, or the beginning if it has none.")
  private @Nullable String since;

  @Option(
      names = "--decimal",
      paramLabel = "ATTRIBUTE=PLACES|text",
      description = "The decimal places of an attribute's column, out of 38 digits. Default: 9.")
  private Map<String, String> decimals = new LinkedHashMap<>();

  @Option(
      names = "--group",
      paramLabel = "GROUP",
      description = "Only what the policy shows this group. May be repeated.")
  private @Nullable List<String> groups;

  @Option(
      names = "--history",
      description = "Every version of each row, with the transactions that began and ended it.")
  private boolean history;

  @Mixin private final DatabaseOption database = new DatabaseOption();

  @Mixin private final RateOption rate = new RateOption();

  @Override
  public Integer call() throws IOException {
    Extract.Request request =
        new Extract.Request(
            to, moment("--as-of", asOf), start(), database.get(), decimals, groups, history);
    try (Sources sources = new Sources()) {
      StoredSnapshot snapshot = StoredSnapshot.of(sources.oneHistory(dir.get(), rate));
      Extract.Result result = Extract.run(snapshot, request, Console::note);
      Manifest manifest = result.manifest();
      Console.note(
          result.isNew()
              ? "Extracted %s of database %s as of t = %d"
                  .formatted(Console.count(manifest.facts(), "fact"), manifest.db(), manifest.t())
              : "Nothing to add: %s already reaches t = %d".formatted(to, manifest.t()));
      Console.print(result.path().toString());
    }
    return 0;
  }

  private @Nullable Object start() {
    if (since != null && since.contains("@")) {
      return Bookmark.parse(since);
    }
    return Extract.LAST.equals(since) ? since : moment("--since", since);
  }

  private static @Nullable Object moment(String option, @Nullable String text) {
    if (text == null) {
      return null;
    }
    try {
      return text.matches("\\d{1,18}") ? (Object) Long.valueOf(text) : Instants.parse(text);
    } catch (VarveException e) {
      throw new VarveException(e.code(), option + ": " + e.getMessage(), e);
    }
  }
}
