package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.db.DbConfig;
import dev.varve.model.VarveException;
import dev.varve.query.ast.Steering;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Values whose kind the type checker does not follow. */
class UntypedValuesTest {
  private final Desk desk = new Desk(1, DbConfig.defaults());

  @Test
  @ExpectedToFail(
      value = "W155: arithmetic on a transaction gives a plain number",
      withExceptions = AssertionError.class)
  void arithmeticOnATransactionIsNotComparedWithAT() {
    desk.transact("[{:claim/number 1}]");
    assertThatThrownBy(
            () -> ask("[:find ?n :where [_ :claim/number ?n ?tx] [(dec ?tx) ?p] [(> ?p 6)]]"))
        .hasMessageContaining("tx->t");
  }

  @Test
  @ExpectedToFail(
      value = "W155: a variable attribute's keyword names no entity",
      withExceptions = AssertionError.class)
  void aKeywordNamesItsEntityThroughAVariableAttributeToo() {
    desk.transact(
        "[{:db/ident :status/open :db/doc \"Open\"} {:claim/number 1 :claim/status :status/open}]");
    assertThat(ask("[:find [?d ...] :where [?c :claim/number 1] [?c ?a ?s] [?s :db/doc ?d]]"))
        .containsExactly("Open");
  }

  @Test
  @ExpectedToFail(
      value = "C171: the id is refused, since it may be a t",
      withExceptions = VarveException.class)
  void aGivenEntityCanBeAskedWhetherItIsATransaction() {
    assertThat(ask("[:find ?i :in $ ?e :where [?e :db/ident ?i] (not [?e :db/txInstant])]", 1L))
        .hasSize(1);
  }

  @Test
  void aNumberFromArithmeticIsNoTransaction() {
    desk.transact("[{:claim/number 1}]");
    assertThatThrownBy(() -> ask("[:find ?n :where [(inc 1) ?t] [_ :claim/number ?n ?t]]"))
        .hasMessageContaining("t->tx");
  }

  private Answer ask(String query, Object... args) {
    return Desk.ask(desk.datalog(Steering.NONE), desk.live.latest(), query, args);
  }
}
