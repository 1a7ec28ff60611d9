package dev.varve.sql.wire;

import static dev.varve.sql.wire.TestPort.refusal;
import static dev.varve.sql.wire.TestPort.run;
import static dev.varve.sql.wire.TestPort.text;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.Timestamp;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A query is answered at the moment that its client asked for, or not at all. */
class BasisTest {
  private static final String RESERVE = "SELECT reserve FROM claim WHERE number = 'C-1'";
  private static final String REFUSED = "E22023 ZI";
  private static final short NONE = 0;
  private static final List<String> BAD_SETS =
      List.of(
          "SET varve.as_of = '2024-03-31'",
          "SET varve.as_of = ''",
          "SET varve.as_of = 2024-03-31",
          "/* the quarter */ SET varve.as_of = 2024-03-31T23:59:59Z",
          "SET varve.as_of = :quarter",
          "SET varve.as_of = $1",
          "SET SESSION \"varve.as_of\" TO soon",
          "SET LOCAL varve.as_of = 2",
          "BEGIN SET varve.as_of = 2",
          "SET varve.asof = 2",
          "SET as_of = 2",
          "SET\u00a0varve.as_of = 2",
          "\ufeffSET varve.as_of = 2",
          "SET TimeZone = 'Eastern'; SET varve.as_of = 2",
          "SET “varve.as_of” = 2",
          "SET `varve.as_of` = 2",
          "SET application_name = 'O'Brien'; SET varve.as_of = 2",
          "SET application_name = 'O'Brien'; SET varve.as_of = 2; SELECT 'O'Brien'",
          "SELECT $$a; SET varve.as_of = 2",
          "SET varve.as_of = 2; SELECT nope; RESET varve.asof",
          "SET varve.as_of = 2; SELECT nope; SET LOCAL varve.as_of = DEFAULT",
          "SET varve.as_of = 2; LISTEN x",
          "SET varve.as_of = 2; SELECT nope",
          "SELECT nope; SET varve.as_of = 2",
          "SELECT nope; BEGIN; SET varve.as_of = 2; COMMIT",
          "SELECT set_config($1, $2, false)",
          "SET varve.at_least = -1",
          "SET varve.db = 'other'",
          "SELECT set_config('varve.as_of', '2', false)");

  @AutoClose private final TestPort port;
  @AutoClose private final RawClient client;

  BasisTest(@TempDir Path dir) throws IOException {
    port = new TestPort(dir);
    client = RawClient.signedIn(port.server.port(), "abe");
  }

  @Test
  void noQueryRunsAfterARefusedChoice() throws IOException {
    for (String set : BAD_SETS) {
      assertThat(client.query(set)).as(set).matches("(SET )?E.*");
      assertThat(client.query(RESERVE)).as(set).isEqualTo(REFUSED);
      assertThat(client.query("RESET ALL;" + RESERVE)).contains("[99.00]");
      assertThat(client.bind("", set).send('E', "", 0).send('S').replies()).contains("E");
      assertThat(client.query("BEGIN; ROLLBACK;" + RESERVE)).as(set).endsWith(REFUSED);
      client.query("DISCARD ALL");
    }
    client.send('Q', "/* Prüfung */ SET varve.as_of = 2\0".getBytes(StandardCharsets.ISO_8859_1));
    assertThat(client.replies()).isEqualTo("E22021 ZI");
    assertThat(client.query(RESERVE)).isEqualTo(REFUSED);
    client.query("RESET ALL");
    client.query("SET varve.as_of = 2; SET work_mem = '64MB'");
    assertThat(client.query(RESERVE)).isEqualTo(REFUSED);
    client.query("RESET ALL");
    client.query("-- SET varve.as_of = 2\nSELECT nothing");
    client.query("SET TIME ZONE 'nowhere'");
    assertThat(client.query(RESERVE)).contains("[99.00]");
  }

  @Test
  void aChoiceThatAPipelineLosesIsRefused() throws IOException {
    String set = "SET varve.as_of = 2";
    for (List<String> pair : List.of(List.of(set, "SELECT nope"), List.of("SELECT nope", set))) {
      for (String each : pair) {
        client.bind("", each).send('E', "", 0);
      }
      client.send('S').replies();
      assertThat(client.query(RESERVE)).as("%s", pair).isEqualTo(REFUSED);
      client.query("RESET ALL");
    }
    client.send('P', "s", set, NONE).send('S').replies();
    client.bind("", "SELECT nope").send('B', "", "s", NONE, NONE, NONE).send('E', "", 0);
    client.send('S').replies();
    assertThat(client.query(RESERVE)).isEqualTo(REFUSED);

    client.query(set);
    client.bind("", "SELECT nope").bind("", "SELECT 1").send('S').replies();
    assertThat(client.query(RESERVE)).contains("[10.50]");
    client.query("SELECT nope; RESET varve.as_of");
    assertThat(client.query(RESERVE)).isEqualTo(REFUSED);
  }

  @Test
  void anErrorRefusesNoChoiceThatWouldNotHaveLasted() throws IOException {
    for (String text :
        List.of(
            "SET varve.as_of = 2; SELECT nope; RESET varve.as_of",
            "SET varve.as_of = 2; SELECT nope; SET varve.as_of TO DEFAULT",
            "RESET ALL; SELECT nope",
            "SELECT nope; BEGIN; SET LOCAL varve.as_of = 2; SELECT 1; COMMIT",
            "SELECT nope; BEGIN; SET varve.as_of = 2; SELECT 1; ROLLBACK",
            "SELECT 'SET varve.as_of = 2', nope",
            "SELECT set_config('search_path', '', false)")) {
      assertThat(client.query(text)).as(text).contains("E").endsWith("ZI");
      assertThat(client.query(RESERVE)).as(text).contains("[99.00]");
    }
    client.query("BEGIN; SET varve.as_of = 2; COMMIT; SELECT nope");
    assertThat(client.query(RESERVE)).contains("[10.50]");
  }

  @Test
  void onlyAChoiceThatLastsEndsTheRefusal() throws IOException {
    client.query(BAD_SETS.getFirst());
    client.query("SET varve.at_least = 1");
    assertThat(client.query(RESERVE)).endsWith(REFUSED);
    assertThat(client.query("BEGIN; SET LOCAL varve.as_of = 2;" + RESERVE)).contains("[10.50]");
    assertThat(client.query("COMMIT;" + RESERVE)).endsWith(REFUSED);
    assertThat(client.query("BEGIN; SET varve.as_of = 2; ROLLBACK;" + RESERVE)).endsWith(REFUSED);
    client.query("SET varve.as_of = 2");
    assertThat(client.query(RESERVE)).contains("[10.50]");
  }

  @Test
  void aRefusedLocalChoiceLastsAsLongAsItsTransaction() throws IOException {
    assertThat(client.query("BEGIN; SAVEPOINT a; SET LOCAL varve.as_of = ''")).endsWith("ZE");
    assertThat(client.query("ROLLBACK TO a;" + RESERVE)).isEqualTo("ROLLBACK E22023 ZE");
    assertThat(client.query("ROLLBACK;" + RESERVE)).contains("[99.00]");
  }

  @Test
  void aMistakeBesideALocalChoiceLeavesNothingAfterARollback() throws IOException {
    for (String text :
        List.of(
            "BEGIN; SET LOCAL varve.as_of = 2; SELECT 'O'Brien'; COMMIT",
            "BEGIN; SET LOCAL varve.as_of = 2024-03-31",
            "SET TimeZone = 'Eastern'; START TRANSACTION; SET LOCAL varve.as_of = 2",
            "BEGIN; SELECT set_config('varve.as_of', '2', true)",
            "BEGIN; SELECT set_config('varve.as_of', '2'::text, true)",
            "BEGIN; SELECT set_config($1, lower($2), true)",
            "SELECT nope; BEGIN; SET LOCAL varve.as_of = 2",
            "BEGIN; UPDATE claim SET asOf = 1")) {
      assertThat(client.query(text)).as(text).endsWith("ZE");
      assertThat(client.query(RESERVE)).as(text).isEqualTo("E25P02 ZE");
      assertThat(client.query("ROLLBACK;" + RESERVE)).as(text).contains("[99.00]");
    }
  }

  @Test
  void aBasisBeforeTheLeastIsRefused() throws IOException {
    client.query("SET varve.as_of = 2; SET varve.at_least = 2");
    assertThat(client.query(RESERVE)).contains("[10.50]");
    client.query("SET varve.at_least = 3");
    assertThat(client.query(RESERVE)).isEqualTo(REFUSED);
    assertThat(client.query("RESET varve.as_of;" + RESERVE)).contains("[99.00]");
  }

  @Test
  void toPrepareChoosesNoBasis() throws Exception {
    client.send('P', "s", RESERVE, NONE).send('H');
    assertThat(client.repliesUpTo('1')).isEqualTo("1");
    port.set("C-1", ":claim/reserve 7.00M");
    client.send('B', "", "s", NONE, NONE, NONE).send('E', "", 0);
    assertThat(client.send('S').replies()).isEqualTo("2 [7.00] SELECT 1 ZI");

    client.query("BEGIN");
    client.send('P', "t", RESERVE, NONE).send('S').replies();
    assertThat(client.query("SET LOCAL varve.as_of = 2;" + RESERVE)).contains("[10.50]");
  }

  @Test
  void aQueryThatIsPreparedAndRunInOneBatchIsNeverStale() throws IOException {
    for (int i = 0; i < 10; i++) {
      client.send('P', "", "SELECT * FROM claim", NONE);
      port.varve.transact(
          "[{:db/ident :claim/a%d :db/valueType :db.type/long :db/cardinality :db.cardinality/one}]"
              .formatted(i));
      client.send('B', "", "", NONE, NONE, NONE).send('D', 'P', "").send('E', "", 0);
      assertThat(client.send('S').replies()).contains(" SELECT ").endsWith("ZI");
    }
  }

  /** JDBC describes such a statement, and not its portal, once it has a parameter of no type. */
  @Test
  void aTableAsOfAnInstantIsReadInEveryTransaction() throws Exception {
    Timestamp moment = Timestamp.from(port.varve.transact("[]").instant());
    port.varve.transact(
        "[{:db/ident :claim/age :db/valueType :db.type/long :db/cardinality :db.cardinality/one}]");
    try (Connection abe = port.connect("abe", "prepareThreshold", "2")) {
      abe.setAutoCommit(false);
      for (int i = 0; i < 5; i++) {
        try (PreparedStatement all =
            abe.prepareStatement(
                "SELECT * FROM claim FOR SYSTEM_TIME AS OF ? WHERE number = 'C-1'")) {
          all.setTimestamp(1, moment);
          assertThat(text(all.executeQuery())).endsWith("|north|99.00");
        }
        abe.rollback();
      }
    }
  }

  @Test
  void aTableAsOfAParameterHasTheColumnsThatItHadThen() throws Exception {
    long added =
        port.varve
            .transact(
                "[{:db/ident :claim/age :db/valueType :db.type/long :db/cardinality :db.cardinality/one}]")
            .t();
    port.varve.transact("[{:db/id :claim/region :db/ident :claim/area}]");
    String from = " FROM claim FOR SYSTEM_TIME AS OF ? WHERE number = ?";
    try (Connection abe = port.connect("abe", "prepareThreshold", "2");
        PreparedStatement all = abe.prepareStatement("SELECT *" + from);
        PreparedStatement renamed = abe.prepareStatement("SELECT region" + from)) {
      all.setString(2, "C-1");
      for (long t : new long[] {port.past, port.past, port.past, added, added, port.past}) {
        all.setLong(1, t);
        assertThat(text(all.executeQuery())).endsWith(t == added ? "|99.00|null" : "|north|10.50");
      }
      assertThat(renamed.getMetaData().getColumnLabel(1)).isEqualTo("region");
      renamed.setLong(1, port.past);
      renamed.setString(2, "C-1");
      assertThat(text(renamed.executeQuery())).isEqualTo("north");
      assertThat(refusal(() -> abe.prepareStatement("SELECT nothing" + from).getMetaData()))
          .isEqualTo("42703");
      assertThat(refusal(() -> run(abe, "SELECT region FROM claim"))).isEqualTo("42703");
    }
  }
}
