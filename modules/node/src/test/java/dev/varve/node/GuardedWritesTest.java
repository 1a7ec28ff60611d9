package dev.varve.node;

import static dev.varve.node.Office.ADMIN;
import static dev.varve.node.Office.ANN;
import static dev.varve.node.Office.NIA;
import static dev.varve.node.Office.RULES;
import static dev.varve.node.Office.SAM;
import static dev.varve.node.Office.refusal;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Viewer;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** What docs/operating/rights.md says of writing, under its own policy. */
class GuardedWritesTest {
  private static final Viewer SUE = Viewer.of("sue", "adjusters", "north", "south");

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

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{:db/id \"c\" :claim/number \"C-3\" :claim/region \"north\" :claim/notes [\"c\"]}",
        "{:db/id \"c\" :claim/region \"north\" :claim/notes [{:note/replies [\"c\"]}]}",
        "{:claim/number \"C-3\" :claim/region \"north\" :claim/_notes $north}",
        "{:db/id $hail :note/replies [{:note/body \"Mine\" :claim/region \"north\"}]}",
        "[:db/add $hail :claim/region \"north\"]"
      })
  void noClaimIsMadeAsANoteAndNoNoteStaysBehind(String change) {
    office.forbids(ANN, change);
  }

  @Test
  void aNoteInACycleIsNoPartOfItself() {
    office.setPolicy(RULES + "{:group \"authors\" :read [\"note/*\"] :whereCaller [:note/author]}");
    office.write(
        ADMIN,
        "{:db/id $hail :note/replies [{:note/replies [{:db/id $hail} {:db/id \"reply\" :note/body \"Seen\"}]}]}");
    String sign = "[:db/add $hail :note/author \"ann\"]";
    office.forbids(ANN, sign + "[:db/add $reply :note/author \"sam\"]");
    office.write(ANN, sign);
  }

  @Test
  void aPartThatAlreadyHasARegionMovesWithItsClaim() {
    office.write(ADMIN, "[:db/add $hail :claim/region \"north\"]");
    String move = "[:db/add $north :claim/region \"south\"]";
    office.write(SUE, move + "[:db/add $hail :claim/region \"south\"]");
    assertThat(office.notes(SAM)).containsExactly("Flood", "Hail");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "[:db/add $south :claim/region \"north\"]",
        "[:db/retract $south :claim/region]",
        "[:db/retractEntity $south]"
      })
  void noRecordIsPutOutOfReachThroughAPath(String change) {
    office.setPolicy(
        """
        {:group "adjusters" :write ["claim/*" "note/*"]}
        {:group "adjusters" :write ["payment/*"] :whereGroup ["payment/claim" "claim/region"]}
        """);
    office.write(SAM, "{:db/id \"paid\" :payment/claim $south :payment/amount 5}");
    assertThat(office.forbids(SAM, change)).contains("lose rights");
    office.write(SAM, change + "[:db/retractEntity $paid]");
  }

  @Test
  void aClaimIsDeletedThoughANoteOfItWasUnlinked() {
    office.write(SAM, "[:db/retract $south :claim/notes $flood]");
    office.write(SAM, "[:db/retractEntity $south]");
    assertThat(office.notes(SAM)).isEmpty();
  }

  @Test
  void aLimitedWriterWritesOnlyOnRecordsAndHerOwnTransaction() {
    for (Object entity : List.of(Ids.transaction(2), ":status/open", ":db.rights/rules")) {
      office.forbids(NIA, "[:db/add " + entity + " :note/body \"Approved\"]");
    }
    office.write(NIA, "[:db/add \"datomic.tx\" :note/body \"Seen\"]");
  }

  @Test
  void noRefFromAnotherRegionBlocksADeletion() {
    for (String ref :
        List.of(":claim/related $south", ":claim/related $flood", ":claim/role [1 $south]")) {
      office.forbids(ANN, "[:db/add $north " + ref + "]");
    }
    office.write(ANN, "{:db/id $north :claim/related :status/open :claim/role [1 $hail]}");
    office.write(ANN, "[:db/add $north :claim/related \"datomic.tx\"]");
    office.write(SAM, "[:db/retractEntity $south]");
  }

  @Test
  void aHiddenEntityThatOnlyAnAdminCanDeleteMayBeReferredTo() {
    office.write(ADMIN, "{:db/id \"paid\" :payment/amount 5}");
    office.write(ANN, "[:db/add $north :claim/related $paid]");
  }

  @Test
  @ExpectedToFail("C215: a ref whose target has since moved to another region blocks its deletion")
  void aRefFromBeforeAMoveBlocksNoDeletion() {
    moveARefsTargetSouth();
    assertThatCode(() -> office.write(SAM, "[:db/retractEntity $moved]"))
        .doesNotThrowAnyException();
  }

  @Test
  void onlyItsOwnRegionRetractsARefFromBeforeAMove() {
    moveARefsTargetSouth();
    office.forbids(SAM, "[:db/retractEntity $moved]");
    office.write(ANN, "[:db/retract $north :claim/related $moved]");
    office.write(SAM, "[:db/retractEntity $moved]");
  }

  private void moveARefsTargetSouth() {
    office.write(
        ANN,
        "{:db/id $north :claim/related {:db/id \"moved\" :claim/number \"C-3\" :claim/region \"north\"}}");
    office.write(ADMIN, "[:db/add $moved :claim/region \"south\"]");
  }

  @Test
  void aClaimMovesBetweenTwoRulesThatAllowTheSame() {
    String rule = "{:group \"%s\" :write [\"claim/*\" %s] :where [\"claim/region\" \"%1$s\"]}";
    String move = "[:db/add $north :claim/region \"south\"]";
    office.setPolicy(rule.formatted("north", "") + rule.formatted("south", "note/body"));
    assertThat(office.forbids(SUE, move)).contains("gain rights");
    office.setPolicy(rule.formatted("north", "note/body") + rule.formatted("south", "note/body"));
    office.write(SUE, move);
  }

  @Test
  void anAdminMovesANoteUnlessThatShowsHerWhatIsWithheld() {
    office.setPolicy(
        RULES + "{:group \"*\" :read [*] :where [:claim/region \"south\"] :withheld true}");
    office.write(ADMIN, "[:db/withhold $whiplash :note/body 2]");
    office.write(
        ADMIN, "[:db/retract $north :claim/notes $hail] [:db/add $south :claim/notes $hail]");
    office.forbids(ADMIN, "[:db/add $south :claim/notes $whiplash]");
    office.forbids(ADMIN, "[:db/add $north :claim/region \"south\"]");
  }
}
