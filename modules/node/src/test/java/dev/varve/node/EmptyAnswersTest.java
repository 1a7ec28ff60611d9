package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.api.Change;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Fact;
import dev.varve.api.HistoryRequest;
import dev.varve.api.Query;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Questions that have an answer or are mistakes, and so must not come back empty. */
class EmptyAnswersTest {
  private static final List<Object> REFILED = List.of("claim/number", "C-1");
  private static final List<Object> GONE = List.of("claim/number", "C-2");
  private static final String NOTES = "[:find [?v ...] :in $ ?e :where [?e :claim/note ?v]]";
  private static final String RULES =
      "[[(kind ?c ?k) [?c :claim/kind ?k]] [(labelled ?e ?l) [?e :kind/label ?l]]]";

  @TempDir static Path directory;
  private static Connection varve;

  @BeforeAll
  static void fileDeleteAndFileAgain() {
    varve = Embedded.open(directory);
    varve.transact(
        """
        [{:db/ident :claim/number :db/valueType :db.type/string :db/cardinality :db.cardinality/one :db/unique :db.unique/identity}
         {:db/ident :claim/note :db/valueType :db.type/string :db/cardinality :db.cardinality/one}
         {:db/ident :claim/kind :db/valueType :db.type/keyword :db/cardinality :db.cardinality/one}
         {:db/ident :claim/after :db/valueType :db.type/ref :db/cardinality :db.cardinality/one}
         {:db/ident :kind/label :db/valueType :db.type/string :db/cardinality :db.cardinality/one}]\
        """);
    varve.transact(
        """
        [{:db/ident :kind/hail :kind/label "Hail"}
         {:db/id "gone" :claim/number "C-2" :claim/note "gone"}
         {:claim/number "C-1" :claim/note "first" :claim/after "gone"}]\
        """);
    varve.transact(
        List.of(List.of("db/retractEntity", REFILED), List.of("db/retractEntity", GONE)));
    varve.transact("[{:claim/number \"C-1\" :claim/note \"second\" :claim/kind :kind/hail}]");
  }

  @AfterAll
  static void close() {
    varve.close();
  }

  @Test
  void aTransactionsEntityServesWhereverItsNumberDoes() {
    Database db = varve.db();
    long third = Ids.transaction(3);

    assertThat(db.since(third).query(NOTES, REFILED)).isEqualTo(List.of("second"));
    assertThat(db.asOf(third).t()).isEqualTo(3);
    assertThat(varve.db(Basis.NEWEST.atLeast(third).asOf(third)).t()).isEqualTo(3);
    assertThat(db.history(HistoryRequest.of(REFILED).from(third)).changes()).hasSize(3);
    assertThat(
            db.with(TxRequest.of(List.of(List.of("db/unchangedSince", REFILED, third + 1))))
                .result()
                .t())
        .isEqualTo(5);
  }

  @Test
  void aHistoryViewFindsARetractedRecordByItsLookupRef() {
    Database past = varve.db().history();

    assertThat(past.query(NOTES, GONE)).isEqualTo(List.of("gone"));
    assertThat(past.since(2).query(NOTES, GONE)).isEqualTo(List.of("gone"));
    assertThat(
            past.query(
                "[:find [?v ...] :in $ [?e ...] :where [?c :claim/after ?e] [?c :claim/note ?v]]",
                List.of(GONE, List.of("claim/number", "never"))))
        .isEqualTo(List.of("first"));
    assertThat(past.datoms(Index.EAVT, GONE, "claim/note")).hasSize(2);
    assertThat(past.datoms(Index.VAET, GONE)).hasSize(2);
    assertThat(varve.db().query(NOTES, GONE)).isEqualTo(List.of());
  }

  @Test
  void aDiffByNumberLeadsFromItsOldHolderToItsNewOne() {
    Database db = varve.db();

    assertThat(db.diff(REFILED, db.asOf(2)).stream().map(Change::fact))
        .filteredOn(fact -> fact.a().text().equals("claim/note"))
        .extracting((Fact fact) -> List.of(fact.v(), fact.t(), fact.added()))
        .containsExactly(List.of("first", 3L, false), List.of("second", 4L, true));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[?c :claim/kind ?k] [?k :kind/label ?l]",
        "[?k :kind/label ?l] [?c :claim/kind ?k]",
        "[?c :claim/kind ?k] [?d :claim/after ?k] [?d :claim/note ?l]",
        "[?c :claim/kind ?k] [?c ?k ?l]",
        "[?c :claim/kind ?k] (not [?k :kind/label]) [?c :claim/note ?l]",
        "[?c :claim/kind ?k] [(missing? $ ?k :kind/label)] [?c :claim/note ?l]",
        "[?c :claim/number] [(get-else $ ?c :claim/kind :none) ?k] [?k :kind/label ?l]",
        "[(keyword \"kind/hail\") ?k] [?k :kind/label ?l]",
        "(kind ?c ?k) (labelled ?k ?l)",
        "(or-join [?k ?l] (and [_ :claim/kind ?k] [?k :kind/label ?l]))"
      })
  void aStoredKeywordWhereAnEntityBelongsIsAnError(String clauses) {
    assertThatThrownBy(
            () -> varve.db().query("[:find [?l ...] :in $ % :where " + clauses + "]", RULES))
        .hasMessageContaining("entid");
  }

  @Test
  void anUnknownIdentInOneBranchIsAnError() {
    String query =
        "[:find [?l ...] :where (or [(ground :kind/hail) ?k] [(ground [:kind/wind]) [?k ...]]) [?k :kind/label ?l]]";

    assertThatThrownBy(() -> varve.db().query(query))
        .isInstanceOfSatisfying(
            VarveException.class, e -> assertThat(e.code()).isEqualTo(ErrorCode.INVALID))
        .hasMessageContaining(":kind/wind");
  }

  @Test
  void aStoredTextWhereAnEntityBelongsIsAnError() {
    assertThatThrownBy(
            () -> varve.db().query("[:find ?l :where [?c :claim/note ?k] [?k :kind/label ?l]]"))
        .hasMessageContaining("an entity never meets a string");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[_ :claim/kind ?k] [?e :db/ident ?k] [?e :kind/label ?l]",
        "[_ :claim/kind ?k] [(entid $ ?k) ?e] [?e :kind/label ?l]",
        "(kind _ ?given) [(entid $ ?given) ?e] (labelled ?e ?l)",
        "[(ground :kind/hail) ?k] [?k :kind/label ?l]"
      })
  void aKeywordLeadsToTheEntityThatItNames(String clauses) {
    assertThat(
            varve
                .db()
                .query("[:find ?l . :in $ % ?given :where " + clauses + "]", RULES, ":kind/hail"))
        .isEqualTo("Hail");
  }

  @Test
  void aNumberWhereAPatternHasItsTransactionIsAnError() {
    assertThatThrownBy(() -> varve.db().query("[:find ?v :where [_ :claim/note ?v 4]]"))
        .hasMessageContaining("t->tx");
    assertThat(varve.db().query("[:find ?v . :where [(t->tx 4) ?tx] [_ :claim/note ?v ?tx]]"))
        .isEqualTo("second");
  }

  @Test
  void aNullComponentIsAnErrorAndNotAnyValue() {
    assertThatThrownBy(() -> varve.db().datoms(Index.AVET, "claim/number", null))
        .hasMessage("component 2 of AVET is null");
  }

  @Test
  void aScanOrAHistoryRefusesAnUnknownIdentAndTakesALaterName(@TempDir Path dir) {
    try (Connection own = Embedded.open(dir)) {
      own.transact(
          "[{:db/ident :claim/status :db/valueType :db.type/ref :db/cardinality :db.cardinality/one :db/index true}"
              + " {:db/ident :status/open}]");
      long t = own.transact("[{:claim/status :status/open}]").t();
      own.transact("[[:db/add :status/open :db/ident :status/active] {:db/ident :status/later}]");
      Database then = own.db().asOf(t);
      List<Function<String, Iterable<?>>> reads =
          List.of(
              name -> then.datoms(Index.AVET, "claim/status", name),
              name -> then.datoms(Index.VAET, name),
              name -> then.datoms(Index.EAVT, name),
              name -> then.history(HistoryRequest.of(name)).changes(),
              name -> then.diff(name, then.asOf(0)));

      for (Function<String, Iterable<?>> read : reads) {
        assertThat(read.apply(":status/active")).hasSize(1);
        assertThat(read.apply(":status/later")).isEmpty();
        assertThatThrownBy(() -> read.apply(":status/opne"))
            .hasMessageEndingWith("unknown ident :status/opne");
      }
    }
  }

  @Test
  void theGreatestOfTwoLeastNumbersCounts() {
    assertThat(Basis.NEWEST.atLeast(Ids.transaction(4)).atLeast(2).minT()).isEqualTo(4);
  }

  @Test
  void twoRefsThatLookLikeALookupRefCanBeWrittenAsMaps() {
    Database db =
        varve
            .db()
            .with(
                TxRequest.of(
                    (List<?>)
                        Edn.parse(
                            "[{:db/ident :form/fields :db/valueType :db.type/ref :db/cardinality :db.cardinality/many}]")))
            .after()
            .with(
                TxRequest.of(
                    (List<?>)
                        Edn.parse("[{:form/fields [{:db/id :db/ident} {:db/id :claim/note}]}]")))
            .after();

    assertThat(db.query("[:find (count ?f) . :where [_ :form/fields ?f]]")).isEqualTo(2L);
  }

  @Test
  void aSpeculationsNumberIsNeverTakenForARealOne() {
    Database saved = varve.db();
    TxRequest more = TxRequest.of(List.of(Map.of("claim/number", "C-9")));
    Query numbers = Query.of("[:find [?n ...] :where [_ :claim/number ?n]]");
    Database imagined = saved.asOf(2).with(more).after();
    String next = imagined.query(numbers.page(1, null)).next();
    String real = saved.asOf(2).query(numbers.page(1, null)).next();

    assertThat(imagined.query(numbers.page(5, next)).value()).isEqualTo(List.of("C-2", "C-9"));
    assertThat(imagined.query(numbers.page(5, real)).value()).isEqualTo(List.of("C-2"));
    assertThatThrownBy(() -> saved.query(numbers.page(5, next))).hasMessageContaining("not saved");
    assertThatThrownBy(imagined::bookmark).hasMessageContaining("not saved");
  }
}
