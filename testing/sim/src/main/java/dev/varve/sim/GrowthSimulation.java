package dev.varve.sim;

import dev.varve.audit.verify.CommitCheck;
import dev.varve.audit.verify.RedundancyCheck;
import dev.varve.model.TxRequest;
import dev.varve.peer.Peer;
import dev.varve.quorum.admin.EarlierGrowth;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Era;
import dev.varve.runtime.Role;
import dev.varve.segments.KeeperAdmin;
import dev.varve.simhost.SimDisk;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimNetwork;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.GroupView;
import dev.varve.storage.tail.TailProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One seed of a cluster that grows under load, past the limit as 0.6.0 let it. A minority then
 * comes back on disks from an earlier membership, and an operator stops whatever {@code can-lose}
 * allows beside a sick disk or a cut link.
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
          goBack(trial, grow(trial));
          takeAway(trial, Chance.among(trial.rig.world.random(), List.of(Ailment.values())));
        });
  }

  /** Makes the founders a minority. Returns all storage before each step, and in mid-change. */
  private static List<Map<String, Copy>> grow(Trial trial) {
    Rig rig = trial.rig;
    RandomGenerator random = rig.world.random();
    Cluster cluster = rig.setup.cluster();
    List<Cluster.Node> unlisted = new ArrayList<>(cluster.nodes(Role.STORAGE));
    unlisted.removeIf(Cluster.Node::log);
    KeeperAdmin keepers = new KeeperAdmin(rig.admin, cluster, rig.quorum.refs());
    List<Map<String, Copy>> steps = new ArrayList<>();
    while (!unlisted.isEmpty()) {
      rig.world.runFor(Chance.upTo(random, 500));
      steps.add(copyAllBut(rig, unlisted));
      boolean joinsLog = unlisted.size() > Setup.LATER_KEEPERS;
      Cluster.Node node = unlisted.removeFirst();
      Group.Member member = new Group.Member(node.name(), node.address());
      rig.world.await(rig.quorum.noteListing(member));
      if (!joinsLog || random.nextBoolean()) {
        keepers.add(node.name(), node.address());
      }
      if (joinsLog) {
        int members = GroupView.of(rig.admin, cluster).group().members().size();
        CompletableFuture<Group> change =
            Group.founding(cluster).members().size() < 3 || members >= 5
                ? EarlierGrowth.add(rig.admin, rig.quorum, member)
                : rig.quorum.exchangeMembers(null, member);
        rig.world.runUntil(() -> change.isDone() || rig.figure(node.name(), "log_member") == 1);
        steps.add(copyAllBut(rig, unlisted));
        rig.world.await(change);
      }
    }
    trial.recovery.demand();
    return steps;
  }

  private static Map<String, Copy> copyAllBut(Rig rig, List<Cluster.Node> unlisted) {
    Cluster cluster = rig.setup.cluster();
    Cluster file =
        new Cluster(
            cluster.database(),
            cluster.nodes().stream().filter(node -> !unlisted.contains(node)).toList());
    Map<String, Copy> copies = new TreeMap<>();
    file.nodes(Role.STORAGE)
        .forEach(
            node -> copies.put(node.name(), new Copy(rig.world.disk(node.name()).copy(), file)));
    return copies;
  }

  private static void goBack(Trial trial, List<Map<String, Copy>> steps) {
    Rig rig = trial.rig;
    RandomGenerator random = rig.world.random();
    rig.world.runFor(Chance.upTo(random, 1000));
    switch (rig.isLateSeed ? 5 : random.nextInt(6)) {
      case 0, 1 -> putBack(trial, founders(rig, steps.getFirst()));
      case 2 -> putBack(trial, founders(rig, Chance.among(random, steps)));
      case 3 -> putBack(trial, anyMinority(rig, steps));
      default -> runApart(trial, founders(rig, steps.getFirst()));
    }
  }

  private static Map<String, Copy> founders(Rig rig, Map<String, Copy> step) {
    Map<String, Copy> copies = new TreeMap<>(step);
    copies.keySet().removeIf(name -> !rig.setup.cluster().node(name).log());
    return copies;
  }

  /** Each is from a step of its own. Only one keeper may lose segments, so the rest lose logs. */
  private static Map<String, Copy> anyMinority(Rig rig, List<Map<String, Copy>> steps) {
    RandomGenerator random = rig.world.random();
    rig.referee.count("old disks of several memberships");
    List<String> storage =
        rig.setup.cluster().nodes(Role.STORAGE).stream().map(Cluster.Node::name).toList();
    List<String> members = storage.subList(0, storage.size() - Setup.LATER_KEEPERS);
    List<String> chosen = new ArrayList<>(steps.getLast().keySet());
    Collections.shuffle(chosen, random);
    chosen = chosen.subList(0, chosen.size() / 2);
    // Half of all storage can be most of the members, which is past the promises.
    chosen.removeAll(chosen.stream().filter(members::contains).skip(members.size() / 2).toList());
    Map<String, Copy> copies = new TreeMap<>();
    for (String name : chosen) {
      Copy old =
          Chance.among(
              random, steps.stream().flatMap(step -> Stream.ofNullable(step.get(name))).toList());
      Map<String, byte[]> files = new TreeMap<>(old.disk.files());
      if (!copies.isEmpty()) {
        files.keySet().removeIf(path -> !path.startsWith("log/"));
        Map<String, byte[]> present = new TreeMap<>(rig.world.disk(name).copy().files());
        present.keySet().removeIf(path -> path.startsWith("log/"));
        files.putAll(present);
      }
      copies.put(name, new Copy(new SimDisk.Image(files), old.file));
    }
    return copies;
  }

  /**
   * The founders run with a transactor, an indexer and a peer as old as themselves, which write,
   * merge and delete. They may lose power again while they learn better. In late seeds the three
   * live on, and must find out for themselves that their history is gone.
   */
  private static void runApart(Trial trial, Map<String, Copy> copies) {
    Rig rig = trial.rig;
    RandomGenerator random = rig.world.random();
    LOG.info("{} run from old images", copies.keySet());
    Cluster file = copies.values().iterator().next().file;
    List<String> clients = List.of("t1", "i1");
    Set<String> apart = new TreeSet<>(copies.keySet());
    apart.addAll(clients);
    SimHost caller = rig.world.host("old-peer", Role.PEER);
    apart.add(caller.name());
    Map<String, Era> eras = new TreeMap<>();
    if (rig.isLateSeed) {
      clients.forEach(name -> eras.put(name, Era.first()));
      SimNetwork.holdTo(caller, eras.computeIfAbsent(caller.name(), _ -> Era.first()));
      caller.network().era().next().thenRun(() -> rig.admin.schedule(Duration.ZERO, caller::kill));
    }
    List<String> storage = trial.operator.storage();
    Predicate<SimNetwork.Message> crosses = m -> apart.contains(m.from()) != apart.contains(m.to());
    clients.forEach(rig::powerLoss);
    (random.nextBoolean() ? copies.keySet() : storage).forEach(rig::powerLoss);
    rig.ledger.disown(name -> apart.contains(name) && !hasRejoined(rig, name, eras));
    try (var _ = rig.world.network().drop(crosses)) {
      rig.world.runFor(Duration.ofMillis(100));
      copies.forEach((name, copy) -> rig.world.disk(name).restore(copy.disk));
      copies.keySet().forEach(name -> rig.start(name, file));
      clients.forEach(name -> rig.start(name, file, eras.getOrDefault(name, Era.ANY)));
      rig.world.await(
          rig.spawn(
              caller,
              () -> {
                Peer peer = Peer.start(caller, file, rig.setup.peer());
                for (int writes = Chance.among(random, 0, 3, 60); writes > 0; writes--) {
                  peer.transact(TxRequest.of(Claims.setReserve(0, -writes)));
                  caller.await(caller.delay(Duration.ofMillis(50)));
                }
              }));
      rig.referee.count("former group ran");
      rig.world.runFor(Chance.upTo(random, 8000));
      if (eras.isEmpty()) {
        caller.kill();
        clients.forEach(name -> rig.host(name).kill());
      }
    }
    storage.stream().filter(name -> !rig.host(name).alive()).forEach(rig::start);
    for (int cuts = random.nextInt(4); cuts > 0; cuts--) {
      rig.world.runFor(Chance.upTo(random, 300));
      String name = Chance.among(random, List.copyOf(copies.keySet()));
      rig.powerLoss(name);
      rig.start(name, file);
    }
    trial.recovery.await(
        "the founders to hear of the present group",
        () -> copies.keySet().stream().allMatch(name -> generationOn(rig, name) > 0));
    eras.forEach((name, era) -> {
      trial.recovery.await(name + " to drop the former group's history", era::hasPassed);
      rig.referee.count("old client started afresh");
    });
    caller.kill();
    rig.ledger.disown(_ -> false);
    clients.forEach(rig::start);
    trial.recovery.demand();
  }

  private static boolean hasRejoined(Rig rig, String name, Map<String, Era> eras) {
    return eras.getOrDefault(name, Era.ANY).hasPassed()
        && rig.setup.everyone().contains(name)
        && !rig.host(name).network().era().hasPassed()
        && GroupView.of(rig.host(name), rig.setup.cluster()).group().hasChanged();
  }

  private static long generationOn(Rig rig, String name) {
    Address address = rig.setup.cluster().node(name).address();
    TailProtocol.Peek any = new TailProtocol.Peek("");
    return rig.world
        .await(rig.admin.network().call(address, TailProtocol.PEEK, any, Duration.ofSeconds(1)))
        .group()
        .generation();
  }

  private static void putBack(Trial trial, Map<String, Copy> copies) {
    Rig rig = trial.rig;
    RandomGenerator random = rig.world.random();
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
