package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.cli.Shell.Result;
import dev.varve.cli.directory.AccessFiles;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.Copies;
import dev.varve.model.Batch;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Host;
import dev.varve.runtime.Revocations;
import dev.varve.server.auth.Access;
import dev.varve.server.auth.Token;
import dev.varve.storage.LogWriter;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A small cluster, its directory and copies of that, and commands that are run again. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DirectoryTest {
  private static final String[] ONE_OF_EACH = {
    "--port=0",
    "--storage=127.0.0.1",
    "--transactors=127.0.0.1",
    "--indexers=127.0.0.1",
    "--peers=127.0.0.1"
  };

  private static Path home;
  private static Shell varve;
  private static ClusterDir dir;

  /** A copy from before the database was created. */
  private static Shell early;

  @BeforeAll
  static void start(@TempDir Path temporary) throws Exception {
    home = temporary;
    varve = new Shell(home);
    dir = new ClusterDir(home.resolve("db"));
    varve.ok("init", ONE_OF_EACH);
    early = copy(home, "early");
    varve.ok("up");
  }

  @AfterAll
  static void stop() throws Exception {
    varve.ok("down");
  }

  @Test
  void aCopyStartsNoNodeAndMovesNoPort() throws Exception {
    varve.ok("down", "peer-1");
    Shell trial = copy(home, "trial");
    try {
      assertThat(trial.run("up").err()).contains("were not started from", "storage-1");
      assertThat(trial.run("start", "peer-1").err()).contains("is a copy of " + dir.root());
      assertThat(home.resolve("trial/db/cluster.json")).hasSameTextualContentAs(dir.clusterFile());
      varve.ok("down");
      assertThat(trial.run("up").err()).contains("is a copy of " + dir.root());
      Process foreground =
          trial.builder("storage", "--name", "storage-1").redirectErrorStream(true).start();
      try {
        assertThat(
                foreground
                    .inputReader()
                    .lines()
                    .filter(line -> line.contains("is a copy of") || line.contains("is up"))
                    .findFirst())
            .get()
            .asString()
            .contains("is a copy of " + dir.root());
      } finally {
        foreground.destroyForcibly().waitFor();
      }
    } finally {
      trial.run("down");
      varve.ok("up");
    }
  }

  @Test
  void aFolderThatOnlyEverRanInTheForegroundIsToldFromItsCopy() throws Exception {
    copy(home.resolve("early"), "foreground");
    ClusterDir original = new ClusterDir(home.resolve("early/foreground/db"));
    original.set("home", null);
    new Copies(original).claimFolder("storage-1");
    Files.createDirectories(original.data("storage-1"));
    copy(home.resolve("early/foreground"), "again");
    Files.copy(
        original.root().resolve("run/storage-1.home"),
        home.resolve("early/foreground/again/db/run/storage-1.home"));
    Copies again = new Copies(new ClusterDir(home.resolve("early/foreground/again/db")));
    assertThatThrownBy(() -> again.claimFolder("storage-1")).hasMessageContaining("is a copy of");
    again.claimFolder("storage-2");
  }

  @Test
  void replacedCredentialsAreForTheHostsThatAreGiven() throws Exception {
    varve.ok("credentials", "moved", "--host", "old.example");
    varve.ok("credentials", "moved", "--replace", "--host", "new.example");
    assertThat(
            Credentials.load(dir.credentials("moved")).certificate().getSubjectAlternativeNames())
        .containsExactly(List.of(2, "new.example"));
  }

  @Test
  void aMalformedHostIsRefusedBeforeAnythingIsRevoked() throws Exception {
    varve.ok("credentials", "kept", "--host", "*.db.example,peer_1,10.0.0.1,::1");
    String present = Revocations.entry(Credentials.load(dir.credentials("kept")));
    for (String host : List.of("", "https://db.example:8443")) {
      assertThat(varve.run("credentials", "kept", "--replace", "--host", host).err())
          .contains("is not a host");
    }
    assertThat(new AccessFiles(dir).read().revokedCertificates()).doesNotContain(present);
  }

  @Test
  void anOlderCopyRevokesWhatHasReplacedItsCredentials() throws Exception {
    varve.ok("credentials", "app");
    Shell older = copy(home, "before-replace");
    varve.ok("credentials", "app", "--replace");
    String present = Revocations.entry(Credentials.load(dir.credentials("app")));
    varve.ok("token sync");
    assertThat(new AccessFiles(dir).read().revokedCertificates()).doesNotContain(present);
    older.ok("credentials", "app", "--revoke");
    varve.ok("token sync");
    assertThat(new AccessFiles(dir).read().revokedCertificates()).contains(present);
  }

  @Test
  void aRevocationIsConfirmedOnlyIfTheClusterHasIt() throws Exception {
    varve.ok("token add", "leaked", "--role", "write");
    assertThat(early.ok("token revoke", "leaked").out()).contains("Revoked");
    assertThat(varve.ok("token list").out()).doesNotContain("leaked");

    Shell stopped = new Shell(Files.createDirectory(home.resolve("stopped")));
    stopped.ok("init", ONE_OF_EACH);
    Result unsent = stopped.run("token revoke", "admin");
    assertThat(unsent.status()).isOne();
    assertThat(unsent.out()).isEmpty();
    assertThat(stopped.run("token sync").status()).isOne();
  }

  /** The test holds the log and appends nothing, as a frozen writer would. */
  @Test
  void aWriterThatMissesARevocationCommitsNothingAfterIt() throws Exception {
    varve.ok("token add", "judged", "--role", "write");
    varve.ok("credentials", "trusted");
    varve.ok("down", "transactor-1");
    try {
      assertShutsOutAFrozenWriter("token revoke", "judged");
      assertShutsOutAFrozenWriter("credentials", "trusted", "--revoke");
    } finally {
      varve.ok("up");
    }
  }

  private static void assertShutsOutAFrozenWriter(String command, String... arguments)
      throws Exception {
    try (Host host = dir.admin();
        LogWriter frozen =
            host.await(
                new QuorumClient(host, dir.cluster(), LogConfig.defaults())
                    .log()
                    .acquire("frozen", true))) {
      assertThat(varve.ok(command, arguments).out()).contains("Revoked");
      assertThatThrownBy(() -> host.await(frozen.append(Batch.watermark(frozen.start()))), command)
          .isInstanceOfSatisfying(
              VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.FENCED));
    }
  }

  @Test
  void aTokenThatAnOldReleaseDroppedDoesNotComeBackFromACopy() throws Exception {
    Shell old = copy(home, "old");
    new ClusterDir(home.resolve("old/db"))
        .tokens()
        .write(List.of(Token.of("dropped", Access.WRITE, "varve_dropped").line()));
    old.ok("token sync");
    assertThat(varve.ok("token list").out()).doesNotContain("dropped");
  }

  @Test
  void upRevokesNoTokenAndReplacesNoCredentials() throws Exception {
    String token = Files.readString(dir.adminToken());
    Files.delete(dir.adminToken());
    String issued = Files.readString(Path.of(varve.ok("credentials", "peer-2").out().strip()));
    assertThat(varve.ok("up", "--peers", "2").err()).contains("named admin-2");
    assertThat(dir.credentials("peer-2")).hasContent(issued);
    Files.writeString(dir.adminToken(), token);
    varve.ok("log");
  }

  @Test
  void keysAreKeptWhenTheClusterFileIsMissing() throws Exception {
    Shell bare = copy(home.resolve("early"), "bare");
    ClusterDir folder = new ClusterDir(home.resolve("early/bare/db"));
    Files.delete(folder.clusterFile());
    String backup = Path.of("../node/src/test/fixtures/01/backup").toAbsolutePath().toString();
    try {
      for (Result refused :
          List.of(
              bare.run("init", ONE_OF_EACH),
              bare.run("up", "--port=0"),
              bare.run("demo", "--port=0"),
              bare.run("restore", "--port=0", "--from", backup))) {
        assertThat(refused.err()).contains("authority.pem but no cluster.json");
      }
    } finally {
      bare.run("down");
    }
    assertThat(folder.credentials("authority"))
        .hasSameTextualContentAs(dir.credentials("authority"));
    assertThat(folder.setting(ClusterDir.RESTORING)).isNull();
  }

  @Test
  void aCopyCreatesNoDatabaseUnderTheSameIdentity() throws Exception {
    Path place = Files.createDirectory(home.resolve("new"));
    Shell original = new Shell(place);
    original.ok("init", ONE_OF_EACH);
    Shell copy = copy(place, "safe");
    // Release 0.4.0 left no mark of the original.
    Shell unmarked = copy(place, "unmarked");
    new ClusterDir(place.resolve("unmarked/db")).set("madeAs", null);
    Files.delete(place.resolve("unmarked/db/original"));
    try {
      original.ok("start", "storage-1");
      assertThat(copy.run("create").err()).contains("is a copy");
      assertThat(unmarked.run("create").err()).contains("by an earlier release");
      original.ok("create");
      unmarked.ok("create");
      for (String file : List.of("settings.properties", "original")) {
        Files.write(
            place.resolve("db").resolve(file),
            Files.readAllBytes(place.resolve("safe/db").resolve(file)));
      }
      assertThat(new Copies(new ClusterDir(place.resolve("db"))).isOriginal()).isFalse();
    } finally {
      original.run("down");
    }
  }

  @Test
  void aCommandFailsIfItsResultCannotBeWritten() throws Exception {
    for (ProcessBuilder command :
        List.of(
            varve.builder("checkpoint"),
            varve.builder("log", "--help"),
            varve.builder("token add", "unseen", "--role", "read"))) {
      assertThat(command.redirectOutput(new File("/dev/full")).start().waitFor()).isOne();
    }
    assertThat(varve.ok("token list").out()).doesNotContain("unseen");
  }

  @Test
  void transactSavesNothingTwiceWhenItsFileShrinksOrGrows() throws Exception {
    Result refused = transact("[{:db/doc \"a\"}] [{:no/such 1}]");
    String key = refused.err().lines().findFirst().orElseThrow().replaceAll(".*--key ", "");
    assertThat(key).as("it is shown before anything is sent").doesNotContain(" ");
    assertThat(transact("[{:db/doc \"a\"}]", "--key", key).out()).isEqualTo(refused.out());

    String several = transact("[{:db/doc \"b\"}] [{:no/such 1}]", "--key", "own").out();
    assertThat(transact("[{:db/doc \"b\"}]", "--key", "own").out()).isEqualTo(several);
    String lone = transact("[{:db/doc \"c\"}]", "--key", "lone").out();
    assertThat(transact("[{:db/doc \"c\"}] []", "--key", "lone").out()).startsWith(lone);
    assertThat(List.of(refused.out(), several, lone)).allMatch(out -> out.contains("\"t\""));
  }

  private static Result transact(String text, String... more) throws Exception {
    Files.writeString(home.resolve("t.edn"), text);
    return varve.run("transact t.edn", more);
  }

  /** Copies an operator's files, without the nodes' own folders. */
  private static Shell copy(Path from, String name) throws IOException {
    Path to = Files.createDirectories(from.resolve(name).resolve("db"));
    try (Stream<Path> files = Files.list(from.resolve("db"));
        Stream<Path> keys = Files.list(from.resolve("db/credentials"))) {
      for (Path file : Stream.concat(files, keys).toList()) {
        Files.copy(file, to.resolve(from.resolve("db").relativize(file)));
      }
    }
    return new Shell(from.resolve(name));
  }
}
