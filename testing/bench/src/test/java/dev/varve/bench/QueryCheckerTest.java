package dev.varve.bench;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Basis;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.ClaimsSchema;
import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.StandardLoad;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** Plants wrong answers to the Datalog reads, each of which must be caught. */
class QueryCheckerTest {
  private static final StandardLoad LOAD = StandardLoad.of(new Scale(1, 10, 1000));
  private static final Claim CLAIM = new Claim(0, 1);
  private static final long TICKS = 900;
  private static final long T = LOAD.past().tOf(TICKS - 1);

  private final List<Evidence.Listing> evidence = new ArrayList<>();
  private final QueryChecker checker =
      new QueryChecker(LOAD, new Checker(LOAD, _ -> {}), evidence::add);

  @Test
  void aListWithAClaimMissingOrOutOfOrderIsCaught() {
    List<Object> rows = worklist();
    check(Question.WORKLIST, T, rows);
    assertWrong(Question.WORKLIST, rows.subList(1, rows.size()));
    assertWrong(Question.WORKLIST, rows.reversed());
    assertWrong(Question.PARTY, List.of());
  }

  @Test
  void aListAfterTheImportIsLeftForTheAudit() {
    check(Question.WORKLIST, LOAD.past().lastT() + 1, worklist());
    QueryChecker.check(LOAD.reports(), evidence.getFirst(), LOAD.reports().after(TICKS));
    assertThatThrownBy(() ->
            QueryChecker.check(
                LOAD.reports(), evidence.getFirst(), LOAD.reports().after(TICKS / 2)))
        .isInstanceOf(WrongAnswer.class);
  }

  @Test
  void aWrongOrMissingTotalIsCaught() {
    int version = LOAD.schedule().version(CLAIM, TICKS);
    List<Object> rows = new ArrayList<>();
    LOAD.reports()
        .totals(CLAIM, version)
        .forEach((kind, sum) -> rows.add(List.of(kind, version, sum)));
    check(Question.TOTALS, T, rows);
    assertWrong(Question.TOTALS, List.of());
    assertWrong(Question.TOTALS, rows.subList(1, rows.size()));
    rows.set(0, List.of("incurred", version, BigDecimal.ONE));
    assertWrong(Question.TOTALS, rows);
  }

  private static List<Object> worklist() {
    List<Object> rows = new ArrayList<>();
    for (String number : LOAD.reports().worklist(0, LOAD.reports().after(TICKS))) {
      Claim claim = Claim.parse(number);
      Map<String, Object> view = LOAD.stories().view(claim, LOAD.schedule().version(claim, TICKS));
      view.keySet().retainAll(List.of(ClaimsSchema.VERSION, "claim/dueAt", "claim/outstanding"));
      rows.add(List.of(number, view));
    }
    return rows;
  }

  private void check(Question question, long t, List<Object> rows) {
    checker.check(question, CLAIM, Basis.NEWEST, new Target.Found(t, rows));
  }

  private void assertWrong(Question question, List<Object> rows) {
    assertThatThrownBy(() -> check(question, T, rows)).isInstanceOf(WrongAnswer.class);
  }
}
