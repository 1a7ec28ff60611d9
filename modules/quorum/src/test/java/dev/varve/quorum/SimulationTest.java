package dev.varve.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Batch;
import dev.varve.model.Position;
import dev.varve.quorum.admin.LogStatus;
import dev.varve.quorum.journal.StoppedLog;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Network;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.TailProtocol;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.UnaryOperator;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Random faults under load. {@code -Dvarve.firstSeed} and {@code -Dvarve.seeds} choose the runs.
 */
class SimulationTest {
  private static final int FAULTS = 25;

  static LongStream seeds() {
    long first = Long.getLong("varve.firstSeed", 0);
    return LongStream.range(first, first + Long.getLong("varve.seeds", 24));
  }

  @ParameterizedTest
  @MethodSource("seeds")
  void invariantsHoldUnderFaultsAndWorkGoesOnAfterThem(long seed) {
    simulate(seed, UnaryOperator.identity());
  }

  static void simulate(long seed, UnaryOperator<Host> wrapper) {
    int members = List.of(3, 3, 3, 5, 5, 1).get((int) (seed % 6));
    int spares = List.of(0, 0, 3, 0, 1, 3).get((int) (seed % 6));
    Rig rig = new Rig(seed, members, spares, wrapper);
    rig.world.network().reorder(rig.world.random().nextBoolean());
    History history = new History();
    Workload workload = new Workload(rig, history);
    Nemesis.CLIENTS.forEach(workload::start);
    Nemesis nemesis =
        new Nemesis(rig, workload, spares == 0 ? members / 2 : Math.min(1, members / 2));
    for (int i = 0; i < FAULTS; i++) {
      rig.run(rig.world.random().nextInt(rig.world.random().nextBoolean() ? 30 : 1200));
      nemesis.strike();
    }
    rig.run(2000);
    nemesis.relent();
    workload.stopDuelling();

    long t = history.furthest().t();
    long version = history.newestVersion();
    rig.world.runUntil(
        () -> history.furthest().t() > t + 100 && history.newestVersion() > version + 5,
        Duration.ofSeconds(15));
    Nemesis.CLIENTS.forEach(client -> rig.host(client).kill());
    rig.admin();
    Position known = history.furthest();
    long epoch = history.newestEpoch();
    rig.run(2000);
    rig.restartAll();
    History.check("PowerLossKeepsAllCommitted", lastOnDisks(rig) >= known.t(), known);
    rig.run(2000);
    history.acquired(rig.writer("last"), known, epoch);
    rig.run(500);
    everyMemberHoldsTheTail(rig, history, workload.trimmedT());
  }

  /** Reads copies of the disks in another world, which leaves the seed's own run as it is. */
  private static long lastOnDisks(Rig rig) {
    SimWorld aside = new SimWorld(0);
    Map<String, Disk> disks = new TreeMap<>();
    for (Cluster.Node node : rig.cluster.nodes()) {
      aside.disk(node.name()).restore(rig.world.disk(node.name()).copy());
      disks.put(node.name(), aside.host(node).disk());
    }
    return aside.run(() -> new StoppedLog(rig.cluster, disks).lastT());
  }

  private static void everyMemberHoldsTheTail(Rig rig, History history, long trimmedT) {
    LogStatus status = rig.await(rig.admin().status());
    assertThat(status.group().isChanging()).isFalse();
    assertThat(status.nodes()).allMatch(node -> node.state() == LogStatus.State.VOTING);
    Network network = rig.host("admin").network();
    for (Group.Member member : status.group().members()) {
      for (long t = trimmedT; t < history.furthest().t(); ) {
        var read = new TailProtocol.Read(t, 1 << 20);
        var reply = network.call(member.address(), TailProtocol.READ, read, Duration.ofSeconds(1));
        Batch batch = Objects.requireNonNull(rig.await(reply).batch());
        assertThat(batch.afterT()).isEqualTo(t);
        assertThat(batch.frames()).isNotEmpty();
        history.committed(batch);
        t = batch.end().t();
      }
    }
  }
}
