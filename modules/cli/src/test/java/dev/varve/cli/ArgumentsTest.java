package dev.varve.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ArgumentsTest {
  @ParameterizedTest
  @CsvSource({"caf\\351, 2", "caf\\303\\251, 0", "caf\\357\\277\\275, 0"})
  void oneThatIsNotUtf8IsRefused(String bytes, int status, @TempDir Path home) throws Exception {
    ProcessBuilder varve = new Shell(home).builder("transact", "--help", "--user");
    varve.command().addAll(0, List.of("sh", "-c", "exec \"$@\" \"$(printf \"$0\")\"", bytes));
    varve.environment().put("LC_ALL", "C.UTF-8");
    Process process = varve.redirectErrorStream(true).start();
    List<String> said = process.inputReader().lines().toList();
    assertThat(process.waitFor()).as("%s", said).isEqualTo(status);
  }
}
