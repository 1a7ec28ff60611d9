package dev.varve.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Batch;
import dev.varve.model.Position;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimDisk;
import dev.varve.storage.LogWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.random.RandomGenerator;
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
  void aGroupThatGrowsAndShrinksLosesNothingToOneOldDisk(long seed) {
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
      rig.await(rig.admin().changeGroup(rig.members(members.toArray(String[]::new))));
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
