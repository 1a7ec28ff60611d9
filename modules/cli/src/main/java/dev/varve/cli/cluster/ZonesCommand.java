package dev.varve.cli.cluster;

import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.node.LocalNodes;
import dev.varve.cli.output.Console;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.segments.KeeperAdmin;
import dev.varve.server.Server;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.tail.Group;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "zones", description = "Give the nodes of a running cluster their zones.")
public final class ZonesCommand implements Callable<Integer> {
  @Mixin private final DirOption dirOption = new DirOption();

  @Parameters(
      paramLabel = "NAME@ZONE",
      split = ",",
      description = "A node, or a host for all its nodes, and its zone. Others keep theirs.")
  private List<String> places = new ArrayList<>();

  @Option(names = "--one-zone", description = "Take every node's zone away.")
  private boolean oneZone;

  @Override
  public Integer call() throws IOException {
    if (places.isEmpty() != oneZone) {
      throw VarveException.invalid(
          "give either zones, as in s1@a s2@b s3@c, or --one-zone. \"varve status\" shows the present ones");
    }
    ClusterDir dir = dirOption.get();
    dir.cluster();
    try (LocalNodes _ = new LocalNodes(dir);
        Members.Admin admin = Members.Admin.of(dir)) {
      Map<String, String> named = named(dir);
      Cluster zoned = zoned(dir.cluster(), named);
      Members.checkIsCurrent(dir);
      Group group = admin.host().await(admin.quorum().steadyGroup());
      Keepers before = admin.keepers().list();
      checkMovesOnly(named.keySet(), before, zoned);
      Zones.check(
          dir.unretired(zoned),
          node -> group.includes(node.name()),
          node -> before.named(node.name()).filter(keeper -> !keeper.draining()).isPresent());
      // The list comes first, so that the file never names zones that the keepers do not act on.
      new KeeperAdmin(admin.host(), zoned, admin.quorum().refs()).applyZones();
      dir.update(zoned.nodes());
      Zones.noteHalf(zoned, admin);
    }
    Console.print(
        oneZone
            ? "The cluster has no zones now."
            : "The keepers are moving their copies. \"varve can-lose --zone ZONE --wait\" returns once a zone may be lost.");
    if (!dir.nodes().stream().allMatch(node -> Server.isLoopback(node.address()))) {
      Console.note(Members.SPREAD);
    }
    return 0;
  }

  /** An older copy of the cluster file would put other keepers back in their former zones. */
  private static void checkMovesOnly(Set<String> named, Keepers before, Cluster zoned) {
    for (Keepers.Keeper keeper : before.all()) {
      Cluster.Node node = zoned.node(keeper.name());
      if (keeper.hasZone()
          && node.hasZone()
          && !node.zone().equals(keeper.zone())
          && !named.contains(node.name())) {
        throw VarveException.invalid(
            "%1$s is in the zone %2$s, but the cluster file says %3$s: add %1$s@%2$s or %1$s@%3$s"
                .formatted(node.name(), keeper.zone(), node.zone()));
      }
    }
  }

  private Map<String, String> named(ClusterDir dir) {
    Map<String, String> zones = new HashMap<>();
    for (String text : places) {
      Zones.Place place = Zones.Place.parse(text);
      if (place.zone().equals(Cluster.ONE_ZONE)) {
        throw VarveException.invalid("give %1$s a zone, as in %1$s@a".formatted(text));
      }
      List<Cluster.Node> meant =
          dir.nodes().stream()
              .filter(node ->
                  node.name().equals(place.name()) || node.address().host().equals(place.name()))
              .toList();
      if (meant.isEmpty()) {
        throw VarveException.invalid("the cluster has no node or host named " + place.name());
      }
      for (Cluster.Node node : meant) {
        String other = zones.put(node.name(), place.zone());
        if (other != null && !other.equals(place.zone())) {
          throw VarveException.invalid(
              "%s cannot be in both %s and %s".formatted(node.name(), other, place.zone()));
        }
      }
    }
    return zones;
  }

  private Cluster zoned(Cluster cluster, Map<String, String> zones) {
    return new Cluster(
        cluster.database(),
        cluster.nodes().stream()
            .map(node ->
                node.in(oneZone ? Cluster.ONE_ZONE : zones.getOrDefault(node.name(), node.zone())))
            .toList());
  }
}
