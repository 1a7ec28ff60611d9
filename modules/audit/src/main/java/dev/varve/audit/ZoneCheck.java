package dev.varve.audit;

import dev.varve.runtime.Cluster;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.tail.Group;
import java.util.ArrayList;
import java.util.List;

/** Finds what in a cluster's layout would let the loss of one zone lose data. */
final class ZoneCheck {
  private ZoneCheck() {}

  static List<String> problems(Cluster cluster, Group group, Keepers keepers) {
    List<String> problems = new ArrayList<>(unapplied(cluster, keepers));
    group
        .zoneWithMajority(cluster)
        .ifPresent(zone ->
            problems.add(
                "the zone %s holds a majority of the log group, so its loss could lose transactions: move a member with \"varve member replace\""
                    .formatted(zone)));
    return problems;
  }

  /** Returns a sentence if the cluster file has zones that the keepers do not act on. */
  static List<String> unapplied(Cluster cluster, Keepers keepers) {
    return cluster.nodes().stream()
        .filter(node ->
            node.hasZone()
                && keepers
                    .named(node.name())
                    .filter(keeper -> !keeper.zone().equals(node.zone()))
                    .isPresent())
        .limit(1)
        .map(node ->
            "the cluster file puts %1$s in the zone %2$s, but copies are not placed by that: run \"varve zones %1$s@%2$s\""
                .formatted(node.name(), node.zone()))
        .toList();
  }
}
