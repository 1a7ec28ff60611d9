package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.model.text.Edn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Runs the manual's recipe for effective dates, and holds its table against the answers. */
class EffectiveDatesTest {
  @Test
  void theTableIsWhatWasTrueOnEachDayAsKnownAfterEachTransaction(@TempDir Path directory)
      throws IOException {
    String page = Files.readString(Path.of("../../docs/effective-dates.md"));
    List<String> blocks =
        Pattern.compile("(?s)```clojure\n(.*?)```")
            .matcher(page)
            .results()
            .map(block -> block.group(1))
            .toList();
    List<String[]> table =
        page.lines()
            .filter(line -> line.startsWith("|") && !line.contains("---"))
            .map(line -> line.substring(1).split("\\|", -1))
            .toList();
    assertThat(table).hasSize(blocks.size() - 1).hasSizeGreaterThan(5);

    try (Connection varve = Embedded.open(directory)) {
      blocks.subList(0, blocks.size() - 1).forEach(varve::transact);
      for (int month = 1; month < table.size(); month++) {
        for (int column = 1; column <= 3; column++) {
          String day = table.getFirst()[column].replace("True on", "").strip();
          String amount = table.get(month)[column].strip();
          assertThat(Edn.print(varve.db().asOf(1 + month).query(blocks.getLast(), day)))
              .as("%s as known in%s", day, table.get(month)[0])
              .isEqualTo(amount.isEmpty() ? "[]" : "[[\"C-1\" " + amount + "M]]");
        }
      }
      varve.transact("[[:db/add [:claim/number \"C-1\"] :claim/number \"C-2\"]]");
      varve.transact(blocks.get(1).replace("C-1", "C-2").replace("1000M", "1200M"));
      assertThat(Edn.print(varve.db().query(blocks.getLast(), "2024-03-31")))
          .as("a correction after the claim has been renumbered")
          .isEqualTo("[[\"C-2\" 1200M]]");
    }
  }
}
