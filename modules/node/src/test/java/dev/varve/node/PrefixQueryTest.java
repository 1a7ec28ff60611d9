package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.Query;
import dev.varve.peer.PeerConfig;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PrefixQueryTest {
  private static final String STARTS =
      "[:find [?n ...] :in $ ?p :where [_ :party/name ?n] [(clojure.string/starts-with? ?n ?p)]]";
  private static final List<String> PIECES =
      IntStream.of(0, 'a', 'b', 0x7F, 0xD7FF, 0xE000, 0xFFFF, 0x1F600, Character.MAX_CODE_POINT)
          .mapToObj(Character::toString)
          .toList();

  @Test
  void aPrefixReadsOnlyItsRangeAndMissesNothing(@TempDir Path dir) throws InterruptedException {
    // The index cuts long keys short.
    List<String> names = new ArrayList<>(List.of("", "b".repeat(300), "b".repeat(300) + "a"));
    for (String first : PIECES) {
      names.add(first);
      PIECES.forEach(second -> names.add(first + second));
    }
    try (Connection connection =
        Embedded.open(dir, NodeConfig.embedded().withIndexAfter(1), PeerConfig.defaults())) {
      connection.transact(
          "[{:db/ident :party/name :db/valueType :db.type/string :db/cardinality :db.cardinality/one :db/index true}]");
      long t =
          connection.transact(names.stream().map(name -> Map.of("party/name", name)).toList()).t();
      while (connection.status().indexedT() < t) {
        Thread.sleep(10);
      }
      Database db = connection.db();
      for (String prefix : names) {
        assertThat(Set.copyOf((List<?>) db.query(STARTS, prefix)))
            .isEqualTo(
                names.stream().filter(name -> name.startsWith(prefix)).collect(Collectors.toSet()));
      }
      assertThat(db.query(Query.of(STARTS, "a")).plan())
          .anyMatch(step -> step.contains("range of AVET, 1 -> 10 rows"));
      assertThat((List<?>) db.query(STARTS.replace("?n ?p)", "?p ?n)"), "ab")).hasSize(3);
    }
  }
}
