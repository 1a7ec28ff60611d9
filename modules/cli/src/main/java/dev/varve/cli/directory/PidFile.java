package dev.varve.cli.directory;

import dev.varve.model.VarveException;
import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.jspecify.annotations.Nullable;

/**
 * Says which process runs a node.
 *
 * <p>The number counts only while that process holds a lock on the file. The kernel drops the lock
 * when the process ends, however it ends, so a recycled pid or a zombie is never taken for the
 * node, and a frozen node still is. One byte's lock keeps out a second process. Another's is taken
 * once the number is written, and is the one that readers test. The byte after that is locked with
 * it, which tells the last release's commands to use HTTPS.
 */
public record PidFile(Path path) {
  private static final int OWNED = 0;
  private static final int WRITTEN = 1;

  /** Claims the file for this process, until the result is closed. */
  public Closeable claim() throws IOException {
    FileChannel file = FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE);
    if (file.tryLock(OWNED, 1, false) == null) {
      file.close();
      throw VarveException.invalid("this node is already running: another process holds " + path);
    }
    file.truncate(0).write(StandardCharsets.US_ASCII.encode(ProcessHandle.current().pid() + "\n"));
    file.lock(WRITTEN, 2, false);
    return file;
  }

  /** Returns the node's pid, or null if it is not running. */
  public @Nullable Long pid() {
    try (FileChannel file = FileChannel.open(path)) {
      if (file.tryLock(WRITTEN, 1, true) != null) {
        return null;
      }
      String text = Files.readString(path).strip();
      return text.isEmpty() ? null : Long.valueOf(text);
    } catch (NoSuchFileException e) {
      return null;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
