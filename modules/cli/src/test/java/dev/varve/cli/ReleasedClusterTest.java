package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.cli.client.Client;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.Ports;
import dev.varve.server.format.Format;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Opens the directories of clusters that earlier releases ran and then had killed. Each has had an
 * import, a handover, a replaced log member and an added keeper. Its secret keys were left out.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleasedClusterTest {
  private static final Path RECOVERED = Path.of("src/test/fixtures/03");
  private static final UUID RECOVERED_AS = UUID.fromString("1b53edcf-b245-32fa-9964-dacc00000001");

  @ParameterizedTest
  @ValueSource(strings = {"src/test/fixtures/01", "src/test/fixtures/02"})
  void itOpensWholeAndGoesOn(Path fixture, @TempDir Path temporary) throws Exception {
    Path home = temporary.resolve("copy");
    ClusterDir dir = copy(fixture, home);
    Shell varve = new Shell(home);
    assertThat(varve.ok("verify", "--checkpoint", "checkpoint").out()).contains("up to t = 19");
    try {
      up(varve, dir);
      assertThat(varve.ok("log", "--from", "1", "--to", "19").at("result"))
          .isEqualTo(recorded(home, "log.json"));
      assertThat(
              varve
                  .ok("pull", "claim/number=C-1", "[*]", "--as-of", "2021-09-15T00:00:00Z")
                  .at("result"))
          .isEqualTo(recorded(home, "pull.json"));
      assertThat(varve.ok("member list").out())
          .contains("storage-4", "storage-5")
          .doesNotContain("storage-2");
      assertThat(varve.ok("token list").out()).contains("auditor");

      assertThat(varve.run("import", "claims.jsonl").err()).contains("give --key claims.jsonl");
      assertThat(varve.ok("import", "claims.jsonl", "--key", "claims.jsonl").out())
          .contains("imported 0 ");
      Files.writeString(
          home.resolve("t.json"), "[{\"claim/number\":\"C-1\",\"claim/reserve\":\"6.00\"}]");
      assertThat(varve.ok("transact", "t.json", "--key", "k6").at("t")).isEqualTo(19L);
      assertThat(varve.ok("transact", "t.json").at("t")).isEqualTo(20L);
      assertThat(varve.ok("verify", "--checkpoint", "checkpoint").out()).contains("up to t = 20");
    } finally {
      varve.run("down");
    }
  }

  /** This one also lost transaction 16 to a recovery, replaced credentials and refused a write. */
  @Test
  void soDoesOneThatWasRecovered(@TempDir Path temporary) throws Exception {
    Path home = temporary.resolve("copy");
    ClusterDir dir = copy(RECOVERED, home);
    Shell varve = new Shell(home);
    assertThat(varve.ok("verify", "--checkpoint", "checkpoint").out()).contains("up to t = 17");
    try {
      up(varve, dir);
      varve.name(RECOVERED_AS);
      List<Object> answers = Format.JSON.read(Files.readAllBytes(home.resolve("answers.jsonl")));
      assertThat(answers).hasSize(10);
      for (Object answer : answers) {
        Map<?, ?> asked = (Map<?, ?>) answer;
        String[] words = ((List<?>) asked.get("command")).toArray(String[]::new);
        // What was answered without the identity now needs it, and what was refused still is.
        Shell shell = asked.containsKey("error") ? new Shell(home) : varve;
        Shell.Result now = shell.run(words[0], Arrays.copyOfRange(words, 1, words.length));
        if (asked.get("error") instanceof String code) {
          assertThat(now.err()).as("%s", asked).contains(code);
        } else {
          assertThat(now.at()).as(now.err()).isEqualTo(asked.get("reply"));
        }
      }
      assertThat(varve.ok("member list").out())
          .contains("storage-3", "storage-4", "storage-5")
          .doesNotContain("storage-1", "storage-2");
      assertThat(varve.ok("token list").out()).contains("auditor");

      // What was refused would now be saved.
      Files.writeString(
          home.resolve("t.json"), "[{\"claim/number\":\"C-1\",\"claim/reserve\":\"6.00\"}]");
      assertThat(varve.ok("transact", "t.json", "--key", "lost").at("t")).isEqualTo(18L);
      Object data = Format.JSON.read(Files.readAllBytes(home.resolve("refused.json"))).getFirst();
      Map<String, Object> refused = Map.of("key", "refused", "data", data, "db", RECOVERED_AS);
      assertThatThrownBy(() ->
              new Client(dir).call("/v1/transact", refused, Format.JSON, Duration.ofMinutes(1)))
          .hasMessageContaining("was refused before");
      assertThat(varve.ok("verify", "--checkpoint", "checkpoint").out()).contains("up to t = 18");
    } finally {
      varve.run("down");
    }
  }

  static ClusterDir copy(Path fixture, Path home) throws IOException {
    try (Stream<Path> paths = Files.walk(fixture)) {
      for (Path path : paths.toList()) {
        Files.copy(path, home.resolve(fixture.relativize(path)));
      }
    }
    ClusterDir dir = new ClusterDir(home.resolve("db"));
    dir.newAuthority(dir.nodes());
    return dir;
  }

  static void up(Shell varve, ClusterDir dir) throws Exception {
    // Another run of this test may be about to take the recorded ports.
    varve.ok("up", "--port", Integer.toString(new Ports(0, dir.nodes()).take().port()));
  }

  private static Object recorded(Path home, String file) throws IOException {
    return new Shell.Result(0, Files.readString(home.resolve(file)), "").at("result");
  }
}
