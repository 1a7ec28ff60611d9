package dev.varve.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * Syncs the drivers' records, one file at a time. They begin together, so the kernel would write
 * them all back at one moment, and the log on the same disk would wait behind hundreds of
 * megabytes.
 */
final class WriteBack {
  private static final long PAUSE_NS = Plan.SECOND_NS / 20;

  private WriteBack() {}

  /** Goes round a folder's files until a moment of the run. */
  static void run(Path folder, RunClock clock, long endNs) {
    while (rest(clock, endNs)) {
      try (Stream<Path> listed = Files.list(folder)) {
        List<Path> files = listed.filter(Files::isRegularFile).toList();
        for (int i = 0; i < files.size() && rest(clock, endNs); i++) {
          try (FileChannel file = FileChannel.open(files.get(i))) {
            file.force(false);
          } catch (NoSuchFileException _) {
            // It has been renamed, and comes in the next round.
          }
        }
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  private static boolean rest(RunClock clock, long endNs) {
    long dueNs = clock.nowNs() + PAUSE_NS;
    return dueNs < endNs && clock.reach(dueNs);
  }
}
