package dev.varve.system;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Query;
import dev.varve.api.QueryResult;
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

/** A peer that takes its estimates from a relay plans as one that reads storage does. */
class RelayedPlanTest {
  private static final int DESKS = 300;
  private static final int CLAIMS_A_TRANSACTION = 6000;
  private static final int TRANSACTIONS = 15;
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  @Test
  @Timeout(300)
  void aReportStartsFromItsClaimsAndNotFromTheirFewDesks(@TempDir Path directory) throws Exception {
    try (TlsCluster cluster = new TlsCluster(directory, NodeConfig.defaults())) {
      Connection writer = cluster.connect("writer", PeerConfig.defaults());
      writer.transact(
          """
          [{:db/ident :desk/number :db/valueType :db.type/long :db/cardinality :db.cardinality/one :db/unique :db.unique/identity}
           {:db/ident :claim/desk :db/valueType :db.type/ref :db/cardinality :db.cardinality/one}]
          """);
      writer.transact(IntStream.range(0, DESKS).mapToObj(i -> Map.of("desk/number", i)).toList());
      List<?> claims =
          IntStream.range(0, CLAIMS_A_TRANSACTION)
              .mapToObj(i -> Map.of("claim/desk", List.of("desk/number", i % DESKS)))
              .toList();
      long t = 0;
      for (int i = 0; i < TRANSACTIONS; i++) {
        t = writer.transact(claims).t();
      }
      while (cluster.figures("indexer").getOrDefault("indexer_indexed_t", 0.0) < t) {
        Thread.sleep(20);
      }
      // A relay that starts now has the runs, and so their statistics.
      TlsCluster.RELAYS.forEach(cluster::stop);
      TlsCluster.RELAYS.forEach(cluster::start);
      Connection peer = cluster.connect("reports", PeerConfig.defaults());

      QueryResult answer =
          peer.db(Basis.NEWEST.atLeast(t).within(PATIENCE))
              .query(
                  Query.of("[:find ?n (count ?c) :where [?d :desk/number ?n] [?c :claim/desk ?d]]")
                      .within(PATIENCE));
      assertThat(answer).hasSize(DESKS);
      assertThat(answer.plan().getFirst()).startsWith("[?c :claim/desk ?d]");
    }
  }
}
