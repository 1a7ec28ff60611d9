package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Connection;
import dev.varve.model.text.Edn;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the manual's recipe for effective dates, and holds its table against the answers. */
class EffectiveDatesTest {
  private static final Path PAGE = Path.of("../../docs/guide/effective-dates.md");

  @Test
  void theTableIsWhatWasTrueOnEachDayAsKnownAfterEachTransaction(@TempDir Path directory)
      throws IOException {
    String page = Files.readString(PAGE);
    List<String> blocks = blocks(PAGE, "clojure");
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
      assertThatThrownBy(() -> varve.transact(blocks.get(1).replace("2024-01-10", "2024-3-16")))
          .hasMessageContaining("\"2024-3-16\" is not of type date");
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void entriesWithDatesAsTextAreUpgraded(boolean keyedByNumber, @TempDir Path directory)
      throws IOException {
    List<String> blocks = blocks(PAGE, "clojure");
    String upgrade = blocks(PAGE.resolveSibling("../operating/upgrading.md"), "edn").getFirst();
    String key =
        keyedByNumber
            ? ":db/tupleTypes [:string :string]}"
            : """
            :db/tupleAttrs [:reserve/claim :reserve/from]}
            {:db/ident :reserve/claim :db/valueType :ref :db/cardinality :one}
            {:db/ident :reserve/from :db/valueType :string :db/cardinality :one}
            """;
    String entry =
        "[{:db/id \"c\" :claim/number \"C-1\" :claim/reserves [{:db/id \"e\" :reserve/amount %dM "
            + (keyedByNumber
                ? ":reserve/key [\"C-1\" \"%s\"]}]}]"
                : ":reserve/claim \"c\" :reserve/from \"%s\"}]}]");
    try (Connection varve = Embedded.open(directory)) {
      varve.transact(
          """
          [{:db/ident :claim/number :db/valueType :string :db/cardinality :one :db/unique :identity}
           {:db/ident :claim/reserves :db/valueType :ref :db/cardinality :many :db/isComponent true}
           {:db/ident :reserve/amount :db/valueType :bigdec :db/cardinality :one}
           {:db/ident :reserve/key :db/valueType :tuple :db/cardinality :one :db/unique :identity %s]
          """
              .formatted(key));
      varve.transact(entry.formatted(700, "2024-01-10"));
      Long misspelled = varve.transact(entry.formatted(2000, "2024-3-16")).tempids().get("e");

      varve.transact(blocks.getFirst().replaceAll("(?s)(:reserve/id .*) :db/unique [^}]*", "$1"));
      varve.transact("[[:db/retract :reserve/key :db/unique]]");
      assertThatThrownBy(() -> varve.transact(Edn.print(varve.db().query(upgrade))))
          .hasMessageContaining("\"2024-3-16\" is not of type date");
      varve.transact(
          "[{:db/id %d :reserve/claim [:claim/number \"C-1\"] :reserve/start \"2024-03-16\"}]"
              .formatted(misspelled));
      varve.transact(Edn.print(varve.db().query(upgrade)));
      assertThat(Edn.print(varve.db().query(upgrade))).isEqualTo("[]");
      varve.transact(blocks.getFirst());

      assertThat(Edn.print(varve.db().query(blocks.getLast(), "2024-12-31")))
          .isEqualTo("[[\"C-1\" 2000M]]");
      assertThat(Edn.print(varve.db().query(blocks.getLast(), "2024-02-01")))
          .isEqualTo("[[\"C-1\" 700M]]");
      varve.transact(blocks.get(1));
      assertThat(Edn.print(varve.db().query(blocks.getLast(), "2024-02-01")))
          .as("a correction finds the upgraded entry")
          .isEqualTo("[[\"C-1\" 1000M]]");
      for (String day : List.of("2024-06-01", "2024-07-01")) {
        varve.transact(blocks.get(3).replace("2024-03-01", day));
      }
      assertThat(varve.db().query("[:find (count ?e) . :where [?e :reserve/start]]")).isEqualTo(4L);
    }
  }

  private static List<String> blocks(Path page, String language) throws IOException {
    return Pattern.compile("(?s)```" + language + "\n(.*?)```")
        .matcher(Files.readString(page))
        .results()
        .map(block -> block.group(1))
        .toList();
  }
}
