package dev.varve.runtime;

import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Replaces a small text file at once and durably, so that a reader never sees half of it. */
public final class SmallFiles {
  private SmallFiles() {}

  /** Writes a file that only its owner can read. */
  public static void replace(Path file, String content) throws IOException {
    write(file, content, "rw-------");
  }

  /** Writes a file that holds no secret. */
  public static void publish(Path file, String content) throws IOException {
    write(file, content, "rw-r--r--");
  }

  private static void write(Path file, String content, String mode) throws IOException {
    Path directory = file.toAbsolutePath().resolveSibling(".");
    Path draft =
        Files.createTempFile(
            directory,
            ".draft",
            "",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString(mode)));
    try (Closeable unused = () -> Files.deleteIfExists(draft)) {
      Files.writeString(draft, content, StandardOpenOption.SYNC);
      Files.move(draft, file, StandardCopyOption.ATOMIC_MOVE);
    }
    try (FileChannel entries = FileChannel.open(directory)) {
      entries.force(true);
    }
  }
}
