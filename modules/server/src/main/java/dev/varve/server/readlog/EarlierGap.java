package dev.varve.server.readlog;

import dev.varve.server.format.Reply;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/**
 * The empty files by which release 0.5.0 remembered that it had answered reads and not logged them:
 * {@code .open} until it was closed, and {@code .lost-N}.
 */
record EarlierGap(List<Path> marks) {
  private static final String OPEN = ".open";
  private static final String LOST = ".lost-";

  static EarlierGap in(Path folder) throws IOException {
    try (Stream<Path> files = Files.list(folder)) {
      return new EarlierGap(
          files.filter(file -> name(file).matches("\\.open|\\.lost-\\d{1,18}")).toList());
    }
  }

  /** Returns the row that tells of it, if reads may be missing. */
  Optional<Reply> row(String peer) {
    boolean crashed = marks.stream().anyMatch(mark -> name(mark).equals(OPEN));
    long lost =
        marks.stream()
            .filter(mark -> name(mark).startsWith(LOST))
            .mapToLong(mark -> Long.parseLong(name(mark).substring(LOST.length())))
            .sum();
    return Optional.of(
            new Reply()
                .with("peer", peer)
                .with("lost", lost)
                .withOptional("crashed", crashed ? true : null))
        .filter(_ -> crashed || lost > 0);
  }

  /** A mark that stays only repeats the row. */
  void forget() {
    marks.forEach(mark -> mark.toFile().delete());
  }

  private static String name(Path file) {
    return file.getFileName().toString();
  }
}
