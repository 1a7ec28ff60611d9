package dev.varve.linux;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;

class TimeSliceTest {
  @Test
  void itIsShortForTheThreadThatAskedAndNotForOneThatItStarts() throws Exception {
    String[] release = System.getProperty("os.version").split("\\D", -1);
    assumeTrue(100 * Integer.parseInt(release[0]) + Integer.parseInt(release[1]) >= 612);
    long usual = sliceNs();

    long ofChild =
        onNewThread(() -> {
          TimeSlice.shorten();
          assertThat(sliceNs()).isEqualTo(100_000).isLessThan(usual);
          return onNewThread(TimeSliceTest::sliceNs);
        });

    assertThat(ofChild).isEqualTo(usual);
  }

  private static long onNewThread(Callable<Long> work) throws Exception {
    FutureTask<Long> task = new FutureTask<>(work);
    Thread.ofPlatform().start(task);
    return task.get();
  }

  private static long sliceNs() throws IOException {
    return Files.readAllLines(Path.of("/proc/thread-self/sched")).stream()
        .filter(line -> line.startsWith("se.slice"))
        .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")))
        .findFirst()
        .orElseThrow();
  }
}
