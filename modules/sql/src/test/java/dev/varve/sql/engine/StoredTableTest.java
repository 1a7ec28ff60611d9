package dev.varve.sql.engine;

import static dev.varve.sql.engine.Books.ask;
import static dev.varve.sql.engine.Books.attribute;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.TxRequest;
import dev.varve.model.Viewer;
import dev.varve.node.Embedded;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What the tables hold: at each moment, as histories, and under rights. */
class StoredTableTest {
  private static final Viewer ANN = Viewer.of("ann", "adjusters", "north");

  @AutoClose private final Connection varve;

  StoredTableTest(@TempDir Path dir) {
    varve = Embedded.open(dir);
    varve.transact(
        List.of(
                attribute("claim/number", "string", ":db/unique :db.unique/identity"),
                attribute("claim/region", "string", ":db/index true"),
                attribute("claim/reserve", "bigdec", ""),
                attribute("claim/tags", "string", "many :db/index true"))
            .toString());
    varve.transact(
        """
        [{:claim/number "C-1" :claim/region "north" :claim/reserve 10.50M :claim/tags ["a" "b"]}
         {:claim/number "C-2" :claim/region "south" :claim/reserve 7M}]\
        """);
  }

  @Test
  void everyTypeHasItsColumnAndKeepsItsDigits() {
    String types = "symbol uri uuid bigint bigdec bytes instant tuple";
    for (String type : types.split(" ", -1)) {
      String more = type.equals("tuple") ? ":db/tupleType :db.type/long" : "";
      varve.transact("[" + attribute("kinds/a-" + type, type, more) + "]");
    }
    varve.transact(
        """
        [{:kinds/a-symbol a/b :kinds/a-uri "urn:x" :kinds/a-bigint 100000000000000000000N
          :kinds/a-uuid #uuid "00000000-0000-0000-0000-00000000000a" :kinds/a-bytes "AQI="
          :kinds/a-bigdec 0.12345678901234567890M :kinds/a-tuple [1 2]
          :kinds/a-instant "0000-06-01T12:00:00.000001Z"}]\
        """);
    assertThat(ask(varve.db(), "SELECT * FROM public.kinds").getFirst().split("\\|", 2)[1])
        .isEqualTo(
            "a/b|urn:x|00000000-0000-0000-0000-00000000000a|100000000000000000000|0.12345678901234567890|\\x0102|0001-06-01 07:03:58.000001-04:56:02 BC|[1 2]");
  }

  @Test
  void tablesFollowTheSchemaOfTheirMoment() {
    var prepared =
        Engine.SHARED.prepare(Books.context(varve.db()), "SELECT * FROM claim", List.of());
    varve.transact("[[:db/add :claim/reserve :db/ident :claim/heldBack]]");
    Database now = varve.db();
    assertThat(ask(now, "SELECT sum(heldback), sum(\"heldBack\") FROM claim"))
        .containsExactly("17.50|17.50");
    assertThat(ask(now, "WITH c AS (SELECT * FROM claim) SELECT max(heldBack) FROM c"))
        .containsExactly("10.50");
    assertThat(ask(now, "SELECT sum(reserve) FROM claim FOR SYSTEM_TIME AS OF 2"))
        .containsExactly("17.50");
    assertThatThrownBy(() -> ask(now, "SELECT reserve FROM claim"))
        .hasMessageContaining("does not exist");
    assertThatThrownBy(() -> ask(now.asOf(0), "SELECT 1 FROM claim"))
        .hasMessageContaining("at t = 0");
    assertThatThrownBy(() -> Books.rows(prepared, Books.context(now)))
        .hasMessageContaining("result type");
  }

  @Test
  void aHistoryJoinsToItsTransactionsAndEndsAtTheBasis() {
    varve.transact(
        TxRequest.of(List.of(Map.of("claim/number", "C-1", "claim/reserve", 20)))
            .withReason("Worse"));
    varve.transact("[[:db/retractEntity [:claim/number \"C-1\"]]]");
    String history =
        """
        SELECT reserve, _from_t, _to_t, txReason FROM claim FOR SYSTEM_TIME ALL h
        JOIN db_tx ON t = h._from_t WHERE number = 'C-1' ORDER BY 2\
        """;
    assertThat(ask(varve.db(), history)).containsExactly("10.50|2|3|NULL", "20|3|4|Worse");
    assertThat(ask(varve.db().asOf(3), history))
        .containsExactly("10.50|2|3|NULL", "20|3|NULL|Worse");
    assertThatThrownBy(() -> ask(varve.db().asOf(3), "SELECT 1 FROM claim FOR SYSTEM_TIME AS OF 4"))
        .hasMessageContaining("4");

    Object then = varve.db().query("[:find ?at . :where [(t->tx 2) ?tx] [?tx :db/txInstant ?at]]");
    assertThat(ask(varve.db(), "SELECT sum(reserve) FROM claim FOR SYSTEM_TIME AS OF $1", then))
        .containsExactly("17.50");
  }

  @Test
  void aHistoryHoldsEveryMomentByAnyRouteAndForAnyViewer() {
    setPolicy();
    Random random = new Random(2);
    for (int i = 0; i < 60; i++) {
      String claim = "{:db/id \"c\" :claim/number \"C-%d\"}".formatted(random.nextInt(3));
      String verb = random.nextInt(3) == 0 ? "retract" : "add";
      String fact =
          List.of(
                  ":claim/region \"north\"",
                  ":claim/region \"south\"",
                  ":claim/reserve 1M",
                  ":claim/reserve 2.0M",
                  ":claim/tags \"a\"",
                  ":claim/tags \"b\"")
              .get(random.nextInt(6));
      long e = varve.transact("[" + claim + "]").tempids().get("c");
      varve.transact("[[:db/%s %d %s]]".formatted(verb, e, fact));
    }
    varve.transact(
        "[[:db/withhold [:claim/number \"C-1\"] :claim/reserve 2] {:claim/number \"C-1\" :claim/region \"north\"}]");
    String[][] routes = {
      {"claim", "number, region, reserve", "true"},
      {"claim", "number, reserve", "region = 'north'"},
      {"claim", "reserve", "number = 'C-1'"},
      {"claim_tags", "value", "true"},
      {"claim_tags", "value", "value = 'a'"}
    };
    for (Database db : List.of(varve.db(), varve.db().as(ANN))) {
      for (String[] route : routes) {
        List<String> all = new ArrayList<>();
        for (long t = 2; t <= db.t(); t += 2) {
          String query =
              "SELECT _id, %s FROM %s %%s WHERE %s".formatted(route[1], route[0], route[2]);
          List<String> then = ask(db.asOf(t), query.formatted(""));
          String held =
              query.formatted("FOR SYSTEM_TIME ALL")
                  + " AND _from_t <= $1 AND (_to_t IS NULL OR _to_t > $1)";
          assertThat(ask(db, held, t)).as(held).containsExactlyInAnyOrderElementsOf(then);
          all.addAll(then);
        }
        assertThat(all).isNotEmpty();
      }
    }
  }

  @Test
  void aHistoryRefusesAColumnThatOnceHadSeveralValues() {
    varve.transact("[[:db/retract [:claim/number \"C-1\"] :claim/tags \"a\"]]");
    varve.transact("[[:db/add :claim/tags :db/cardinality :db.cardinality/one]]");
    assertThat(ask(varve.db(), "SELECT max(tags) FROM claim")).containsExactly("b");
    assertThatThrownBy(() -> ask(varve.db(), "SELECT tags FROM claim FOR SYSTEM_TIME ALL"))
        .hasMessageContaining("several values");
  }

  @Test
  void aPreparedQueryShowsEachRunOnlyWhatItsViewerMaySee() {
    setPolicy();
    String sql =
        "SELECT number, reserve, (SELECT count(*) FROM claim WHERE number = 'C-2') FROM claim ORDER BY 1";
    var prepared = Engine.SHARED.prepare(Books.context(varve.db()), sql, List.of());
    assertThat(Books.rows(prepared, Books.context(varve.db())))
        .containsExactly("C-1|10.50|1", "C-2|7|1");
    assertThat(Books.rows(prepared, Books.context(varve.db().as(ANN))))
        .containsExactly("C-1|10.50|0");

    varve.transact("[[:db/withhold [:claim/number \"C-1\"] :claim/reserve 2]]");
    assertThat(Books.rows(prepared, Books.context(varve.db().as(ANN))))
        .containsExactly("C-1|NULL|0");

    varve.transact("[{:claim/number \"C-1\" :claim/region \"south\"}]");
    Database moved = varve.db().as(ANN);
    assertThat(Books.rows(prepared, Books.context(moved.asOf(2)))).isEmpty();
    assertThat(ask(moved, "SELECT * FROM claim FOR SYSTEM_TIME AS OF 2")).isEmpty();
    assertThat(ask(moved, "SELECT * FROM claim_tags FOR SYSTEM_TIME ALL")).isEmpty();
  }

  /** There are enough rows that other threads read batches ahead, and whole batches are hidden. */
  @Test
  void aLongScanHasEachRowThatItsViewerMaySeeOnce() {
    varve.transact(
        IntStream.range(0, 30_000)
            .mapToObj(i ->
                Map.of(
                    "claim/number",
                    "L-" + i,
                    "claim/region",
                    i < 9000 || i % 3 == 0 ? "south" : "north",
                    "claim/reserve",
                    i))
            .toList());
    setPolicy();
    String sql =
        "SELECT region, count(*), count(DISTINCT number), sum(reserve) FROM claim WHERE number = 'L-' || reserve GROUP BY 1 ORDER BY 1";
    String north = "north|14000|14000|273000000";
    assertThat(ask(varve.db(), sql)).containsExactly(north, "south|16000|16000|176985000");
    assertThat(ask(varve.db().as(ANN), sql)).containsExactly(north);
  }

  @Test
  void aHiddenColumnIsNullAndLeavesNoTraceInAHistory() {
    varve.transact("[{:claim/number \"C-1\" :claim/region \"west\"}]");
    setPolicy();
    Database db = varve.db().as(Viewer.of("nia", "nurses"));
    assertThat(ask(db, "SELECT region FROM claim")).containsExactly("NULL", "NULL");
    assertThat(ask(db, "SELECT 1 FROM claim WHERE region = 'south'")).isEmpty();
    assertThat(ask(db, "SELECT region FROM claim WHERE number = 'C-2'")).containsExactly("NULL");
    assertThat(ask(db, "SELECT _to_t FROM claim FOR SYSTEM_TIME ALL"))
        .containsExactly("NULL", "NULL");
  }

  @Test
  void anIndexServesOnlyTheMomentsThatItCovers() {
    varve.transact(
        "[[:db/add :claim/region :db/index false] {:claim/number \"C-1\" :claim/region \"west\"}]");
    String north = "SELECT number FROM claim %s WHERE region = 'north'";
    assertThat(ask(varve.db(), north.formatted("FOR SYSTEM_TIME AS OF 2"))).containsExactly("C-1");
    varve.transact("[{:claim/number \"C-2\" :claim/region \"north\"}]");
    varve.transact("[{:claim/number \"C-2\" :claim/region \"east\"}]");
    varve.transact("[[:db/add :claim/region :db/index true]]");
    assertThat(ask(varve.db(), north.formatted("FOR SYSTEM_TIME ALL")))
        .containsExactly("C-1", "C-2");
  }

  private void setPolicy() {
    varve.transact("[[:db/enableRights]]");
    varve.transact(
        """
        [[:db/setPolicy [{:group "adjusters" :read ["claim/*"] :whereGroup [:claim/region]}
                         {:group "nurses" :read ["claim/number"]}]]]\
        """);
  }
}
