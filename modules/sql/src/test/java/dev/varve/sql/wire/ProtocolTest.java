package dev.varve.sql.wire;

import static dev.varve.sql.wire.TestPort.refusal;
import static dev.varve.sql.wire.TestPort.run;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.Date;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.sql.Timestamp;
import java.sql.Types;
import java.time.LocalDate;
import java.time.LocalDateTime;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.postgresql.PGConnection;

class ProtocolTest {
  private static final String NUMBERS = "SELECT number FROM claim ORDER BY 1";
  private static final String RESERVE = "SELECT reserve FROM claim WHERE number = 'C-1'";
  private static final short NONE = 0;

  /** It has 3 to the 20th rows. */
  static final String ENDLESS = "FROM " + String.join(", ", aliases(20));

  private static TestPort port;

  @BeforeAll
  static void start(@TempDir Path dir) throws IOException {
    port = new TestPort(dir);
  }

  @AfterAll
  static void stop() {
    port.close();
  }

  static List<String> aliases(int count) {
    List<String> tables = new ArrayList<>();
    while (tables.size() < count) {
      tables.add("claim c" + tables.size());
    }
    return tables;
  }

  private static RawClient raw() throws IOException {
    return RawClient.signedIn(port.server.port(), "abe");
  }

  @Test
  void aQueryHoldsSeveralStatementsAndAnErrorUndoesItsSettings() throws IOException {
    try (RawClient client = raw()) {
      assertThat(client.query(" ; -- nothing")).isEqualTo("I ZI");
      assertThat(
              client.query(
                  "SELECT ';'; SET varve.as_of = 2;" + RESERVE + "; RESET varve.as_of;" + RESERVE))
          .isEqualTo("T [;] SELECT 1 SET T [10.50] SELECT 1 RESET T [99.00] SELECT 1 ZI");
      assertThat(
              client.query(
                  "SET TimeZone = 'Europe/Berlin'; SET varve.as_of = 2; SELECT nothing FROM claim; SELECT 1"))
          .isEqualTo("SET SET E42703 ZI");
      assertThat(client.query("SHOW TimeZone")).isEqualTo("T [UTC] SHOW ZI");
      assertThat(client.query("SHOW varve.as_of")).isEqualTo("T [refused] SHOW ZI");
    }
  }

  @Test
  void settingsFollowTheirTransaction() throws IOException {
    try (RawClient client = raw()) {
      String past = "T [10.50] SELECT 1";
      String now = "T [99.00] SELECT 1";
      assertThat(client.query("SET LOCAL varve.as_of = 2")).isEqualTo("E25P01 ZI");
      client.query("RESET varve.as_of");
      assertThat(client.query("BEGIN; SET LOCAL varve.as_of TO '2';" + RESERVE))
          .isEqualTo("BEGIN SET " + past + " ZT");
      assertThat(client.query("COMMIT;" + RESERVE)).isEqualTo("COMMIT " + now + " ZI");
      assertThat(client.query("BEGIN; SET varve.as_of = 2; ROLLBACK;" + RESERVE))
          .isEqualTo("BEGIN SET ROLLBACK " + now + " ZI");
      assertThat(client.query("BEGIN;" + RESERVE + "; SET varve.as_of = 2"))
          .isEqualTo("BEGIN " + now + " E25001 ZE");
      assertThat(client.query(RESERVE)).isEqualTo("E25P02 ZE");
      assertThat(client.query("COMMIT")).isEqualTo("ROLLBACK ZI");
      assertThat(client.query("BEGIN; SET varve.as_of = 2; COMMIT; COMMIT"))
          .isEqualTo("BEGIN SET COMMIT N25P01 COMMIT ZI");
      assertThat(client.query(RESERVE + "; SHOW varve.last_t")).isEqualTo(past + " T [2] SHOW ZI");
      assertThat(client.query("DISCARD ALL;" + RESERVE)).isEqualTo("DISCARD ALL " + now + " ZI");
    }
  }

  @Test
  void aSavepointUndoesAnErrorAndLaterSettings() throws IOException {
    try (RawClient client = raw()) {
      assertThat(client.query("SAVEPOINT a")).isEqualTo("E25P01 ZI");
      assertThat(client.query("BEGIN; SET varve.as_of = 2; SAVEPOINT a; SAVEPOINT b; SELECT 1/0"))
          .endsWith("E22012 ZE");
      assertThat(client.query("RELEASE a")).isEqualTo("E25P02 ZE");
      assertThat(client.query("ROLLBACK TO a;" + RESERVE))
          .isEqualTo("ROLLBACK T [10.50] SELECT 1 ZT");
      assertThat(client.query("RELEASE b")).isEqualTo("E3B001 ZE");
      assertThat(client.query("ROLLBACK TO SAVEPOINT a; RELEASE a; ROLLBACK TO a"))
          .isEqualTo("ROLLBACK RELEASE E3B001 ZE");
      assertThat(client.query("ROLLBACK; BEGIN; SAVEPOINT a; SET varve.as_of = 2;" + RESERVE))
          .endsWith("[10.50] SELECT 1 ZT");
      assertThat(client.query("ROLLBACK TO a;" + RESERVE)).endsWith("[99.00] SELECT 1 ZT");

      String basis = client.query("SHOW varve.t");
      client.query("SELECT 1/0");
      port.set("C-1", "");
      assertThat(client.query("ROLLBACK TO a; SHOW varve.t")).isEqualTo("ROLLBACK " + basis);
    }
  }

  @Test
  void aSettingThatWouldNotBeHonouredIsRefused() throws Exception {
    try (Connection abe = port.connect("abe")) {
      Map.of(
              "SET varve.asof = 2", "42704",
              "SET varve.as_of = '2024-03-31'", "22023",
              "SET varve.as_of = ''", "22023",
              "SET varve.as_of = 2024-03-31", "42601",
              "SET varve.t = 2", "42704",
              "SET DateStyle = 'German'", "22023",
              "SET search_path = other", "22023",
              "SET TIME ZONE '+02:00'", "22023",
              "SET ROLE admin", "42601",
              "BEGIN READ WRITE", "25006")
          .forEach(
              (sql, state) -> assertThat(refusal(() -> run(abe, sql))).as(sql).isEqualTo(state));
    }
    assertThat(refusal(() -> port.connect("abe", "options", "-c varve.asof=2"))).isEqualTo("42704");
    assertThat(refusal(() -> port.connect("abe", "options", "varve.as_of=2"))).isEqualTo("42601");
  }

  @Test
  void aConnectionsOptionsAreWhatResetGoesBackTo() throws Exception {
    String instant = port.varve.log(2, 3).iterator().next().provenance().instant().toString();
    String options = "-c varve.as_of=" + instant.replace("T", "\\ ") + " --statement-timeout=9s";
    try (Connection abe = port.connect("abe", "options", options)) {
      assertThat(run(abe, "SELECT current_setting('varve.t'), current_user")).isEqualTo("2|abe");
      run(abe, "SET varve.as_of = newest");
      assertThat(run(abe, RESERVE)).isEqualTo("99.00");
      run(abe, "RESET ALL");
      assertThat(run(abe, RESERVE)).isEqualTo("10.50");
      assertThat(run(abe, "SHOW statement_timeout")).isEqualTo("9000ms");
    }
  }

  @Test
  void aZoneWithAnOffsetHasTheSignOfPosix() throws Exception {
    try (Connection abe = port.connect("abe")) {
      String noon = "SELECT '2024-07-01 12:00:00Z'::timestamptz";
      run(abe, "SET TIME ZONE 'GMT-05:30'");
      assertThat(run(abe, noon)).isEqualTo("2024-07-01 17:30:00+05:30");
      run(abe, "SET timezone = 'america/new_york'");
      assertThat(run(abe, noon)).isEqualTo("2024-07-01 08:00:00-04");
      assertThat(abe.unwrap(PGConnection.class).getParameterStatus("TimeZone"))
          .isEqualTo("America/New_York");
    }
  }

  @Test
  void portalsGiveRowsInTurnAndEndWithTheirTransaction() throws IOException {
    try (RawClient client = raw()) {
      client.query("BEGIN");
      client.bind("a", NUMBERS).bind("b", NUMBERS + " DESC");
      assertThat(client.send('E', "a", 2).send('E', "b", 1).send('S').replies())
          .isEqualTo("1 2 1 2 [C-1] [C-2] s [C-3] s ZT");
      assertThat(client.send('E', "a", 2).send('E', "a", 0).send('E', "b", 0).send('S').replies())
          .isEqualTo("[C-3] SELECT 1 SELECT 0 [C-2] [C-1] SELECT 2 ZT");
      client.query("COMMIT");
      assertThat(client.send('E', "a", 0).bind("", "SELECT 1").send('E', "", 0).send('S').replies())
          .isEqualTo("E34000 ZI");
      assertThat(
              client
                  .send('D', 'S', "a")
                  .send('C', 'S', "a")
                  .send('D', 'S', "a")
                  .send('S')
                  .replies())
          .isEqualTo("t T 3 E26000 ZI");
      assertThat(client.bind("", "RESET ALL").send('E', "", 0).send('E', "", 0).send('S').replies())
          .isEqualTo("1 2 RESET E55000 ZI");
    }
  }

  @Test
  void valuesComeBackAsTheyWentInTextAndInBinary() throws SQLException {
    List<Object> values =
        new ArrayList<>(
            List.of(
                true,
                (short) -7,
                Integer.MIN_VALUE,
                Long.MAX_VALUE,
                -2.5e300,
                "é😀 ' \\",
                new byte[] {0, -1},
                LocalDate.of(1999, 12, 31),
                LocalDate.of(1700, 3, 15),
                LocalDateTime.parse("1969-07-20T20:17:40.000001"),
                OffsetDateTime.parse("2024-03-31T23:59:59.999999Z"),
                new BigDecimal("0.000"),
                new BigDecimal("100000000")));
    Random random = new Random(1);
    for (int i = 0; i < 100; i++) {
      values.add(BigDecimal.valueOf(random.nextLong() >> random.nextInt(64), random.nextInt(30)));
    }
    for (String[] mode : new String[][] {{"binaryTransfer", "false"}, {"prepareThreshold", "-1"}}) {
      try (Connection abe = port.connect("abe", mode)) {
        for (Object value : values) {
          try (PreparedStatement echo = abe.prepareStatement("SELECT ?")) {
            echo.setObject(1, value);
            ResultSet row = echo.executeQuery();
            row.next();
            assertThat(
                    value instanceof byte[] ? row.getBytes(1) : row.getObject(1, value.getClass()))
                .as(mode[0])
                .isEqualTo(value);
          }
        }
      }
    }
  }

  @Test
  void aParameterWithNoTypeTakesThatOfWhatItMeets() throws SQLException {
    try (Connection abe = port.connect("abe");
        PreparedStatement query =
            abe.prepareStatement(
                "SELECT DATE '2024-03-01' = ?, TIMESTAMP '2024-03-01 10:00' = ?")) {
      query.setDate(1, Date.valueOf("2024-03-01"));
      query.setTimestamp(2, Timestamp.valueOf("2024-03-01 10:00:00"));
      assertThat(TestPort.text(query.executeQuery())).isEqualTo("t|t");
    }
  }

  @Test
  void aRowThatCannotBeSentFailsBeforeAnyIs(@TempDir Path dir) throws IOException {
    try (TestPort own = new TestPort(dir);
        RawClient client = RawClient.signedIn(own.server.port(), "abe")) {
      own.varve.transact(List.of(Map.of("claim/number", "D\0")));
      assertThat(client.query("SELECT repeat('x', 100000), number FROM claim ORDER BY 2"))
          .isEqualTo("T E22021 ZI");
      String wide = "repeat('€', CASE g WHEN 3 THEN 2000000 ELSE 50000 END)";
      assertThat(
              client.query(
                  "SELECT %1$s, %1$s, %1$s FROM generate_series(1, 3) g".replace("%1$s", wide)))
          .isEqualTo("T E54000 ZI");
    }
  }

  @Test
  void aPaddedParameterIsRefused() throws SQLException {
    try (Connection abe = port.connect("abe");
        PreparedStatement query = abe.prepareStatement(RESERVE.replace("'C-1'", "?"))) {
      query.setObject(1, "C-1", Types.CHAR);
      assertThat(TestPort.text(query.executeQuery())).isEqualTo("99.00");
      query.setObject(1, "C-1  ", Types.CHAR);
      assertThat(refusal(query::executeQuery)).isEqualTo("0A000");
    }
  }

  @Test
  void settingsAreSpelledAsInPostgres() throws SQLException {
    try (Connection abe = port.connect("abe");
        Statement show = abe.createStatement()) {
      run(abe, "SET client_encoding = '''utf-8'''");
      assertThat(show.executeQuery("SHOW timezone").getMetaData().getColumnLabel(1))
          .isEqualTo("TimeZone");
    }
  }

  @Test
  void namesAndColumnsCountTowardsTheLimits() throws IOException {
    String stars = "SELECT *" + ",*".repeat(1600) + " FROM (SELECT 1 AS %s) t";
    try (RawClient client = raw()) {
      assertThat(client.query(stars.formatted("a".repeat(1000)))).isEqualTo("E54000 ZI");
      for (int i = 0; i < 100; i++) {
        client.send('P', "s" + i, stars.formatted("a"), NONE);
      }
      assertThat(client.send('S').replies()).endsWith("1 E54000 ZI");
    }
  }

  @Test
  void aStatementIsCancelledOrRunsOutOfTimeAndTheConnectionGoesOn() throws Exception {
    try (Connection abe = port.connect("abe");
        Statement slow = abe.createStatement()) {
      slow.setQueryTimeout(1);
      run(abe, "SET statement_timeout = 0");
      assertThat(refusal(() -> slow.execute("SELECT count(*) " + ENDLESS))).isEqualTo("57014");
      assertThat(run(abe, RESERVE)).isEqualTo("99.00");
      run(abe, "SET statement_timeout = 200");
      assertThat(refusal(() -> run(abe, "SELECT count(*) " + ENDLESS))).isEqualTo("57014");
    }
  }

  @Test
  void aStatementsStepsShareItsTimeLimit() throws Exception {
    try (RawClient client = raw()) {
      client.query("SELECT 1; SET statement_timeout = 300");
      client.bind("late", "SELECT 1");
      Thread.sleep(1000);
      assertThat(client.send('E', "late", 0).send('S').replies()).contains("E57014");
      assertThat(client.query("SET statement_timeout = 0; SELECT 1")).contains("[1]");
    }
  }

  @Test
  void theTimeLimitEndsTheWaitForAMoment() throws Exception {
    try (Connection abe = port.connect("abe")) {
      run(abe, "SET %s = 1000000; SET statement_timeout = 300".formatted(Setting.AT_LEAST.label));
      long startNs = System.nanoTime();
      assertThat(refusal(() -> run(abe, RESERVE))).isIn("55000", "57014");
      assertThat(System.nanoTime() - startNs).isLessThan(Basis.DEFAULT_TIMEOUT.toNanos() * 9 / 10);
    }
  }

  @Test
  void aLongAnswerAndALongPipelineComeWhole() throws Exception {
    try (RawClient client = raw()) {
      assertThat(client.query("SELECT c0.number FROM " + String.join(", ", aliases(9))))
          .endsWith("SELECT 19683 ZI");
      CompletableFuture<Void> sent =
          CompletableFuture.runAsync(() -> {
            try {
              for (int i = 0; i < 20_000; i++) {
                client.send('C', 'S', "x".repeat(100));
              }
              client.send('S');
            } catch (IOException e) {
              throw new AssertionError(e);
            }
          });
      assertThat(client.replies()).isEqualTo("3 ".repeat(20_000) + "ZI");
      sent.join();
    }
  }

  @Test
  void malformedMessagesGetClearErrors() throws IOException {
    try (RawClient client = raw()) {
      assertThat(client.send('Q', new byte[] {(byte) 0xc3, 0}).replies()).isEqualTo("E22021 ZI");
      assertThat(client.send('P', "", "SELECT 1").send('S').replies()).isEqualTo("E08P01 ZI");
      assertThat(client.bind("", "SELECT 1; SELECT 2").send('S').replies()).isEqualTo("E42601 ZI");
      client.send('P', "", "SELECT $1", (short) 1, 20);
      client.send('B', "", "", (short) 1, (short) 1, (short) 1, 2, (short) 5, NONE);
      assertThat(client.send('S').replies()).isEqualTo("1 E22P03 ZI");
      assertThat(client.send('?').replies()).isEqualTo("E08P01 closed");
    }
    try (RawClient client = raw()) {
      client.socket.getOutputStream().write(new byte[] {'Q', 1, 0, 0, 0});
      assertThat(client.replies()).isEqualTo("E54000 closed");
    }
  }

  @Test
  void nothingIsAnsweredWithoutAToken() throws IOException {
    assertThat(refusal(() -> port.connect("guess"))).isEqualTo("28P01");
    try (RawClient client = new RawClient(port.server.port())) {
      assertThat(client.start().query(NUMBERS)).isEqualTo("E08P01 closed");
    }
    try (RawClient client = new RawClient(port.server.port())) {
      byte[] early = ByteBuffer.allocate(9).putInt(8).putInt(80877103).array();
      client.socket.getOutputStream().write(early);
      assertThat(client.replies()).isEqualTo("E08P01 closed");
    }
  }

  @Test
  void whatAConnectionKeepsIsBounded() throws IOException {
    try (RawClient client = raw()) {
      for (int i = 0; i <= 1000; i++) {
        client.send('P', "s" + i, "BEGIN", NONE);
      }
      assertThat(client.send('S').replies()).isEqualTo("1 ".repeat(1000) + "E54000 ZI");
      client.query("DEALLOCATE ALL");
      for (int i = 0; i < 3; i++) {
        client.send('P', "s" + i, "BEGIN --" + "x".repeat(1_000_000), NONE);
      }
      assertThat(client.send('S').replies()).isEqualTo("1 1 E54000 ZI");
      assertThat(client.query("SELECT x, x, x FROM (SELECT repeat('x', 6000000) x) wide"))
          .isEqualTo("T E54000 ZI");
    }
  }

  @Test
  void oneCallerCannotTakeEveryConnection() throws IOException {
    port.addToken("greedy");
    List<RawClient> held = new ArrayList<>();
    while (held.size() < SqlServer.MAX_CONNECTIONS_OF_ONE_CALLER) {
      held.add(RawClient.signedIn(port.server.port(), "greedy"));
    }
    assertThat(refusal(() -> port.connect("greedy"))).isEqualTo("53300");
    try (RawClient other = raw()) {
      assertThat(other.query("SELECT 1")).isEqualTo("T [1] SELECT 1 ZI");
    }
    for (RawClient client : held) {
      client.close();
    }
  }

  @Test
  void offLoopbackOnlyTlsIsTaken(@TempDir Path dir) throws Exception {
    try (TestPort open = new TestPort(dir, "0.0.0.0");
        Connection abe = open.connect("abe", "sslmode", "require")) {
      assertThat(run(abe, RESERVE)).isEqualTo("99.00");
      assertThat(refusal(() -> open.connect("abe", "sslmode", "disable"))).isEqualTo("28000");
    }
  }
}
