package dev.varve.index.run.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.util.List;
import org.junit.jupiter.api.Test;

class CompressionTest {
  private static final String STARTED = "started";

  /** A process that starts, and then makes its first use of the library. */
  static final class FirstUse {
    public static void main(String[] unused) {
      Compression.load();
      System.out.println(STARTED);
      Zstd.decompress(Zstd.compress(new byte[4096]), 4096);
    }
  }

  @Test
  void theFirstReadFindsTheLibraryReady() throws Exception {
    Process process =
        new ProcessBuilder(
                ProcessHandle.current().info().command().orElseThrow(),
                "--enable-native-access=ALL-UNNAMED",
                "-Xlog:class+init",
                "-cp",
                System.getProperty("java.class.path"),
                FirstUse.class.getName())
            .redirectErrorStream(true)
            .start();
    List<String> printed = process.inputReader(UTF_8).lines().toList();

    assertThat(process.waitFor()).isZero();
    int started = printed.indexOf(STARTED);
    assertThat(printed.subList(0, started)).anyMatch(CompressionTest::startsTheLibrary);
    assertThat(printed.subList(started, printed.size()))
        .filteredOn(CompressionTest::startsTheLibrary)
        .isEmpty();
  }

  private static boolean startsTheLibrary(String line) {
    return line.contains("Initializing 'com/github/luben/zstd/");
  }
}
