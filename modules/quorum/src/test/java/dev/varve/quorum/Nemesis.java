package dev.varve.quorum;

import dev.varve.quorum.protocol.Protocol;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimDisk;
import dev.varve.simhost.SimNetwork;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/**
 * Random faults. Its one restraint is what the protocol assumes: fewer than a majority of the
 * members are without something that they once synced.
 */
final class Nemesis {
  static final List<String> CLIENTS = List.of("t1", "t2", "t3", "i1", "i2", "p1", "p2");

  private final Rig rig;
  private final Workload workload;
  private final RandomGenerator random;
  private final List<String> nodes;
  private final List<String> everyone;
  private final int maxForgetful;
  private final Set<String> forgetful = new TreeSet<>();
  private final Map<String, SimDisk.Image> backups = new HashMap<>();
  private final List<SimNetwork.Trap> traps = new ArrayList<>();
  private final Host inspector;
  private final List<Integer> repertoire;
  private long losses;

  Nemesis(Rig rig, Workload workload, int maxForgetful) {
    this.rig = rig;
    this.workload = workload;
    this.random = rig.world.random();
    this.nodes = rig.cluster.nodes().stream().map(Cluster.Node::name).toList();
    this.everyone = Stream.concat(nodes.stream(), CLIENTS.stream()).toList();
    this.maxForgetful = maxForgetful;
    this.inspector = rig.world.host("inspector", Role.ADMIN);
    // Each run has only some kinds of fault, since the common ones mask the rare ones.
    this.repertoire = random.ints(random.nextInt(2, 20), 0, 29).boxed().toList();
  }

  void strike() {
    inspect();
    rig.run(5);
    String node = pick(nodes);
    String anyone = pick(everyone);
    SimNetwork network = rig.world.network();
    switch (repertoire.get(random.nextInt(repertoire.size()))) {
      case 0 -> briefly(() -> rig.host(anyone).kill(), () -> revive(anyone));
      case 1 -> briefly(() -> rig.host(node).powerLoss(), () -> revive(node));
      case 2 -> briefly(() -> rig.host(anyone).pause(), () -> rig.host(anyone).resume());
      case 3 -> briefly(() -> network.isolate(anyone), network::heal);
      case 4 -> briefly(this::cutAtRandom, network::heal);
      case 5 -> briefly(() -> network.loss(random.nextDouble(0.2)), () -> network.loss(0));
      case 6 -> backups.put(node, rig.world.disk(node).copy());
      case 7 -> forget(node, () -> rig.startEmpty(node));
      case 8, 9 -> forget(node, () -> rig.startFrom(node, backup(node)));
      case 10 -> forget(node, () -> flipBytes(node));
      case 11 -> rig.world.disk(node).failSyncs(1);
      case 12 -> {
        SimDisk disk = rig.world.disk(node);
        briefly(() -> disk.capacity(disk.usedBytes() + 100), () -> disk.capacity(Long.MAX_VALUE));
      }
      case 13 -> briefly(() -> rig.world.disk(node).slow(100), () -> rig.world.disk(node).slow(1));
      case 14 -> rig.restartAll();
      case 15 -> hold(message -> message.to().equals(anyone));
      case 16, 17 -> {
        String client = pick(CLIENTS);
        hold(m -> m.from().equals(client) ? !m.to().equals(node) : m.to().equals(client));
      }
      case 18 -> rig.host(node).jumpClock(Duration.ofSeconds(random.nextInt(-100, 100)));
      case 19, 20 -> changeGroup();
      case 21, 22 -> splitThenForget();
      case 23, 24 -> forgetAVoteInFlight();
      case 25, 26 -> splitDuringAChange();
      default -> splitDuringAnElection();
    }
  }

  void relent() {
    rig.world.network().heal();
    rig.world.network().loss(0);
    traps.forEach(SimNetwork.Trap::close);
    nodes.forEach(node -> rig.world.disk(node).failSyncs(0));
    everyone.forEach(this::revive);
  }

  /** Lets a majority get ahead, then moves one of it to the minority without its disk. */
  private void splitThenForget() {
    List<String> order = shuffled(nodes);
    List<String> behind = order.subList(0, nodes.size() / 2);
    String turncoat = order.getLast();
    SimDisk.Image old = rig.world.disk(turncoat).copy();
    split(behind, 1500);
    forget(turncoat, () -> rig.startFrom(turncoat, old));
    split(Stream.concat(behind.stream(), Stream.of(turncoat)).toList(), 1500);
    rig.world.network().heal();
  }

  /** One node votes and forgets. The votes that make up its quorum come after it has recovered. */
  private void forgetAVoteInFlight() {
    List<String> order = shuffled(nodes);
    String first = order.getLast();
    List<String> late = order.subList(0, nodes.size() / 2);
    SimNetwork network = rig.world.network();
    Predicate<SimNetwork.Message> writes =
        m -> Set.of("log.append", "log.promise", "ref.vote").contains(m.rpc()) && !m.reply();
    SimDisk.Image old = rig.world.disk(first).copy();
    SimNetwork.Trap delayed = network.hold(writes.and(m -> late.contains(m.to())));
    SimNetwork.Trap lost =
        network.drop(m -> m.rpc().endsWith(".copy") || (writes.test(m) && !m.to().equals(first)));
    rig.run(100);
    lost.close();
    SimNetwork.Trap resent = network.drop(writes);
    forget(first, () -> rig.startFrom(first, old));
    rig.run(250);
    network.partition(late, order.subList(late.size(), order.size()));
    delayed.close();
    rig.run(random.nextInt(4, 20));
    late.forEach(network::isolate);
    CLIENTS.forEach(workload::start);
    resent.close();
    rig.run(1500);
    network.heal();
  }

  private void splitDuringAChange() {
    SimNetwork.Trap slow = rig.world.network().hold(m -> m.rpc().endsWith(".copy"));
    changeGroup();
    rig.run(random.nextInt(300));
    split(shuffled(nodes).subList(0, random.nextInt(nodes.size())), 1500);
    slow.close();
    rig.world.network().heal();
  }

  /** Holds back appends, so that rivals leave logs that differ and promises that nobody uses. */
  private void splitDuringAnElection() {
    for (int round = 0; round < 4; round++) {
      String favoured = pick(nodes);
      try (var _ =
          rig.world
              .network()
              .drop(SimNetwork.requests("log.append").and(m -> !m.to().equals(favoured)))) {
        split(shuffled(nodes).subList(0, nodes.size() / 2), 600);
      }
      split(shuffled(nodes).subList(0, nodes.size() / 2), 600);
    }
    rig.world.network().heal();
  }

  /** Puts some nodes, and about half of the clients, on a side of their own for a while. */
  private void split(List<String> someNodes, int maxMillis) {
    List<String> side =
        Stream.concat(someNodes.stream(), CLIENTS.stream().filter(_ -> random.nextBoolean()))
            .toList();
    rig.world.network().heal();
    rig.world
        .network()
        .partition(side, everyone.stream().filter(name -> !side.contains(name)).toList());
    // A client that is waiting on a lost message would sit the split out.
    CLIENTS.stream().filter(_ -> random.nextInt(3) == 0).forEach(workload::start);
    rig.run(random.nextInt(maxMillis / 4, maxMillis));
  }

  private List<String> shuffled(List<String> names) {
    List<String> shuffled = new ArrayList<>(names);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }

  private void briefly(Runnable fault, Runnable cure) {
    fault.run();
    rig.world.schedule(Duration.ofMillis(random.nextInt(random.nextBoolean() ? 200 : 2000)), cure);
  }

  private void hold(Predicate<SimNetwork.Message> chosen) {
    SimNetwork.Trap trap = rig.world.network().hold(chosen);
    traps.add(trap);
    briefly(() -> {}, trap::close);
  }

  private void cutAtRandom() {
    for (int i = 0; i < everyone.size() * 2; i++) {
      rig.world.network().cut(pick(everyone), pick(everyone));
    }
  }

  private void revive(String name) {
    if (rig.host(name).alive()) {
      rig.host(name).resume();
    } else if (nodes.contains(name)) {
      rig.start(name);
    } else {
      workload.start(name);
    }
  }

  private SimDisk.Image backup(String node) {
    return backups.computeIfAbsent(node, _ -> rig.world.disk(node).copy());
  }

  private void flipBytes(String node) {
    rig.host(node).kill();
    SimDisk disk = rig.world.disk(node);
    disk.files()
        .forEach((path, size) -> {
          if (size > 0 && random.nextBoolean()) {
            disk.flipByte(path, random.nextInt(size));
          }
        });
    rig.start(node);
  }

  private void forget(String node, Runnable fault) {
    if (forgetful.contains(node) || forgetful.size() < maxForgetful) {
      forgetful.add(node);
      losses++;
      fault.run();
    }
  }

  /** A node has recovered once it votes in a reply that waited for its disk. */
  private void inspect() {
    long before = losses;
    for (String node : forgetful) {
      inspector
          .network()
          .call(rig.cluster.node(node).address(), Protocol.TRIM, 0L, Duration.ofSeconds(1))
          .thenAccept(vote -> {
            if (vote.stamp().voting() && losses == before) {
              forgetful.remove(node);
            }
          });
    }
  }

  private void changeGroup() {
    if (rig.cluster.nodes().stream().allMatch(Cluster.Node::log)) {
      return;
    }
    int size = random.nextInt(maxForgetful == 0 ? 1 : 3, nodes.size());
    rig.changeByEitherRelease(rig.members(shuffled(nodes).subList(0, size).toArray(String[]::new)));
  }

  private String pick(List<String> names) {
    return names.get(random.nextInt(names.size()));
  }
}
