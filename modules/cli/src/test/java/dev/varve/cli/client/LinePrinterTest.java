package dev.varve.cli.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.server.format.Format;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Test;

class LinePrinterTest {
  private static final String ROWS =
      "{:t 1}\n{:row \"" + "é".repeat(100_000) + "\"}\n{:row {:end true}}\n";

  private final ByteArrayOutputStream printed = new ByteArrayOutputStream();

  @Test
  void copiesAWholeStream() {
    print(ROWS + "{:end true, :rows 2}\n");
    assertThat(printed.toString(StandardCharsets.UTF_8)).isEqualTo(ROWS + "{:end true, :rows 2}\n");
  }

  @Test
  void failsWithTheErrorThatEndsAStream() {
    assertThatThrownBy(() -> print(ROWS + "{:error {:code \"timeout\", :message \"too slow\"}}\n"))
        .hasMessage("too slow");
    assertThat(printed.toString(StandardCharsets.UTF_8)).isEqualTo(ROWS);
  }

  @Test
  void failsWhereAStreamIsCutAndPrintsNoHalfLine() {
    assertThatThrownBy(() -> print(ROWS + "{:end tr")).hasMessageContaining("incomplete");
    assertThat(printed.toString(StandardCharsets.UTF_8)).isEqualTo(ROWS);
  }

  private void print(String stream) {
    new LinePrinter(Format.EDN, new PrintStream(printed, false, StandardCharsets.UTF_8))
        .print(new ByteArrayInputStream(stream.getBytes(StandardCharsets.UTF_8)));
  }
}
