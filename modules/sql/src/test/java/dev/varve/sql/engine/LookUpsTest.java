package dev.varve.sql.engine;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.api.Connection;
import dev.varve.node.Embedded;
import dev.varve.runtime.HeapBudget;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** One party's name is too long for the engine's memory, so whatever scans that table fails. */
class LookUpsTest {
  @AutoClose private final Connection varve;
  private final Engine engine = new Engine(new Memory(HeapBudget.PROCESS, 4 << 20));

  LookUpsTest(@TempDir Path dir) {
    varve = Embedded.open(dir);
    varve.transact(
        List.of(
                Books.attribute("party/code", "long", ":db/unique :db.unique/identity"),
                Books.attribute("party/name", "string", ""),
                Books.attribute("party/town", "string", ":db/index true"),
                Books.attribute("party/office", "ref", ""),
                Books.attribute("claim/number", "long", ""),
                Books.attribute("claim/claimant", "ref", ""))
            .toString());
    varve.transact(
        """
        [{:db/id "a" :party/code 1 :party/name "Ann"} {:party/code 2 :party/name "Bob"}
         {:claim/number 1 :claim/claimant "a"} {:claim/number 2} {:claim/number 3}]
        """);
    varve.transact(List.of(Map.of("party/code", 3, "party/name", "x".repeat(1_000_000))));
  }

  private List<String> ask(String sql) {
    Engine.Context context = Books.context(varve.db());
    return Books.rows(engine.prepare(context, sql, List.of()), context);
  }

  @Test
  void aScanFails() {
    assertThatThrownBy(() -> ask("SELECT code FROM party WHERE name = 'Ann'"))
        .hasMessageContaining("memory");
  }

  @Test
  void aNullRefFindsNoRowWithoutAScan() {
    assertThat(ask("SELECT number, name FROM claim LEFT JOIN party p ON p._id = claimant"))
        .containsExactlyInAnyOrder("1|Ann", "2|NULL", "3|NULL");
    assertThat(ask("SELECT (SELECT name FROM party p WHERE p._id = claimant) FROM claim"))
        .containsExactlyInAnyOrder("Ann", "NULL", "NULL");
  }

  @Test
  void anIndexedEqualityKeepsItsIndexBesideAList() {
    varve.transact(
        """
        [{:party/code 1 :party/town "Ayr" :party/office [:party/code 2]}
         {:party/code 3 :party/office [:party/code 2]}]
        """);
    String office = ask("SELECT _id FROM party WHERE code = 2").getFirst();
    assertThat(ask("SELECT name FROM party WHERE town = 'Ayr' AND office IN (0, " + office + ")"))
        .containsExactly("Ann");
  }

  @Test
  void aListKeepsItsIndexBesideAnyCondition() {
    for (String list : List.of("code IN (1, 2)", "code IN (SELECT 1 UNION SELECT 2)")) {
      for (String test :
          List.of(
              "name = 'Ann'", "name IN ('Ann')", "name < 'B'", "name IS NOT DISTINCT FROM 'Ann'")) {
        for (String both : List.of(list + " AND " + test, test + " AND true AND " + list)) {
          assertThat(ask("SELECT name FROM party WHERE " + both)).as(both).containsExactly("Ann");
        }
      }
    }
  }
}
