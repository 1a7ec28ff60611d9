package dev.varve.sql.engine;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.model.TxRequest;
import dev.varve.model.text.Edn;
import dev.varve.node.Embedded;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ManualReportsTest {
  /** Returns the statements under "Four reports". */
  static List<String> reports(Path manual) throws IOException {
    String section = Files.readString(manual).split("## Four reports", -1)[1].split("\n## ", -1)[0];
    return Pattern.compile("(?s)```sql\n(.*?)```")
        .matcher(section)
        .results()
        .map(each -> each.group(1))
        .toList();
  }

  @Test
  void eachReportIsOneStatement(@TempDir Path dir) throws IOException {
    var clock = new AtomicReference<>(Instant.parse("2023-01-01T00:00:00Z"));
    try (Connection varve = Embedded.open(dir, clock::get)) {
      varve.transact(
          List.of(
                  Books.attribute("claim/number", "string", ":db/unique :db.unique/identity"),
                  Books.attribute("claim/status", "keyword", ""),
                  Books.attribute("claim/lossDate", "instant", ""),
                  Books.attribute("claim/reserve", "bigdec", ""),
                  Books.attribute("claim/payments", "ref", "many :db/isComponent true"),
                  Books.attribute("payment/amount", "bigdec", ""))
              .toString());
      // In New York, the second is in the old year and the third at the first moment of a quarter.
      String[][] changes = {
        {
          "2023-08-01T12:00:00Z",
          "C-1",
          ":claim/status :open :claim/reserve 100.00M :claim/lossDate \"2023-07-30T12:00:00Z\""
        },
        {
          "2024-01-01T04:59:59Z",
          "C-1",
          ":claim/reserve 150.00M :claim/payments [{:payment/amount 10.25M}]"
        },
        {
          "2024-04-01T04:00:00Z",
          "C-2",
          ":claim/status :open :claim/reserve 7M :claim/lossDate \"2024-03-30T12:00:00Z\""
        },
        {
          "2024-08-01T12:00:00Z",
          "C-1",
          ":claim/status :closed :claim/reserve 0M :claim/payments [{:payment/amount 90M}]"
        }
      };
      Instant closed = Instant.MIN;
      for (String[] change : changes) {
        clock.set(Instant.parse(change[0]));
        closed =
            varve
                .transact(
                    TxRequest.of(
                            Edn.parseAll(
                                "{:claim/number \"%s\" %s}".formatted(change[1], change[2])))
                        .withReason("Review"))
                .instant();
      }
      // An idle writer may settle the clock's new time first, and then dates a write just after it.
      String fraction = closed.equals(clock.get()) ? "" : ".000001";
      List<List<String>> answers =
          reports(Path.of("../../docs/guide/sql.md")).stream()
              .map(sql -> Books.ask(varve.db(), sql))
              .toList();
      assertThat(answers.get(0))
          .containsExactly(
              "2023-09-30|open|1|100.00",
              "2023-12-31|open|1|150.00",
              "2024-03-31|open|1|150.00",
              "2024-06-30|open|2|157.00",
              "2024-09-30|closed|1|0",
              "2024-09-30|open|1|7",
              "2024-12-31|closed|1|0",
              "2024-12-31|open|1|7");
      assertThat(answers.get(1)).containsExactly("2023|0|10.25", "2023|1|100.25");
      assertThat(answers.get(2))
          .containsExactly("C-1|150.00|0|2024-08-01 08:00:00" + fraction + "-04|NULL|Review");
      assertThat(answers.get(3)).containsExactlyInAnyOrder("C-1|closed|0", "C-2|open|7");
    }
  }
}
