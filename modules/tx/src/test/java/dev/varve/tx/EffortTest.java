package dev.varve.tx;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.TxRequest;
import dev.varve.tx.Ledger.Sent;
import dev.varve.tx.rules.Plan;
import dev.varve.tx.rules.Stamp;
import dev.varve.tx.rules.TxRules;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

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
      Plan plan = ledger.send(many(documents, i -> operation.formatted(Ids.of(i + 1, 0)))).plan;
      Stamp stamp = new Stamp(ledger.author, ledger.position, Ledger.NOW_MICROS);
      serial.facts = 0;
      assertThatThrownBy(
              () -> new TxRules().apply(serial.of(ledger.db()), plan, stamp, ledger.recent))
          .hasMessageContaining("size of the transaction");
      assertThat(serial.facts).as(operation).isLessThan(40);
    }
  }

  @Test
  void aShortRequestDoesNotWaitForItsTurnWithLongValuesInHand() {
    ledger.commit(TxRequest.of(List.of(Map.of("note/body", "x".repeat(1 << 20)))));
    Sent sent = rehearsed("[:db/add 1048576 :note/body \"\"]");
    assertThat(sent.plan.draft()).isNull();
    assertThat(sent.isHeavy()).isTrue();
    assertIsSentBack(ledger, sent);
    assertThat(apply(sent.prepare()).bytes().length).isGreaterThan(1 << 20);
    assertThat(serial.facts).isZero();
  }

  @Test
  void aConstraintThatTheDataBreaksIsNotReadAgainInItsTurn() {
    ledger.tx("[:db/add :note/body :db/index true]");
    ledger.tx(many(1000, i -> "{:note/body \"" + i + "\"}") + "{:note/body \"999\"}");
    String change = "[:db/add :note/body :db/unique :value]";
    Sent sent = rehearsed(change);
    ledger.tx("{:db/ident :made/meanwhile}");
    assertThatThrownBy(() -> apply(sent)).hasMessageContaining("cannot become unique");
    assertThat(serial.facts).isLessThan(20);
    ledger.tx("[:db/retractEntity " + Ids.of(1001, 0) + "]");
    assertThat(apply(sent.prepare()).datomCount()).isPositive();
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
    Sent sent = writer.send("{:note/body \"7\"}");
    assertIsSentBack(writer, sent);
    sent.rehearse();
    writer.tx("{:claim/status :open}");
    assertThatThrownBy(() -> turn(writer, sent)).isInstanceOf(ConflictException.class);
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
    Sent clashing = rehearsed(writer, repair + "[:db/add 1048576 :note/body \"7\"]").prepare();
    assertThatThrownBy(() -> turn(writer, clashing)).hasMessageContaining("cannot become unique");
    assertThat(serial.facts).isLessThan(14_000);

    serial.facts = 0;
    Sent sent = rehearsed(writer, repair + "[:db/add 1048576 :note/body \"new\"]").prepare();
    assertThat(turn(writer, sent).datomCount()).isPositive();
    assertThat(serial.facts).isLessThan(14_000);

    writer.tx("{:note/body \"new\"}");
    assertThatThrownBy(() -> turn(writer, sent)).hasMessageContaining("cannot become unique");
    writer.tx("{:note/body \"8\"}");
    assertIsSentBack(writer, sent);
  }

  @Test
  void oneThatLostItsIndexAfterItsSurveyIsSentBackForAnother() {
    Ledger writer = writerWith(1000, 4 << 20);
    writer.tx("[:db/add :note/body :db/index true]");
    String change = "[:db/add :note/body :db/unique :value]";
    Sent sent = rehearsed(writer, change);
    writer.tx("[:db/add :note/body :db/index false]");
    assertIsSentBack(writer, sent);
    sent.prepare();
    assertThat(turn(writer, sent).datomCount()).isPositive();
    assertThat(serial.facts).isLessThan(40);
  }

  @Test
  void aConstraintWhoseClashWasMendedAfterItsSurveyIsSentBackForAnother() {
    ledger.tx("[:db/add :note/body :db/index true]");
    ledger.tx("{:note/body \"0\"}" + many(1000, i -> "{:note/body \"" + i + "\"}"));
    String change = "[:db/add :note/body :db/unique :value]";
    String repair = "[:db/retract 1048576 :note/body]";
    Sent together = rehearsed(change + repair);
    assertThat(apply(together).datomCount()).isPositive();

    Sent later = rehearsed(change);
    ledger.tx(repair);
    assertIsSentBack(ledger, later);
    later.prepare();
    assertThat(apply(later).datomCount()).isPositive();
    assertThat(serial.facts).isLessThan(60);
  }

  @Test
  void aRetractionThatHasNotSearchedTheTuplesIsSentBackToo() {
    ledger.tx(
        "{:db/ident :claim/pair :db/valueType :tuple :db/tupleTypes [:db.type/ref :db.type/long] :db/cardinality :one}");
    ledger.tx("{:claim/code 1}");
    ledger.tx(many(11_000, i -> "{:claim/pair [1048576 " + i + "]}"));
    Sent sent = ledger.send("[:db/retractEntity 2097152]");
    assertIsSentBack(ledger, sent);
    sent.prepare();
    assertThat(apply(sent).datomCount()).isPositive();
    assertThat(serial.facts).isLessThan(60);

    ledger.tx("{:db/id 2097152 :claim/notes [{:note/body \"since\"}]}");
    assertThat(apply(sent).datomCount()).as("it is not sent back again").isPositive();
  }

  @Test
  void soIsOneWhoseEntityHasTakenAnOlderComponent() {
    ledger.tx(
        "{:db/ident :claim/pair :db/valueType :tuple :db/tupleTypes [:db.type/ref :db.type/long] :db/cardinality :one}");
    ledger.tx("{:claim/code 1} {:claim/code 2} {:note/body \"old\"}");
    ledger.tx(many(11_000, i -> "{:claim/pair [1048576 " + i + "]}") + "{:claim/pair [3145728 0]}");
    Sent sent = rehearsed("[:db/retractEntity 2097152]");
    ledger.tx("[:db/add 2097152 :claim/notes 3145728]");
    assertIsSentBack(ledger, sent);
    sent.prepare();

    ledger.tx(
        "{:db/id 2097152 :claim/notes {:db/id \"n\" :note/body \"new\"}} {:claim/pair [\"n\" 0]}");
    int pair = ledger.db().attribute("claim/pair").id();
    assertThat(turn(ledger, sent).datoms()).filteredOn(fact -> fact.a() == pair).hasSize(2);
    assertThat(serial.facts).isLessThan(60);
  }

  @Test
  void oneWhoseSearchIsSpoiledAgainAndAgainReadsLittleInAnyTurn() {
    ledger.tx(
        "{:db/ident :claim/pair :db/valueType :tuple :db/tupleTypes [:db.type/ref :db.type/long] :db/cardinality :one}");
    ledger.tx("{:claim/code 1} {:claim/code 2} {:note/body \"old\"} {:note/body \"older\"}");
    ledger.tx(many(11_000, i -> "{:claim/pair [1048576 " + i + "]}") + "{:claim/pair [4194304 0]}");
    Sent sent = rehearsed("[:db/retractEntity 2097152]");
    ledger.tx("[:db/add 2097152 :claim/notes 3145728]");
    assertIsSentBack(ledger, sent);
    sent.prepare();
    ledger.tx("[:db/add 2097152 :claim/notes 4194304]");
    assertIsSentBack(ledger, sent);
    sent.prepare();
    int pair = ledger.db().attribute("claim/pair").id();
    assertThat(turn(ledger, sent).datoms()).filteredOn(fact -> fact.a() == pair).hasSize(1);
    assertThat(serial.facts).isLessThan(100);
  }

  private static Sent rehearsed(Ledger writer, String operations) {
    return writer.send(operations).rehearse();
  }

  private Frame turn(Ledger writer, Sent sent) {
    return sent.turn(serial.of(writer.db())).orElseThrow().frame();
  }

  private void assertIsSentBack(Ledger writer, Sent sent) {
    assertThat(sent.turn(serial.of(writer.db()))).isEmpty();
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
    Sent sent = rehearsed(writer, operations);
    writer.tx("{:note/body \"after " + writer.db().t() + "\"}");
    turn(writer, sent);
  }

  @Test
  void norAreTheListsOfTheTwoEntitiesThatClash() {
    ledger.tx("{:db/ident :claim/codes :db/valueType :long :db/cardinality :many :db/index true}");
    ledger.tx("{:claim/codes [" + many(1000, i -> i + " ") + "]} {:claim/codes [999]}");
    Sent sent = rehearsed("[:db/add :claim/codes :db/unique :value]");
    assertThatThrownBy(() -> apply(sent)).hasMessageContaining("cannot become unique");
    assertThat(serial.facts).isLessThan(20);
  }

  @Test
  void aSpecIsReadOnceForAllItsEntities() {
    ledger.tx("{:db/ident :note/valid :db.entity/attrs [:note/body :claim/status]}");
    String note = "{:note/body \"a\" :claim/status :open :db/ensure :note/valid}";
    apply(ledger.send("{:claim/notes [" + note.repeat(1000) + "]}"));
    assertThat(serial.facts).isLessThan(2020);
  }

  private static String many(int count, IntFunction<String> operation) {
    return IntStream.range(0, count).mapToObj(operation).collect(Collectors.joining());
  }

  private Sent rehearsed(String operations) {
    return rehearsed(ledger, operations);
  }

  private Frame apply(Sent sent) {
    return turn(ledger, sent);
  }
}
