package dev.varve.oracle.reference;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ReferenceDbTest {
  private final ReferenceDb db = new ReferenceDb();
  private static final List<String> CLAIM = List.of("c/number", "C-1");

  @BeforeEach
  void loadAClaim() {
    db.transact(
        List.of(
            Map.of(
                "db/ident",
                "c/number",
                "db/valueType",
                "string",
                "db/cardinality",
                "one",
                "db/unique",
                "identity"),
            Map.of("db/ident", "c/paid", "db/valueType", "bigdec", "db/cardinality", "one"),
            Map.of(
                "db/ident",
                "c/notes",
                "db/valueType",
                "ref",
                "db/cardinality",
                "many",
                "db/isComponent",
                true),
            Map.of("db/ident", "n/body", "db/valueType", "string", "db/cardinality", "one")));
    db.transact(
        List.of(
            Map.of(
                "db/id",
                "c",
                "c/number",
                "C-1",
                "c/paid",
                "1.0",
                "c/notes",
                List.of(Map.of("db/id", "n", "n/body", "Hail")))),
        Map.of("c", 1L, "n", 2L));
  }

  @Test
  void anUpsertReplacesAValueAndLeavesThePastAlone() {
    assertThat(
            db.transact(
                List.of(Map.of("db/id", "x", "c/number", "C-1", "c/paid", "2")), Map.of("x", 9L)))
        .isEqualTo(
            new Outcome.Committed(
                3,
                Map.of("x", 1L),
                List.of(
                    new Datom(1, "c/paid", "1.0", 3, false),
                    new Datom(1, "c/paid", "2", 3, true))));
    assertThat(db.pull(2, List.of("*"), CLAIM))
        .isEqualTo(
            Map.of(
                "db/id",
                1L,
                "c/number",
                "C-1",
                "c/paid",
                "1.0",
                "c/notes",
                List.of(Map.of("db/id", 2L, "n/body", "Hail"))));
    assertThat(db.pull(1, List.of("*"), CLAIM)).isNull();
    assertThat(db.pull(3, List.of(Map.of("c/_notes", List.of("c/paid"))), 2L))
        .isEqualTo(Map.of("c/_notes", Map.of("c/paid", "2")));
  }

  @Test
  void anEqualDecimalChangesNothingAndStillGetsANumber() {
    assertThat(db.transact(List.of(List.of("db/add", CLAIM, "c/paid", "1.00"))))
        .isEqualTo(new Outcome.Committed(3, Map.of(), List.of()));
  }

  @Test
  void retractingAnEntityTakesItsComponents() {
    db.transact(List.of(List.of("db/retractEntity", CLAIM)));
    assertThat(db.pull(3, List.of("*"), 2L)).isNull();
    assertThat(db.history(3, 1, true)).hasSize(8);
    assertThat(db.diff(1, 2, 3)).hasSize(4).noneMatch(Datom::added);
    assertThat(db.diff(1, 1, 3)).isEmpty();
  }

  @Test
  void refusalsNameTheirCauseAndUseNoNumber() {
    assertRefused("cas", List.of("db/cas", CLAIM, "c/paid", "5", "6"));
    assertRefused("unique", List.of("db/add", 2L, "c/number", "C-1"));
    assertRefused("lookup", List.of("db/add", List.of("c/number", "C-2"), "c/paid", "1"));
    assertRefused(
        "contradiction",
        List.of("db/add", 1L, "c/paid", "2"),
        List.of("db/add", 1L, "c/paid", "3"));
    assertRefused("changed", List.of("db/unchangedSince", CLAIM, 1L));
    assertRefused("invalid", List.of("db/add", CLAIM, "c/notes", "nobody"));
    assertThat(db.now().t()).isEqualTo(2);
  }

  @Test
  void randomHistoriesMostlyCommitAndMeetEveryCause() {
    Set<String> causes = new TreeSet<>();
    long committed = 0;
    for (long seed = 0; seed < 10; seed++) {
      ReferenceDb model = new ReferenceDb();
      RandomHistory history = new RandomHistory(seed);
      for (int i = 0; i < 80; i++) {
        if (model.transact(history.next(model.now())) instanceof Outcome.Refused refused) {
          causes.addAll(refused.causes());
        }
      }
      committed += model.now().t();
    }
    assertThat(committed).isBetween(480L, 720L);
    assertThat(causes)
        .containsExactly("cas", "changed", "contradiction", "invalid", "lookup", "unique");
  }

  private void assertRefused(String cause, Object... data) {
    assertThat(db.transact(List.of(data))).isEqualTo(new Outcome.Refused(Set.of(cause)));
  }
}
