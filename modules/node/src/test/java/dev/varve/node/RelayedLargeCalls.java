package dev.varve.node;

import dev.varve.api.Connection;
import dev.varve.linux.DirectoryDisk;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.system.LocalNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;

/** The reads of {@link LargeCalls}, made through a relay that shares the peer's heap. */
final class RelayedLargeCalls {
  private static final Set<String> ASK_NO_RELAY =
      Set.of("log", "subscribe", "checkpoint", "export", "transact");

  /** A smaller cache leaves room for the relay, and sends it more reads. */
  private static final PeerConfig SMALL = PeerConfig.defaults().withCacheBytes(16 << 20);

  private RelayedLargeCalls() {}

  /** Takes the folder of an embedded database that is closed. */
  static void run(Path folder, NodeConfig config, List<LargeCalls.Doc> docs) {
    Cluster embedded = ClusterFile.read(folder.resolve(Embedded.CLUSTER_FILE));
    Cluster.Node keeper = embedded.nodes(Role.STORAGE).getFirst();
    Address relayed = new Address("relay", 0);
    List<Cluster.Node> nodes = new ArrayList<>(embedded.nodes());
    nodes.add(new Cluster.Node("relay", Role.RELAY, relayed, relayed, false, false));
    Cluster cluster = new Cluster(embedded.database(), nodes);
    LocalNetwork network = new LocalNetwork();
    try (Host storage =
            network.host(
                keeper.name(), Role.STORAGE, keeper.address(), DirectoryDisk.forWriting(folder));
        Nodes.Running _ = Nodes.start(storage, cluster, Role.STORAGE, config);
        Host relay = network.host("relay", Role.RELAY, relayed, null);
        Nodes.Running _ = Nodes.start(relay, cluster, Role.RELAY, config);
        Host peer = network.host("peer", Role.PEER, new Address("peer", 0), null);
        Connection varve = Peer.start(peer, cluster, SMALL)) {
      LargeCalls.KINDS.forEach((name, call) -> {
        if (!ASK_NO_RELAY.contains(name)) {
          long startNs = System.nanoTime();
          LargeCalls.crowd(docs, name, doc -> call.applyAsLong(varve, doc));
          System.out.println(name + ", relayed: " + Duration.ofNanos(System.nanoTime() - startNs));
        }
      });
      if (peer.metrics().counts().getOrDefault("peer_relay_calls", 0L) == 0) {
        throw new AssertionError("no read asked the relay");
      }
    }
  }
}
