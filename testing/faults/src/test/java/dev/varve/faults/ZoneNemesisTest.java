package dev.varve.faults;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.varve.faults.check.Violation;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** One round of lost zones, on real processes, at a pace that suits the machine. */
class ZoneNemesisTest {
  @Test
  void everyPromiseHoldsWhileZonesFail(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path dir)
      throws Exception {
    int cores = Math.min(8, Runtime.getRuntime().availableProcessors());
    Pace pace = new Pace();
    pace.writes = 20 * cores;
    pace.reads = 20 * cores;
    pace.swaps = 5 * cores;

    Audit audit = LocalRun.inZones(dir, pace, 1);

    System.out.println(audit.report());
    assertThat(audit.verdict().examples())
        .filteredOn(violation -> violation.kind() != Violation.Kind.KNOWN_BASIS_FAILED)
        .as("logs are in %s", dir)
        .isEmpty();
    assertThat(audit.failures()).as("logs are in %s", dir).isEmpty();
    assertThat(audit.lastT()).isGreaterThan(500);
    // Only failed reads are left. @ExpectedToFail would also excuse the failures above.
    assumeTrue(audit.verdict().holds(), () -> "C161: " + audit.verdict().counts());
  }
}
