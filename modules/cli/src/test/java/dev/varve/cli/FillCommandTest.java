package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.cli.directory.ClusterDir;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(value = 5, unit = TimeUnit.MINUTES, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class FillCommandTest {
  /**
   * Release 0.6.0 paid cheques 1 to 3, accepted a unique composite, paid cheque 2 again and made
   * this backup.
   */
  private static final Path BACKUP = Path.of("src/test/backups/paid-twice").toAbsolutePath();

  /** Release 0.7.0 gave a second entity a unique URI, beside one that differs in case. */
  @Test
  void aUniqueValueWithTwoHoldersIsReported(@TempDir Path home) throws Exception {
    String backup = BACKUP.resolveSibling("held-twice").toString();
    Shell.Result verified = new Shell(home).run("verify", "--backup", backup);
    assertThat(verified.status()).isOne();
    assertThat(verified.out())
        .contains(":doc/url is unique, but entities 1048576 and 3145728", "1 in all");
  }

  @Test
  void aConstraintThatSkippedOlderEntitiesIsReportedAndMended(@TempDir Path home) throws Exception {
    Shell varve = new Shell(home);
    Shell.Result ofBackup = varve.run("verify", "--backup", BACKUP.toString());
    assertThat(ofBackup.status()).isOne();
    assertThat(ofBackup.out()).contains("3 in all", "varve fill payment/id");

    varve.ok("restore", "--from", BACKUP.toString(), "--port", "0", "--storage", "1");
    varve.name(new ClusterDir(home.resolve("db")).cluster().database());
    try {
      varve.ok("up");
      Shell.Result partial = varve.run("fill", "payment/id");
      assertThat(partial.status()).isOne();
      assertThat(partial.out()).startsWith("entity 2097152: ").contains("entity 4194304 has it");
      assertThat(varve.run("verify").out()).contains("1 in all");

      Files.writeString(home.resolve("mend.edn"), "[[:db/retractEntity 4194304]]");
      varve.ok("transact", "mend.edn");
      varve.ok("fill", "payment/id");
      varve.ok("verify");
      Files.writeString(home.resolve("pay.edn"), "[{:payment/payer \"P-1\" :payment/cheque 2}]");
      assertThat(varve.run("transact", "pay.edn").err()).contains("entity 2097152 has it");
    } finally {
      varve.run("down");
    }
  }
}
