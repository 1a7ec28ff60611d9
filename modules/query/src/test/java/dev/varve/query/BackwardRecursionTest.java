package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.model.Keyword;
import dev.varve.query.ast.Steering;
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
    Desk desk = tree(DESKS);
    String leaves =
        "[:find (count ?b) . :in $ % :where [?b :desk/number] (not-join [?b] (up ?a ?b))]";

    assertThat(
            Desk.ask(
                    desk.datalog(Steering.NONE), desk.live.latest(), 64 << 20, false, leaves, RULES)
                .toList())
        .isEqualTo(List.of(DESKS / 2L));
  }

  @Test
  void aFewEntitiesAreTestedWithoutListingTheTree() {
    Desk desk = tree(8000);
    for (int i = 7950; i < 8000; i++) {
      desk.transact("[{:desk/number %d :claim/status :flagged}]".formatted(i));
    }
    String query = "[:find (count ?a) . :in $ % ?b :where [?a :claim/status :flagged] (up ?a ?b)]";
    Object head = List.of(Keyword.of(":desk/number"), 1);

    assertThat(
            Desk.ask(
                    desk.datalog(Steering.NONE),
                    desk.live.latest(),
                    2 << 20,
                    false,
                    query,
                    RULES,
                    head)
                .toList())
        .isEqualTo(List.of(50L));
  }

  private static Desk tree(int desks) {
    Desk desk = new Desk(1, DbConfig.defaults());
    StringBuilder tree = new StringBuilder("[{:db/id \"1\" :desk/number 1}");
    for (int i = 2; i <= desks; i++) {
      tree.append("{:db/id \"%d\" :desk/number %d :desk/above \"%d\"}".formatted(i, i, i / 2));
    }
    desk.transact(tree + "]");
    return desk;
  }
}
