package dev.varve.system;

import dev.varve.api.Connection;
import dev.varve.node.NodeConfig;
import dev.varve.node.Nodes;
import dev.varve.peer.Peer;
import dev.varve.peer.PeerConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;

/**
 * A simulated cluster with two peers: one has its queries run in a relay, and one has no relays.
 */
final class TwoPlaces {
  final SimWorld world = new SimWorld(1);
  final Map<Role, Host> hosts = new EnumMap<>(Role.class);
  final Connection relayed;
  final Connection alone;

  TwoPlaces() {
    List<Cluster.Node> nodes = new ArrayList<>();
    for (Role role : List.of(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER, Role.RELAY)) {
      boolean stores = role == Role.STORAGE;
      nodes.add(
          new Cluster.Node(
              role.label(),
              role,
              new Address(role.label(), 1),
              new Address(role.label(), 2),
              stores,
              stores));
    }
    UUID id = new UUID(1, 1);
    Cluster cluster = new Cluster(id, nodes);
    for (Cluster.Node node : nodes) {
      hosts.put(node.role(), world.host(node));
      Nodes.start(hosts.get(node.role()), cluster, node.role(), NodeConfig.defaults());
    }
    Nodes.create(world.host("admin", Role.ADMIN), cluster, false);
    world.runFor(Duration.ofSeconds(5));
    hosts.put(Role.PEER, world.host("relayed", Role.PEER));
    relayed = Peer.start(hosts.get(Role.PEER), cluster, PeerConfig.defaults());
    alone =
        Peer.start(
            world.host("alone", Role.ADMIN),
            new Cluster(id, nodes.subList(0, 3)),
            PeerConfig.defaults());
  }

  long count(Role role, String metric) {
    return hosts.get(role).metrics().counts().getOrDefault(metric, 0L);
  }
}
