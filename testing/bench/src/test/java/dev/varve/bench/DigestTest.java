package dev.varve.bench;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.function.IntUnaryOperator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class DigestTest {
  private static final Plan PLAN =
      PlanTest.plan(1, new Stage(5, 1, 1, false), new Stage(30, 1, 1, false));

  @TempDir Path dir;

  @Test
  void aDisturbanceIsOverOnlyOnceReadsStayAsQuickAsBefore() throws IOException {
    Digest digest =
        new Digest(summary(1, second -> second >= 10 && second < 23 && second != 21 ? 80 : 1));
    digest.disturbance("Planted", 10, 10, "");
    assertThat(digest.toString())
        .startsWith("Planted: answered 1/s, 0 within 50 ms, 0 failed")
        .endsWith("normal after 3 s\n");

    Digest lasting = new Digest(summary(1, second -> second >= 10 ? 3 : 1));
    lasting.disturbance("Planted", 10, 10, "");
    assertThat(lasting.toString()).contains("1 within 50 ms").endsWith("never normal\n");
  }

  @Test
  void theDriversShareIsItsThreadsLessTheCallsThatTheyMake() throws IOException {
    Report report = Report.merge(List.of(summary(10, _ -> 1)), Report.Range.of(0, 10));

    assertThat(Tables.costs(report.whole()))
        .contains("Peer us/read: 800 (in the call 300, compiling 100, collecting 0, other 400)")
        .contains("Driver us/read: 200");
  }

  private Summary summary(int window, IntUnaryOperator waitMs) throws IOException {
    Path file = dir.resolve("tally");
    try (Tally tally = new Tally(PLAN, 0, file)) {
      for (int second = 0; second < PLAN.seconds(); second++) {
        long ns = PLAN.nsAt(second);
        tally.waited(ns, ns + waitMs.applyAsInt(second) * 1_000_000L, Measure.CLAIM);
        tally.sampled(ns, 0, 0);
        tally.spent(ns, Cost.PROCESS, 1_000_000);
        tally.spent(ns, Cost.DRIVER_THREADS, 500_000);
        tally.spent(ns, Cost.IN_CLAIMS, 300_000);
        tally.spent(ns, Cost.COMPILING, 100_000);
      }
    }
    return Summary.of(PLAN, List.of(file), window);
  }
}
