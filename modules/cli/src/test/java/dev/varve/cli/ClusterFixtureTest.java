package dev.varve.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.cli.client.Client;
import dev.varve.cli.directory.ClusterDir;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Opens the clusters and backups that {@code make_cluster_fixture.py} has left, since release
 * 0.5.0. If this fails, fix the reader: fixtures are only added.
 */
@ParameterizedClass
@MethodSource("fixtures")
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ClusterFixtureTest {
  @Parameter Path fixture;
  private Path home;
  private ClusterDir dir;
  private Shell varve;
  private List<Map<?, ?>> answers;
  private UUID identity;
  private long lastT;

  static List<Path> fixtures() throws IOException {
    try (Stream<Path> all = Files.list(Path.of("src/test/fixtures"))) {
      return all.sorted().dropWhile(folder -> !folder.endsWith("04")).toList();
    }
  }

  @BeforeEach
  void copy(@TempDir Path temporary) throws IOException {
    home = temporary.resolve("copy");
    dir = ReleasedClusterTest.copy(fixture, home);
    varve = new Shell(home);
    answers =
        Format.JSON.read(Files.readAllBytes(home.resolve("answers.jsonl"))).stream()
            .<Map<?, ?>>map(answer -> (Map<?, ?>) answer)
            .toList();
    Map<?, ?> newest = (Map<?, ?>) answers.getFirst().get("reply");
    identity = UUID.fromString((String) newest.get("db"));
    lastT = (Long) newest.get("t");
  }

  @Test
  void theClusterOpensWholeAndGoesOn() throws Exception {
    assertSoundUpTo(lastT);
    assertThat(wordsOfRefusals().isEmpty()).isEqualTo(isSince070());
    try {
      ReleasedClusterTest.up(varve, dir);
      varve.name(identity);
      // Since 0.6.0 the log of reads has what a reply showed, and not only the request.
      List<String> mentions = List.of(fixture.endsWith("04") ? "C-1" : "north");
      Map<String, Object> annsReads = Map.of("client", "ann", "mentions", mentions);
      assertThat(call("/v1/reads", annsReads)).contains("C-1");
      assertThat(answers).hasSizeGreaterThanOrEqualTo(25);
      for (Map<?, ?> answer : answers) {
        Shell.Result now = ask(answer);
        if (answer.get("error") instanceof String code) {
          assertThat(now.err()).contains(code);
        } else {
          assertThat(now.at()).as(now.err()).isEqualTo(answer.get("reply"));
        }
      }
      assertThat(varve.ok("status").out())
          .contains("zone-1", "zone-2", "zone-3", "storage-4")
          .doesNotContain("storage-2");
      varve.ok("can-lose", "--zone", "zone-3", "--wait");
      assertThat(varve.ok("token list").out()).contains("2200-01-01", "adjusters, north");
      varve.ok("token readmit", "corp:leaver"); // Only for somebody who was revoked.
      assertItGoesOn();
      if (isSince070()) {
        assertThat(varve.ok("extract", "--to", "books", "--since", "last").out())
            .contains((lastT + 1) + "-since-");
        assertThat(varve.run("extract", "--to", "versions").err()).contains("history");
      }

      varve.ok("backup", "--to", "backup");
      assertSoundUpTo(lastT + 1, "--backup", "backup");
      // The writer's first sweep takes them, or its next if a keeper was slow to start.
      while (!wordsOfRefusals().isEmpty()) {
        Thread.sleep(200);
      }
    } finally {
      varve.run("down");
    }
  }

  @Test
  void bothBackupsAreSoundAndTheEncryptedOneRestores() throws Exception {
    assertSoundUpTo(lastT, "--backup", "backup");
    assertSoundUpTo(lastT, "--backup", "encrypted-backup", "--encryption-key", "backup.key");
    Files.move(home.resolve("db"), home.resolve("lost"));
    String said =
        varve
            .ok(
                "restore",
                "--from",
                "encrypted-backup",
                "--encryption-key",
                "backup.key",
                "--port",
                "0")
            .err();
    identity = UUID.fromString(said.replaceAll("(?s).*VARVE_DB=(\\S+).*", "$1"));
    try {
      varve.ok("up");
      varve.name(identity);
      for (Map<?, ?> answer : answers) {
        if (answer.containsKey("token")) {
          continue;
        }
        if (answer.get("reply") instanceof Map<?, ?> reply) {
          assertThat(ask(answer).at("result")).isEqualTo(reply.get("result"));
        } else {
          assertThat(ask(answer).err()).contains((String) answer.get("error"));
        }
      }
      assertItGoesOn();
    } finally {
      varve.run("down");
    }
  }

  @Test
  void theExportChecks() throws Exception {
    assertThat(varve.ok("check", "export.json", "--key", "db/credentials/checkpoint.pub").out())
        .contains("C-2", "1968-02-29");
  }

  private void assertItGoesOn() throws Exception {
    String search = "[:find ?note :where [(fulltext $ :note/body \"toit\") [[?note]]]]";
    assertThat(varve.ok("query", search, "--explain").out()).contains("full-text index");
    assertThat(varve.ok("import", "claims.jsonl", "--key", "claims").out()).contains("imported 0 ");

    // The rules would now accept it.
    Object data = Format.JSON.read(Files.readAllBytes(home.resolve("refused.json"))).getFirst();
    for (String key : List.of("first", "last")) {
      assertThatThrownBy(
              () -> call("/v1/transact", Map.of("key", key, "data", data, "db", identity)))
          .hasMessageContaining("was refused before");
    }
    assertThat(varve.ok("transact", "refused.json").at("t")).isEqualTo(lastT + 1);
    assertSoundUpTo(lastT + 1);
  }

  private boolean isSince070() {
    return fixture.getFileName().toString().compareTo("06") >= 0;
  }

  /** Lists the segments in which releases up to 0.6.0 kept them, and their secrets. */
  private List<String> wordsOfRefusals() {
    return Stream.of("storage-1", "storage-3", "storage-4")
        .flatMap(keeper -> Stream.of(home.resolve("db/" + keeper + "/segments").toFile().list()))
        .filter(name -> name.matches("7f{15}-\\p{XDigit}*fe-.*"))
        .toList();
  }

  private void assertSoundUpTo(long t, String... what) throws Exception {
    String key = fixture.resolve("db/credentials/checkpoint.pub").toAbsolutePath().toString();
    Stream<String> options = Stream.of("--checkpoint", "checkpoint", "--key", key);
    assertThat(
            varve
                .ok("verify", Stream.concat(options, Stream.of(what)).toArray(String[]::new))
                .out())
        .contains("up to t = " + t);
  }

  private Shell.Result ask(Map<?, ?> answer) throws Exception {
    Shell shell = new Shell(home);
    shell.name(identity);
    shell.export(Map.of("LC_ALL", "C.UTF-8"));
    if (answer.get("token") instanceof String token) {
      shell.export(Map.of("VARVE_TOKEN", token));
    }
    String[] words = ((List<?>) answer.get("command")).toArray(String[]::new);
    return shell.run(words[0], Arrays.copyOfRange(words, 1, words.length));
  }

  private String call(String path, Map<String, Object> fields) throws Exception {
    return new String(
        new Client(dir).call(path, fields, Format.JSON, Duration.ofMinutes(1)).body(), UTF_8);
  }
}
