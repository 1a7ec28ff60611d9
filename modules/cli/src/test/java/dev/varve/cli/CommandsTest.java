package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Connection;
import dev.varve.cli.Shell.Result;
import dev.varve.cli.client.Client;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.Ports;
import dev.varve.cli.directory.RevocationList;
import dev.varve.model.TxRequest;
import dev.varve.model.text.Edn;
import dev.varve.peer.PeerConfig;
import dev.varve.peer.Varve;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.Host;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.server.Server;
import dev.varve.server.format.Format;
import dev.varve.storage.Refs;
import dev.varve.storage.access.AccessList;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.stream.Stream;
import javax.net.ssl.HttpsURLConnection;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.MethodOrderer;
import org.junit.jupiter.api.Order;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestMethodOrder;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** One cluster of real processes, through a day in its life. */
@TestMethodOrder(MethodOrderer.OrderAnnotation.class)
@Timeout(value = 10, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class CommandsTest {
  private static final String CLAIM = "claim/number=C-1001";
  private static final UUID FOREIGN = UUID.fromString("00000000-0000-4000-8000-000000000000");

  private static Path home;
  private static Shell varve;
  private static ClusterDir dir;

  @BeforeAll
  static void start(@TempDir Path temporary) throws Exception {
    home = Files.createDirectory(temporary.resolve("with space"));
    varve = new Shell(home);
    dir = new ClusterDir(home.resolve("db"));
    assertThat(varve.ok("demo", "--port", "0").out())
        .containsSubsequence("status/open", "status/closed");
  }

  @AfterAll
  static void stop() throws Exception {
    varve.ok("down");
    assertThat(dir.nodes()).allMatch(node -> dir.pidFile(node.name()).pid() == null);
  }

  @Test
  @Order(1)
  void theDemoRunsTwiceAndStartsNothingNew() throws Exception {
    Result before = varve.ok("status", "--json");
    varve.ok("demo");
    Result after = varve.ok("status", "--json");
    assertThat(after.at("t")).isEqualTo(5L);
    assertThat(after.at("nodes")).isEqualTo(before.at("nodes"));
    assertThat(nodes(after)).hasSize(10).allMatch(node -> node.get("up").equals(true));
    assertThat(nodes(after)).filteredOn(node -> node.get("active").equals(true)).hasSize(1);
    assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(dir.adminToken())))
        .isEqualTo("rw-------");
    for (Map<?, ?> node : nodes(after)) {
      Path folder = dir.data((String) node.get("name"));
      assertThat(PosixFilePermissions.toString(Files.getPosixFilePermissions(folder)))
          .isEqualTo("rwx------");
    }
  }

  @Test
  @Order(2)
  void writesAndReads() throws Exception {
    Files.writeString(
        home.resolve("two.edn"),
        "[{:claim/number \"C-1001\" :claim/reserve 1.10M}] [[:db/add [:claim/number \"C-9\"] :claim/reserve 1M]]");
    for (int i = 0; i < 2; i++) {
      Result half = varve.run("transact", "two.edn", "--key", "k");
      assertThat(half.status()).isEqualTo(1);
      assertThat(half.at("t")).isEqualTo(6L);
      assertThat(half.err()).contains("conflict: two.edn, transaction 2", "before it is saved");
    }
    Files.writeString(
        home.resolve("pull.json"),
        "{\"entity\": [\"claim/number\", \"C-1001\"], \"pattern\": [\"*\"], \"asOf\": 2}");
    assertThat(varve.ok("pull", "pull.json").at("result", "claim/reserve")).isEqualTo("4000.00");
    String reserve = "[:find ?n ?r :in $ ?n :where [?c :claim/number ?n] [?c :claim/reserve ?r]]";
    assertThat(varve.ok("query", reserve, "C-1001", "--csv", "--as-of", "6").out())
        .isEqualTo("\uFEFF\"n\",\"r\"\r\n\"C-1001\",1.10\r\n");
    assertThat(varve.ok("history", CLAIM, "--from", "6").at("result", 1, "author"))
        .isEqualTo("peer-1/admin");
    assertThat(varve.ok("diff", CLAIM, "--from", "5").at("result", 1, "v")).isEqualTo("1.10");
    assertThat(varve.ok("log", "--limit", "1", "--to", "3").err()).contains("--from 2 --to 3, or");
    assertThat(varve.ok("log", "--limit", "4", "--all").at("result", 1, "t")).isEqualTo(6L);
  }

  @Test
  @Order(2)
  void aStreamedQueryPrintsEveryRowOrSaysThatItMayNot() throws Exception {
    String numbers = "[:find ?n :where [(range 5) [?i ...]] [(str \"PAY\" ?i) ?n]]";
    String cursor = (String) varve.ok("query", numbers, "--limit", "2").at("next");
    for (String form : List.of("--csv", "--stream")) {
      assertThat(varve.ok("query", numbers, form, "--limit", "2", "--all").out())
          .contains("PAY0", "PAY1", "PAY2", "PAY3", "PAY4");
      assertThat(varve.run("query", numbers, form, "--all", "--cursor", cursor).err())
          .contains("takes no cursor");
      Result part = varve.ok("query", numbers, form, "--limit", "2");
      assertThat(part.out()).contains("PAY1").doesNotContain("PAY2");
      assertThat(part.err()).contains("at most 2 rows", "--all");
    }
  }

  @Test
  @Order(2)
  void aRefusedTokenOrFileSaysWhatToDo() throws Exception {
    String token = Files.readString(dir.adminToken());
    Files.writeString(dir.adminToken(), "varve_revoked");
    Result refused = varve.run("log");
    Files.writeString(dir.adminToken(), token);
    assertThat(refused.err()).contains("unauthorized", "the token in " + dir.adminToken());
    Files.writeString(home.resolve("claims.csv"), "number,reserve\nC-1,5\n");
    assertThat(varve.run("transact", "claims.csv").err()).contains("line 1", "A --mapping can");
    Files.copy(home.resolve("claims.csv"), home.resolve("claims.txt"));
    assertThat(varve.run("transact", "claims.txt").err()).contains("--csv");
  }

  @Test
  @Order(3)
  void transactSavesNothingIfALaterFileDoesNotParse() throws Exception {
    String saved = "[:find ?e :where [?e :db/doc \"parsed first\"]]";
    Files.writeString(home.resolve("sound.edn"), "[{:db/doc \"parsed first\"}]");
    for (String torn : List.of("torn.edn", "torn.json")) {
      Files.writeString(home.resolve(torn), "[]\n[{");
      Result refused = varve.run("transact", "sound.edn", torn);
      assertThat(refused.status()).isOne();
      assertThat(refused.err()).contains(torn);
    }
    assertThat(varve.ok("query", saved, "--sync").at("result")).isEqualTo(List.of());
    varve.ok("transact", "sound.edn");
    assertThat((List<?>) varve.ok("query", saved, "--sync").at("result")).hasSize(1);
  }

  @Test
  @Order(3)
  void loadsTheSeattleSample() throws Exception {
    Path sample = Path.of("../../../shared/data/seattle").toAbsolutePath();
    Assumptions.assumeTrue(
        Files.isDirectory(sample), "the Seattle sample is not beside the checkout");
    String[] files =
        Stream.of("schema", "data0", "data1")
            .map(name -> sample.resolve("seattle-" + name + ".edn").toString())
            .toArray(String[]::new);
    long t = (Long) varve.ok("transact", files).at("t");
    String place = "neighborhood/name=Beacon Hill";
    String pattern = "[{:community/_neighborhood [:community/name]}]";
    assertThat(varve.ok("pull", place, pattern).out()).contains("nbeaconhillneighbors");
    assertThat(varve.ok("pull", place, pattern, "--as-of", String.valueOf(t - 1)).out())
        .contains("Beacon Hill Blog")
        .doesNotContain("nbeaconhillneighbors");
    String named = "[:find ?n :where [(fulltext $ :community/name \"Wallingford\") [[?e ?n]]]]";
    String then = String.valueOf(t - 1);
    assertThat(varve.ok("query", named, "--as-of", then).at("result"))
        .isEqualTo(List.of(List.of("KOMO Communities - Wallingford")));
    String ofType =
        """
        [:find ?name ?cat :in $ ?type ?search
         :where [?c :community/name ?name] [?c :community/type ?type]
                [(fulltext $ :community/category ?search) [[?c ?cat]]]]
        """;
    assertThat(
            varve
                .ok("query", ofType, ":community.type/website", "food", "--as-of", then)
                .at("result"))
        .isEqualTo(
            List.of(
                List.of("Community Harvest of Southwest Seattle", "sustainable food"),
                List.of("InBallard", "food")));
  }

  @Test
  @Order(4)
  void quotesThatCouldMarkAPhraseOrAJsonStringAreRefused() throws Exception {
    String memos =
        """
        [{:db/ident :memo/words :db/valueType :db.type/string
          :db/cardinality :db.cardinality/one :db/fulltext true}]
        [{:memo/words "sustainable food"}]
        """;
    varve.ok("transact", Files.writeString(home.resolve("memos.edn"), memos).toString());
    String search =
        "[:find [?v ...] :in $ ?words :where [(fulltext $ :memo/words ?words) [[_ ?v]]]]";
    assertThat(varve.run("query", search, "\"food sustainable\"").err())
        .contains("may mark a phrase", "'\"\\\"food sustainable\\\"\"'");
    String rules = "[[(found ?words ?v) [(fulltext $ :memo/words ?words) [[_ ?v]]]]]";
    String byRule = "[:find ?v :in $ % ?words :where (found ?words ?v)]";
    assertThat(varve.run("query", byRule, rules, "\"food sustainable\"").status()).isEqualTo(1);

    assertThat(varve.ok("query", search, "\"\\\"food sustainable\\\"\"").at("result"))
        .isEqualTo(List.of());
    List<String> found = List.of("sustainable food");
    assertThat(varve.ok("query", search, "food sustainable").at("result")).isEqualTo(found);
    assertThat(varve.ok("query", search, "\"food-sustainable\"").at("result")).isEqualTo(List.of());
    String equal = "[:find [?v ...] :in $ ?v :where [?a :db/fulltext true] [_ ?a ?v]]";
    assertThat(varve.ok("query", equal, "\"sustainable food\"").at("result")).isEqualTo(found);
  }

  @Test
  @Order(4)
  void anUnlistedPeerServesHttpsOffLoopbackAndStopsGracefully() throws Exception {
    varve.ok("credentials", "edge", "--host", "127.0.0.1");
    String token = varve.ok("token add", "auditor", "--role", "read").out().strip();
    ClusterDir apart = new ClusterDir(Files.createDirectory(home.resolve("apart")));
    Files.copy(dir.clusterFile(), apart.clusterFile());
    Files.copy(dir.tokens().path(), apart.tokens().path());
    int port = new Ports(0, List.of()).take().port();
    Process peer = startHttps("edge", apart, port);
    try {
      assertThat(https(port, "/v1/log?to=1", token)).isEqualTo(200);
      assertThat(https(port, "/metrics", "none")).isEqualTo(401);
      String later = varve.ok("token add", "later", "--role", "read").out().strip();
      varve.ok("token revoke", "auditor");
      while (https(port, "/v1/log?to=1", token) != 401) {
        Thread.sleep(50);
      }
      assertThat(https(port, "/v1/log?to=1", later)).isEqualTo(200);
    } finally {
      peer.toHandle().destroy();
    }
    assertThat(peer.waitFor()).isZero();

    // Its own file still lists the token, and so does an old copy of the operator's folder.
    Files.copy(apart.tokens().path(), dir.tokens().path(), StandardCopyOption.REPLACE_EXISTING);
    Files.delete(dir.revokedTokens().path());
    assertThat(varve.ok("token list").out()).contains("later").doesNotContain("auditor");
    assertThat(Files.readString(dir.tokens().path())).doesNotContain(token);
    peer = startHttps("edge", apart, port);
    try {
      assertThat(https(port, "/v1/log?to=1", token)).isEqualTo(401);
    } finally {
      peer.toHandle().destroy();
    }
    assertThat(peer.waitFor()).isZero();
  }

  @Test
  @Order(4)
  void httpsClientsRefuseARevokedCertificate() throws Exception {
    varve.ok("credentials", "leaky", "--host", "127.0.0.1");
    int port = new Ports(0, List.of()).take().port();
    Path list = home.resolve("fetched.crl");
    Process peer = startHttps("leaky", dir, port);
    try {
      fetchRevocationList(list);
      assertThat(python(list, port)).isEmpty();
      assertThat(https(port, "/health", "none")).isEqualTo(200);

      varve.ok("credentials", "leaky", "--revoke");

      fetchRevocationList(list);
      assertThat(list).hasSameTextualContentAs(new RevocationList(dir).file());
      assertThat(python(list, port)).contains("certificate revoked");
      assertThatThrownBy(() -> https(port, "/health", "none")).hasMessageContaining("revoked");
    } finally {
      peer.destroyForcibly().waitFor();
    }
  }

  private static void fetchRevocationList(Path to) throws IOException {
    String url = Server.url(dir.cluster().node("peer-1").http()) + "/authority.crl";
    try (InputStream in = URI.create(url).toURL().openStream()) {
      Files.copy(in, to, StandardCopyOption.REPLACE_EXISTING);
    }
  }

  /** Connects as the manual says, and returns what Python complains of. */
  private static String python(Path list, int port) throws IOException {
    String script =
        """
        import socket, ssl, sys
        context = ssl.create_default_context(cafile=sys.argv[1])
        context.load_verify_locations(sys.argv[2])
        context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF | ssl.VERIFY_X509_STRICT
        context.wrap_socket(socket.create_connection(("127.0.0.1", int(sys.argv[3]))), server_hostname="127.0.0.1")
        """;
    Process python =
        new ProcessBuilder(
                "python3", "-c", script, "" + dir.authorityCertificate(), "" + list, "" + port)
            .redirectErrorStream(true)
            .start();
    return new String(python.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
  }

  @Test
  @Order(4)
  void anOldExportIsNotPassedAsWhole() throws Exception {
    Path fixture = Path.of("../node/src/test/fixtures/02").toAbsolutePath();
    String key = fixture.resolve("database/checkpoint.pub").toString();
    var checked = varve.run("check", fixture.resolve("export.json").toString(), "--key", key);
    assertThat(checked.status()).isEqualTo(3);
    assertThat(checked.out()).contains("\"partial\"", "C-1").doesNotContain("\"result\"");
    assertThat(checked.err()).contains("NOT PROVED WHOLE").doesNotContain("Sound");
  }

  @Test
  @Order(4)
  void aStandbyWhoseCredentialsAreRevokedDoesNotCount() throws Exception {
    assertThat(varve.ok("can-lose", "indexer-1").out()).startsWith("Yes");
    assertThat(varve.ok("can-lose", "transactor-1").out()).startsWith("Yes");
    varve.run("credentials", "transactor-2", "--replace");
    try {
      assertThat(varve.run("can-lose", "transactor-1").out()).startsWith("No");
    } finally {
      varve.ok("down", "transactor-2");
      varve.ok("start", "transactor-2");
    }
    varve.ok("up");
  }

  @Test
  @Order(4)
  void replacedCredentialsAreRefusedAndTheNewOnesWork() throws Exception {
    Path elsewhere = Files.createDirectory(home.resolve("elsewhere"));
    Path clusterFile = Files.copy(dir.clusterFile(), elsewhere.resolve("cluster.json"));
    Path leaked = Files.copy(dir.credentials("peer-2"), elsewhere.resolve("leaked.pem"));
    varve.ok("credentials", "peer-2", "--replace");
    Files.delete(dir.clusterFile().resolveSibling(Revocations.FILE));
    for (Cluster.Node node : dir.nodes(Role.STORAGE)) {
      varve.ok("down", node.name());
      varve.ok("start", node.name());
    }
    PeerConfig brief = PeerConfig.defaults().withConnectTimeout(Duration.ofSeconds(5));
    varve.ok("down", "peer-2");
    varve.ok("start", "peer-2");
    assertThatThrownBy(() -> Varve.connect(clusterFile, leaked, brief))
        .hasMessageContaining("could not open");
    assertThat(
            Credentials.load(dir.credentials("peer-2")).certificate().getSubjectAlternativeNames())
        .containsExactly(List.of(7, "127.0.0.1"));
    assertThat(varve.run("credentials", "authority", "--revoke").err())
        .contains("cannot be revoked");
  }

  @Test
  @Order(4)
  void changingAnAttributeNeedsAnAdminsTokenOrCertificate() throws Exception {
    String change = "[[:db/add :note/body :db/index %s]]";
    TxRequest index = TxRequest.of((List<?>) Edn.parse(change.formatted(true)));
    String writer = varve.ok("token add", "app", "--role", "write").out().strip();
    String admin = Files.readString(dir.adminToken()).strip();
    Duration patient = Duration.ofMinutes(1);
    try (Connection app = Varve.connect(dir.root())) {
      assertThatThrownBy(() -> app.transactAsync(index, "admin", patient).join())
          .hasMessageContaining("needs the admin role");
      assertThatThrownBy(() -> app.transactAsAdmin(index, null, writer, patient).join())
          .hasMessageContaining("no such admin token");
      app.transactAsAdmin(index, null, admin, patient).join();
    }
    Files.writeString(home.resolve("unindex.edn"), change.formatted(false));
    Files.writeString(dir.adminToken(), writer);
    Result refused = varve.run("transact", "unindex.edn");
    Files.writeString(dir.adminToken(), admin);
    assertThat(refused.err()).contains("forbidden", "db/index of :note/body");
    varve.ok("transact", "unindex.edn");
    try (Connection operator = Varve.connect(dir.clusterFile(), dir.credentials("admin"))) {
      assertThat(operator.transactAsync(index, null, patient).join().t()).isPositive();
    }
  }

  @Test
  @Order(4)
  void runningTransactAgainSendsARefusedRequestAnew() throws Exception {
    Files.writeString(
        home.resolve("early.json"), "[[\"db/add\", \":made/later\", \"db/doc\", \"a\"]]");
    Files.writeString(home.resolve("later.edn"), "[{:db/ident :made/later}]");
    for (int attempt = 0; attempt <= 1; attempt++) {
      assertThat(varve.run("transact", "early.json", "--key", "early").err()).contains("invalid");
    }
    varve.ok("transact", "later.edn");
    Map<String, Object> heldUp =
        Map.of(
            "key",
            "early",
            "attempt",
            1,
            "data",
            List.of(List.of("db/add", ":made/later", "db/doc", "a")));
    assertThatThrownBy(
            () -> new Client(dir).call("/v1/transact", heldUp, Format.JSON, Duration.ofMinutes(1)))
        .hasMessageContaining("was refused before");
    varve.ok("transact", "early.json", "--key", "early");
  }

  @Test
  @Order(4)
  void anOptionThatALoneTransactionContradictsIsNotIgnored() throws Exception {
    for (String field : List.of("key", "user", "reason")) {
      Files.writeString(home.resolve("own.edn"), "{:data [] :" + field + " \"its-own\"}");
      Result refused = varve.run("transact", "own.edn", "--" + field, "another");
      assertThat(refused.status()).as(field).isEqualTo(1);
      assertThat(refused.err()).contains("invalid", "its-own", "--" + field);
    }
    varve.ok("transact", "own.edn", "--reason", "its-own");
  }

  @Test
  @Order(4)
  void aForbiddenTransactionCanBeMendedUnderItsKey() throws Exception {
    Files.writeString(home.resolve("mend.edn"), "[[:db/add :claim/reserve :db/index true]]");
    String admin = Files.readString(dir.adminToken());
    String writer = varve.ok("token add", "mender", "--role", "write").out().strip();
    Files.writeString(dir.adminToken(), writer);
    try {
      for (int run = 0; run < 2; run++) {
        assertThat(varve.run("transact", "mend.edn", "--key", "mend").err())
            .contains("forbidden", "db/index of :claim/reserve");
      }
      Files.writeString(home.resolve("mend.edn"), "[{:db/doc \"mended\"}]");
      varve.ok("transact", "mend.edn", "--key", "mend");
    } finally {
      Files.writeString(dir.adminToken(), admin);
    }
  }

  @Test
  @Order(4)
  void finishingAnImportIsRefusedForAnotherDatabase() throws Exception {
    Result refused = varve.run("import", "--finish", "--db", FOREIGN.toString());
    assertThat(refused.status()).isEqualTo(1);
    assertThat(refused.err()).contains(FOREIGN.toString());
  }

  @Test
  @Order(4)
  void aKeyedTransactionGoesToTheDatabaseThatItsFileNames() throws Exception {
    Object own = varve.ok("log", "--limit", "1").at("db");
    Files.writeString(
        home.resolve("own.json"),
        "{\"db\": \"%s\", \"data\": [{\"db/doc\": \"own\"}]}".formatted(own));
    assertThat(varve.run("transact", "own.json", "--key", "own", "--db", FOREIGN.toString()).err())
        .contains("it is for database " + own);
    Shell elsewhere = new Shell(home);
    elsewhere.name(FOREIGN);
    assertThat(elsewhere.ok("transact", "own.json", "--key", "own").at("db")).isEqualTo(own);
  }

  /** An earlier run's clock was ahead. One request of its own was refused, and the next held up. */
  @Test
  @Order(4)
  void aRefusalThatTransactReportsIsFinalWhateverTheClockSays() throws Exception {
    List<?> data = List.of(List.of("db/add", ":made/last", "db/doc", "a"));
    long ahead = System.currentTimeMillis() + 3_600_000;
    LongConsumer send =
        attempt ->
            new Client(dir)
                .call(
                    "/v1/transact",
                    Map.of("key", "ahead", "attempt", attempt, "data", data),
                    Format.JSON,
                    Duration.ofMinutes(1));
    assertThatThrownBy(() -> send.accept(ahead)).hasMessageContaining("made/last");
    Files.writeString(
        home.resolve("ahead.json"), "[[\"db/add\", \":made/last\", \"db/doc\", \"a\"]]");
    assertThat(varve.run("transact", "ahead.json", "--key", "ahead").err()).contains("made/last");
    Files.writeString(home.resolve("last.edn"), "[{:db/ident :made/last}]");
    varve.ok("transact", "last.edn");
    assertThatThrownBy(() -> send.accept(ahead + 1)).hasMessageContaining("was refused before");
  }

  @Test
  @Order(5)
  void goesOnWithAFrozenPeerAndANewWriter() throws Exception {
    signal("STOP", "peer-1");
    try {
      String writer = varve.ok("handover").out().split(" ", 2)[0];
      List<Map<?, ?>> nodes = nodes(varve.ok("status", "--json"));
      assertThat(
              nodes.stream()
                  .filter(node -> node.get("up").equals(false))
                  .map(node -> (String) node.get("name")))
          .containsExactly("peer-1");
      assertThat(
              nodes.stream()
                  .filter(node -> node.get("active").equals(true))
                  .map(node -> (String) node.get("name")))
          .containsExactly(writer);
      assertThat(varve.ok("pull", CLAIM, "--sync").at("result", "claim/reserve")).isEqualTo("1.10");
    } finally {
      signal("CONT", "peer-1");
    }
  }

  @Test
  @Order(5)
  void tokensOutlastTheirLeaseWithNoTransactor() throws Exception {
    Duration lease = Duration.ofSeconds(10);
    varve.ok("credentials", "leased", "--host", "127.0.0.1");
    String token = varve.ok("token add", "reader", "--role", "read").out().strip();
    int port = new Ports(0, dir.nodes()).take().port();
    Process peer = startHttps("leased", dir, port, "--token-lease=" + lease.toSeconds());
    try {
      for (Cluster.Node node : dir.nodes(Role.TRANSACTOR)) {
        varve.ok("down", node.name());
      }
      Thread.sleep(lease.plusSeconds(2));
      assertThat(https(port, "/v1/log?to=1", token)).isEqualTo(200);
      assertThat(https(port, "/v1/log?to=1", "none")).isEqualTo(401);
    } finally {
      peer.destroyForcibly().waitFor();
      varve.ok("up");
    }
  }

  @Test
  @Order(6)
  void replacesALostStorageNode() throws Exception {
    assertThat(varve.ok("can-lose", "storage-2", "--wait").out()).startsWith("Yes");
    signal("KILL", "storage-2");
    Shell.Result second = varve.run("can-lose", "storage-1");
    assertThat(second.status()).isOne();
    assertThat(second.out()).contains("storage-2 does not vote", "no answer from storage-2");
    assertThat(varve.run("member replace", "storage-2", "--name", "storage-1").err())
        .contains("storage-1 is a member already");
    String older = Files.readString(dir.clusterFile());
    Process first = varve.builder("member replace", "storage-2").start();
    while (first.isAlive() && dir.pidFile("storage-4").pid() == null) {
      Thread.sleep(10);
    }
    first.destroyForcibly().waitFor();
    Result replaced = varve.ok("member replace", "storage-2");
    assertThat(replaced.out()).contains("storage-4 has taken its place");
    assertThat(replaced.err()).contains("still be being made up");
    assertThat(varve.ok("member list").out()).contains("storage-4").doesNotContain("storage-2");
    assertThat(varve.run("start", "storage-2").err()).contains("retired");
    String current = Files.readString(dir.clusterFile());
    Files.writeString(dir.clusterFile(), older);
    Result stale = varve.run("member add", "--name", "newcomer");
    Result staleReplace = varve.run("member replace", "storage-1", "--name", "newcomer");
    Files.writeString(dir.clusterFile(), current);
    for (Result refused : List.of(stale, staleReplace)) {
      assertThat(refused.status()).isOne();
      assertThat(refused.err()).contains("does not list storage-4");
    }
    assertThat(varve.ok("member list").out()).contains("storage-1").doesNotContain("newcomer");
    try (Host admin = dir.admin()) {
      Refs refs = new QuorumClient(admin, dir.cluster(), LogConfig.defaults()).refs();
      assertThat(AccessList.of(admin.await(refs.read(AccessList.REF))).revokedCertificates())
          .contains(Revocations.entry(Credentials.load(dir.credentials("storage-2"))));
    }
  }

  @Test
  @Order(6)
  void replacesALostStorageNodeAtItsOwnAddress() throws Exception {
    String address = dir.node("storage-3").address().toString();
    String[] replacement = {"storage-3", "--name", "heir", "--address", address};
    assertThat(varve.run("member replace", replacement).err()).contains("storage-3 is running at");
    assertThat(varve.run("member add", "--address", address).err())
        .contains("is an address of storage-3");
    signal("KILL", "storage-3");
    assertThat(varve.ok("member replace", replacement).out()).contains("heir has taken its place");
    assertThat(varve.ok("member list").out()).contains("heir").doesNotContain("storage-3");
  }

  @Test
  @Order(6)
  void aNodeDoesNotStartWithAnothersCredentials() throws Exception {
    String pem = dir.credentials("indexer-1").toString();
    assertThat(varve.run("indexer", "--name", "indexer-2", "--credentials", pem).err())
        .contains("holds the credentials of indexer-1");
  }

  @Test
  @Order(7)
  void reopensAfterEverythingIsKilled() throws Exception {
    List<Cluster.Node> before = dir.nodes();
    for (Cluster.Node node : before) {
      signal("KILL", node.name());
    }
    while (before.stream().anyMatch(node -> dir.pidFile(node.name()).pid() != null)) {
      Thread.sleep(20);
    }
    // A recycled pid: if it were trusted, this test's own process would be stopped.
    Files.writeString(dir.pidFile("relay-1").path(), ProcessHandle.current().pid() + "\n");
    assertThat(varve.ok("down").out()).contains("Stopped 0 nodes");

    Address taken = dir.node("peer-2").http();
    try (ServerSocket _ = new ServerSocket(taken.port(), 1, InetAddress.getLoopbackAddress())) {
      assertThat(varve.run("start", "peer-2").err())
          .contains("peer-2 exited", "cannot listen for HTTP on " + taken);
      varve.ok("up");
    }
    assertThat(before)
        .filteredOn(node -> !dir.nodes().contains(node))
        .extracting(Cluster.Node::name)
        .contains("peer-2");
    assertThat(varve.ok("pull", CLAIM, "--sync").at("result", "claim/reserve")).isEqualTo("1.10");
  }

  private static Process startHttps(String name, ClusterDir files, int port, String... options)
      throws IOException {
    String cluster = files.clusterFile().toString();
    ProcessBuilder builder =
        varve.builder("peer", "--name", name, "--cluster", cluster, "--http", "0.0.0.0:" + port);
    builder.command().addAll(List.of(options));
    Process peer = builder.redirectErrorStream(true).start();
    assertThat(
            peer.inputReader().lines().anyMatch(line -> line.contains(name + " is up at https://")))
        .isTrue();
    return peer;
  }

  private static int https(int port, String path, String token) throws IOException {
    HttpsURLConnection call =
        (HttpsURLConnection)
            URI.create("https://127.0.0.1:" + port + path).toURL().openConnection();
    call.setSSLSocketFactory(new Client(dir).trust.sockets());
    call.setRequestProperty("Authorization", "Bearer " + token);
    return call.getResponseCode();
  }

  private static void signal(String signal, String node) throws Exception {
    String kill = "kill -" + signal + " " + Objects.requireNonNull(dir.pidFile(node).pid());
    assertThat(new ProcessBuilder("sh", "-c", kill).start().waitFor()).isZero();
  }

  private static List<Map<?, ?>> nodes(Result status) {
    return ((List<?>) status.at("nodes"))
        .stream().<Map<?, ?>>map(node -> (Map<?, ?>) node).toList();
  }
}
