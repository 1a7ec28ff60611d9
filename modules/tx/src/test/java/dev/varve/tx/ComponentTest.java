package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.BuiltIns;
import dev.varve.model.ConflictException;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Position;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComponentTest {
  private final Ledger ledger =
      new Ledger(
          Ledger.CLAIMS,
          """
          {:claim/number "C-1" :claim/notes [{:note/body "top" :claim/notes {:note/body "reply"}}]}
          {:claim/number "C-2" :claim/related [1 {:claim/number "C-1"}]}
          """);

  @Test
  void aLaterComponentJoinsItsParentsFamilyHoweverItIsWritten() {
    assertThat(
            ledger.tx(
                """
                {:db/id "inner" :note/body "c"}
                {:db/id "outer" :note/body "b" :claim/notes "inner" :claim/_notes [:claim/number "C-1"]}
                """))
        .containsExactly(
            "+1.0 claim/notes 1.3", "+1.3 claim/notes 1.4", "+1.3 note/body b", "+1.4 note/body c");
  }

  @Test
  void aCycleOfComponentsIsOneFamily() {
    assertThat(ledger.tx("[:db/add \"a\" :claim/notes \"b\"] [:db/add \"b\" :claim/notes \"a\"]"))
        .containsExactly("+3.0 claim/notes 3.1", "+3.1 claim/notes 3.0");
    assertThat(ledger.tx("[:db/retractEntity 3145728]")).hasSize(2);
  }

  @Test
  void onlyEntitiesWithIdentsJoinFamilyZero() {
    ledger.tx("{:db/id \"n\" :db/ident :region/ne :claim/notes {:db/id \"c\" :note/body \"x\"}}");
    assertThat(ledger.last.tempids()).isEqualTo(Map.of("n", 138L, "c", Ids.of(3, 0)));
  }

  @Test
  void aFullFamilyOverflowsIntoANewOne() {
    long lastButOne = Ids.of(1, Ids.MEMBERS_PER_FAMILY - 2);
    ledger.live.append(
        Frame.of(
            3,
            Ledger.NOW_MICROS + 2,
            List.of(new Datom(lastButOne, BuiltIns.DOC, "filler", 3, true)),
            Map.of(),
            0));
    ledger.position = new Position(3, Ledger.NOW_MICROS + 2, true);
    assertThat(
            ledger.tx(
                """
                {:claim/number "C-1" :claim/notes [{:note/body "a"} {:note/body "b"} {:note/body "c"}]}
                """))
        .endsWith("+1.1048575 note/body a", "+3.0 note/body b", "+3.1 note/body c");
  }

  @Test
  void aNestedMapMustBeAComponentOrIdentifyItself() {
    assertThat(ledger.refusal("{:claim/number \"C-1\" :claim/related [{:note/body \"x\"}]}"))
        .isEqualTo(
            "invalid data[0].claim/related[0]: :claim/related is not a component, so a map nested"
                + " in it needs db/id or a unique attribute");
    assertThat(ledger.refusal("{:claim/number \"C-1\" :claim/notes [{}]}"))
        .isEqualTo(
            "invalid data[0].claim/notes[0]: a new entity needs at least one fact of its own");
  }

  @Test
  void retractingAnEntityTakesItsComponentsAndTheRefsToThem() {
    assertThat(ledger.tx("[:db/retractEntity [:claim/number \"C-1\"]]"))
        .containsExactly(
            "-1.0 claim/number C-1",
            "-1.0 claim/notes 1.1",
            "-1.1 claim/notes 1.2",
            "-1.1 note/body top",
            "-1.2 note/body reply",
            "-2.0 claim/related 1.0");
  }

  @ParameterizedTest
  @ValueSource(
      strings = {
        "{:claim/number \"C-3\" :claim/related [1048576]}",
        "{:claim/number \"C-3\" :claim/related [1048578]}",
        "{:claim/number \"C-3\" :pay/split [1048576 5]}",
        "{:db/id 1048576 :claim/notes [{:note/body \"new\"}]}",
        "{:note/body \"new\" :claim/_notes 1048577}",
        "[:db/add 1048576 :claim/amount 5]",
        "[:db/cas 1048577 :note/body \"top\" \"edited\"]",
        "[:db/retract 1048576 :claim/notes 1048577] [:db/add 2097152 :claim/notes 1048577]"
      })
  void nothingNewOutlivesARetractedEntity(String addition) {
    ledger.tx(
        "{:db/ident :pay/split :db/valueType :tuple :db/cardinality :one :db/tupleTypes [:ref :long]}");
    String deletion = "[:db/retractEntity [:claim/number \"C-1\"]]";
    for (String both : List.of(deletion + addition, addition + deletion)) {
      assertThat(ledger.refusal(both))
          .startsWith("contradiction")
          .contains("which this transaction retracts");
    }
    assertThat(ledger.tx(addition)).isNotEmpty();
  }

  @Test
  void aTransactionMaySayWhatItDeleted() {
    assertThat(ledger.tx("[:db/retractEntity 1048576] [:db/add \"db/tx\" :claim/related 1048576]"))
        .contains("-1.0 claim/number C-1");
  }

  @Test
  void unchangedSinceCoversWhatWasAComponentThen() {
    ledger.tx("[:db/add :claim/notes :db/isComponent false]");
    long ceasedT = ledger.db().t();
    ledger.tx("[:db/add 1048578 :note/body \"edited\"]");
    assertThat(ledger.refusal("[:db/unchangedSince 1048576 " + (ceasedT - 1) + "]"))
        .startsWith("changed");
    assertThat(ledger.tx("[:db/unchangedSince 1048576 " + ceasedT + "]")).isEmpty();
  }

  @Test
  void unchangedSinceFollowsLinksAndNotFamilies() {
    ledger.tx("{:db/id 1048576 :claim/notes [2097152 " + "{:note/body \"n\"}".repeat(20) + "]}");
    ledger.tx("[:db/retract 1048576 :claim/notes 1048577]");
    String guard = "[:db/unchangedSince 1048576 " + ledger.db().t() + "]";
    ledger.tx("[:db/add 1048578 :note/body \"of a note that has left\"]");
    assertThat(ledger.tx(guard)).isEmpty();

    ledger.tx("[:db/add 2097152 :note/body \"of a part in another family\"]");
    assertThat(ledger.conflict(guard).actual()).isEqualTo(ledger.db().t());
    ledger.tx("[:db/add 1048590 :note/body \"of a note\"]");
    assertThat(ledger.conflict(guard).actual()).isEqualTo(ledger.db().t());
  }

  @Test
  void aGuardOnALargeClaimHoldsLittleAndIsJudgedInOneTurn() {
    ledger.tx("{:db/id 1048576 :claim/notes [" + "{:note/body \"n\"}".repeat(900) + "]}");
    Ledger.Sent sent =
        ledger.send("[:db/unchangedSince 1048576 " + ledger.db().t() + "]").rehearse();
    assertThat(sent.isHeavy()).isFalse();
    ledger.tx("[:db/add 1049000 :note/body \"edited\"]");
    assertThatThrownBy(() -> sent.turn(ledger.db())).hasMessageContaining("of entity 1049000");
  }

  @Test
  void unchangedSinceCoversComponentsButNotIncomingRefs() {
    ledger.tx("[:db/retract 2097152 :claim/related 1048576]");
    assertThat(ledger.tx("[:db/unchangedSince 1048576 2]")).isEmpty();
    ledger.tx("[:db/add 1048578 :note/body \"edited\"]");
    assertThat(ledger.conflict("[:db/unchangedSince 1048576 2]"))
        .isEqualTo(
            new ConflictException.Detail(
                ConflictException.Reason.CHANGED, List.of("data", 0L), 2L, 5L));
    assertThat(ledger.tx("[:db/unchangedSince 1048576 5]")).isEmpty();
    assertThat(ledger.refusal("[:db/unchangedSince 1048576 99]"))
        .isEqualTo("invalid data[0]: there is no transaction 99 yet");
  }
}
