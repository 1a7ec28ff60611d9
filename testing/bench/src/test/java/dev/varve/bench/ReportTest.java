package dev.varve.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.oracle.load.Claim;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ReportTest {
  private static final Plan PLAN =
      PlanTest.plan(2, new Stage(5, 1, 1, false), new Stage(20, 1, 1, false));
  private static final long EARLY = 6 * Plan.SECOND_NS;
  private static final long LATE = 16 * Plan.SECOND_NS;

  @TempDir Path dir;

  @Test
  void talliesMergeAndARefusalIsOverEveryLimit() throws IOException {
    Report report = summaries().report(new Report.Range(), Summary.WINDOW_SECONDS);

    assertThat(report.whole().of(Measure.CLAIM))
        .isEqualTo(new Report.Waits(100, 2, 0.1, 60_000, 60_000, 60_000));
    assertThat(report.windows())
        .extracting(window -> window.of(Measure.CLAIM).p99Ms())
        .containsExactly(0.1, 60_000.0);
    assertThat(Tables.of(report))
        .contains("INCOMPLETE")
        .endsWith("Wrong answers: 1\nWhole-claim read p99: 60000.00 ms");
  }

  @Test
  void aRangeHasItsOwnWaitsButEveryWrongAnswer() throws IOException {
    Report.Range range = new Report.Range();
    range.to = 10;
    Report report = summaries().report(range, Summary.WINDOW_SECONDS);

    assertThat(report.whole().of(Measure.CLAIM))
        .isEqualTo(new Report.Waits(98, 0, 0.1, 0.1, 0.1, 0.1));
    assertThat(report.whole().of(Measure.VISIBLE_EVERYWHERE))
        .isEqualTo(new Report.Waits(1, 0, 0.2, 0.2, 0.2, 0.2));
    assertThat(report.wrongAnswers()).isEqualTo(1);
  }

  @Test
  void theSlowestClaimsAreSharedOutByKindAndByCause() throws IOException {
    try (Tally tally = new Tally(PLAN, 0, dir.resolve("0"))) {
      for (int i = 0; i < 100; i++) {
        long doneNs = EARLY + (i < 98 ? 100_000 : 9_000_000);
        tally.waited(EARLY, doneNs, Measure.CLAIM, i < 95 ? Measure.OPEN : Measure.CLOSED);
        tally.waited(EARLY, doneNs, i < 99 ? Measure.BLOCKED : Measure.QUEUED);
      }
      tally.sampled(PLAN.endNs() - 1, 0, 0);
    }
    Summary summary = Summary.of(PLAN, List.of(dir.resolve("0")), Summary.WINDOW_SECONDS);

    assertThat(Tables.of(Report.merge(List.of(summary), new Report.Range())))
        .contains("open 0/95; closed 100/5;", "for a core 50/1;", "for a reply 50/99;");
  }

  @Test
  void aLateStartIsPutDownToWhatExplainsIt() {
    assertThat(new Anatomy.Clocks(1, 7, 0).largest(8, 12)).isEqualTo(Measure.QUEUED);
    assertThat(new Anatomy.Clocks(1, 0, 7).largest(8, 12)).isEqualTo(Measure.PAUSED);
    assertThat(new Anatomy.Clocks(1, 1, 0).largest(8, 12)).isEqualTo(Measure.LATE);
    assertThat(new Anatomy.Clocks(1, 1, 0).largest(2, 12)).isEqualTo(Measure.BLOCKED);
    assertThat(new Anatomy.Clocks(7, 1, 0).largest(2, 12)).isEqualTo(Measure.COMPUTING);
  }

  @Test
  void evidenceThatWasCutShortIsReadToItsLastWholeRecord() throws IOException {
    Path file = dir.resolve("cut");
    Evidence.Statement statement = new Evidence.Statement(true, new Claim(1, 2), 3, 4, 5);
    try (Evidence evidence = new Evidence(file)) {
      evidence.add(statement);
      evidence.add(new Evidence.Listing(Question.PARTY, 1, 2, 3));
    }
    byte[] whole = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(whole, whole.length - 1));
    List<Object> read = new ArrayList<>();
    Evidence.read(file, read::add, read::add);
    assertThat(read).containsExactly(statement);
  }

  /** Returns a folder with the summaries of two machines. */
  private RunFolder summaries() throws IOException {
    Path folder = Files.createDirectory(dir.resolve("summaries"));
    try (Tally fast = new Tally(PLAN, 0, dir.resolve("0"));
        Tally failing = new Tally(PLAN, 1, dir.resolve("1"))) {
      fast.waited(0, Plan.SECOND_NS, Measure.CLAIM);
      IntStream.range(0, 98).forEach(_ -> fast.waited(EARLY, EARLY + 100_000, Measure.CLAIM));
      fast.visible(7, EARLY, EARLY + 100_000);
      fast.sampled(PLAN.endNs() - 1, 0, 0);
      failing.visible(7, EARLY, EARLY + 200_000);
      failing.failed(LATE, new VarveException(ErrorCode.OVERLOADED, "busy"), Measure.CLAIM);
      failing.failed(LATE, new WrongAnswer("planted"), Measure.CLAIM);
    }
    for (String name : List.of("0", "1")) {
      Summary.of(PLAN, List.of(dir.resolve(name)), Summary.WINDOW_SECONDS)
          .save(folder.resolve(name + Summary.SUFFIX));
    }
    return new RunFolder(folder);
  }
}
