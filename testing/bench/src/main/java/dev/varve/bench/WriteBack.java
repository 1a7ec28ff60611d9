package dev.varve.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;

/**
 * Syncs the benchmark's own files. The kernel would write them all back at one moment of the run,
 * and the log on the same disk would wait behind hundreds of megabytes.
 */
final class WriteBack {
  private static final long PAUSE_NS = Plan.SECOND_NS / 20;

  private WriteBack() {}

  /** Syncs a folder's files now. */
  static void once(Path folder) {
    sync(folder, () -> true);
  }

  /** Goes round a folder's files, one at a time, until a moment of the run. */
  static void run(Path folder, RunClock clock, long endNs) {
    while (rest(clock, endNs)) {
      sync(folder, () -> rest(clock, endNs));
    }
  }

  private static void sync(Path folder, BooleanSupplier beforeEach) {
    try (Stream<Path> listed = Files.list(folder)) {
      List<Path> files = listed.filter(Files::isRegularFile).toList();
      for (int i = 0; i < files.size() && beforeEach.getAsBoolean(); i++) {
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

  private static boolean rest(RunClock clock, long endNs) {
    long dueNs = clock.nowNs() + PAUSE_NS;
    return dueNs < endNs && clock.reach(dueNs);
  }
}
