package dev.varve.node;

import static dev.varve.node.Office.ADMIN;
import static dev.varve.node.Office.ANN;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.api.Connection;
import dev.varve.api.Query;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.UUID;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** A claim under a condition, read through a relay. */
class RelayedRightsTest {
  private final SimWorld world = new SimWorld(1);
  private final SimHost app = world.host("app", Role.ADMIN);
  private final Office office = new Office(connect(world, app, 1000)).guarded();

  /** Starts a cluster with a relay, and a peer of it. */
  static Connection connect(SimWorld world, SimHost app, int indexAfter) {
    Cluster cluster =
        new Cluster(
            new UUID(0, 1),
            Stream.of(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER, Role.RELAY)
                .map(role -> FilteredViewTest.node(role.name().toLowerCase(Locale.ROOT), role))
                .toList());
    NodeConfig config = NodeConfig.defaults().withIndexAfter(indexAfter);
    cluster.nodes().forEach(node -> Nodes.start(world.host(node), cluster, node.role(), config));
    Nodes.create(app, cluster, false);
    world.runFor(Duration.ofSeconds(5));
    return Peer.start(app, cluster, PeerConfig.defaults());
  }

  @Test
  void itTakesOneCallAndFollowsItsOwnersWhereverTheyAre() {
    assertThat(claim()).contains("Hail").doesNotContain("Whiplash");

    office.write(ADMIN, "{:db/id $north :claim/notes [{:note/body \"Roof\"}]}");
    world.runFor(Duration.ofSeconds(1));
    long before = calls();
    assertThat(claim()).contains("Hail", "Roof");
    assertThat(calls() - before).isEqualTo(1);

    office.write(ADMIN, "[:db/add $south :claim/medical-notes $hail]");
    assertThat(claim()).contains("Roof").doesNotContain("Hail");
  }

  @Test
  void aQueryFindsThatAPartHasGainedAnOwnerElsewhere() {
    Query body = Query.of("[:find [?v ...] :in $ ?e :where [?e :note/body ?v]]", office.id("hail"));
    assertThat(office.varve.as(ANN).db().query(body)).containsExactly("Hail");

    office.write(ADMIN, "[:db/add $south :claim/medical-notes $hail]");
    assertThat(office.varve.as(ANN).db().query(body)).isEmpty();
  }

  private String claim() {
    return office.varve.as(ANN).db().pull("[*]", List.of("claim/number", "C-1")).toString();
  }

  private long calls() {
    return app.metrics().counts().get("peer_relay_calls");
  }
}
