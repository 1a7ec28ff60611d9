package dev.varve.cli.directory;

import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Names the nodes of a new cluster. */
public final class Layout {
  private Layout() {}

  /** Makes the next node of a role. A storage node keeps what it is told to. */
  public static Cluster.Node next(
      List<Cluster.Node> existing,
      Role role,
      Supplier<Address> addresses,
      boolean log,
      boolean segments) {
    Address http = addresses.get();
    return new Cluster.Node(nextName(existing, role), role, addresses.get(), http, log, segments);
  }

  public static Cluster.Node next(
      List<Cluster.Node> existing, Role role, Supplier<Address> addresses) {
    return next(existing, role, addresses, false, false);
  }

  public static String nextName(List<Cluster.Node> existing, Role role) {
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
  public static int logMembers(int storageNodes) {
    return storageNodes >= 5 ? 5 : Math.min(storageNodes, 3);
  }

  /**
   * Returns the places of the storage nodes that keep the log: the first of each zone, then the
   * second of each, and so on. Three do if one zone would have most of five.
   */
  public static Set<Integer> logPlaces(List<String> zones) {
    List<Integer> dealt =
        IntStream.range(0, zones.size())
            .boxed()
            .sorted(
                Comparator.comparingInt(
                    i -> Collections.frequency(zones.subList(0, i), zones.get(i))))
            .limit(logMembers(zones.size()))
            .toList();
    List<String> taken = dealt.stream().map(zones::get).toList();
    boolean lopsided =
        Set.copyOf(taken).size() > 1 && Collections.frequency(taken, taken.getLast()) > 2;
    return Set.copyOf(lopsided ? dealt.subList(0, 3) : dealt);
  }

  public static List<Cluster.Node> sorted(List<Cluster.Node> nodes) {
    return nodes.stream().sorted(Comparator.comparing(Cluster.Node::role)).toList();
  }
}
