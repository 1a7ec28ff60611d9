package dev.varve.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.oracle.load.Scale;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
  private static final Plan PLAN =
      new Plan(
          new Scale(1, 10, 1000),
          1000,
          0,
          5,
          20,
          0,
          1,
          1,
          false,
          0,
          1,
          0,
          List.of("a:1", "b:1"),
          List.of());

  @Test
  void talliesMergeAndARefusalIsOverEveryLimit(@TempDir Path dir) throws IOException {
    RunFolder folder = new RunFolder(dir);
    folder.save(PLAN);
    long early = 6 * Plan.SECOND_NS;
    long late = 16 * Plan.SECOND_NS;
    Tally fast = new Tally(PLAN);
    fast.waited(0, Plan.SECOND_NS, Measure.CLAIM);
    IntStream.range(0, 98).forEach(_ -> fast.waited(early, early + 100_000, Measure.CLAIM));
    Tally failing = new Tally(PLAN);
    failing.failed(late, new VarveException(ErrorCode.OVERLOADED, "busy"), Measure.CLAIM);
    failing.failed(late, new WrongAnswer("planted"), Measure.CLAIM);
    Json.save(dir.resolve("0" + Tally.SUFFIX), fast.saved(new long[20], 0, 0));
    Json.save(dir.resolve("1" + Tally.SUFFIX), failing.saved(new long[20], 0, 0));

    Report report = folder.report();

    assertThat(report.waits().get(Measure.CLAIM))
        .isEqualTo(new Report.Waits(100, 2, 0.1, 60_000, 60_000, 60_000));
    assertThat(report.windows())
        .extracting(window -> window.get(Measure.CLAIM).p99Ms())
        .containsExactly(0.1, 60_000.0);
    assertThat(report.table()).endsWith("Wrong answers: 1\nWhole-claim read p99: 60000.00 ms");
  }
}
