package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Steering;
import org.junit.jupiter.api.Test;
import org.junitpioneer.jupiter.ExpectedToFail;

/** An input that switches a filter off need not fit that filter. */
class OptionalFiltersTest {
  private static final String RULES =
      "[[(lasted ?c ?x) [?c :claim/number] [(= ?x :all)]] [(lasted ?c ?x) [?c :claim/days ?x]]]";
  private static final String BY_LIST = "(or-join [?n ?x] [(= ?x \"all\")] [(contains? ?x ?n)])";
  private static final String BY_RULE = "(lasted ?c ?x)";

  private final Desk desk = new Desk(1, DbConfig.defaults());

  OptionalFiltersTest() {
    desk.transact("[{:claim/number 1 :claim/days 7} {:claim/number 2 :claim/days 14}]");
  }

  @Test
  void aFilterThatIsOnSelects() {
    assertThat(ask(BY_LIST, "[2]")).isEqualTo("[2]");
    assertThat(ask(BY_RULE, "7")).isEqualTo("[1]");
  }

  @Test
  @ExpectedToFail(
      value = "C287: a text that switches off a list is refused as no collection",
      withExceptions = VarveException.class)
  void aTextSwitchesOffAList() {
    assertThat(ask(BY_LIST, "\"all\"")).isEqualTo("[1 2]");
  }

  @Test
  @ExpectedToFail(
      value = "C287: an input is refused if the body that tests for it also has a pattern",
      withExceptions = VarveException.class)
  void aBodyWithAPatternSwitchesOffARule() {
    assertThat(ask(BY_RULE, "\"all\"")).isEqualTo("[1 2]");
  }

  private String ask(String filter, String argument) {
    String query = "[:find [?n ...] :in $ % ?x :where [?c :claim/number ?n] " + filter + "]";
    Object given = Edn.parseAll(argument).getFirst();
    return Edn.print(
        Desk.ask(desk.datalog(Steering.NONE), desk.live.latest(), query, RULES, given).toList());
  }
}
