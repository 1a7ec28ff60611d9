package dev.varve.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Batch;
import dev.varve.model.Position;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimDisk;
import dev.varve.simhost.SimHost;
import dev.varve.storage.LogStore;
import dev.varve.storage.LogWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random runs in which members come and go, apart from {@link SimulationTest} so that its seeds
 * keep their meaning. {@code -Dvarve.firstSeed} and {@code -Dvarve.seeds} choose the runs.
 */
class MembershipSimulationTest {
  private static final List<String> WRITERS_AND_READERS = List.of("t1", "t2", "p1", "p2");

  static LongStream seeds() {
    long first = Long.getLong("varve.firstSeed", 0);
    return LongStream.range(first, first + Long.getLong("varve.seeds", 8));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aGroupThatGrewAndShrankWithNoLimitLosesNothingToOneOldDisk(long seed) {
    Rig rig = new Rig(seed, 1, 6);
    RandomGenerator random = rig.world.random();
    History history = new History();
    Workload workload = new Workload(rig, history);
    Nemesis.CLIENTS.forEach(workload::start);
    List<String> spares =
        new ArrayList<>(rig.cluster.nodes().stream().map(Cluster.Node::name).toList());
    List<String> members = new ArrayList<>(List.of(spares.removeFirst()));
    Map<String, SimDisk.Image> backups = new HashMap<>();
    while (!spares.isEmpty()) {
      awaitWork(rig, history, members);
      for (String member : members) {
        if (!backups.containsKey(member) || random.nextInt(8) == 0) {
          backups.put(member, rig.world.disk(member).copy());
        }
      }
      if (members.size() > 1 && random.nextInt(4) == 0) {
        members.remove(random.nextInt(members.size()));
      } else {
        members.add(spares.removeFirst());
      }
      rig.await(rig.changeByEitherRelease(rig.members(members.toArray(String[]::new))));
      awaitWork(rig, history, members);
      if (members.size() >= 3) {
        String forgetful = members.get(random.nextBoolean() ? 0 : random.nextInt(members.size()));
        rig.host(forgetful).kill();
        List<String> others = shuffled(members, random);
        others.remove(forgetful);
        List<String> side = new ArrayList<>(List.of(forgetful, "t1", "i1", "p1"));
        side.addAll(others.subList(0, random.nextInt(2)));
        rig.world
            .network()
            .partition(
                side,
                Stream.concat(others.stream(), Nemesis.CLIENTS.stream())
                    .filter(name -> !side.contains(name))
                    .toList());
        if (backups.containsKey(forgetful) && random.nextInt(4) > 0) {
          rig.startFrom(forgetful, backups.get(forgetful));
        } else {
          rig.startEmpty(forgetful);
        }
        List.of("t1", "i1", "p1").forEach(workload::start);
        rig.run(random.nextInt(1000, 3000));
        rig.world.network().heal();
      }
    }
    awaitWork(rig, history, members);
  }

  /** What a storage host held before a change: its disk, and a cluster file of so many nodes. */
  private record Image(List<String> members, Map<String, SimDisk.Image> disks, int listed) {}

  /**
   * An operator tries any change, now and then while a member is down. Then each former group is
   * started by itself, with as many old disks as the promises allow and any member that stayed
   * down.
   */
  @ParameterizedTest
  @MethodSource("seeds")
  void noFormerGroupOfThoseThatAreAllowedAcknowledgesAWrite(long seed) {
    int listed = List.of(3, 3, 3, 5, 2, 1).get((int) (seed % 6));
    Rig rig = new Rig(seed, listed, 14 - listed);
    RandomGenerator random = rig.world.random();
    rig.run(500);
    rig.write(rig.writer("t"), 1, 2);
    rig.host("t").kill();
    List<String> members = IntStream.rangeClosed(1, listed).mapToObj(n -> "s" + n).toList();
    List<Image> images = new ArrayList<>();
    Set<String> down = new TreeSet<>();
    while (listed < rig.cluster.nodes().size()) {
      rig.run(1000);
      Map<String, SimDisk.Image> disks = new HashMap<>();
      members.forEach(name -> disks.put(name, rig.world.disk(name).copy()));
      images.add(new Image(members, disks, listed));
      if (members.size() > 3 && down.isEmpty() && random.nextInt(4) == 0) {
        down.add(members.get(random.nextInt(members.size())));
        down.forEach(name -> rig.host(name).kill());
      }
      List<String> next = shuffled(members, random);
      int step = random.nextInt(listed < 8 ? 4 : 8);
      if (step < 2 && next.size() > 1) {
        next.removeLast();
      }
      if (step > 0 || listed > 5) {
        next.add("s" + ++listed);
      }
      if (rig.failure(rig.admin().changeGroup(rig.members(next.toArray(String[]::new)))) == null) {
        members.stream().filter(name -> !next.contains(name)).forEach(n -> rig.host(n).kill());
        down.retainAll(next);
        members = next;
      }
    }
    rig.run(1000);
    List<String> present = members;
    Map<String, SimDisk.Image> sound = new HashMap<>();
    rig.cluster.nodes().forEach(node -> rig.host(node.name()).kill());
    present.forEach(name -> sound.put(name, rig.world.disk(name).copy()));
    for (Image image : images) {
      List<String> stayed = shuffled(image.members, random);
      stayed.retainAll(present);
      stayed.sort(Comparator.comparing(down::contains));
      int oldDisks = Math.min(stayed.size(), (present.size() - 1) / 2);
      for (String name : stayed) {
        boolean isOld = stayed.indexOf(name) < oldDisks;
        if (isOld || down.contains(name)) {
          rig.world.disk(name).restore((isOld ? image.disks : sound).get(name));
          rig.start(name, rig.fileOf(image.listed));
        }
      }
      rig.run(1000);
      SimHost own = rig.world.host("old", Role.TRANSACTOR);
      LogStore log = new QuorumClient(own, rig.fileOf(image.listed), Rig.SMALL).log();
      assertThat(
              rig.failure(log.acquire("old", true).thenCompose(w -> w.append(Rig.batch(3, "x")))))
          .as("%s among %s", image.members, present)
          .isNotNull();
      stayed.forEach(name -> rig.host(name).kill());
    }
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aMemberThatWasGivenUpChangesNothingWhenItReturns(long seed) {
    Rig rig = new Rig(seed, 3, 1);
    RandomGenerator random = rig.world.random();
    List<String> order = shuffled(List.of("s1", "s2", "s3"), random);
    String lost = order.removeLast();
    History before = new History();
    WRITERS_AND_READERS.forEach(new Workload(rig, before)::start);
    rig.world.runUntil(() -> before.furthest().t() > 5);
    rig.host(order.getFirst()).kill();
    SimDisk.Image old = rig.world.disk(order.getLast()).copy();
    rig.run(random.nextInt(2000, 6000));
    WRITERS_AND_READERS.forEach(client -> rig.host(client).kill());
    rig.host(lost).pause();
    rig.start(order.getFirst());
    rig.startFrom(order.getLast(), old);
    rig.run(500);
    rig.await(rig.admin().recoverWithout(lost));

    History after = new History();
    Workload workload = new Workload(rig, after);
    WRITERS_AND_READERS.forEach(workload::start);
    rig.run(random.nextInt(3000));
    if (random.nextBoolean()) {
      rig.world.network().partition(List.of(lost), order);
    }
    if (random.nextBoolean()) {
      rig.host(lost).resume();
    } else {
      rig.start(lost);
    }
    for (int starts = 0; starts < 20; starts++) {
      workload.start(starts % 2 == 0 ? "p1" : "p2");
      rig.run(random.nextInt(300));
    }
    rig.world.network().heal();
    order.add("s4");
    rig.await(rig.admin().changeGroup(rig.members(order.toArray(String[]::new))));
    awaitWork(rig, after, order);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void aMajorityThatStartsWithoutItsDisksLosesNothing(long seed) {
    Rig rig = new Rig(seed, seed % 2 == 0 ? 3 : 5, 0);
    RandomGenerator random = rig.world.random();
    List<String> members =
        shuffled(rig.cluster.nodes().stream().map(Cluster.Node::name).toList(), random);
    List<String> lagging = members.subList(0, members.size() / 2);
    List<String> unmounted = members.subList(lagging.size(), members.size());
    History history = new History();
    Nemesis.CLIENTS.forEach(new Workload(rig, history)::start);
    awaitWork(rig, history, members);
    lagging.forEach(rig.world.network()::isolate);
    awaitWork(rig, history, unmounted);
    unmounted.forEach(name -> rig.host(name).kill());
    Map<String, SimDisk.Image> volumes = new HashMap<>();
    unmounted.forEach(name -> volumes.put(name, rig.world.disk(name).copy()));
    unmounted.forEach(rig::startEmpty);
    rig.world.network().heal();
    for (int starts = random.nextInt(1, 6); starts > 0; starts--) {
      rig.run(random.nextInt(3000));
      rig.start(members.get(random.nextInt(members.size())));
    }
    for (String name : unmounted.subList(0, random.nextInt(unmounted.size()) + 1)) {
      rig.startFrom(name, volumes.get(name));
    }
    awaitWork(rig, history, members);
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void oneWrongClockBesideALostMemberNeitherSpoilsDatesNorStopsWrites(long seed) {
    Rig rig = new Rig(seed, seed % 2 == 0 ? 3 : 5, 0);
    RandomGenerator random = rig.world.random();
    rig.run(500);
    List<String> order =
        shuffled(rig.cluster.nodes().stream().map(Cluster.Node::name).toList(), random);
    rig.host(order.removeLast()).kill();
    rig.run(random.nextInt(50_000, 90_000));
    String wrong = order.removeLast();
    for (int jumps = 0; jumps < 5; jumps++) {
      rig.host(wrong).jumpClock(Duration.ofHours(random.nextInt(-1000, 1000)));
      rig.run(random.nextInt(1000));
      settle(rig, rig.host(wrong).wallMicros());
      long now = rig.host(order.getFirst()).wallMicros();
      assertThat(settle(rig, now)).isCompleted();
      assertThat(rig.writer("t").start().settledMicros()).isBetween(now, now + 3_000_000);
    }
  }

  /** Has a new writer append a watermark, and returns the outcome. */
  private static CompletableFuture<?> settle(Rig rig, long micros) {
    LogWriter writer = rig.await(rig.client("t", Role.TRANSACTOR).log().acquire("t", true));
    CompletableFuture<?> append =
        writer.append(Batch.watermark(writer.start().max(new Position(0, micros, true))));
    rig.failure(append);
    return append;
  }

  private static void awaitWork(Rig rig, History history, List<String> members) {
    long t = history.furthest().t();
    rig.world.runUntil(
        () -> history.furthest().t() > t + 20 && members.stream().allMatch(rig::votes),
        Duration.ofSeconds(20));
    // A vote counts as regained once it is on the disk.
    rig.run(100);
  }

  private static List<String> shuffled(List<String> names, RandomGenerator random) {
    List<String> shuffled = new ArrayList<>(names);
    Collections.shuffle(shuffled, random);
    return shuffled;
  }
}
