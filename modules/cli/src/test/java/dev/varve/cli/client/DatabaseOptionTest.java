package dev.varve.cli.client;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.HashMap;
import java.util.Map;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import picocli.CommandLine;

class DatabaseOptionTest {
  @Test
  void theOptionDoesNotOverruleARequestsOwnDatabase() {
    DatabaseOption option =
        CommandLine.populateCommand(new DatabaseOption(), "--db", new UUID(0, 2).toString());
    assertThatThrownBy(() -> option.putIn(new HashMap<>(Map.of("db", new UUID(0, 1)))))
        .hasMessageContaining("and --db says");
  }
}
