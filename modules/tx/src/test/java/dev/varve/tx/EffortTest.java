package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.rules.NotPrepared;
import dev.varve.tx.rules.Plan;
import dev.varve.tx.rules.Stamp;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** How much a transaction reads and holds, above all while others wait for it. */
class EffortTest {
  private final Ledger ledger = new Ledger(Ledger.CLAIMS);
  private final Counting serial = new Counting();

  @Test
  void retractionsAreTooLargeBeforeAllOfThemHaveBeenRead() {
    int documents = 100;
    for (int i = 0; i < documents; i++) {
      ledger.commit(TxRequest.of(List.of(Map.of("note/body", "x".repeat(1 << 20)))));
    }
    for (String operation :
        List.of(
            "[:db/retractEntity %d]",
            "[:db/retract %d :note/body]", "[:db/add %d :note/body \"\"]")) {
      Plan plan = plan(many(documents, i -> operation.formatted(Ids.of(i + 1, 0))));
      serial.facts = 0;
      assertThatThrownBy(() -> apply(plan)).hasMessageContaining("size of the transaction");
      assertThat(serial.facts).as(operation).isLessThan(40);
    }
  }

  @Test
  void aShortRequestDoesNotWaitForItsTurnWithLongValuesInHand() {
    ledger.commit(TxRequest.of(List.of(Map.of("note/body", "x".repeat(1 << 20)))));
    Plan plan = rehearsed("[:db/add 1048576 :note/body \"\"]");
    assertThat(plan.draft()).isNull();
    assertThat(apply(plan).bytes().length).isGreaterThan(1 << 20);
    assertThat(serial.facts).isEqualTo(1);
  }

  @Test
  void aConstraintThatTheDataBreaksIsNotReadAgainInItsTurn() {
    ledger.tx("[:db/add :note/body :db/index true]");
    ledger.tx(many(1000, i -> "{:note/body \"" + i + "\"}") + "{:note/body \"999\"}");
    String change = "[:db/add :note/body :db/unique :value]";
    Plan early = rehearsed(change);
    ledger.tx("{:db/ident :made/meanwhile}");
    Plan plan =
        ledger.rules.plan(ledger.db(), EncodedRequest.of(Ledger.request(change)), early, null);
    assertThatThrownBy(() -> apply(plan)).hasMessageContaining("cannot become unique");
    assertThat(serial.facts).isLessThan(20);
    ledger.tx("[:db/retractEntity " + Ids.of(1001, 0) + "]");
    assertThat(apply(plan).datomCount()).isPositive();
  }

  @Test
  void anAttributeWithNoIndexIsNotReadInItsTurnToBecomeUnique() {
    makeUnique(writerWith(1000, 4 << 20));
    assertThat(serial.facts).isLessThan(20);
  }

  @Test
  void norIsOneThatOutgrowsTheWritersMemory() {
    Ledger writer = writerWith(101_000, 4 << 10);
    assertThatThrownBy(() -> makeUnique(writer))
        .hasMessageContainingAll(":note/body has over 100000 values", "add db/index");
    assertThat(serial.facts).isLessThan(20);
    writer.tx("[:db/add :note/body :db/index true]");
    serial.facts = 0;
    makeUnique(writer);
    assertThat(serial.facts).isLessThan(20);
  }

  @Test
  void norIsASmallOneHoweverLittleMemoryTheWriterHas() {
    makeUnique(writerWith(1000, 4 << 10));
    assertThat(serial.facts).isLessThan(20);
  }

  @Test
  void aWriterWithNoRoomForAUniqueAttributeReadsItOnlyAheadOfAWritesTurn() {
    Ledger writer = writerWith(101_000, 4 << 10);
    writer.tx("[:db/add :note/body :db/index true]");
    writer.tx("[:db/add :note/body :db/unique :value]");
    writer.lackIndex("note/body");
    Plan plan =
        writer.rules.plan(writer.db(), EncodedRequest.of(Ledger.request("{:note/body \"7\"}")));
    Stamp stamp = new Stamp(writer.author, writer.position, Ledger.NOW_MICROS);
    Runnable turn =
        () -> {
          plan.surveys.mustBeAhead = true;
          writer.rules.apply(serial.of(writer.db()), plan, stamp, writer.recent);
        };
    assertThatThrownBy(turn::run).isInstanceOf(NotPrepared.class);
    assertThatThrownBy(() -> writer.rules.rehearse(writer.db(), plan, writer.recent))
        .isInstanceOf(ConflictException.class);
    writer.tx("{:claim/status :open}");
    assertThatThrownBy(turn::run).isInstanceOf(ConflictException.class);
    assertThat(serial.facts).isLessThan(20);
  }

  @Test
  void moreMemoryAllowsMoreValues() {
    makeUnique(writerWith(101_000, 40 << 20));
    assertThat(serial.facts).isLessThan(20);
  }

  @Test
  void severalAreNotReadInTheirTurnToBecomeUniqueTogether() {
    Ledger writer = writerWith(1000, 4 << 20);
    writer.tx(
        many(12, a -> "{:db/ident :code/a" + a + " :db/valueType :long :db/cardinality :one}"));
    String others = many(12, a -> "[:db/add :code/a" + a + " :db/unique :value]");
    send(writer, others);
    assertThat(serial.facts).isLessThan(12 * 20);
    serial.facts = 0;
    makeUnique(writer);
    assertThat(serial.facts).isLessThan(20);
  }

  @Test
  void oneThatOthersHaveLeftNoRoomForIsNotReadInItsTurnEither() {
    Ledger writer = writerWith(101_000, 40 << 20);
    for (String other : List.of(":claim/amount", ":claim/tags")) {
      writer.tx(many(101_000, i -> "{" + other + " \"" + i + "\"}"));
      send(writer, "[:db/add " + other + " :db/unique :value]");
    }
    assertThatThrownBy(() -> makeUnique(writer))
        .hasFieldOrPropertyWithValue("code", ErrorCode.OVERLOADED);
    assertThat(serial.facts).isLessThan(100);
  }

  @Test
  void norIsASmallOneWithTooManyDuplicatesForAnInterimIndex() {
    Ledger writer = writerWith(0, 4 << 10);
    writer.tx("{:note/body \"same\"}".repeat(13_000));
    writer.tx(many(60_000, i -> "{:note/body \"" + i + "\"}"));
    String repair =
        "[:db/add :note/body :db/unique :value]"
            + many(12_999, i -> "[:db/retract %d :note/body]".formatted(Ids.of(i + 2, 0)));
    Plan clashing = rehearsed(writer, repair + "[:db/add 1048576 :note/body \"7\"]");
    assertThatThrownBy(() -> turn(writer, clashing)).hasMessageContaining("cannot become unique");
    assertThat(serial.facts).isLessThan(14_000);

    serial.facts = 0;
    Plan plan = rehearsed(writer, repair + "[:db/add 1048576 :note/body \"new\"]");
    assertThat(turn(writer, plan).datomCount()).isPositive();
    assertThat(serial.facts).isLessThan(14_000);

    writer.tx("{:note/body \"new\"}");
    assertThatThrownBy(() -> turn(writer, plan)).hasMessageContaining("cannot become unique");
    writer.tx("{:note/body \"8\"}");
    assertThatThrownBy(() -> turn(writer, plan)).isInstanceOf(NotPrepared.class);
  }

  @Test
  void oneThatLostItsIndexAfterItsSurveyIsSentBackForAnother() {
    Ledger writer = writerWith(1000, 4 << 20);
    writer.tx("[:db/add :note/body :db/index true]");
    String change = "[:db/add :note/body :db/unique :value]";
    Plan early = rehearsed(writer, change);
    writer.tx("[:db/add :note/body :db/index false]");
    Plan plan =
        writer.rules.plan(writer.db(), EncodedRequest.of(Ledger.request(change)), early, null);
    assertThatThrownBy(() -> turn(writer, plan)).isInstanceOf(NotPrepared.class);
    writer.rules.rehearse(writer.db(), plan, writer.recent);
    assertThat(turn(writer, plan).datomCount()).isPositive();
    assertThat(serial.facts).isLessThan(40);
  }

  @Test
  void aConstraintWhoseClashWasMendedAfterItsSurveyIsSentBackForAnother() {
    ledger.tx("[:db/add :note/body :db/index true]");
    ledger.tx("{:note/body \"0\"}" + many(1000, i -> "{:note/body \"" + i + "\"}"));
    String change = "[:db/add :note/body :db/unique :value]";
    String repair = "[:db/retract 1048576 :note/body]";
    Plan together = rehearsed(change + repair);
    together.surveys.mustBeAhead = true;
    assertThat(apply(together).datomCount()).isPositive();

    Plan later = rehearsed(change);
    later.surveys.mustBeAhead = true;
    ledger.tx(repair);
    assertThatThrownBy(() -> apply(later)).isInstanceOf(NotPrepared.class);
    ledger.rules.rehearse(ledger.db(), later, ledger.recent);
    assertThat(apply(later).datomCount()).isPositive();
    assertThat(serial.facts).isLessThan(60);
  }

  @Test
  void aRetractionThatHasNotSearchedTheTuplesIsSentBackToo() {
    ledger.tx(
        "{:db/ident :claim/pair :db/valueType :tuple :db/tupleTypes [:db.type/ref :db.type/long] :db/cardinality :one}");
    ledger.tx("{:claim/code 1}");
    ledger.tx(many(11_000, i -> "{:claim/pair [1048576 " + i + "]}"));
    Plan plan = plan("[:db/retractEntity 2097152]");
    plan.surveys.mustBeAhead = true;
    assertThatThrownBy(() -> apply(plan)).isInstanceOf(NotPrepared.class);
    ledger.rules.rehearse(ledger.db(), plan, ledger.recent);
    plan.surveys.mustBeAhead = true;
    assertThat(apply(plan).datomCount()).isPositive();
    assertThat(serial.facts).isLessThan(60);

    ledger.tx("{:db/id 2097152 :claim/notes [{:note/body \"since\"}]}");
    assertThat(apply(plan).datomCount()).as("it is not sent back again").isPositive();
  }

  @Test
  void soIsOneWhoseEntityHasTakenAnOlderComponent() {
    ledger.tx(
        "{:db/ident :claim/pair :db/valueType :tuple :db/tupleTypes [:db.type/ref :db.type/long] :db/cardinality :one}");
    ledger.tx("{:claim/code 1} {:claim/code 2} {:note/body \"old\"}");
    ledger.tx(many(11_000, i -> "{:claim/pair [1048576 " + i + "]}") + "{:claim/pair [3145728 0]}");
    Plan plan = rehearsed("[:db/retractEntity 2097152]");
    ledger.tx("[:db/add 2097152 :claim/notes 3145728]");
    assertThatThrownBy(() -> turn(ledger, plan)).isInstanceOf(NotPrepared.class);
    ledger.rules.rehearse(ledger.db(), plan, ledger.recent);

    ledger.tx(
        "{:db/id 2097152 :claim/notes {:db/id \"n\" :note/body \"new\"}} {:claim/pair [\"n\" 0]}");
    int pair = ledger.db().attribute("claim/pair").id();
    assertThat(turn(ledger, plan).datoms()).filteredOn(fact -> fact.a() == pair).hasSize(2);
    assertThat(serial.facts).isLessThan(60);
  }

  @Test
  void oneWhoseEverySearchIsSpoiledIsSavedAllTheSame() {
    Frame saved = retractAfterTwoSpoiledSearches();
    int pair = ledger.db().attribute("claim/pair").id();
    assertThat(saved.datoms()).filteredOn(fact -> fact.a() == pair).hasSize(1);
  }

  @Test
  @ExpectedToFail("C177: after two spoiled searches, the tuples are read while others wait")
  void andReadsLittleInItsTurn() {
    retractAfterTwoSpoiledSearches();
    assertThat(serial.facts).isLessThan(100);
  }

  private Frame retractAfterTwoSpoiledSearches() {
    ledger.tx(
        "{:db/ident :claim/pair :db/valueType :tuple :db/tupleTypes [:db.type/ref :db.type/long] :db/cardinality :one}");
    ledger.tx("{:claim/code 1} {:claim/code 2} {:note/body \"old\"} {:note/body \"older\"}");
    ledger.tx(many(11_000, i -> "{:claim/pair [1048576 " + i + "]}") + "{:claim/pair [4194304 0]}");
    Plan plan = rehearsed("[:db/retractEntity 2097152]");
    ledger.tx("[:db/add 2097152 :claim/notes 3145728]");
    assertThatThrownBy(() -> turn(ledger, plan)).isInstanceOf(NotPrepared.class);
    ledger.rules.rehearse(ledger.db(), plan, ledger.recent);
    ledger.tx("[:db/add 2097152 :claim/notes 4194304]");
    return turn(ledger, plan);
  }

  private static Plan rehearsed(Ledger writer, String operations) {
    Plan plan = writer.rules.plan(writer.db(), EncodedRequest.of(Ledger.request(operations)));
    writer.rules.rehearse(writer.db(), plan, writer.recent);
    return plan;
  }

  private Frame turn(Ledger writer, Plan plan) {
    plan.surveys.mustBeAhead = true;
    Stamp stamp = new Stamp(writer.author, writer.position, Ledger.NOW_MICROS);
    return writer.rules.apply(serial.of(writer.db()), plan, stamp, writer.recent).frame();
  }

  private static Ledger writerWith(int values, long presentBytes) {
    Ledger writer = new Ledger(true, presentBytes);
    writer.tx(Ledger.CLAIMS);
    for (int saved = 0; saved < values; saved += 1000) {
      int first = saved;
      writer.tx(many(1000, i -> "{:note/body \"" + (first + i) + "\"}"));
    }
    return writer;
  }

  private void makeUnique(Ledger writer) {
    send(writer, "[:db/add :note/body :db/unique :value]");
  }

  private void send(Ledger writer, String operations) {
    Plan plan = writer.rules.plan(writer.db(), EncodedRequest.of(Ledger.request(operations)));
    try {
      writer.rules.rehearse(writer.db(), plan, writer.recent);
    } catch (VarveException ignored) {
      // As in a transactor, only the serial stage's refusal counts.
    }
    writer.tx("{:note/body \"after " + writer.db().t() + "\"}");
    Stamp stamp = new Stamp(writer.author, writer.position, Ledger.NOW_MICROS);
    plan.surveys.mustBeAhead = true;
    writer.rules.apply(serial.of(writer.db()), plan, stamp, writer.recent);
  }

  @Test
  void norAreTheListsOfTheTwoEntitiesThatClash() {
    ledger.tx("{:db/ident :claim/codes :db/valueType :long :db/cardinality :many :db/index true}");
    ledger.tx("{:claim/codes [" + many(1000, i -> i + " ") + "]} {:claim/codes [999]}");
    Plan plan = rehearsed("[:db/add :claim/codes :db/unique :value]");
    assertThatThrownBy(() -> apply(plan)).hasMessageContaining("cannot become unique");
    assertThat(serial.facts).isLessThan(20);
  }

  @Test
  void aSpecIsReadOnceForAllItsEntities() {
    ledger.tx("{:db/ident :note/valid :db.entity/attrs [:note/body :claim/status]}");
    String note = "{:note/body \"a\" :claim/status :open :db/ensure :note/valid}";
    apply(plan("{:claim/notes [" + note.repeat(1000) + "]}"));
    assertThat(serial.facts).isLessThan(2020);
  }

  private static String many(int count, IntFunction<String> operation) {
    return IntStream.range(0, count).mapToObj(operation).collect(Collectors.joining());
  }

  private Plan plan(String operations) {
    return ledger.rules.plan(ledger.db(), EncodedRequest.of(Ledger.request(operations)));
  }

  private Plan rehearsed(String operations) {
    Plan plan = plan(operations);
    ledger.rules.rehearse(ledger.db(), plan, ledger.recent);
    return plan;
  }

  private Frame apply(Plan plan) {
    Stamp stamp = new Stamp(ledger.author, ledger.position, Ledger.NOW_MICROS);
    return ledger.rules.apply(serial.of(ledger.db()), plan, stamp, ledger.recent).frame();
  }
}
