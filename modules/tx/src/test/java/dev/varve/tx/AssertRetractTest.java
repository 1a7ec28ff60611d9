package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ConflictException;
import dev.varve.model.Keyword;
import java.util.List;
import org.junit.jupiter.api.Test;

class AssertRetractTest {
  private final Ledger ledger =
      new Ledger(
          Ledger.CLAIMS,
          """
          {:claim/number "C-1" :claim/status :open :claim/amount 1.50M :claim/tags #{"a" "b"}}
          """);

  @Test
  void aNewValueRetractsTheOld() {
    assertThat(ledger.tx("[:db/add [:claim/number \"C-1\"] :claim/status :closed]"))
        .containsExactly("-1.0 claim/status :open", "+1.0 claim/status :closed");
  }

  @Test
  void whatIsRedundantIsDroppedAndStillTakesANumber() {
    assertThat(
            ledger.tx(
                """
                {:db/id 1048576 :claim/status :open :claim/tags ["a" "a"] :claim/amount "1.5"}
                [:db/retract 1048576 :claim/tags "z"]
                [:db/retract 1048576 :claim/code]
                {:db/id "nothing" :claim/tags []}
                """))
        .isEmpty();
    assertThat(ledger.last.t()).isEqualTo(3);
    assertThat(ledger.last.tempids()).isEmpty();
  }

  @Test
  void aRetractionNamesTheValueAsItWasStored() {
    assertThat(ledger.tx("[:db/retract 1048576 :claim/amount \"1.5000\"]"))
        .containsExactly("-1.0 claim/amount 1.50");
  }

  @Test
  void retractingWithoutAValueRetractsThemAll() {
    assertThat(ledger.tx("[:db/retract 1048576 :claim/tags] [:db/add 1048576 :claim/tags \"c\"]"))
        .containsExactly("-1.0 claim/tags a", "-1.0 claim/tags b", "+1.0 claim/tags c");
  }

  @Test
  void theOldValueIsRetractedOnceWhenThatIsAlsoAskedFor() {
    assertThat(
            ledger.tx(
                "[:db/retract 1048576 :claim/status :open] [:db/add 1048576 :claim/status :shut]"))
        .containsExactly("-1.0 claim/status :open", "+1.0 claim/status :shut");
  }

  @Test
  void contradictionsAreConflicts() {
    assertThat(
            ledger.refusal(
                "[:db/add 1048576 :claim/status :z] {:db/id 1048576 :claim/status :open}"))
        .isEqualTo(
            "contradiction data[1].claim/status: :claim/status :open is a second value for a"
                + " single-valued attribute: see data[0]");
    assertThat(
            ledger.refusal(
                "[:db/retract 1048576 :claim/tags \"a\"] [:db/add 1048576 :claim/tags \"a\"]"))
        .isEqualTo(
            "contradiction data[1]: :claim/tags \"a\" is both asserted and retracted: see data[0]");
  }

  @Test
  void aSwapComparesWithTheStateBefore() {
    assertThat(
            ledger.tx(
                """
                ["db/cas" ["claim/number" "C-1"] "claim/status" "open" "closed"]
                ["db/cas" 1048576 "claim/code" nil "9007199254740993"]
                """))
        .containsExactly(
            "+1.0 claim/code 9007199254740993",
            "-1.0 claim/status :open",
            "+1.0 claim/status :closed");
    assertThat(ledger.conflict("{} [:db/cas 1048576 :claim/status :open :void]"))
        .isEqualTo(
            new ConflictException.Detail(
                ConflictException.Reason.CAS,
                List.of("data", 1L),
                Keyword.of("open"),
                Keyword.of("closed")));
    assertThat(ledger.refusal("[:db/cas 1048576 :claim/status nil :void]"))
        .isEqualTo("cas data[0]: :claim/status of entity 1048576 is :closed, not absent");
    assertThat(ledger.refusal("[:db/cas 1048576 :claim/tags \"a\" \"b\"]"))
        .isEqualTo("invalid data[0]: db/cas cannot swap :claim/tags, which is many-valued");
  }
}
