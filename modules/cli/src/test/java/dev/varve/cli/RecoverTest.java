package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Bookmark;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Subscription;
import dev.varve.audit.backup.Backup;
import dev.varve.audit.source.DatabaseSource;
import dev.varve.audit.store.ObjectStore;
import dev.varve.cli.backup.RateOption;
import dev.varve.cli.backup.Sources;
import dev.varve.cli.client.Client;
import dev.varve.cli.cluster.Members;
import dev.varve.cli.cluster.Recover;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.model.ErrorCode;
import dev.varve.model.Index;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.node.Embedded;
import dev.varve.peer.Varve;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class RecoverTest {
  @Test
  void anUnfinishedOneIsResumedIfTheQuorumReturnsDuringTheCommand() {
    for (boolean unfinished : List.of(true, false)) {
      AtomicBoolean quorum = new AtomicBoolean();
      BooleanSupplier isUnfinished =
          () -> {
            assertThat(quorum).isTrue();
            return unfinished;
          };
      BooleanSupplier giveUp =
          () -> {
            quorum.set(true);
            return false;
          };
      assertThat(Recover.beginOrResume(false, isUnfinished, giveUp)).isEqualTo(unfinished);
    }
  }

  @Test
  void aStalePeerIsAmongThoseThatHoldTransactions() {
    Address address = new Address("127.0.0.1", 1);
    Cluster.Node peer = new Cluster.Node("peer-1", Role.PEER, address, address, false, false);
    String complaint =
        "peer-1 may be serving old data: it was last known to be current 12 s ago, at t = 7. No log node answered";
    assertThat(
            Recover.seen(
                List.of(new Client.Health(peer, ErrorCode.UNAVAILABLE, Map.of(), complaint))))
        .isEqualTo(Map.of("peer-1", 7L));
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void nodesThatHeldWhatIsGivenUpStartAfresh(@TempDir Path home) throws Exception {
    Shell varve = new Shell(home);
    ClusterDir dir = new ClusterDir(home.resolve("db"));
    String query = "[:find [?doc ...] :where [_ :db/doc ?doc] [(= ?doc \"lost\")]]";
    varve.ok("up", "--port", "0", "--transactors", "1", "--peers", "1");
    Process pipe = varve.builder("import", "--key", "k", "-").redirectInput(Redirect.PIPE).start();
    try (Connection app = Varve.connect(dir.root());
        Sources sources = new Sources()) {
      DatabaseSource begun = sources.oneHistory(dir, new RateOption());
      // More than a pipe holds, so the import has begun once it is written.
      pipe.outputWriter().append(" ".repeat(200_000)).flush();
      app.transact("[{:db/doc \"kept\"}]");
      varve.ok("can-lose", "storage-2", "--wait");
      varve.ok("down", "storage-3");
      Bookmark lost = app.bookmark(app.transact("[{:db/doc \"lost\"}]").t());
      assertThat(varve.ok("query", query, "--sync").at("result")).isEqualTo(List.of("lost"));
      Database held = app.db();
      Subscription subscription = app.subscribe(lost, _ -> {});
      varve.ok("down", "storage-1", "storage-2");
      Files.move(dir.data("storage-2").resolve("log"), home.resolve("unmounted"));
      varve.ok("start", "storage-2");
      varve.ok("start", "storage-3");
      signal(dir, "-STOP");
      UUID recovered;
      try {
        Shell.Result done = varve.ok("recover", "--without", "storage-1");
        assertThat(done.out()).contains("from t = 1 as");
        recovered = UUID.fromString(done.err().replaceFirst("(?s).*VARVE_DB=(\\S+).*", "$1"));
      } finally {
        signal(dir, "-CONT");
      }

      while (!String.valueOf(app.status().staleBecause()).contains("connect again")) {
        Thread.sleep(100);
      }
      assertThat(app.bookmark(lost.t())).isEqualTo(lost);
      assertThatThrownBy(app::db).hasMessageContaining("connect again");
      assertThatThrownBy(() -> writeOnceItCan(app)).hasMessageContaining("connect again");

      assertThatThrownBy(subscription.ended()::join)
          .hasMessageContaining("connect again")
          .cause()
          .hasFieldOrPropertyWithValue("code", ErrorCode.LOST_HISTORY);
      assertThatThrownBy(() -> held.datoms(Index.EAVT).forEach(_ -> {}))
          .hasMessageContaining("connect again");

      Bookmark next;
      assertThatThrownBy(() -> Varve.connect(dir.root(), lost.database()))
          .hasMessageContaining("name database " + recovered);
      try (Connection again = Varve.connect(dir.root(), recovered)) {
        next = again.bookmark(writeOnceItCan(again));
        assertThat(next.t()).isEqualTo(lost.t());
        assertThat(next.database()).isNotEqualTo(lost.database());
        assertThat(again.db().query(query)).isEqualTo(List.of());
        assertThatThrownBy(() -> again.db().asOf(lost)).hasMessageContaining("up to transaction 1");
      }
      awaitPeer(varve, next);
      pipe.outputWriter().append("[{:db/doc \"after a gap\"}]\n").close();
      assertThat(pipe.waitFor()).isOne();
      assertThat(varve.run("query", query, "--as-of", "2").err()).contains("lost-history");
      assertThat(varve.run("query", query).err()).contains("lost-history");
      assertThat(varve.ok("status", "--json").at("db")).isEqualTo(recovered.toString());
      varve.name(recovered);
      assertThat(varve.ok("query", query, "--sync").at("result")).isEqualTo(List.of());
      Files.writeString(
          home.resolve("old.json"), "{\"entity\": 1, \"db\": \"%s\"}".formatted(lost.database()));
      assertThat(varve.run("history", "old.json").err()).contains("lost-history");
      ObjectStore spanning = sources.target(home.resolve("spanning"));
      assertThatThrownBy(() -> Backup.run(begun, spanning, _ -> {}))
          .isInstanceOf(VarveException.class)
          // The first refusal closes its host, and either may be what it hears of.
          .hasMessageFindingMatch("has missed a recovery|has been recovered");
      assertThat(home.resolve("spanning/manifests")).doesNotExist();
      Files.writeString(home.resolve("kept"), varve.ok("checkpoint").out());
      varve.ok("backup", "--to", "b");
      assertThat(Main.run("verify", "--backup", home + "/b", "--checkpoint", home + "/kept"))
          .isZero();
    } finally {
      pipe.destroy();
      varve.run("down");
    }
    try (Connection restored = restore(home)) {
      assertThat(restored.info().forks()).hasSize(2);
      assertThat(restored.db().t()).isEqualTo(2);
    }
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void theStatusSaysThatOneIsUnfinished(@TempDir Path home) throws Exception {
    Shell varve = new Shell(home);
    Files.writeString(home.resolve("t.edn"), "[{:db/doc \"kept\"}]");
    try {
      varve.ok("up", "--port", "0", "--transactors", "1", "--peers", "1");
      varve.ok("transact", "t.edn");
      varve.ok("can-lose", "storage-2", "--wait");
      varve.ok("down");
      Files.move(home.resolve("db/storage-2/log"), home.resolve("unmounted"));
      varve.ok("start", "storage-2");
      varve.ok("start", "storage-3");
      // This is as far as a command gets that is killed half way.
      ClusterDir dir = new ClusterDir(home.resolve("db"));
      try (Members.Admin admin = Members.Admin.of(dir, dir.recoverer())) {
        assertThat(admin.host().await(admin.quorum().recoverWithout("storage-1"))).isTrue();
        while (!admin.log().hasQuorum()) {
          Thread.sleep(100);
        }
      }
      assertThat(varve.ok("status").out()).contains("A recovery is not finished");
      assertThat(varve.ok("status", "--json").at("recoveryUnfinished")).isEqualTo(true);
      varve.ok("recover", "--without", "storage-1");
      assertThat(varve.ok("status").out()).doesNotContain("recovery");
      assertThat(varve.ok("status", "--json").at("recoveryUnfinished")).isEqualTo(false);
    } finally {
      varve.run("down");
    }
  }

  private static void awaitPeer(Shell varve, Bookmark next) throws Exception {
    String db = next.database().toString();
    while (varve.run("query", "[:find ?e :where [?e :db/doc]]", "--db", db).status() != 0) {
      Thread.sleep(100);
    }
  }

  private static Connection restore(Path home) throws Exception {
    Path restored = home.resolve("restored");
    return Embedded.open(restored, Embedded.restore(home.resolve("b"), restored).id());
  }

  private static long writeOnceItCan(Connection app) {
    TxRequest request = TxRequest.of(List.of(Map.of("db/doc", "new"))).withKey("new");
    return app.transactAsync(request, null, Duration.ofMinutes(2)).join().t();
  }

  private static void signal(ClusterDir dir, String signal) throws Exception {
    for (String node : List.of("transactor-1", "indexer-1", "indexer-2", "relay-1", "peer-1")) {
      String line = "kill " + signal + " " + dir.pidFile(node).pid();
      assertThat(new ProcessBuilder("sh", "-c", line).start().waitFor()).isZero();
    }
  }

  @Test
  @Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
  void itFailsWhileWritesStillWait(@TempDir Path home) throws Exception {
    Shell varve = new Shell(home);
    try {
      varve.ok("up --port 0 --storage 5 --transactors 1 --peers 1");
      varve.ok("down");
      for (String node : List.of("storage-3", "storage-4", "storage-5")) {
        varve.ok("start", node);
      }
      Shell.Result first = varve.run("recover", "--without", "storage-1");
      assertThat(first.err()).contains("still wait for storage-2");
      assertThat(first.status()).isNotZero();
      assertThat(varve.ok("recover", "--without", "storage-2").out()).contains("goes on from");
    } finally {
      varve.run("down");
    }
  }
}
