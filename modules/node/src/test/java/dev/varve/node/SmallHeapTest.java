package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import java.io.IOException;
import java.lang.reflect.Method;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** In a small heap, crowds make every kind of call on large values of every type. */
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
          "as",
          "isFiltered",
          "close");

  @Test
  void everyMethodIsTried() {
    assertThat(
            Stream.of(Database.class, Connection.class)
                .flatMap(type -> Stream.of(type.getMethods()))
                .map(Method::getName)
                .map(name -> name.startsWith("transact") ? "transact" : name)
                // The values are saved by an import.
                .filter(name -> !name.equals("importAll") && !name.equals("openImport")))
        .allMatch(name -> HOLD_NO_VALUES.contains(name) || LargeCalls.KINDS.containsKey(name));
  }

  @Test
  void eachCallIsRightOrRefusedForNowAndTheProcessLives(@TempDir Path folder)
      throws IOException, InterruptedException {
    run(LargeCalls.class, "-Xmx512m", folder);
  }

  @Test
  void soItIsOnAUsersView(@TempDir Path folder) throws IOException, InterruptedException {
    run(LargeCalls.OfAView.class, "-Xmx512m", folder);
  }

  @Test
  void severalDatabasesShareIt(@TempDir Path folder) throws IOException, InterruptedException {
    run(SeveralDatabases.class, "-Xmx384m", folder);
  }

  static final class SeveralDatabases {
    private SeveralDatabases() {}

    public static void main(String[] args) {
      List<Claims> all =
          IntStream.range(0, 8).mapToObj(i -> new Claims(Path.of(args[0], "db" + i))).toList();
      for (int batch = 0; batch < 30; batch++) {
        List<?> claims =
            IntStream.range(batch * 5000, (batch + 1) * 5000)
                .mapToObj(i -> Map.of("claim/number", "N-" + i, "claim/days", i))
                .toList();
        all.forEach(each -> LargeCalls.patiently(() -> each.varve.transact(claims)));
      }
      all.forEach(Claims::close);
    }
  }

  private static void run(Class<?> main, String heap, Path folder)
      throws IOException, InterruptedException {
    Path output = folder.resolve("output");
    Process process =
        new ProcessBuilder(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--enable-native-access=ALL-UNNAMED",
                heap,
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+UseG1GC",
                "-XX:ActiveProcessorCount=4",
                "-cp",
                System.getProperty("java.class.path"),
                main.getName(),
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
