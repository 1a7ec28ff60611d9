package dev.varve.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.node.NodeConfig;
import dev.varve.peer.PeerConfig;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** A peer holds only some of a batch of large entities at once, and still reads them all. */
class LargeBatchTest {
  private static final int DOCUMENTS = 30;

  @Test
  @Timeout(300)
  void aPullAndAQueryReachEveryEntityOfABatchThatIsCutShort(@TempDir Path directory)
      throws Exception {
    try (TlsCluster cluster = new TlsCluster(directory, NodeConfig.defaults())) {
      Connection writer = cluster.connect("writer", PeerConfig.defaults());
      writer.transact(
          """
          [{:db/ident :doc/name :db/valueType :db.type/string :db/cardinality :db.cardinality/one :db/unique :db.unique/identity}
           {:db/ident :doc/body :db/valueType :db.type/string :db/cardinality :db.cardinality/one}
           {:db/ident :doc/tags :db/valueType :db.type/string :db/cardinality :db.cardinality/many}
           {:db/ident :doc/refs :db/valueType :db.type/ref :db/cardinality :db.cardinality/many}]
          """);
      List<String> names = IntStream.range(0, DOCUMENTS).mapToObj(i -> "doc-" + i + ".").toList();
      for (String name : names) {
        writer.transact(
            List.of(
                Map.of(
                    "doc/name", name,
                    "doc/tags", List.of("tag-" + name),
                    "doc/body", "x".repeat(900_000))));
      }
      List<?> refs = names.stream().map(name -> List.of("doc/name", name)).toList();
      long t = writer.transact(List.of(Map.of("doc/name", "all", "doc/refs", refs))).t();
      Basis basis = Basis.NEWEST.atLeast(t).within(Duration.ofMinutes(1));

      Database pulling = cluster.connect("pulling", PeerConfig.defaults()).db(basis);
      assertThat(
              String.valueOf(pulling.pull("[{:doc/refs [:doc/tags]}]", List.of("doc/name", "all"))))
          .contains(names.stream().map(name -> "tag-" + name).toList());
      Database querying = cluster.connect("querying", PeerConfig.defaults()).db(basis);
      String query =
          "[:find (count ?tag) . :where [?all :doc/name \"all\"] [?all :doc/refs ?d] [?d :doc/tags ?tag]]";
      assertThat(querying.query(query)).isEqualTo((long) DOCUMENTS);
    }
  }
}
