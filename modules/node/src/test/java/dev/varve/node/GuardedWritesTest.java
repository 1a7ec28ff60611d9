package dev.varve.node;

import static dev.varve.node.Office.ADMIN;
import static dev.varve.node.Office.ANN;
import static dev.varve.node.Office.NIA;
import static dev.varve.node.Office.RULES;
import static dev.varve.node.Office.SAM;
import static dev.varve.node.Office.refusal;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import java.nio.file.Path;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What docs/rights.md says of writing, under its own policy. */
class GuardedWritesTest {
  @AutoClose private final Office office;

  GuardedWritesTest(@TempDir Path dir) {
    office = new Office(Embedded.open(dir)).guarded();
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[:db/add $north :claim/region \"south\"]",
        "[:db/retractEntity $north]",
        "[:db/add $whiplash :note/body \"Sprain\"]",
        "{:db/id $north :claim/medical-notes [{:note/body \"Sprain\"}]}"
      })
  void aGuardDoesNotPassAHiddenChange(String change) {
    String guard = "[:db/unchangedSince $north %d]".formatted(office.varve.db().t());
    office.write(ANN, guard);
    office.write(ADMIN, change);
    assertThat(office.forbids(ANN, guard)).doesNotContain("south", "medical", "note/body");
  }

  @Test
  void aGuardTellsOfAVisibleChangeAndOfNoHiddenEntity() {
    long t = office.write(ADMIN, "[:db/add $north :claim/reserve 5]");
    office.write(ADMIN, "[:db/add $whiplash :note/body \"Sprain\"]");
    assertThat(
            refusal(ErrorCode.CONFLICT, () -> office.write(ANN, "[:db/unchangedSince $north 2]")))
        .contains("transaction " + t + " changed :claim/reserve");
    office.forbids(ANN, "[:db/unchangedSince $south 2]");
  }

  @Test
  void aGuardedUpsertDoesNotBringBackADeletedClaim() {
    long t = office.write(SAM, "[:db/retractEntity $south]");
    office.forbids(
        SAM,
        "{:db/id \"c\" :claim/number \"C-2\" :claim/region \"south\"} [:db/unchangedSince \"c\" %d]"
            .formatted(t - 1));
  }

  @Test
  void aRegionThatIsNamedAfterTheRulesGroupIsNobodys() {
    String change = "[:db/add $north :claim/region \"adjusters\"]";
    office.forbids(ANN, change);
    office.write(ADMIN, change);
    assertThat(office.notes(SAM)).containsExactly("Flood");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[:db/add :claim/notes :db/isComponent false]",
        "[:db/retract :claim/notes :db/isComponent]",
        "[:db/add :note/replies :db/isComponent false]"
      })
  void noChangeOfTheSchemaEndsAnException(String change) {
    office.write(ANN, "{:db/id $hail :note/replies [{:note/body \"Seen\"}]}");
    assertThat(refusal(ErrorCode.INVALID, () -> office.write(ADMIN, change))).contains("rule 1");
    refusal(ErrorCode.INVALID, () -> office.varve.transact("[" + change + "]"));
    assertThat(office.notes(NIA)).containsExactly("Whiplash");

    office.setPolicy("");
    refusal(
        ErrorCode.INVALID, () -> office.write(ADMIN, change + "[:db/setPolicy [" + RULES + "]]"));
    office.setPolicy(RULES);
    office.write(ADMIN, change + "[:db/setPolicy []]");
  }
}
