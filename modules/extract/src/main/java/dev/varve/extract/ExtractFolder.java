package dev.varve.extract;

import dev.varve.linux.DirectoryDisk;
import dev.varve.model.VarveException;
import dev.varve.runtime.SmallFiles;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A folder of extracts, each of which starts where the one before ended. It is locked while open.
 *
 * <p>One rename publishes an extract and moves the folder's position, so the two cannot disagree.
 * Until then its files lie a level deeper and lack their extension, where no reader's pattern finds
 * them.
 */
final class ExtractFolder implements AutoCloseable {
  private static final Pattern EXTRACT = Pattern.compile("\\d{12}-(whole|history|since-\\d+)");
  private static final String MANIFEST = "manifest.json";
  private static final String UNFINISHED = ".unfinished";
  private static final String STAGING = UNFINISHED + "/extract";

  private final Path root;
  private final DirectoryDisk disk;

  ExtractFolder(Path root) throws IOException {
    this.root = root;
    for (String name : Files.isDirectory(root) ? namesIn(root) : List.<String>of()) {
      if (!EXTRACT.matcher(name).matches() && !name.matches("\\..*|lock|lost\\+found")) {
        throw VarveException.invalid(
            "%s holds %s, which is no extract: give a folder of their own".formatted(root, name));
      }
    }
    disk = DirectoryDisk.forWriting(root);
    try {
      discardUnfinished();
    } catch (IOException e) {
      disk.close();
      throw e;
    }
  }

  @Nullable Manifest newest() throws IOException {
    List<String> names = namesIn(root).stream().filter(EXTRACT.asMatchPredicate()).toList();
    return names.isEmpty() ? null : Manifest.read(root.resolve(names.getLast(), MANIFEST));
  }

  Path pathOf(Manifest manifest) {
    String all = manifest.hasHistory() ? "history" : "whole";
    String kind = manifest.since() == null ? all : "since-" + manifest.since();
    return root.resolve(String.format(Locale.ROOT, "%012d-%s", manifest.t(), kind));
  }

  /** Returns where to write a file of the next extract. Its writer must sync it. Thread-safe. */
  Path stage(String table, String file) throws IOException {
    return Files.createDirectories(root.resolve(STAGING, table)).resolve(file);
  }

  void publish(Manifest manifest) throws IOException {
    for (Manifest.TableEntry table : manifest.tables()) {
      Path folder = root.resolve(STAGING, table.name());
      for (String file : namesIn(folder)) {
        Files.move(folder.resolve(file), folder.resolve(file + ".parquet"));
      }
      disk.syncDirectory(STAGING + "/" + table.name());
    }
    SmallFiles.publish(root.resolve(STAGING, MANIFEST), manifest.toJson());
    Files.move(root.resolve(STAGING), pathOf(manifest), StandardCopyOption.ATOMIC_MOVE);
    disk.syncDirectory("");
  }

  @Override
  public void close() throws IOException {
    try (disk) {
      discardUnfinished();
    }
  }

  private void discardUnfinished() throws IOException {
    if (Files.exists(root.resolve(UNFINISHED))) {
      try (Stream<Path> paths = Files.walk(root.resolve(UNFINISHED))) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }

  private static List<String> namesIn(Path folder) throws IOException {
    try (Stream<Path> paths = Files.list(folder)) {
      return paths.map(path -> path.getFileName().toString()).sorted().toList();
    }
  }
}
