package dev.varve.sim;

import dev.varve.audit.CommitCheck;
import dev.varve.audit.RedundancyCheck;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.segments.KeeperAdmin;
import dev.varve.simhost.SimDisk;
import dev.varve.storage.tail.Group;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.LongFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed of a cluster that grows under load. Its first members then come back on disks from an
 * earlier membership, and an operator stops whatever {@code can-lose} allows beside a sick disk or
 * a cut link.
 */
public final class GrowthSimulation implements LongFunction<Outcome> {
  private static final Logger LOG = LoggerFactory.getLogger(GrowthSimulation.class);

  private enum Ailment {
    HUNG_DISK,
    FULL_DISK,
    CUT_LINK
  }

  /** A node's disk, and the cluster file that was on it. */
  private record Copy(SimDisk.Image disk, Cluster file) {}

  /** It has no storms, so it takes no faults. */
  public GrowthSimulation(List<Fault> only) {
    if (!only.isEmpty()) {
      throw new IllegalArgumentException("a growing cluster has faults of its own");
    }
  }

  @Override
  public Outcome apply(long seed) {
    return Trial.run(
        seed,
        random -> Setup.growing(Chance.among(random, 1, 1, 2, 2, 3)),
        trial -> {
          trial.startLoad();
          putBack(trial, grow(trial));
          takeAway(trial, Chance.among(trial.rig.world.random(), List.of(Ailment.values())));
        });
  }

  /** Makes the founders a minority, and returns their disks from some step of the way. */
  private static Map<String, Copy> grow(Trial trial) {
    Rig rig = trial.rig;
    RandomGenerator random = rig.world.random();
    Cluster cluster = rig.setup.cluster();
    List<Cluster.Node> founders = cluster.nodes().stream().filter(Cluster.Node::log).toList();
    List<Cluster.Node> unlisted = new ArrayList<>(cluster.nodes(Role.STORAGE));
    unlisted.removeAll(founders);
    KeeperAdmin keepers = new KeeperAdmin(rig.admin, cluster, rig.quorum.refs());
    Map<String, Copy> copies = new TreeMap<>();
    while (!unlisted.isEmpty()) {
      rig.world.runFor(Chance.upTo(random, 500));
      if (copies.isEmpty() || random.nextInt(8) == 0) {
        Cluster file =
            new Cluster(
                cluster.database(),
                cluster.nodes().stream().filter(node -> !unlisted.contains(node)).toList());
        founders.forEach(
            node -> copies.put(node.name(), new Copy(rig.world.disk(node.name()).copy(), file)));
      }
      boolean joinsLog = unlisted.size() > Setup.LATER_KEEPERS;
      Cluster.Node node = unlisted.removeFirst();
      Group.Member member = new Group.Member(node.name(), node.address());
      rig.world.await(rig.quorum.noteListing(member));
      if (!joinsLog || random.nextBoolean()) {
        keepers.add(node.name(), node.address());
      }
      if (joinsLog) {
        rig.world.await(rig.quorum.exchangeMembers(null, member));
      }
    }
    trial.recovery.demand();
    return copies;
  }

  private static void putBack(Trial trial, Map<String, Copy> copies) {
    Rig rig = trial.rig;
    RandomGenerator random = rig.world.random();
    rig.world.runFor(Chance.upTo(random, 1000));
    List<String> others =
        trial.operator.storage().stream().filter(name -> !copies.containsKey(name)).toList();
    boolean othersRun = random.nextBoolean();
    boolean oldFiles = random.nextBoolean();
    rig.referee.count(oldFiles ? "old disks and files" : "old disks");
    LOG.info("{} go back to old disks", copies.keySet());
    try (var _ =
        rig.world.network().drop(m -> others.contains(m.from()) != others.contains(m.to()))) {
      (othersRun ? copies.keySet() : trial.operator.storage()).forEach(rig::powerLoss);
      copies.forEach((name, copy) -> {
        rig.world.disk(name).restore(copy.disk);
        rig.start(name, oldFiles ? copy.file : rig.setup.cluster());
      });
      if (random.nextInt(4) > 0) {
        Stream.of(Role.TRANSACTOR, Role.INDEXER, Role.PEER)
            .flatMap(role -> rig.setup.names(role).stream())
            .forEach(rig::start);
      }
      rig.world.runFor(Chance.upTo(random, 8000).plusSeconds(2));
    }
    others.stream().filter(name -> !rig.host(name).alive()).forEach(rig::start);
    trial.recovery.demand();
  }

  private static void takeAway(Trial trial, Ailment ailment) {
    Rig rig = trial.rig;
    RandomGenerator random = rig.world.random();
    List<String> nodes = new ArrayList<>(trial.operator.storage());
    Collections.shuffle(nodes, random);
    String sick = nodes.removeFirst();
    Set<String> link =
        ailment == Ailment.CUT_LINK ? Set.of(sick, Chance.among(random, nodes)) : Set.of();
    SimDisk disk = rig.world.disk(sick);
    rig.referee.count(ailment.name().toLowerCase(Locale.ROOT).replace('_', ' '));
    LOG.info("{} has a {}", sick, ailment);
    disk.hang(ailment == Ailment.HUNG_DISK);
    disk.capacity(ailment == Ailment.FULL_DISK ? 1 : Long.MAX_VALUE);
    try (var _ =
        rig.world
            .network()
            .drop(m ->
                link.contains(m.from()) && link.contains(m.to()) && !m.from().equals(m.to()))) {
      rig.world.runFor(Chance.upTo(random, 6000));
      for (String node : nodes.subList(0, 3)) {
        if (canLose(rig, node)) {
          LOG.info("can-lose lets {} go", node);
          rig.referee.count("taken away");
          rig.host(node).kill();
        }
      }
      trial.recovery.demandWrites();
    }
    disk.hang(false);
    disk.capacity(Long.MAX_VALUE);
    nodes.stream().filter(name -> !rig.host(name).alive()).forEach(rig::start);
    trial.recovery.demand();
  }

  private static boolean canLose(Rig rig, String node) {
    Cluster cluster = rig.setup.cluster();
    return new RedundancyCheck(rig.admin, cluster).objections(node).isEmpty()
        && new CommitCheck(rig.admin, cluster).objections(Set.of(node)).isEmpty();
  }
}
