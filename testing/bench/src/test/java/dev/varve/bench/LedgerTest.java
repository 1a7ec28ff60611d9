package dev.varve.bench;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Fact;
import dev.varve.api.Provenance;
import dev.varve.api.Transaction;
import dev.varve.bench.Evidence.Statement;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.Row;
import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Write;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.UUID;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Plants faults in a log and in what clients were told, each of which must be caught. */
class LedgerTest {
  private static final UUID DATABASE = new UUID(0, 1);

  private static final StandardLoad LOAD = StandardLoad.of(new Scale(1, 10, 1000));
  private static final long FIRST_T = LOAD.past().lastT() + 1;
  private static final long MICROS = Instants.toMicros(Instant.parse("2026-06-01T00:00:00Z"));
  private static final Claim CLAIM = new Claim(0, 500);

  @Test
  void aRepeatedSkippedOrReorderedWriteIsCaught() {
    for (int[] versions : new int[][] {{1, 1}, {2}, {2, 1}}) {
      assertThatThrownBy(() -> ledger(versions)).isInstanceOf(WrongAnswer.class);
    }
  }

  @Test
  void aGapOrAShortLogIsCaught() {
    assertThatThrownBy(() -> new Ledger(LOAD, (_, _) -> List.of(transaction(1, 1)), FIRST_T + 1))
        .isInstanceOf(WrongAnswer.class);
    assertThatThrownBy(() -> new Ledger(LOAD, (_, _) -> List.of(transaction(0, 1)), FIRST_T + 1))
        .isInstanceOf(WrongAnswer.class);
  }

  @Test
  void aTransactionThatLacksAFactIsCaught() {
    ledger(1, 2).checkFacts(CLAIM);
    Transaction whole = transaction(0, 1);
    Transaction cut =
        new Transaction(
            whole.t(),
            whole.provenance(),
            whole.facts().subList(1, whole.facts().size()),
            DATABASE);
    assertThatThrownBy(() -> new Ledger(LOAD, (_, _) -> List.of(cut), FIRST_T).checkFacts(CLAIM))
        .isInstanceOf(WrongAnswer.class);
  }

  @Test
  void statementsMustAgreeWithTheLog() {
    Ledger ledger = ledger(1, 2);
    ledger.check(new Statement(true, CLAIM, 2, FIRST_T + 1, MICROS + 10));
    ledger.check(new Statement(false, CLAIM, 1, FIRST_T, MICROS + 9));
    for (Statement planted :
        List.of(
            new Statement(true, CLAIM, 3, FIRST_T + 2, MICROS + 20),
            new Statement(true, CLAIM, 2, FIRST_T, MICROS),
            new Statement(true, CLAIM, 2, FIRST_T + 1, MICROS + 11),
            new Statement(false, CLAIM, 1, FIRST_T + 1, Evidence.NO_DATE),
            new Statement(false, CLAIM, 1, FIRST_T, MICROS + 10))) {
      assertThatThrownBy(() -> ledger.check(planted), "%s", planted)
          .isInstanceOf(WrongAnswer.class);
    }
  }

  private static Ledger ledger(int... versions) {
    return new Ledger(
        LOAD,
        (_, _) ->
            IntStream.range(0, versions.length).mapToObj(i -> transaction(i, versions[i])).toList(),
        FIRST_T + versions.length - 1);
  }

  private static Transaction transaction(int place, int version) {
    long t = FIRST_T + place;
    List<Fact> facts = new ArrayList<>();
    for (Row row : LOAD.stories().history(CLAIM, version).getLast()) {
      facts.add(
          new Fact(
              1,
              new Keyword(row.attribute()),
              Objects.requireNonNullElse(row.value(), 2L),
              t,
              row.added()));
    }
    facts.add(
        new Fact(
            Ids.transaction(t), new Keyword("db/txKey"), new Write(CLAIM, version).key(), t, true));
    return new Transaction(
        t,
        new Provenance(Instants.ofMicros(MICROS + 10L * place), "peer", null, null),
        facts,
        DATABASE);
  }
}
