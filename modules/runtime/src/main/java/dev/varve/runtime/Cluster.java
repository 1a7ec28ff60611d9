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
  /**
   * One node.
   *
   * @param address where other nodes reach it
   * @param http where it serves health and metrics and, if it is a peer, the HTTP interface
   * @param log whether this storage node is a founding member of the group that keeps the log tail
   *     and refs
   * @param segments whether this storage node is a founding keeper of segments
   */
  public record Node(
      String name, Role role, Address address, Address http, boolean log, boolean segments) {
    public Node {
      address = address.of(name);
    }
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
