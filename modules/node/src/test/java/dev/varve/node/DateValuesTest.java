package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Connection;
import dev.varve.model.text.Edn;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The value type {@code date}, from the schema to queries. */
class DateValuesTest {
  private static final String IDENTS = "[:find [?ident ...] :where [_ :db/ident ?ident]]";
  private static final LocalDate MARCH_31 = LocalDate.of(2024, 3, 31);

  record Claim(String number, LocalDate loss, List<LocalDate> cover) {}

  private static Connection varve;

  @BeforeAll
  static void open(@TempDir Path dir) {
    varve = Embedded.open(dir);
    varve.transact(
        """
        [{:db/ident :claim/number :db/valueType :string :db/cardinality :one :db/unique :identity}
         {:db/ident :claim/loss :db/valueType :date :db/cardinality :one :db/unique :value}
         {:db/ident :claim/seen :db/valueType :instant :db/cardinality :one}
         {:db/ident :claim/text :db/valueType :string :db/cardinality :one}
         {:db/ident :claim/cover :db/valueType :tuple :db/tupleType :date :db/cardinality :one}]
        """);
    varve.transact(
        """
        [{:claim/number "A" :claim/loss "1969-12-31" :claim/seen "1970-01-05T12:00:00Z"}
         {:claim/number "B" :claim/loss #date "2024-03-31" :claim/seen "2024-04-01T02:00:00Z"
          :claim/text "2024-03-31" :claim/cover ["2024-03-31" "2025-03-31"]}
         {:claim/number "C" :claim/loss "2024-10-02" :claim/seen "2024-10-01T12:00:00Z"}]
        """);
  }

  @AfterAll
  static void close() {
    varve.close();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        ":db.type/date",
        ":tuple :db/tupleType :date",
        ":tuple :db/tupleTypes [:long :date]"
      })
  void theFirstUseMakesTheTypeForGood(String type, @TempDir Path dir) {
    String schema = "[{:db/ident :a/b :db/cardinality :one :db/valueType " + type + "}]";
    try (Connection fresh = Embedded.open(dir)) {
      fresh.transact("[{:db/ident :status/open}]");
      assertThatThrownBy(() -> fresh.transact("[[:db/add :status/open :db/ident :db.type/date]]"))
          .hasMessageContaining("kept for built-in names");
      long t = fresh.transact(schema).t();
      fresh.transact(schema);
      assertThat(Edn.print(fresh.db().asOf(t - 1).query(IDENTS))).doesNotContain(":db.type/date");
      assertThat(Edn.print(fresh.db().query(IDENTS))).contains(":db.type/date");
      for (String change :
          List.of(
              "[[:db/retractEntity :db.type/date]]",
              "[[:db/add :db.type/date :db/ident :my/date]]",
              "[{:db/ident :db.type/date :db/valueType :long :db/cardinality :one}]")) {
        assertThatThrownBy(() -> fresh.transact(change)).hasMessageContaining("cannot");
      }
    }
  }

  static List<Object> notDates() {
    return List.of(
        "2024-3-16",
        "2023-02-29",
        "20240316",
        "16/03/2024",
        " 2024-03-16",
        "+02024-03-16",
        "-0001-01-01",
        "2024-03-16T00:00:00Z",
        "",
        19_798L,
        Instant.EPOCH,
        LocalDate.MAX);
  }

  @ParameterizedTest
  @MethodSource("notDates")
  void anythingButARealDayIsRefused(Object bad) {
    assertThatThrownBy(
            () -> varve.transact(List.of(Map.of("claim/number", "X", "claim/loss", bad))))
        .hasMessageContaining("is not of type date");
    assertThatThrownBy(() ->
            varve
                .db()
                .query("[:find ?c :in $ ?day :where [?c :claim/loss ?d] [(<= ?d ?day)]]", bad))
        .hasMessageContaining("date");
  }

  @Test
  void javaReadsAndWritesLocalDates() {
    assertThat(varve.db().pull(Claim.class, List.of("claim/loss", MARCH_31)))
        .isEqualTo(new Claim("B", MARCH_31, List.of(MARCH_31, MARCH_31.plusYears(1))));
    assertThatThrownBy(
            () -> varve.transact(List.of(Map.of("claim/number", "X", "claim/loss", MARCH_31))))
        .hasMessageContaining("2024-03-31");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [?c :claim/loss "2024-03-31"] | B
          [?c :claim/loss ?d] [(< ?d "2024-10-02")] | A B
          [?c :claim/loss ?d] [(>= ?d #date "1970-01-01")] | B C
          [?c :claim/loss ?d] [(contains? #{"1969-12-31" "2024-10-02"} ?d)] | A C
          [?c :claim/cover ?both] [(untuple ?both) [?from ?to]] [(< ?from "2025-01-01" ?to)] | B
          [?c :claim/loss ?d] [(year ?d) ?y] [(quarter ?d) ?q] [(month ?d) ?m] [(day ?d) ?k] [(ground [2024 4 10 2]) [?y ?q ?m ?k]] | C
          [?c :claim/text ?text] [(date ?text) ?d] [?c :claim/loss ?d] | B
          [?c :claim/loss ?d] [(str ?d) ?text] [?c :claim/text ?text] | B
          [?c :claim/seen ?at] [(date ?at "America/New_York") ?d] [?c :claim/loss ?d] | B
          [_ :claim/seen ?at] [(date ?at "America/New_York") ?d] [?c :claim/loss ?d] | B
          [?c :claim/seen ?at] [(date ?at "America/New_York") ?d] (not [?c :claim/loss ?d]) | A C
          [?c :claim/seen ?at] [(date ?at "America/New_York") ?d] [(str ?d) ?t] [?c :claim/text ?t] | B
          [?c :claim/seen ?at] [(date ?at "-04:00") ?d] [?c :claim/loss ?loss] [(= ?d ?loss)] | B
          [?c :claim/seen ?at] [(date ?at "UTC") ?d] [?c :claim/loss ?loss] [(< ?loss ?d)] | A B
          [?c :claim/seen ?at] [(date ?at "UTC") ?d] [(= ?d #date "2024-04-01")] | B
          [?c :claim/seen ?at] [(date ?at "UTC") ?d] [(contains? #{#date "2024-04-01"} ?d)] | B
          [?c :claim/seen ?at] [(date ?at "UTC") ?d] [(ground #date "2024-04-01") ?d] | B
          [?c :claim/seen ?at] [(date ?at "-04:00") ?d] [(tuple ?d "2025-03-31") ?both] [?c :claim/cover ?both] | B
          [?c :claim/loss ?d] (or-join [?c ?d] (and [?c :claim/seen ?at] [(date ?at "-04:00") ?d]) (and [?c :claim/number "A"] [?c :claim/loss ?d])) | A B
          [?c :claim/seen ?at] [(date ?at "UTC") ?d] [(date ?at "-04:00") ?e] [(= ?d ?e)] [?c :claim/loss ?loss] [(< ?loss ?d)] | A
          """)
  void datesAreMatchedAndCompared(String clauses, String numbers) {
    assertThat(varve.db().query("[:find [?n ...] :where " + clauses + " [?c :claim/number ?n]]"))
        .isEqualTo(List.of(numbers.split(" ")));
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[?c :claim/text ?d]",
        "[?c :claim/seen ?d]",
        "(not [?c :claim/text ?d])",
        "(not [?c :claim/seen ?d])",
        "[?c :claim/text ?x] [(= ?d ?x)]",
        "[?c :claim/seen ?x] [(!= ?d ?x)]",
        "[?c :claim/seen ?x] [(< ?d ?x)]",
        "[?c :claim/text ?x] [(< ?d ?x)]",
        "[?c :claim/text ?x] (not [(= ?d ?x)])",
        "[?c :claim/text ?x] [(str ?x) ?d]",
        "[?c :claim/text ?x] [(str ?x) ?y] [(= ?d ?y)]",
        "[(get-else $ ?c :claim/text \"\") ?d]",
        "[(get-else $ ?c :claim/text \"\") ?x] [(= ?d ?x)]"
      })
  void aDateThatMeetsATextOrAnInstantIsRefused(String clauses) {
    assertThatThrownBy(
            () -> varve.db().query("[:find ?c :where [?c :claim/loss ?d] " + clauses + "]"))
        .hasMessageMatching(".*(a date|of type date).*");
  }

  @Test
  void datesSortAndAggregate() {
    assertThat(Edn.print(varve.db().query("[:find [(min ?d) (max ?d)] :where [_ :claim/loss ?d]]")))
        .isEqualTo("[#date \"1969-12-31\" #date \"2024-10-02\"]");
  }

  @Test
  void anInstantsDayIsADate() {
    String day = " :where [?c :claim/number \"B\"] [?c :claim/seen ?at] [(date ?at \"-04:00\") ?d]";
    assertThat(varve.db().query("[:find ?d ." + day + "]")).isEqualTo(MARCH_31);
    assertThat(varve.db().query("[:find ?d ." + day + " [?c :claim/loss ?d]]")).isEqualTo(MARCH_31);
    assertThat(varve.db().query("[:find (count ?c) . :in $ ?d" + day + "]", MARCH_31))
        .isEqualTo(1L);
    assertThat(
            varve
                .db()
                .query(
                    "[:find (count ?c) . :in $ [?d ...]" + day + "]",
                    List.of(MARCH_31, LocalDate.EPOCH)))
        .isEqualTo(1L);
    assertThat(
            varve
                .db()
                .query(
                    "[:find (count ?c) . :in $ $days" + day + " [$days ?d]]",
                    List.of(List.of(MARCH_31))))
        .isEqualTo(1L);
    assertThatThrownBy(
            () -> varve.db().query("[:find ?d" + day + " [?c :claim/loss ?d] [?c :claim/text ?d]]"))
        .hasMessageContaining("date");
  }

  @Test
  void aMisspelledTextIsNotOrderedAgainstADate() {
    assertThatThrownBy(() ->
            varve
                .db()
                .query("[:find ?t :where [(str 2024 -3 -16) ?t] [(< ?t #date \"2024-12-31\")]]"))
        .hasMessageContaining("is not of type string");
  }

  @Test
  void aDateTakesNoZone() {
    assertThatThrownBy(
            () -> varve.db().query("[:find ?y :where [_ :claim/loss ?d] [(year ?d \"UTC\") ?y]]"))
        .hasMessageContaining("leave the zone out");
  }
}
