package dev.varve.server.readlog;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * How many reads a {@link ReadLog} lacks and has yet to say so. The number is in the name of an
 * empty file, since a full disk still allows a rename. For one thread at a time.
 */
final class LostReads {
  private static final Logger LOG = LoggerFactory.getLogger(LostReads.class);
  private static final String PREFIX = ".lost-";

  private final Path folder;
  private long recorded;

  LostReads(Path folder) throws IOException {
    this.folder = folder;
    try (DirectoryStream<Path> files = Files.newDirectoryStream(folder, PREFIX + "*")) {
      for (Path file : files) {
        String number = file.getFileName().toString().substring(PREFIX.length());
        if (number.matches("0|[1-9]\\d{0,17}")) {
          recorded = Long.parseLong(number);
          return;
        }
      }
    }
    Files.createFile(file(0));
  }

  long recorded() {
    return recorded;
  }

  void record(long count) {
    if (count != recorded) {
      try {
        Files.move(file(recorded), file(count));
        recorded = count;
      } catch (IOException e) {
        LOG.debug("Cannot record {} lost reads in {}: {}", count, folder, e.toString());
      }
    }
  }

  private Path file(long count) {
    return folder.resolve(PREFIX + count);
  }
}
