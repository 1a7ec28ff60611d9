package dev.varve.sql.wire;

import static dev.varve.sql.wire.TestPort.refusal;
import static dev.varve.sql.wire.TestPort.run;
import static dev.varve.sql.wire.TestPort.text;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.server.route.Found;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.sql.Connection;
import java.sql.PreparedStatement;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What a connection may show as tokens, rights and facts change under it. */
class RightsTest {
  private static final String NUMBERS = "SELECT number FROM claim ORDER BY 1";
  private static final String CLAIMS = "SELECT number, reserve FROM claim ORDER BY 1";

  private TestPort port;

  @BeforeEach
  void start(@TempDir Path dir) throws IOException {
    port = new TestPort(dir);
  }

  @AfterEach
  void stop() {
    port.close();
  }

  private void withholdReserveOf(String claim) {
    port.varve.transact(
        "[[:db/withhold [:claim/number \"" + claim + "\"] :claim/reserve " + port.past + "]]");
  }

  private RawClient afterOneRow(String token, String sql) throws IOException {
    RawClient client = RawClient.signedIn(port.server.port(), token);
    client.query("BEGIN");
    assertThat(client.bind("p", sql).send('E', "p", 1).send('S').replies()).endsWith("] s ZT");
    return client;
  }

  private static String rest(RawClient client) throws IOException {
    return client.send('E', "p", 0).send('S').replies();
  }

  @Test
  void aTransactionKeepsItsBasisButNotItsRights() throws Exception {
    try (Connection ann = port.connect("ann", "prepareThreshold", "1");
        PreparedStatement claims = ann.prepareStatement(CLAIMS)) {
      ann.setAutoCommit(false);
      assertThat(text(claims.executeQuery())).isEqualTo("C-1|99.00 C-2|20.25");
      String t = run(ann, "SHOW varve.t");
      port.set("C-1", ":claim/reserve 1.00M");
      withholdReserveOf("C-2");
      assertThat(text(claims.executeQuery())).isEqualTo("C-1|99.00 C-2|null");
      port.set("C-2", ":claim/region \"south\"");
      assertThat(text(claims.executeQuery())).isEqualTo("C-1|99.00");
      assertThat(run(ann, "SHOW varve.last_t")).isEqualTo(t);
      ann.commit();
      assertThat(text(claims.executeQuery())).isEqualTo("C-1|1.00");
      port.revoke("ann");
      assertThat(refusal(claims::executeQuery)).isEqualTo("28P01");
    }
  }

  @Test
  void jdbcPreparesAStatementAnewOnceItsColumnsHaveChanged() throws Exception {
    try (Connection abe = port.connect("abe", "prepareThreshold", "1");
        PreparedStatement all = abe.prepareStatement("SELECT * FROM claim")) {
      assertThat(all.executeQuery().getMetaData().getColumnCount()).isEqualTo(4);
      port.varve.transact(
          "[{:db/ident :claim/age :db/valueType :db.type/long :db/cardinality :db.cardinality/one}]");
      assertThat(all.executeQuery().getMetaData().getColumnCount()).isEqualTo(5);
    }
  }

  @Test
  void aFurtherFetchLeavesOutWhatHasBeenHiddenSince() throws IOException {
    try (RawClient ann = afterOneRow("ann", NUMBERS);
        RawClient abe =
            afterOneRow("abe", "SELECT coalesce(reserve, 0) FROM claim ORDER BY number")) {
      port.set("C-2", ":claim/region \"south\"");
      withholdReserveOf("C-3");
      assertThat(rest(ann)).isEqualTo("SELECT 0 ZT");
      assertThat(rest(abe)).isEqualTo("[20.25] [0] SELECT 2 ZT");
    }
  }

  @Test
  void aFurtherFetchGoesOnAfterOtherWritesAndFailsIfItsStartHasChanged() throws IOException {
    try (RawClient first = afterOneRow("ann", NUMBERS);
        RawClient timed = afterOneRow("ann", "SELECT now() FROM claim");
        RawClient second = afterOneRow("ann", NUMBERS)) {
      port.set("C-0", ":claim/region \"north\"");
      assertThat(first.send('E', "p", 1).send('S').replies()).isEqualTo("[C-2] s ZT");
      assertThat(rest(timed)).endsWith("] SELECT 1 ZT");
      port.set("C-4", ":claim/region \"north\"");
      assertThat(rest(first)).isEqualTo("SELECT 0 ZT");
      port.set("C-1", ":claim/region \"south\"");
      assertThat(rest(second)).isEqualTo("E40001 ZE");
    }
  }

  @Test
  void aRevocationEndsAPortalAndAStatementUnderWay() throws IOException {
    try (RawClient fetching = afterOneRow("abe", NUMBERS);
        RawClient running = RawClient.signedIn(port.server.port(), "abe")) {
      running.send('Q', "SET statement_timeout = 0; SELECT count(*) " + ProtocolTest.ENDLESS);
      port.revoke("abe");
      assertThat(fetching.send('E', "p", 0).replies()).isEqualTo("E28P01 closed");
      assertThat(running.replies()).isEqualTo("E28P01 closed");
    }
  }

  @Test
  void aPortalEndsOnceItsTokenStandsForOtherGroups() throws IOException {
    try (RawClient abe = afterOneRow("abe", NUMBERS)) {
      port.addToken("abe", "nobody");
      assertThat(abe.send('E', "p", 0).send('H').repliesUpTo('C')).isEqualTo("E28P01 closed");
    }
  }

  @Test
  void theLogHasEscapedTextsAndATuplesParts() throws Exception {
    port.varve.transact(
        """
        [{:db/ident :claim/place :db/valueType :db.type/tuple :db/cardinality :db.cardinality/one
          :db/tupleTypes [:db.type/string :db.type/long]}]
        """);
    port.set("C-1", ":claim/place [\"Elm Street\" 4242]");
    try (Connection abe = port.connect("abe")) {
      run(abe, "SELECT max(place) FROM claim WHERE number NOT IN ('O''Brien', E'D\\'Arcy')");
      assertThat(port.logged().getLast()).contains("O'Brien", "D'Arcy");
      assertThat(found(port.logged().getLast()))
          .containsAll(Found.hashesOf("Elm Street"))
          .containsAnyElementsOf(Found.hashesOf(4242L));
    }
  }

  private static List<Integer> found(String row) {
    return Found.decode(row.replaceFirst(".*\"found\":\"([^\"]*).*", "$1")).boxed().toList();
  }

  @Test
  void eachQueryAndFetchIsInTheLogBeforeItsReply() throws Exception {
    try (Connection ann = port.connect("ann", "options", "-c varve.as_of=2");
        PreparedStatement query =
            ann.prepareStatement("SELECT number FROM claim WHERE reserve > ?")) {
      query.setInt(1, 15);
      assertThat(text(query.executeQuery())).isEqualTo("C-2");
      assertThat(port.logged())
          .singleElement()
          .asString()
          .contains("\"client\":\"ann\",\"call\":\"sql\"", "\"t\":2", "\"asOf\":2")
          .contains("reserve > $1", "\"parameters\":[\"15\"]")
          .satisfies(row -> assertThat(found(row)).containsAll(Found.hashesOf("C-2")));
      assertThat(refusal(() -> run(ann, "DELETE FROM claim"))).isEqualTo("25006");
      assertThat(port.logged().getLast()).contains("DELETE FROM claim", "\"error\":\"25006\"");
    }
    try (RawClient ann = afterOneRow("ann", NUMBERS)) {
      rest(ann);
      assertThat(port.logged().getLast())
          .contains("\"afterRows\":1")
          .satisfies(row -> assertThat(found(row)).containsAll(Found.hashesOf("C-2")));
      ann.query("SELECT c0.number FROM " + String.join(", ", ProtocolTest.aliases(13)));
      assertThat(port.logged().getLast())
          .contains("\"foundMore\":true")
          .doesNotContain("\"found\"");
    }
  }

  @Test
  void aWholeNumberIsFoundInTheLogWhateverItsType() throws Exception {
    try (Connection abe = port.connect("abe")) {
      for (String type : List.of("smallint", "integer", "bigint", "numeric")) {
        run(abe, "SELECT 'a', (4000 + 242)::" + type);
        assertThat(found(port.logged().getLast()))
            .as(type)
            .containsAnyElementsOf(Found.hashesOf(4242L));
      }
    }
  }

  @Test
  void theTimeLimitEndsTheWaitForALogThatHangs(@TempDir Path dir) throws Exception {
    try (TestPort own = new TestPort(dir);
        RawClient abe = RawClient.signedIn(own.server.port(), "abe")) {
      abe.query(NUMBERS + "; SET statement_timeout = 20");
      Path file = own.logFiles().getFirst();
      Files.delete(file);
      assertThat(new ProcessBuilder("mkfifo", file.toString()).start().waitFor()).isZero();
      String replies = abe.query(NUMBERS);
      // To open the pipe lets the log's write go on.
      try (var _ = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
        Files.delete(file);
        assertThat(replies).endsWith("E57014 ZI");
      }
    }
  }

  @Test
  void nothingIsShownThatTheLogDoesNotHave() throws IOException {
    try (RawClient abe = afterOneRow("abe", NUMBERS)) {
      port.log.close();
      assertThat(rest(abe)).isEqualTo("E58000 ZE");
      // An error could quote a value.
      assertThat(abe.query("ROLLBACK; SELECT number::int FROM claim"))
          .isEqualTo("ROLLBACK T E58000 ZI");
    }
  }
}
