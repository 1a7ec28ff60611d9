package dev.varve.cli.cluster;

import dev.varve.audit.source.ZoneCheck;
import dev.varve.cli.output.Console;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.server.Server;
import dev.varve.storage.tail.Group;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/** The rules by which nodes are spread over zones. A cluster without zones passes them all. */
final class Zones {
  /** With two, the loss of one stops the log, and no segment can be stored in two. */
  static final int FEWEST = 3;

  /** A host or a node and its zone, written {@code NAME@ZONE}. */
  record Place(String name, String zone) {
    static Place parse(String text) {
      int at = text.indexOf('@');
      if (at < 0) {
        return new Place(text, Cluster.ONE_ZONE);
      }
      return new Place(text.substring(0, at), checkName(text.substring(at + 1)));
    }
  }

  private Zones() {}

  static String checkName(String zone) {
    if (zone.equals(Cluster.ONE_ZONE)) {
      throw VarveException.invalid("\"" + zone + "\" stands for having no zones: use another name");
    }
    return zone;
  }

  static void checkFounders(List<Cluster.Node> nodes) {
    check(nodes, Cluster.Node::log, Cluster.Node::segments);
  }

  /**
   * Refuses a layout whose storage would not outlast a zone, and notes other roles that would not.
   */
  static void check(
      List<Cluster.Node> nodes, Predicate<Cluster.Node> member, Predicate<Cluster.Node> keeper) {
    if (nodes.stream().noneMatch(Cluster.Node::hasZone)) {
      return;
    }
    checkEachHasOne(nodes);
    checkLog(
        nodes.stream()
            .filter(member)
            .collect(Collectors.toMap(Cluster.Node::name, Cluster.Node::zone)));
    checkSpread("segments", zonesOf(nodes, keeper));
    ZoneCheck.rolesInOneZone(nodes)
        .forEach((role, zone) ->
            Console.note(
                "Every %s is in the zone %s, so writes will stop while it is down."
                    .formatted(role.label(), zone)));
  }

  /**
   * Refuses a log group that is in too few zones, or could commit inside one. Half of it may be in
   * one, since three zones allow no other way between three members and five. Takes each member's
   * zone.
   */
  static void checkLog(Map<String, String> members) {
    checkSpread("the log", members.values().stream().distinct().sorted().toList());
    for (String zone : members.values()) {
      List<String> inside =
          members.keySet().stream()
              .filter(name -> zone.equals(members.get(name)))
              .sorted()
              .toList();
      if (inside.size() > members.size() / 2) {
        throw VarveException.invalid(
            ("the zone %s would hold %d of the log's %d members (%s), so its loss could lose transactions:"
                    + " put more of them in other zones")
                .formatted(zone, inside.size(), members.size(), String.join(", ", inside)));
      }
    }
  }

  /** As that, for a list of members, given the zone of every node that has one. */
  static void checkLog(List<Group.Member> members, Map<String, String> zones) {
    if (zones.isEmpty()) {
      return;
    }
    Map<String, String> seats = new HashMap<>();
    for (Group.Member member : members) {
      String zone = zones.get(member.name());
      if (zone == null) {
        throw VarveException.invalid(
            member.name() + " has joined the log since the cluster file was read: run this again");
      }
      seats.put(member.name(), zone);
    }
    checkLog(seats);
  }

  /** Says so if a command has left half of the log group in one zone. */
  static void noteHalf(Cluster cluster, Members.Admin admin) {
    if (cluster.hasZones()) {
      admin
          .host()
          .await(admin.quorum().steadyGroup())
          .zoneNeededForQuorum(ZoneCheck.zones(cluster, admin.keepers().list()))
          .ifPresent(zone ->
              Console.note("One more step is needed, since " + ZoneCheck.holdsHalf(zone) + "."));
    }
  }

  private static void checkEachHasOne(List<Cluster.Node> nodes) {
    List<String> without =
        nodes.stream()
            .filter(node -> !node.hasZone())
            .map(node -> node.name() + " on " + node.address().host())
            .toList();
    if (!without.isEmpty()) {
      throw VarveException.invalid(
          "every node needs a zone, and these have none: " + String.join(", ", without));
    }
    Map<String, String> zoneOfHost = new HashMap<>();
    for (Cluster.Node node : nodes) {
      String first = zoneOfHost.computeIfAbsent(node.address().host(), _ -> node.zone());
      if (!first.equals(node.zone()) && !Server.isLoopback(node.address())) {
        throw VarveException.invalid(
            "the host %s cannot be in both %s and %s"
                .formatted(node.address().host(), first, node.zone()));
      }
    }
  }

  static void checkSpread(String what, List<String> zones) {
    if (zones.size() < FEWEST) {
      throw VarveException.invalid(
          "the nodes that keep %s must be in at least %d zones to outlast one, and would be only in %s"
              .formatted(what, FEWEST, String.join(" and ", zones)));
    }
  }

  static List<String> zonesOf(List<Cluster.Node> nodes, Predicate<Cluster.Node> which) {
    return nodes.stream().filter(which).map(Cluster.Node::zone).distinct().toList();
  }
}
