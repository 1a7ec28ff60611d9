package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The parts of dates, and the forms that Datomic's tutorials use. */
class ReportQueryTest {
  private static final String PARTS =
      """
      [:find [?y ?q ?m ?d ?date] :in ?at ?zone
       :where [(year ?at ?zone) ?y] [(quarter ?at ?zone) ?q] [(month ?at ?zone) ?m]
              [(day ?at ?zone) ?d] [(date ?at ?zone) ?date]]
      """;

  private static Claims claims;

  @BeforeAll
  static void load(@TempDir Path directory) {
    claims = new Claims(directory);
  }

  @AfterAll
  static void close() {
    claims.close();
  }

  @ParameterizedTest
  @CsvSource({
    "2024-04-01T03:59:59.999999Z, America/New_York, [2024 1 3 31 #date \"2024-03-31\"]",
    "2024-04-01T04:00:00Z, America/New_York, [2024 2 4 1 #date \"2024-04-01\"]",
    "2024-01-01T04:30:00Z, America/New_York, [2023 4 12 31 #date \"2023-12-31\"]",
    "2024-02-28T18:30:00Z, +05:30, [2024 1 2 29 #date \"2024-02-29\"]",
    "1969-09-30T23:59:59.5Z, UTC, [1969 3 9 30 #date \"1969-09-30\"]"
  })
  void aDateIsTheOneInTheNamedZone(String instant, String zone, String parts) {
    assertThat(claims.ask(PARTS, instant, zone)).isEqualTo(parts);
  }

  @Test
  void aZoneMustBeNamedAndKnown() {
    assertThatThrownBy(() -> claims.ask(PARTS, "2024-01-01T00:00:00Z", "New York"))
        .hasMessageContaining("\"New York\" is not a time zone");
    assertThatThrownBy(() -> claims.ask("[:find ?y :where [_ :claim/loss ?at] [(year ?at) ?y]]"))
        .hasMessageContaining("an instant needs a time zone");
  }

  @Test
  void theInstalledAttributes() {
    for (String partition : List.of("_", ":db.part/db")) {
      assertThat(
              claims.ask(
                  "[:find [?name ...] :where ["
                      + partition
                      + " :db.install/attribute ?a] [?a :db/ident ?name]"
                      + " [(namespace ?name) ?space] [(= ?space \"desk\")]]"))
          .isEqualTo("[:desk/above :desk/name]");
    }
  }

  @Test
  void tuplesInPlaceOfTheDatabase() {
    List<List<Object>> ages = List.of(List.of("sally", "age", 21), List.of("fred", "age", 42));
    assertThat(claims.ask("[:find ?e :where [?e \"age\" 42]]", ages)).isEqualTo("[[\"fred\"]]");
    assertThat(claims.ask("[:find ?e :in ?n $ :where [?e _ ?n]]", 21, ages))
        .isEqualTo("[[\"sally\"]]");
    assertThatThrownBy(() -> claims.ask("[:find ?c :where [?c :claim/days]]", 1))
        .hasMessageContaining(":in asks for 0 arguments");
  }

  @Test
  void aMapIsARelationOfPairs() {
    assertThat(
            claims.ask(
                "[:find ?d ?v :in $ [[?n ?v] ...] :where [?c :claim/number ?n] [?c :claim/days ?d]]",
                Map.of("C-2", "two", "C-3", "three")))
        .isEqualTo("[[4 \"two\"] [5 \"three\"]]");
  }
}
