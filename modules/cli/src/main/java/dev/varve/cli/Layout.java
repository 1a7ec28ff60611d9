package dev.varve.cli;

import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import java.util.Comparator;
import java.util.List;
import java.util.function.Supplier;

/** Names the nodes of a new cluster. */
final class Layout {
  private Layout() {}

  /** Makes the next node of a role. A storage node keeps what it is told to. */
  static Cluster.Node next(
      List<Cluster.Node> existing,
      Role role,
      Supplier<Address> addresses,
      boolean log,
      boolean segments) {
    Address http = addresses.get();
    return new Cluster.Node(nextName(existing, role), role, addresses.get(), http, log, segments);
  }

  static Cluster.Node next(List<Cluster.Node> existing, Role role, Supplier<Address> addresses) {
    return next(existing, role, addresses, false, false);
  }

  static String nextName(List<Cluster.Node> existing, Role role) {
    String prefix = role.label() + "-";
    long number =
        1
            + existing.stream()
                .map(Cluster.Node::name)
                .filter(name -> name.matches(prefix + "\\d{1,9}"))
                .mapToLong(name -> Long.parseLong(name.substring(prefix.length())))
                .max()
                .orElse(0);
    return prefix + number;
  }

  /**
   * Returns how many of so many storage nodes keep the log: three or five, where there are enough.
   */
  static int logMembers(int storageNodes) {
    return storageNodes >= 5 ? 5 : Math.min(storageNodes, 3);
  }

  static List<Cluster.Node> sorted(List<Cluster.Node> nodes) {
    return nodes.stream().sorted(Comparator.comparing(Cluster.Node::role)).toList();
  }
}
