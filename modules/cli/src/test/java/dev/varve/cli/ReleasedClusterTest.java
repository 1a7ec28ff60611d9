package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the directories of clusters that earlier releases ran and then had killed. Each has had an
 * import, a handover, a replaced log member and an added keeper. Its secret keys were left out.
 */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ReleasedClusterTest {
  static List<Path> fixtures() throws IOException {
    try (Stream<Path> all = Files.list(Path.of("src/test/fixtures"))) {
      return all.sorted().toList();
    }
  }

  @ParameterizedTest
  @MethodSource("fixtures")
  void itOpensWholeAndGoesOn(Path fixture, @TempDir Path temporary) throws Exception {
    Path home = temporary.resolve("copy");
    try (Stream<Path> paths = Files.walk(fixture)) {
      for (Path path : paths.toList()) {
        Files.copy(path, home.resolve(fixture.relativize(path)));
      }
    }
    ClusterDir dir = new ClusterDir(home.resolve("db"));
    dir.newAuthority(dir.nodes());
    Shell varve = new Shell(home);
    assertThat(varve.ok("verify", "--checkpoint", "checkpoint").out()).contains("up to t = 19");
    try {
      // Another run of this test may be about to take the recorded ports.
      varve.ok("up", "--port", Integer.toString(new Ports(0, dir.nodes()).take().port()));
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

  private static Object recorded(Path home, String file) throws IOException {
    return new Shell.Result(0, Files.readString(home.resolve(file)), "").at("result");
  }
}
