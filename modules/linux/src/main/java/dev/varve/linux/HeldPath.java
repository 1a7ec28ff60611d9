package dev.varve.linux;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;

/** Names a file or a folder in a way that follows it when it is moved. */
public final class HeldPath {
  private HeldPath() {}

  /** Holds it open for as long as this process runs. Its children can use the result too. */
  public static Path of(Path path) {
    try {
      int descriptor = Libc.open(path.toAbsolutePath(), Libc.O_RDONLY);
      return Path.of("/proc/%d/fd/%d".formatted(ProcessHandle.current().pid(), descriptor));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
