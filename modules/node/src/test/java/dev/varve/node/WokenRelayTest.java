package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.access.AccessWatch;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The simulated network has no certificates, so this looks at what the real one would refuse. */
class WokenRelayTest {
  private final SimWorld world = new SimWorld(1);
  private final Cluster cluster =
      new Cluster(
          new UUID(0, 1),
          List.of(
              node("storage", Role.STORAGE),
              node("writer", Role.TRANSACTOR),
              node("relay", Role.RELAY)));

  @Test
  void itShowsARevokedPeerNoFactFromAfterTheRevocation(@TempDir Path dir) {
    NodeConfig config = NodeConfig.defaults();
    SimHost storage = world.host(cluster.node("storage"));
    AccessWatch.start(storage, cluster, Revocations.beside(dir.resolve("cluster.json")));
    Nodes.start(storage, cluster, Role.STORAGE, config);
    Nodes.start(world.host(cluster.node("writer")), cluster, Role.TRANSACTOR, config);
    SimHost admin = world.host("admin", Role.ADMIN);
    Nodes.create(admin, cluster, false);
    SimHost relay = world.host(cluster.node("relay"));
    Revocations refused = Revocations.beside(dir.resolve("cluster.json"));
    Nodes.start(relay, cluster, Role.RELAY, config, AccessWatch.start(relay, cluster, refused));
    Connection operator = Peer.start(admin, cluster, PeerConfig.defaults());
    world.runFor(Duration.ofSeconds(2));

    relay.pause();
    AccessList list = new AccessList(List.of(), List.of(), List.of("ab12 app"));
    QuorumClient quorum = new QuorumClient(admin, cluster, LogConfig.defaults());
    world.await(quorum.refs().compareAndSet(AccessList.REF, 0, list.encode()));
    world.network().partition(List.of("app"), List.of("storage", "writer"));
    world.runFor(AccessWatch.TAKES_HOLD);
    TxResult after = operator.transact("[{:db/id \"e\" :db/doc \"after\"}]");
    // The list loses the race with the feed.
    world.network().drop(call -> call.from().equals("relay") && call.rpc().equals("log.glance"));
    relay.resume();

    SimHost app = world.host("app", Role.PEER);
    Throwable failure =
        catchThrowable(() ->
            Peer.start(app, cluster, PeerConfig.defaults())
                .db(Basis.NEWEST.asOf(after.t()))
                .pull("[:db/doc]", after.tempids().get("e")));
    assertThat(failure instanceof VarveException || !refused.serials().isEmpty())
        .as("the relay held the fact back, or knew whom to refuse")
        .isTrue();
  }

  private static Cluster.Node node(String name, Role role) {
    Address address = new Address(name, 1);
    boolean stores = role == Role.STORAGE;
    return new Cluster.Node(name, role, address, address, stores, stores);
  }
}
