package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import java.util.List;
import org.junit.jupiter.api.Test;

class BackwardRecursionTest {
  private static final int DESKS = 600;
  private static final String RULES =
      """
      [[(up ?a ?b) [?a :desk/above ?b]] [(up ?a ?b) [?a :desk/above ?m] (further ?m ?b)]
       [(further ?a ?b) [?a :desk/above ?b]] [(further ?a ?b) [?a :desk/above ?m] (up ?m ?b)]]
      """;

  @Test
  void rulesThatUseEachOtherCanBeAskedBackwards() {
    Desk desk = new Desk(1, DbConfig.defaults());
    StringBuilder tree = new StringBuilder("[{:db/id \"1\" :desk/number 1}");
    for (int i = 2; i <= DESKS; i++) {
      tree.append("{:db/id \"%d\" :desk/number %d :desk/above \"%d\"}".formatted(i, i, i / 2));
    }
    desk.transact(tree + "]");
    String leaves =
        "[:find (count ?b) . :in $ % :where [?b :desk/number] (not-join [?b] (up ?a ?b))]";

    assertThat(
            Desk.ask(
                    desk.datalog(Steering.NONE), desk.live.latest(), 64 << 20, false, leaves, RULES)
                .toList())
        .isEqualTo(List.of(DESKS / 2L));
  }
}
