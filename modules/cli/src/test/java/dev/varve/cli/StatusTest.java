package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.cli.directory.ClusterDir;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A port that takes calls and says nothing stands for a frozen node. */
@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StatusTest {
  @Test
  void waitsAboutTwoSecondsForAFrozenNode(@TempDir Path home) throws Exception {
    Shell varve = new Shell(home);
    String here = "=127.0.0.1";
    varve.ok("init", "--port=0", "--storage" + here, "--transactors" + here, "--indexers" + here);
    int port = new ClusterDir(home.resolve("db")).node("indexer-1").http().port();
    try (ServerSocket frozen = new ServerSocket(port, 0, InetAddress.getLoopbackAddress())) {
      long startedNs = System.nanoTime();
      Process status = varve.builder("status").start();
      try (Socket _ = frozen.accept()) {
        // The upper limit leaves out the start of the JVM, which is slow on busy cores.
        long calledNs = System.nanoTime();
        assertThat(status.inputReader().readLine()).isEqualTo("No transactor or peer answers.");
        long printedNs = System.nanoTime();
        assertThat(Duration.ofNanos(printedNs - startedNs)).isGreaterThan(Duration.ofSeconds(2));
        assertThat(Duration.ofNanos(printedNs - calledNs)).isLessThan(Duration.ofSeconds(5));
        assertThat(status.waitFor()).isZero();
      } finally {
        status.destroyForcibly();
      }
    }
  }
}
