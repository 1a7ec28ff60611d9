package dev.varve.audit.source;

import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.tail.Group;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/** Finds what in a cluster's layout would let the loss of one zone lose data or stop writes. */
public final class ZoneCheck {
  private ZoneCheck() {}

  public static List<String> problems(Cluster cluster, Group group, Keepers keepers) {
    List<String> problems = new ArrayList<>();
    disagreement(cluster, keepers).ifPresent(problems::add);
    Map<String, String> zones = zones(cluster, keepers);
    group
        .zoneWithMajority(zones)
        .map(zone ->
            "the zone %s holds a majority of the log group, so its loss could lose transactions: move a member with \"varve member replace\""
                .formatted(zone))
        .or(() -> group.zoneNeededForQuorum(zones).map(ZoneCheck::holdsHalf))
        .ifPresent(problems::add);
    if (keepers.needsEveryZone()) {
      problems.add(
          "the keepers are in fewer than three zones, so the loss of one would stop writes: add one in another zone with \"varve member add\"");
    }
    rolesInOneZone(cluster.nodes())
        .forEach((role, zone) ->
            problems.add(
                "every %s is in the zone %s, so its loss would stop writes: run one in another zone"
                    .formatted(role.label(), zone)));
    return problems;
  }

  /** Returns each role that writes need and only one zone has, with that zone. */
  public static Map<Role, String> rolesInOneZone(List<Cluster.Node> nodes) {
    Map<Role, String> confined = new TreeMap<>();
    for (Role role : List.of(Role.TRANSACTOR, Role.INDEXER)) {
      List<String> zones =
          nodes.stream()
              .filter(node -> node.role() == role && node.hasZone())
              .map(Cluster.Node::zone)
              .distinct()
              .toList();
      if (zones.size() == 1) {
        confined.put(role, zones.getFirst());
      }
    }
    return confined;
  }

  /** Describes a log group that is an even number of members, with half of them in one zone. */
  public static String holdsHalf(String zone) {
    return "the zone %1$s holds half of the log group, so its loss would stop writes: run \"varve member add --log\" for the zone with the fewest members, or remove one in %1$s"
        .formatted(zone);
  }

  /** Returns the zone of each node that has one. The file may be old, so the keeper list wins. */
  public static Map<String, String> zones(Cluster cluster, Keepers keepers) {
    Map<String, String> zones = new HashMap<>(keepers.zones());
    cluster.nodes().stream()
        .filter(Cluster.Node::hasZone)
        .forEach(node -> zones.putIfAbsent(node.name(), node.zone()));
    return zones;
  }

  /** Returns a sentence if the cluster file's zones are not those that the keepers act on. */
  public static Optional<String> disagreement(Cluster cluster, Keepers keepers) {
    return cluster.nodes().stream()
        .flatMap(node ->
            keepers.named(node.name()).stream()
                .filter(keeper -> !keeper.zone().equals(node.zone()))
                .map(keeper -> disagreement(node, keeper)))
        .findFirst();
  }

  private static String disagreement(Cluster.Node node, Keepers.Keeper keeper) {
    return node.hasZone()
        ? "the cluster file puts %1$s in the zone %2$s, but copies are not placed by that: use the file that \"varve zones\" last wrote, or run \"varve zones %1$s@%2$s\""
            .formatted(node.name(), node.zone())
        : "%s is in the zone %s, but the cluster file gives it none, so it is an older copy: use the file that \"varve zones\" last wrote, or run that again"
            .formatted(node.name(), keeper.zone());
  }
}
