package dev.varve.bench;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ZoneLossReportTest {
  private static final long MS = 1_000_000;
  private static final Plan PLAN =
      PlanTest.plan(1, new Stage(5, 100, 100, false), new Stage(40, 100, 100, false));

  @Test
  void plantedWaitsFailuresAndStopsAreReported(@TempDir Path dir) throws IOException {
    Path file = dir.resolve("tally");
    try (Tally tally = new Tally(PLAN, 0, file)) {
      for (int ms = 0; ms < 40_000; ms += 10) {
        long ns = PLAN.nsAt(0) + ms * MS;
        long micros = ms < 10_000 ? 50 : ms < 15_000 ? 200 : 100;
        tally.waited(ns, ns + micros * 1000, Measure.CLAIM, Measure.NEWEST);
        tally.sampled(ns, 0, 0);
        // One straggler does not end the stop.
        if (ms < 10_000 || ms == 10_490 || ms >= 12_000) {
          tally.waited(ns, ns, Measure.COMMIT);
          tally.acknowledged(ns);
        }
      }
      tally.failed(
          PLAN.nsAt(11), new VarveException(ErrorCode.UNAVAILABLE, "planted"), Measure.HISTORY);
    }

    assertThat(new ZoneLoss(10, 20).describe(List.of(Summary.of(PLAN, List.of(file), 1))))
        .isEqualTo(
            """
            Zone lost from second 10 to 30:
              failed reads: 1, and 0 at other times
              claim p99: 0.05 ms before, 0.20 in the first 5 s, then 0.10 (2.00x; worst 5 s 0.10)
              writes: longest stop 1.50 s, full rate after 2.00 s, 0 refused
            """);
  }
}
