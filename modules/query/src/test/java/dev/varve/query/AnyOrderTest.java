package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Steering;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Neither the spelling of a decimal nor a function's failure shows which clause ran first. */
class AnyOrderTest {
  private static final String RULES =
      """
      [[(due ?c ?q) [?c :claim/tags ?q]] [(due ?c ?q) [?c :claim/days ?n] [(quot 10 ?n) ?q]]
       [(dues ?c ?q) (due ?c ?q)] [(dues ?c ?q) [?c :claim/parts ?p] (dues ?p ?q)]
       [(large ?c ?q) [?c :claim/tags ?q]] [(large ?c ?q) (due ?c ?q) [(> ?q 4)]]]
      """;

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          [[:claim/number 1] :claim/reserve ?v] [[:claim/number 2] :claim/reserve ?v] [(str ?v) ?q] | ["100.50"]
          [[:claim/number 1] :claim/reserve ?q] (or [[:claim/number 2] :claim/reserve ?q] [:db/doc :claim/reserve ?q]) | [100.5M]
          [[:claim/number 2] :claim/reserve ?q] (or [[:claim/number 1] :claim/reserve ?q] [:db/doc :claim/reserve ?q]) | [100.50M]
          [[:claim/number 3] :claim/reserve ?q] (or [[:claim/number 4] :claim/reserve ?q] [:db/doc :claim/reserve ?q]) | [0.0M]
          [[:claim/number 1] :claim/reserve ?v] (or-join [?v ?q] (and [[:claim/number 2] :claim/reserve ?v] [(count "") ?q]) (and [[:claim/number 1] :claim/reserve ?v] [(str ?v) ?q])) | [0 "100.5"]
          [?c :claim/status :open] (due ?c ?q)                                                      | [3 5]
          [?c :claim/status :open] (dues ?c ?q)                                                     | [3 5]
          [?c :claim/status :open] [?c :claim/days ?q] (not-join [?q] [(quot 10 ?q) ?y] [(> ?y 9)]) | [2]
          [_ :claim/tags ?q] (large ?c ?q)                                                          | [3]
          [?c :claim/status :void] (due ?c ?q)                                                      | failed
          [?c :claim/status :held] (dues ?c ?q)                                                     | failed
          [?c :claim/days ?q] (not-join [?q] [(quot 10 ?q) ?y] [(> ?y 9)])                          | failed
          """)
  void everyOrderGivesOneOutcome(String where, String expected) {
    Desk desk = new Desk(1, DbConfig.defaults());
    desk.transact(
        """
        [{:claim/number 1 :claim/status :open :claim/days 2 :claim/reserve 100.5M}
         {:claim/number 2 :claim/status :open :claim/tags 3 :claim/reserve 100.50M}
         {:claim/number 3 :claim/reserve 0.0M} {:claim/number 4 :claim/reserve 0.00M}
         {:claim/status :held :claim/parts [{:claim/status :void :claim/days 0}]}]
        """);
    Random random = new Random(1);
    Datalog datalog =
        desk.datalog(
            new Steering() {
              @Override
              public int next(int clauses) {
                return random.nextInt(clauses);
              }
            });
    String query = "[:find [?q ...] :in $ % :where " + where + "]";

    for (int round = 0; round < 40; round++) {
      String outcome;
      try {
        outcome = Edn.print(Desk.ask(datalog, desk.live.latest(), query, RULES).toList());
      } catch (VarveException e) {
        outcome = e.getMessage().endsWith("by zero") ? "failed" : e.getMessage();
      }
      assertThat(outcome).isEqualTo(expected);
    }
  }
}
