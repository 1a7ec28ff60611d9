package dev.varve.datomic;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.text.Edn;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ComparisonTest {
  @Test
  void generatedTransactionsAndReadsAgreeWithDatomic(@TempDir Path directory) throws Exception {
    Report report = CompareDatomic.run(directory, 3 * Trial.QUERIES, 1, 3);

    assertThat(report.mismatches()).isEmpty();
    Report.Tally queries = report.tally(QueryComparison.QUERIES);
    assertThat(queries.compared()).isGreaterThanOrEqualTo(3 * Trial.QUERIES);
    assertThat(queries.nonEmpty()).isGreaterThan(queries.compared() * 3 / 4);
    assertThat(report.tally(Trial.TRANSACTIONS).nonEmpty()).isGreaterThan(200);
  }

  @Test
  void anAnswerThatIsSlightlyWrongIsAMismatch() {
    Report report = new Report();
    Outcome right = new Outcome(Edn.parse("[{:a 1 :b 1.50M :c 0.25 :d [1 2]}]"), null);
    List<String> wrong =
        List.of(
            "[]",
            "[{}]",
            "[{:a 1N :b 1.50M :c 0.25 :d [1 2]}]",
            "[{:a 1 :b 1.5M :c 0.25 :d [1 2]}]",
            "[{:a 1 :b 1.50M :c 0.25001 :d [1 2]}]",
            "[{:a 1 :b 1.50M :c 0.25 :d [2 1]}]");

    wrong.forEach(answer -> report.judge(answer, right, new Outcome(Edn.parse(answer), null)));
    report.judge("refused", right, new Outcome(null, "no"));

    assertThat(report.mismatches()).hasSize(wrong.size() + 1);
  }

  @Test
  void onlyListsOfTuplesWithEntitiesLoseTheirOrder() {
    assertThat(pulled("{:a [[2 2097152] [1 1048576]]}"))
        .isEqualTo("{:a [[1 1048576] [2 2097152]]}");
    assertThat(pulled("{:a [[2097152 2]]}")).isEqualTo("{:a [[2097152 2]]}");
    assertThat(pulled("{:a [2097152 1048576]}")).isEqualTo("{:a [2097152 1048576]}");
    assertThat(pulled("{:a [[2 5] [1 5]]}")).isEqualTo("{:a [[2 5] [1 5]]}");
  }

  private static String pulled(String edn) {
    return Answers.text(Answers.unordered(Edn.parse(edn)));
  }
}
