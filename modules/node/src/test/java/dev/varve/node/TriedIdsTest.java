package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.TxRequest;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TriedIdsTest {
  private static final String SCHEMA =
      """
      [{:db/ident :claim/number :db/valueType :db.type/string :db/cardinality :db.cardinality/one
        :db/unique :db.unique/identity}
       {:db/ident :claim/notes :db/valueType :db.type/ref :db/cardinality :db.cardinality/many
        :db/isComponent true}
       {:db/ident :note/body :db/valueType :db.type/string :db/cardinality :db.cardinality/one}]
      """;

  private static final String CLAIMS = "[:find [(pull ?c [*]) ...] :where [?c :claim/number]]";

  @Test
  void whatIsTriedOnABasisGivesOneAnswerWhateverIsSavedLater(@TempDir Path dir) {
    try (Connection connection = Embedded.open(dir)) {
      connection.transact(SCHEMA);
      long t = connection.transact(noted("C-1")).t();
      Object first = tried(connection.db());

      for (String later : List.of("C-1", "C-2", "tried")) {
        connection.transact(noted(later));
        assertThat(tried(connection.db().asOf(t))).isEqualTo(first);
      }
      assertThat((List<?>) first).hasSize(3);
    }
  }

  private static Object tried(Database db) {
    for (String number : List.of("tried", "C-1", "tried too", "tried")) {
      db = db.with(TxRequest.of(noted(number))).after();
    }
    return Objects.requireNonNull(db.query(CLAIMS));
  }

  private static List<?> noted(String number) {
    return List.of(
        Map.of("claim/number", number, "claim/notes", List.of(Map.of("note/body", "Seen"))));
  }
}
