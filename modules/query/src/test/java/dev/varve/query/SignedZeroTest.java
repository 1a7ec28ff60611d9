package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.query.ast.Steering;
import java.util.List;
import org.junit.jupiter.api.Test;

class SignedZeroTest {
  @Test
  void aNegativeZeroIsZeroWithOrWithoutAnIndex() {
    Desk desk = new Desk(1, DbConfig.defaults());
    desk.transact(
        """
        [{:db/ident :x/plain :db/valueType :db.type/double :db/cardinality :db.cardinality/one}
         {:db/ident :x/indexed :db/valueType :db.type/double :db/cardinality :db.cardinality/one :db/index true}
         {:db/ident :x/float :db/valueType :db.type/float :db/cardinality :db.cardinality/one}]
        """);
    desk.transact("[{:x/plain 0.0 :x/indexed 0.0 :x/float 0.0}]");
    for (Object zero : List.of(-0.0, -0.0f)) {
      for (String attribute : List.of(":x/indexed", ":x/plain", ":x/float")) {
        assertThat(matches(desk, attribute, ">", zero)).as("%s >", attribute).isZero();
        assertThat(matches(desk, attribute, "=", zero)).as("%s =", attribute).isOne();
      }
    }
  }

  private static int matches(Desk desk, String attribute, String test, Object value) {
    String query = "[:find ?e :in $ ?x :where [?e %s ?v] [(%s ?v ?x)]]".formatted(attribute, test);
    return Desk.ask(desk.datalog(Steering.NONE), desk.live.latest(), query, value).toList().size();
  }
}
