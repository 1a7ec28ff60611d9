package dev.varve.quorum;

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
  private long losses;

  Nemesis(Rig rig, Workload workload, int maxForgetful) {
    this.rig = rig;
    this.workload = workload;
    this.random = rig.world.random();
    this.nodes = rig.cluster.nodes().stream().map(Cluster.Node::name).toList();
    this.everyone = Stream.concat(nodes.stream(), CLIENTS.stream()).toList();
    this.maxForgetful = maxForgetful;
    this.inspector = rig.world.host("inspector", Role.ADMIN);
  }

  void strike() {
    String node = pick(nodes);
    String anyone = pick(everyone);
    SimNetwork network = rig.world.network();
    switch (random.nextInt(20)) {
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
      default -> changeGroup();
    }
    inspect();
  }

  void relent() {
    rig.world.network().heal();
    rig.world.network().loss(0);
    traps.forEach(SimNetwork.Trap::close);
    nodes.forEach(node -> rig.world.disk(node).failSyncs(0));
    everyone.forEach(this::revive);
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
    List<String> shuffled = new ArrayList<>(nodes);
    Collections.shuffle(shuffled, random);
    int size = random.nextInt(maxForgetful == 0 ? 1 : 3, nodes.size());
    rig.admin().changeGroup(rig.members(shuffled.subList(0, size).toArray(String[]::new)));
  }

  private String pick(List<String> names) {
    return names.get(random.nextInt(names.size()));
  }
}
