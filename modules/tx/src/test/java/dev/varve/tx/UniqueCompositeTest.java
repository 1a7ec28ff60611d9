package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.Frame;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A composite may be unique only if every entity with one of its sources has it. */
class UniqueCompositeTest {
  private static final String COMPOSITE =
      """
      {:db/ident :claim/pair :db/valueType :tuple :db/cardinality :one
       :db/tupleAttrs [:claim/status :claim/amount] %s}
      """;
  private static final String PLAIN = COMPOSITE.formatted("");
  private static final String UNIQUE = COMPOSITE.formatted(":db/unique :value");
  private static final String LACKING = "cannot be unique while older entities lack it";

  private final Ledger ledger = new Ledger(Ledger.CLAIMS, "{:claim/number \"C-1\"}");

  private Ledger.Sent prepared(String operations) {
    return ledger.send(operations).rehearse();
  }

  private Frame commit(Ledger.Sent sent) {
    return ledger.commit(sent.turn(ledger.db()).orElseThrow());
  }

  @ParameterizedTest
  @ValueSource(strings = {":claim/status :open", ":claim/amount 5"})
  void oneSourceOfOneEntityStopsItUntilThatIsFilled(String source) {
    ledger.tx("{:db/id 1048576 " + source + "}");
    assertThat(ledger.refusal(UNIQUE))
        .startsWith("unique")
        .contains(LACKING, "without db/unique", "varve fill claim/pair");
    ledger.tx(PLAIN);
    ledger.tx("{:claim/status :closed :claim/amount 1}");
    assertThat(ledger.refusal(UNIQUE)).contains(LACKING).doesNotContain("without db/unique");
    assertThat(ledger.refusal("[:db/add :claim/pair :db/unique :identity]")).contains(LACKING);
    ledger.tx("{:db/id 1048576 " + source + "}");
    ledger.tx(UNIQUE);
    assertThat(ledger.refusal("{" + source + "}")).contains("entity 1048576 has it");
  }

  @Test
  void theSameTransactionCannotBringTheOlderEntity() {
    assertThat(ledger.refusal(UNIQUE + "{:claim/amount 5}")).contains(LACKING);
    ledger.tx(UNIQUE);
  }

  @Test
  void aSourceCountsUnderANewNameAndBesideANewSource() {
    assertThat(
            ledger.refusal(
                """
                [:db/add :claim/number :db/ident :claim/id]
                {:db/ident :claim/year :db/valueType :long :db/cardinality :one}
                {:db/ident :claim/pair :db/valueType :tuple :db/cardinality :one :db/unique :value
                 :db/tupleAttrs [:claim/year :claim/id]}
                """))
        .contains(LACKING);
  }

  @Test
  void anEntityThatComesAfterTheSurveyIsNotMissed() {
    Ledger.Sent sent = prepared(UNIQUE);
    ledger.tx("{:claim/amount 5}");
    assertThatThrownBy(() -> commit(sent)).hasMessageContaining(LACKING);
    sent.prepare();
    ledger.tx("{:claim/amount 6}");
    assertThatThrownBy(() -> commit(sent)).hasMessageContaining(LACKING);
  }

  @Test
  void aFillThatComesAfterTheSurveyCounts() {
    ledger.tx("{:db/id 1048576 :claim/amount 5}");
    ledger.tx(PLAIN);
    Ledger.Sent sent = prepared(UNIQUE);
    ledger.tx("{:db/id 1048576 :claim/amount 5}");
    assertThat(sent.turn(ledger.db())).isEmpty();
    sent.prepare();
    ledger.tx("{:claim/amount 6}");
    assertThat(ledger.show(commit(sent).datoms()))
        .contains("+:claim/pair db/unique :db.unique/value");
  }

  @Test
  void writesOfOtherAttributesDoNotSpoilTheSurvey() {
    Ledger.Sent sent = prepared(UNIQUE);
    ledger.tx("{:db/id 1048576 :claim/code 5}");
    assertThat(ledger.show(commit(sent).datoms()))
        .contains("+:claim/pair db/unique :db.unique/value");
  }
}
