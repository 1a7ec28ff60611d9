package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatExceptionOfType;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Runs psql and PostgreSQL's JDBC driver against the demo's cluster. */
class SqlClientsTest {
  private static final String RESERVE = "SELECT reserve FROM claim WHERE number = 'C-1001'";

  private static Path home;
  private static Shell varve;
  private static String printed;

  @BeforeAll
  static void start(@TempDir Path dir) throws Exception {
    home = dir;
    varve = new Shell(home);
    printed = varve.ok("demo", "--port", "0").out();
  }

  @AfterAll
  static void stop() throws Exception {
    varve.ok("down");
  }

  @Test
  void psqlListsAndDescribesTables() throws Exception {
    assertThat(
            bash(
                """
                PGPASSWORD=$(cat db/token) psql -XAt -v ON_ERROR_STOP=1 postgresql://%s/varve <<'END'
                \\l
                \\dn
                \\dt claim?*s
                \\dt+ public.note
                \\d claim_notes
                \\d+ claim_notes
                \\d
                END
                """
                    .formatted(addresses(varve).getFirst())))
        .startsWith(
            """
            varve|varve|UTF8|C.UTF-8|C.UTF-8||libc|
            public|varve
            public|claim_notes|table|varve
            public|claim_payments|table|varve
            public|note|table|varve|permanent|||
            _id|bigint||not null|
            value|bigint|||
            _id|bigint||not null||plain|||
            value|bigint||||plain|||
            public|claim|table|varve
            """);
  }

  @Test
  void psqlRunsTheDemosCommandAndChecksThePeersCertificate() throws Exception {
    String command = printed.lines().filter(line -> line.contains(" psql ")).findFirst().get();
    assertThat(bash(command)).containsPattern("C-1001 +\\| \\S*open +\\| +4000.00");
    assertThat(
            bash(
                """
                PGPASSWORD=$(cat db/token) PGOPTIONS='-c varve.as_of=2' psql -XAt -v ON_ERROR_STOP=1 \
                'postgresql://%s/varve?sslmode=verify-full&sslrootcert=db/credentials/authority.crt' <<'END'
                %s;
                SHOW varve.last_t;
                END
                """
                    .formatted(addresses(varve).getLast(), RESERVE)))
        .isEqualTo("4000.00\n2\n");
  }

  @Test
  void odbcListsTablesAndColumnsAndReadsThePast() throws Exception {
    assumeTrue(Files.exists(Path.of("/usr/bin/isql")), "it needs unixodbc and odbc-postgresql");
    URI peer = URI.create("sql://" + addresses(varve).getFirst());
    assertThat(
            bash(
                """
                isql -v -b -d'|' -k "Driver=PostgreSQL Unicode;Server=%s;Port=%d;Database=varve;Uid=ann;\
                Pwd=$(cat db/token);pqopt={options='-c varve.as_of=2024-05-20T00:00:00Z'}" <<'END'
                help
                help claim
                %s
                END
                """
                    .formatted(peer.getHost(), peer.getPort(), RESERVE)))
        .contains("varve|public|claim_notes|TABLE", "varve|public|claim|reserve|2|numeric")
        .endsWith("4000.00\n");
  }

  @Test
  void jdbcReadsUnderRightsOnEveryPeerAndAfterARestore() throws Exception {
    String token = varve.ok("token add", "ann", "--role=read", "--group=clerks").out().strip();
    varve.ok("rights enable");
    long t =
        transact(
            """
            [["db/setPolicy", [{"group": "clerks", "read": ["claim/*"], "where": ["claim/number", "C-1001"]}]]]
            """);
    assertThat(addresses(varve)).hasSize(2);
    for (String address : addresses(varve)) {
      try (Connection ann = connect(address, token, "-c%20varve.at_least=" + t)) {
        assertThat(one(ann, "SELECT count(*) FROM claim")).isEqualTo("1");
        set(ann, "varve.as_of = '2024-05-20T00:00:00Z'");
        assertThat(refusal(ann, RESERVE)).isEqualTo("22023");
        set(ann, "varve.at_least = 0");
        assertThat(one(ann, RESERVE)).isEqualTo("4000.00");
      }
    }
    restoreAndRead(t);
    try (Connection ann = connect(addresses(varve).getFirst(), token, "")) {
      varve.ok("token revoke", "ann");
      assertThat(refusal(ann, RESERVE)).isEqualTo("28P01");
    }
  }

  @Test
  @Timeout(300)
  void aProvidersTokenIsAPasswordToo() throws Exception {
    try (SignInServer provider = new SignInServer()) {
      varve.ok("provider set corp", provider.options());
      String address = addresses(varve).getFirst();
      while (true) {
        try (Connection bo = connect(address, provider.signIn("bo"), "")) {
          assertThat(one(bo, "SELECT current_user")).isEqualTo("corp:bo");
          return;
        } catch (SQLException e) {
          // A peer is unavailable to a person until it has fetched the provider's keys.
          assertThat(e.getSQLState()).as(e.getMessage()).isEqualTo("58000");
          Thread.sleep(100);
        }
      }
    }
  }

  private static void restoreAndRead(long forkT) throws Exception {
    varve.ok("backup", "--to", "backup");
    Path folder = Files.createDirectory(home.resolve("restored"));
    Shell restored = new Shell(folder);
    try {
      restored.ok("restore", "--from=../backup", "--port=0", "--storage=1");
      restored.ok("up");
      String token = Files.readString(folder.resolve("db/token")).strip();
      try (Connection admin = connect(addresses(restored).getFirst(), token, "")) {
        assertThat(refusal(admin, RESERVE)).isEqualTo("72000");
        set(admin, "varve.as_of = 2");
        admin.setAutoCommit(false);
        assertThat(one(admin, RESERVE)).isEqualTo(one(admin, RESERVE)).isEqualTo("4000.00");
        admin.setAutoCommit(true);
        set(admin, "varve.as_of = " + (forkT + 1));
        assertThat(refusal(admin, RESERVE)).isEqualTo("72000");
        set(admin, "varve.db = '" + one(admin, "SHOW varve.current_db") + "'");
        set(admin, "varve.as_of = newest");
        assertThat(one(admin, "SELECT count(*) FROM claim")).isEqualTo("2");
      }
    } finally {
      restored.ok("down");
    }
  }

  private static long transact(String data) throws Exception {
    Files.writeString(home.resolve("data.json"), data);
    return (Long) varve.ok("transact", "data.json").at("t");
  }

  private static List<String> addresses(Shell cluster) throws Exception {
    return ((List<?>) cluster.ok("status", "--json").at("nodes"))
        .stream()
            .map(node -> (String) ((Map<?, ?>) node).get("sql"))
            .filter(address -> address != null)
            .toList();
  }

  private static Connection connect(String address, String token, String options)
      throws SQLException {
    return DriverManager.getConnection(
        "jdbc:postgresql://" + address + "/varve?options=" + options, "varve", token);
  }

  private static void set(Connection connection, String setting) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement("SET " + setting)) {
      statement.execute();
    }
  }

  private static String one(Connection connection, String sql) throws SQLException {
    try (PreparedStatement statement = connection.prepareStatement(sql);
        ResultSet rows = statement.executeQuery()) {
      assertThat(rows.next()).isTrue();
      return rows.getString(1);
    }
  }

  private static String refusal(Connection connection, String sql) {
    return assertThatExceptionOfType(SQLException.class)
        .isThrownBy(() -> one(connection, sql))
        .actual()
        .getSQLState();
  }

  private static String bash(String command) throws Exception {
    assumeTrue(
        Files.exists(Path.of("/usr/bin/psql")) || System.getenv("VARVE_TEST_ALL") != null,
        "psql is not installed");
    ProcessBuilder builder =
        new ProcessBuilder("bash", "-c", command)
            .directory(home.toFile())
            .redirectErrorStream(true);
    builder.environment().keySet().removeIf(name -> name.startsWith("PG"));
    builder.environment().put("LC_ALL", "C");
    Process process = builder.start();
    String out = new String(process.getInputStream().readAllBytes(), StandardCharsets.UTF_8);
    assertThat(process.waitFor()).as(out).isZero();
    return out;
  }
}
