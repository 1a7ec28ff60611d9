package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Bookmark;
import dev.varve.api.Connection;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.Ports;
import dev.varve.model.TxResult;
import dev.varve.peer.PeerConfig;
import dev.varve.peer.Varve;
import dev.varve.runtime.Address;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Follows docs/operating/disaster-recovery.md on real processes, with a real object store. */
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class DisasterDrillTest {
  private static final String BACKUP = "s3://" + S3Server.BUCKET + "/varve/first";
  private static final String KEY = "--encryption-key=backup.key";
  private static final String NOTES = "[:find ?e ?doc :where [?e :db/doc ?doc]]";

  @Test
  void everyNodeIsDestroyedUnderLoadAndAllThatWasShippedComesBack(@TempDir Path home)
      throws Exception {
    Shell varve = new Shell(home);
    ClusterDir dir = new ClusterDir(home.resolve("db"));
    ClusterDir old = new ClusterDir(home.resolve("old"));
    Files.writeString(home.resolve("backup.key"), "5a".repeat(32) + "\r\n");
    try (S3Server s3 = new S3Server(home.resolve("s3"))) {
      varve.export(s3.variables);
      varve.ok("up", "--port=0", "--storage=1", "--peers=1");
      String kept = varve.ok("token add", "kept", "--role=read").out().strip();
      String leaked = varve.ok("token add", "leaked", "--role=read").out().strip();
      copyOperatorsFiles(dir.root(), old.root());
      varve.ok("token revoke", "leaked");
      refusesWhatIsWrong(varve, s3);

      List<TxResult> saved = new ArrayList<>();
      Address metrics = new Ports(0, List.of()).take();
      Process follower =
          varve
              .builder("backup", "--follow", "--to", BACKUP, KEY, "--http=" + metrics)
              .redirectError(home.resolve("follower.log").toFile())
              .start();
      Bookmark earlier;
      Object answer;
      long shippedT;
      try (Connection app = Varve.connect(dir.root())) {
        do {
          write(app, saved, Duration.ofSeconds(1));
          assertThat(follower.isAlive()).isTrue();
        } while (!Files.readString(home.resolve("follower.log")).contains("holds database"));
        earlier = app.bookmark(saved.getLast().t());
        answer = app.db(Basis.NEWEST.asOf(earlier)).query(NOTES);
        varve.ok("handover");
        varve.ok("verify", "--backup", BACKUP, KEY);
        do {
          write(app, saved, Duration.ofSeconds(1));
          String text = get(metrics, "/metrics", kept).body();
          shippedT =
              (long) Double.parseDouble(text.replaceFirst("(?s).*\nvarve_backup_t (\\S+).*", "$1"));
        } while (shippedT <= earlier.t());
        follower.destroyForcibly();
        kill(dir);
      } finally {
        follower.destroyForcibly().waitFor();
      }
      Files.move(dir.root(), home.resolve("destroyed"));

      Shell.Result restored =
          varve.ok(
              "restore",
              "--from",
              BACKUP,
              KEY,
              "--credentials-from=old",
              "--port=0",
              "--storage=1");
      UUID identity = dir.cluster().database();
      assertThat(restored.out()).contains("as the new database " + identity);
      varve.name(identity);
      varve.ok("up");
      PeerConfig config = PeerConfig.defaults().withDatabase(identity);
      try (Connection app = Varve.connect(dir.clusterFile(), old.credentials("peer"), config)) {
        long lastT = app.info().forks().getLast().t();
        assertThat(lastT).isBetween(shippedT, saved.getLast().t());
        assertThat(app.db(Basis.NEWEST.asOf(earlier)).query(NOTES)).isEqualTo(answer);
        assertThat(app.transact("[]").t()).isEqualTo(lastT + 1);
      }
      Address peer = dir.nodes(Role.PEER).getFirst().http();
      assertThat(get(peer, "/v1/token", kept).statusCode()).isEqualTo(200);
      assertThat(get(peer, "/v1/token", leaked).statusCode()).isEqualTo(401);
      assertThat(Revocations.beside(dir.clusterFile()).serials())
          .contains(Credentials.load(old.credentials("storage-1")).certificate().getSerialNumber());
      varve.ok("verify");
      assertThat(varve.run("backup", "--to", BACKUP, KEY).err())
          .contains("holds a backup of database");
    } finally {
      if (dir.exists()) {
        kill(dir);
      }
    }
  }

  private static void refusesWhatIsWrong(Shell varve, S3Server s3) throws Exception {
    assertThat(varve.run("backup", "--to", "s3://" + S3Server.BUCKET).err())
        .contains("neither empty nor a backup");
    assertThat(varve.run("verify", "--backup", BACKUP).err()).contains("not a finished backup");
    varve.export(Map.of("AWS_SECRET_ACCESS_KEY", "wrong"));
    assertThat(varve.run("backup", "--to", BACKUP).err()).contains(BACKUP, "403");
    varve.export(s3.variables);
  }

  private static void write(Connection app, List<TxResult> saved, Duration time) {
    for (Instant end = Instant.now().plus(time); Instant.now().isBefore(end); ) {
      saved.add(app.transact("[{:db/doc \"note " + saved.size() + "\"}]"));
    }
  }

  static void copyOperatorsFiles(Path from, Path to) throws IOException {
    for (String folder : List.of("", "credentials")) {
      Files.createDirectories(to.resolve(folder));
      try (Stream<Path> files = Files.list(from.resolve(folder))) {
        for (Path file : files.filter(Files::isRegularFile).toList()) {
          Files.copy(file, to.resolve(from.relativize(file)));
        }
      }
    }
  }

  private static void kill(ClusterDir dir) {
    dir.nodes().stream()
        .flatMap(node -> Stream.ofNullable(dir.pidFile(node.name()).pid()))
        .flatMap(pid -> ProcessHandle.of(pid).stream())
        .filter(ProcessHandle::destroyForcibly)
        .toList()
        .forEach(process -> process.onExit().join());
  }

  static HttpResponse<String> get(Address address, String path, String token) throws Exception {
    try (HttpClient client = HttpClient.newHttpClient()) {
      return client.send(
          HttpRequest.newBuilder(URI.create("http://" + address + path))
              .header("Authorization", "Bearer " + token)
              .build(),
          HttpResponse.BodyHandlers.ofString());
    }
  }
}
