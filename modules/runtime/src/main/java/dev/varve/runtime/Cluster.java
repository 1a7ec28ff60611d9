package dev.varve.runtime;

import dev.varve.model.VarveException;
import java.util.List;
import java.util.UUID;

/**
 * The nodes of one database, as its cluster file lists them. Peers need not be listed.
 *
 * @param database the identity of the database. Nodes of different databases refuse each other
 */
public record Cluster(UUID database, List<Node> nodes) {
  /** The zone of every node in a cluster that has been given no zones. */
  public static final String ONE_ZONE = "default";

  /**
   * One node.
   *
   * @param address where other nodes reach it
   * @param http where it serves health and metrics and, if it is a peer, the HTTP interface
   * @param log whether this storage node is a founding member of the group that keeps the log tail
   *     and refs
   * @param segments whether this storage node is a founding keeper of segments
   * @param zone the data centre or other place whose nodes may all fail together
   */
  public record Node(
      String name,
      Role role,
      Address address,
      Address http,
      boolean log,
      boolean segments,
      String zone) {
    public Node {
      address = address.of(name);
      if (!zone.matches("[A-Za-z0-9][A-Za-z0-9._-]{0,63}")) {
        throw VarveException.invalid(
            "\"" + zone + "\" cannot name a zone: use up to 64 letters, digits and . _ -");
      }
    }

    public Node(
        String name, Role role, Address address, Address http, boolean log, boolean segments) {
      this(name, role, address, http, log, segments, ONE_ZONE);
    }

    public Node in(String newZone) {
      return new Node(name, role, address, http, log, segments, newZone);
    }

    public Node at(Address newAddress, Address newHttp) {
      return new Node(name, role, newAddress, newHttp, log, segments, zone);
    }

    public boolean hasZone() {
      return !zone.equals(ONE_ZONE);
    }
  }

  public boolean hasZones() {
    return nodes.stream().anyMatch(Node::hasZone);
  }

  /** Returns a node's zone, which is {@link #ONE_ZONE} for one that is not listed. */
  public String zoneOf(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .map(Node::zone)
        .findFirst()
        .orElse(ONE_ZONE);
  }

  /** Returns the nodes that have a role, in the order listed. */
  public List<Node> nodes(Role role) {
    return nodes.stream().filter(node -> node.role() == role).toList();
  }

  public Node node(String name) {
    return nodes.stream()
        .filter(node -> node.name().equals(name))
        .findFirst()
        .orElseThrow(() ->
            VarveException.invalid(
                "the cluster has no node named "
                    + name
                    + ": it has "
                    + nodes.stream().map(Node::name).toList()));
  }
}
