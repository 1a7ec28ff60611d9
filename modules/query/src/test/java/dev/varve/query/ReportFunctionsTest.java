package dev.varve.query;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.DbConfig;
import dev.varve.model.VarveException;
import dev.varve.model.text.Edn;
import dev.varve.query.ast.Steering;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Reckoning with dates, and rounding. */
class ReportFunctionsTest {
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          days-between | "2024-02-28"                 | #date "2024-03-01"  | 2
          days-between | "2024-03-01"                 | "2023-03-01"        | -366
          days-between | #inst "2024-03-01T00:00:00Z" | "2024-03-01"        | INVALID
          plus-days    | "2023-12-31"                 | 60                  | #date "2024-02-29"
          plus-days    | "9999-12-31"                 | 1                   | INVALID
          plus-days    | "2024-03-01"                 | 9223372036854775807 | INVALID
          plus-days    | "2024-03-01"                 | 1.5                 | INVALID
          plus-months  | "2024-01-31"                 | 1                   | #date "2024-02-29"
          plus-months  | "2024-03-31"                 | -13                 | #date "2023-02-28"
          round        | 2.345M                       | 2                   | 2.35M
          round        | -2.345M                      | 2                   | -2.35M
          round        | 2.675                        | 2                   | 2.68M
          round        | 7                            | 2                   | 7.00M
          round        | 1250                         | -2                  | 1300M
          round        | 1                            | 4294967298          | INVALID
          """)
  void theResultIsRightOrRefused(String function, String x, String y, String expected) {
    Desk desk = new Desk(1, DbConfig.defaults());
    String query = "[:find ?z . :in $ ?x ?y :where [(%s ?x ?y) ?z]]".formatted(function);
    String outcome;
    try {
      outcome =
          Edn.print(
              Desk.ask(
                      desk.datalog(Steering.NONE),
                      desk.live.latest(),
                      query,
                      Edn.parse(x),
                      Edn.parse(y))
                  .toList()
                  .getFirst());
    } catch (VarveException e) {
      outcome = e.code().name();
    }

    assertThat(outcome).isEqualTo(expected);
  }
}
