package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Steering;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** At the ends of the numeric types, a query gives the right number or is invalid. */
class ExtremeNumbersTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          (median ?y)   | identity   | 9223372036854775807 9223372036854775805 | 9223372036854775806
          (median ?y)   | identity   | 9223372036854775807 9223372036854775806 | 9223372036854775806.5M
          (median ?y)   | identity   | 1 2                     | 1.5
          (median ?y)   | identity   | 1.0e308 1.5e308         | 1.25E308
          (stddev ?y)   | identity   | 1e200 -1e200            | 1.0E200
          (stddev ?y)   | identity   | 1e-200 -1e-200          | 1.0E-200
          (variance ?y) | identity   | 1e200 -1e200            | INVALID
          (avg ?y)      | identity   | 1e400M                  | 1.000000000000000000000000000000000E+400M
          (avg ?y)      | identity   | 1e400M 1.0              | INVALID
          (avg ?y)      | identity   | 0.10M 0.25M             | 0.175M
          (avg ?y)      | identity   | 1 2                     | 1.5
          ?y            | Math/floor | 1e400M                  | INVALID
          ?y            | Math/floor | 0.99999999999999999999M | 0.0
          ?y            | Math/ceil  | 9007199254740993        | 9007199254740993M
          ?y            | Math/round | 1e30                    | INVALID
          ?y            | Math/round | 9007199254740993        | 9007199254740993
          ?y            | Math/round | 2.4999999999999999999M  | 2
          ?y            | Math/round | -2.5                    | -2
          """)
  void theNumberIsRightOrRefused(String find, String function, String values, String expected) {
    Desk desk = new Desk(1, DbConfig.defaults());
    String query = "[:find %s . :in $ [?x ...] :where [(%s ?x) ?y]]".formatted(find, function);
    String outcome;
    try {
      outcome =
          Edn.print(
              Desk.ask(desk.datalog(Steering.NONE), desk.live.latest(), query, Edn.parseAll(values))
                  .toList()
                  .getFirst());
    } catch (VarveException e) {
      outcome = e.code().name();
    }

    assertThat(outcome).isEqualTo(expected);
  }
}
