package dev.varve.faults;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.faults.check.Call;
import java.nio.file.Path;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One round of every fault, on real processes, at a pace that suits the machine. */
class NemesisTest {
  @Test
  void everyPromiseHoldsThroughARoundOfFaults(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws Exception {
    int cores = Math.min(8, Runtime.getRuntime().availableProcessors());
    Pace pace = new Pace();
    pace.writes = 20 * cores;
    pace.reads = 20 * cores;
    pace.swaps = 5 * cores;

    Audit audit = LocalRun.underFaults(dir, pace, 1, Duration.ofSeconds(3));

    System.out.println(audit.report());
    assertThat(audit.verdict().examples()).as("logs are in %s", dir).isEmpty();
    assertThat(audit.failures()).as("logs are in %s", dir).isEmpty();
    assertThat(audit.lastT()).isGreaterThan(500);
    assertThat(audit.calls())
        .filteredOn(call -> call instanceof Call.Read && call.shownT() > 0)
        .extracting(Call::peer)
        .contains("embedded-1", "embedded-2", "peer-1", "fresh");
    assertThat(audit.report())
        .containsPattern("worklist .*answered")
        .containsPattern("party .*answered")
        .containsPattern("totals .*answered");
  }
}
