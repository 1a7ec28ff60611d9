package dev.varve.node;

import static dev.varve.node.Office.ABE;
import static dev.varve.node.Office.ADMIN;
import static dev.varve.node.Office.ANN;
import static dev.varve.node.Office.NIA;
import static dev.varve.node.Office.RULES;
import static dev.varve.node.Office.SAM;
import static dev.varve.node.Office.refusal;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** What docs/operating/rights.md says of the entities that a rule covers. */
class CoveredRecordsTest {
  @AutoClose private final Office office;

  CoveredRecordsTest(@TempDir Path dir) {
    office = new Office(Embedded.open(dir)).guarded();
  }

  @Test
  void aSharedPartIsSeenThroughEachOwner() {
    office.write(ADMIN, "[:db/add $south :claim/notes $hail]");
    assertThat(office.notes(SAM)).containsExactly("Flood", "Hail");
    assertThat(office.notes(ANN)).containsExactly("Hail");
  }

  @Test
  void anExceptionOnAnyWayUpHidesAPart() {
    office.write(ANN, "{:db/id $hail :note/replies [{:note/body \"Seen\"}]}");
    office.write(
        ADMIN,
        "[:db/add $north :claim/medical-notes $hail] [:db/add $south :claim/notes $whiplash]");
    assertThat(office.notes(ANN)).isEmpty();
    assertThat(office.notes(SAM)).containsExactly("Flood");
    office.forbids(ANN, "[:db/add $hail :note/body \"Fit for work\"]");
  }

  @Test
  void aPartWithARegionOfItsOwnDoesNotStayBehind() {
    office.write(
        ADMIN, "[:db/add $hail :claim/region \"north\"] [:db/add $north :claim/region \"south\"]");
    assertThat(office.notes(ANN)).isEmpty();
  }

  @Test
  void anAdminFreesAClaimThatWasOnceAMedicalNote() {
    office.write(ADMIN, "[:db/add $south :claim/medical-notes $north]");
    office.write(ADMIN, "[:db/retract $south :claim/medical-notes $north]");
    assertThat(office.notes(ANN)).isEmpty();
    office.write(ADMIN, "{:db/id \"holder\" :note/replies $north}");
    assertThat(office.notes(ANN)).containsExactly("Hail");
    assertThat(office.notes(NIA)).containsExactly("Whiplash");
  }

  @Test
  void aCycleHidesNothingByItself() {
    office.write(ADMIN, "[:db/add $north :claim/notes $north]");
    office.write(
        ADMIN,
        "{:db/id \"a\" :note/body \"A\" :note/replies [{:note/body \"B\" :note/replies [\"a\"]}]}");
    assertThat(office.notes(NIA)).containsExactly("A", "B", "Whiplash");
  }

  @Test
  void aRuleThatCanReachNoComponentIsRefused() {
    for (String limit :
        List.of(":where [:claim/region \"north\"]", ":except [:claim/medical-notes]")) {
      String rule = "{:group \"auditors\" :read [:claim/number :note/body] " + limit + "}";
      assertThat(refusal(ErrorCode.INVALID, () -> office.setPolicy(rule)))
          .contains("rule 1", "note/body", ":claim/notes");
      office.setPolicy(rule + "{:group \"*\" :read [:claim/notes]}");
      assertThat(office.notes(ABE)).contains("Hail");
    }
  }

  @Test
  void aCallerHasAsManyRulesAsAPolicyMay() {
    office.write(ADMIN, "[:db/add $south :claim/region \"office-999\"]");
    office.setPolicy(offices(1000));
    assertThat(office.notes(ABE)).containsExactly("Flood");
    refusal(ErrorCode.TOO_LARGE, () -> office.setPolicy(offices(1001)));
    office.setPolicy(RULES);
  }

  private static String offices(int count) {
    return IntStream.range(0, count)
        .mapToObj(
            "{:group \"*\" :read [*] :where [:claim/region \"office-%d\"] :withheld true}"
                ::formatted)
        .collect(Collectors.joining());
  }
}
