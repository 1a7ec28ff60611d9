package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.cli.backup.RestoreCommand;
import dev.varve.cli.client.Client;
import dev.varve.cli.data.Evidence;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.Ports;
import dev.varve.node.Embedded;
import dev.varve.node.KeyFiles;
import dev.varve.peer.PeerConfig;
import dev.varve.peer.Varve;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.server.Server;
import java.io.IOException;
import java.net.HttpURLConnection;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A stored backup through real processes: restored, proved, backed up again, and damaged. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class StoresTest {
  private static final Path FIXTURE = Path.of("../node/src/test/fixtures/01").toAbsolutePath();

  @Test
  void aDatabaseIsRestoredTwiceAndItsDamageIsNamed(@TempDir Path home) throws Exception {
    Shell varve = new Shell(home);
    ClusterDir dir = new ClusterDir(home.resolve("db"));
    String from = FIXTURE.resolve("backup").toString();
    assertThat(varve.ok("restore", "--from", from, "--storage", "1", "--port", "0").out())
        .contains("as the new database " + dir.cluster().database(), "are lost");
    assertThat(varve.run("restore", "--from", from).err()).contains("already holds a database");

    // A cluster as "varve init" leaves it, whose nodes someone else starts.
    Shell second = new Shell(Files.createDirectory(home.resolve("second")));
    ClusterDir next = new ClusterDir(home.resolve("second/db"));
    String port = Integer.toString(new Ports(0, dir.nodes()).take().port());
    second.ok(
        "init",
        "--storage",
        "127.0.0.1",
        "--transactors",
        "127.0.0.1",
        "--indexers",
        "127.0.0.1",
        "--port",
        port);
    try {
      varve.ok("up", "--transactors", "1", "--peers", "1");
      assertThat(varve.run("checkpoint").err()).contains("lost-history", "VARVE_DB");
      varve.name(dir.cluster().database());
      Files.writeString(home.resolve("kept"), varve.ok("checkpoint").out());
      assertThat(varve.ok("checkpoint", "--as-of", "1970-01-01T01:00:00+01:00").out().lines())
          .element(1)
          .isEqualTo("0");
      Files.writeString(home.resolve("t.edn"), "[{:claim/number \"C-1\" :is/long 99}]");
      varve.ok("transact", "t.edn");
      Files.writeString(
          home.resolve("export"), varve.ok("export", "claim/number=C-1", "--since", "kept").out());
      assertThat(check(home, dir.credentials().resolve(KeyFiles.PUBLIC))).isZero();
      assertThat(check(home, next.credentials().resolve(KeyFiles.PUBLIC))).isOne();
      assertThat(
              varve
                  .ok("verify", "--checkpoint", "kept", FIXTURE.resolve("checkpoint").toString())
                  .out())
          .contains("2 checkpoints");
      refusesAParentsCheckpointPastTheFork(varve, home);
      replacesTheKey(varve, home, dir);
      varve.ok("backup", "--to", "b");
      varve.ok("down");

      second.ok("start", "storage-1");
      second.ok("restore", "--from", "../b");
      assertThat(second.run("create").err()).contains("already been created");
      second.ok("verify", "--checkpoint", "../kept");
      PeerConfig brief = PeerConfig.defaults().withConnectTimeout(Duration.ofSeconds(1));
      ClusterFile.write(
          home.resolve("old.json"), new Cluster(dir.cluster().database(), next.nodes()));
      assertThatThrownBy(
              () -> Varve.connect(home.resolve("old.json"), next.credentials("peer"), brief))
          .hasMessageContaining("database " + next.cluster().database());
      assertThatThrownBy(() -> Varve.connect(next.clusterFile(), dir.credentials("peer"), brief))
          .hasMessageContaining("could not open");
    } finally {
      varve.run("down");
      second.run("down");
    }

    varve.ok("verify");
    String segment = flipAByte(dir.data("storage-1").resolve("segments"));
    Shell.Result damaged = varve.run("verify");
    assertThat(damaged.status()).isOne();
    assertThat(damaged.out()).contains("storage-1: segments/" + segment + " is damaged");

    String piece = flipAByte(home.resolve("b/pieces"));
    Shell.Result refused =
        new Shell(Files.createDirectory(home.resolve("third"))).run("restore", "--from", "../b");
    assertThat(refused.status()).isOne();
    assertThat(refused.err()).contains("nothing was restored", piece);
    assertThat(home.resolve("third")).isEmptyDirectory();
  }

  @Test
  void aRestoreThatWasKilledLeavesNothingRunningOnceItIsRunAgain(@TempDir Path home)
      throws Exception {
    Shell varve = new Shell(home);
    ClusterDir dir = new ClusterDir(home.resolve("db"));
    String here = "=127.0.0.1";
    varve.ok("init", "--port=0", "--storage" + here, "--transactors" + here, "--indexers" + here);
    try {
      // This is how a run is left that is killed once its storage is up.
      varve.ok("start", "storage-1");
      dir.set(RestoreCommand.STARTED, "storage-1");
      varve.ok("restore", "--from", FIXTURE.resolve("backup").toString());
      assertThat(dir.pidFile("storage-1").pid()).isNull();
    } finally {
      varve.run("down");
    }
  }

  @Test
  void nothingIsServedAndUpRefusesUntilARestoreHasFinished(@TempDir Path home) throws Exception {
    Shell varve = new Shell(home);
    ClusterDir dir = new ClusterDir(home.resolve("db"));
    String here = "=127.0.0.1";
    String from = "--from=" + FIXTURE.resolve("backup");
    varve.ok(
        "init",
        "--port=0",
        "--storage" + here,
        "--transactors" + here,
        "--indexers" + here,
        "--peers" + here);
    List<Process> nodes = new ArrayList<>();
    try {
      Process restore = varve.builder("restore", from).start();
      while (restore.isAlive() && dir.pidFile("storage-1").pid() == null) {
        Thread.sleep(10);
      }
      restore.destroyForcibly().waitFor();

      Shell.Result refused = varve.run("up");
      assertThat(refused.status()).isOne();
      assertThat(refused.err()).contains("has not finished", "varve restore");
      for (String role : List.of("transactor", "indexer", "peer")) {
        Process node =
            varve
                .builder(role, "--name", role + "-1")
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .start();
        nodes.add(node);
        while (!new Client(dir).health(dir.node(role + "-1")).answered()) {
          assertThat(node.isAlive()).as(role).isTrue();
          Thread.sleep(50);
        }
      }
      assertThat(dir.pidFile("storage-1").pid()).isNotNull();
      assertThat(statusOfARead(dir, "timeoutMs=2000")).isEqualTo(503);

      Matcher restored =
          Pattern.compile("new database (\\S+)").matcher(varve.ok("restore", from).out());
      assertThat(restored.find()).isTrue();
      varve.ok("start", "storage-1");
      assertThat(statusOfARead(dir, "timeoutMs=60000&db=" + restored.group(1))).isEqualTo(200);
    } finally {
      for (Process node : nodes) {
        node.destroyForcibly().waitFor();
      }
      varve.run("down");
    }
  }

  private static int statusOfARead(ClusterDir dir, String options) throws IOException {
    String url = Server.url(dir.node("peer-1").http()) + "/v1/log?" + options;
    HttpURLConnection call = (HttpURLConnection) URI.create(url).toURL().openConnection();
    call.setRequestProperty(
        "Authorization", "Bearer " + Files.readString(dir.adminToken()).strip());
    return call.getResponseCode();
  }

  @Test
  void noClusterIsMadeOverAnEmbeddedDatabase(@TempDir Path home) throws Exception {
    Embedded.open(home.resolve("db")).close();
    Shell varve = new Shell(home);
    for (Shell.Result refused :
        List.of(
            varve.run("up", "--port", "0"),
            varve.run("demo", "--port", "0"),
            varve.run("status"),
            varve.run("init", "--storage", "a", "--transactors", "a", "--indexers", "a"))) {
      assertThat(refused.err()).contains("holds an embedded database");
    }
    assertThat(new ClusterDir(home.resolve("db")).isEmbedded()).isTrue();
  }

  @Test
  void aUrlIsNotTakenForAFolder(@TempDir Path home) throws Exception {
    Embedded.open(home.resolve("db")).close();
    Shell varve = new Shell(home);
    for (Shell.Result refused :
        List.of(
            varve.run("backup", "--to", "s3:/claims/nightly"),
            varve.run("backup", "--to", "file:/backups"),
            varve.run("restore", "--from", "gs://claims/nightly"),
            varve.run("verify", "--backup", "s3a://claims/nightly"))) {
      assertThat(refused.status()).isEqualTo(2);
      assertThat(refused.err()).contains("is a URL");
    }
    assertThat(home).isDirectoryNotContaining(path -> !path.endsWith("db"));
  }

  @Test
  void noDatabaseIsMadeInABackup(@TempDir Path home) throws Exception {
    Path backup = Files.createDirectories(home.resolve("db/pieces")).resolveSibling(".");
    Files.copy(FIXTURE.resolve("backup/manifest"), backup.resolve("manifest"));
    assertThatThrownBy(() -> Embedded.open(backup).close()).hasMessageContaining("holds a backup");
    assertThat(new Shell(home).run("init", "--storage=a", "--transactors=a", "--indexers=a").err())
        .contains("holds a backup");
  }

  private static void refusesAParentsCheckpointPastTheFork(Shell varve, Path home)
      throws Exception {
    Path parents = FIXTURE.resolve("checkpoint");
    varve.ok("export", "--since", parents.toString());
    long pastFork = Evidence.checkpoint(home.resolve("kept")).size() + 1;
    Files.writeString(
        home.resolve("lost"),
        Files.readString(parents).replaceFirst("\n\\d+\n", "\n" + pastFork + "\n"));
    Shell.Result refused = varve.run("export", "--since", "lost");
    assertThat(refused.err()).contains("lost-history");
    assertThat(refused.out()).isEmpty();
  }

  private static void replacesTheKey(Shell varve, Path home, ClusterDir dir) throws Exception {
    Path key = dir.keys().resolve(KeyFiles.PUBLIC);
    Path old = Files.copy(key, home.resolve("old.pub"));
    Path earlier =
        Files.writeString(home.resolve("earlier"), varve.ok("export", "claim/number=C-1").out());
    assertThat(varve.ok("rekey").out()).isEqualTo(Files.readString(key));
    Files.writeString(
        home.resolve("export"), varve.ok("export", "claim/number=C-1", "--since", "kept").out());
    assertThat(check(home, key, old)).isZero();
    assertThat(check(home, key)).isOne();
    assertThat(check(home, old, key)).isOne();
    Path later =
        Files.writeString(
            home.resolve("later"),
            varve.ok("export", "claim/number=C-1", "--since=" + earlier).out());
    String current = "--key=" + key;
    String replaced = "--key=" + old;
    varve.ok("check", earlier.toString(), current, replaced, "--against=" + later);
    assertThat(
            varve.run("check", later.toString(), current, replaced, "--against=" + earlier).err())
        .contains("invalid", "was signed with " + old);
    assertThat(varve.run("check", earlier.toString(), current, replaced).err())
        .contains("invalid", "was signed with " + old);
    // One was signed by each key, and the second is inside JSON.
    assertThat(varve.ok("verify", "--checkpoint", "kept", "export").err())
        .doesNotContain("not checked");
  }

  private static int check(Path home, Path... keys) {
    List<String> line =
        new ArrayList<>(
            List.of(
                "check",
                home.resolve("export").toString(),
                "--checkpoint",
                home.resolve("kept").toString()));
    Stream.of(keys).forEach(key -> line.add("--key=" + key));
    return Main.run(line.toArray(String[]::new));
  }

  private static String flipAByte(Path directory) throws IOException {
    try (Stream<Path> files = Files.list(directory)) {
      Path file =
          files.filter(path -> path.toString().endsWith(".seg")).sorted().findFirst().orElseThrow();
      byte[] bytes = Files.readAllBytes(file);
      bytes[bytes.length / 2] ^= 1;
      Files.write(file, bytes);
      return file.getFileName().toString();
    }
  }
}
