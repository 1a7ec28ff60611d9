package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Crowds make every kind of call on large values of every type, in a process with a small heap. */
class SmallHeapTest {
  private static final Set<String> HOLD_NO_VALUES =
      Set.of(
          "t",
          "bookmark",
          "schema",
          "asOf",
          "within",
          "info",
          "db",
          "status",
          "metrics",
          "metricsText",
          "close");

  @Test
  void everyMethodIsTried() {
    assertThat(
            Stream.of(Database.class, Connection.class)
                .flatMap(type -> Stream.of(type.getMethods()))
                .map(Method::getName)
                .map(name -> name.startsWith("transact") ? "transact" : name)
                // The values are saved by it.
                .filter(name -> !name.equals("importAll")))
        .allMatch(name -> HOLD_NO_VALUES.contains(name) || LargeCalls.KINDS.containsKey(name));
  }

  @Test
  void eachCallIsRightOrRefusedForNowAndTheProcessLives(@TempDir Path folder)
      throws IOException, InterruptedException {
    Path output = folder.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                "-Xmx512m",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+UseG1GC",
                "-XX:ActiveProcessorCount=4",
                "-cp",
                System.getProperty("java.class.path"),
                LargeCalls.class.getName(),
                folder.resolve("db").toString())
            .redirectErrorStream(true)
            .redirectOutput(output.toFile())
            .start();
    try {
      boolean ended = process.waitFor(10, TimeUnit.MINUTES);
      assertThat(ended && process.exitValue() == 0).as(Files.readString(output)).isTrue();
    } finally {
      process.destroyForcibly().waitFor();
    }
  }
}
