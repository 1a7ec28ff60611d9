package dev.varve.node;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Instants;
import dev.varve.runtime.Address;
import dev.varve.runtime.ClockDoubt;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClockWatchTest {
  /** A machine whose clock is ahead of its node's by a step that has not been followed. */
  private static final class Machine implements ClockDoubt {
    private final SimHost host;
    private Duration step = Duration.ZERO;
    private boolean emptied;

    /** Whether its step only undoes a step back. */
    private boolean undoes;

    Machine(SimHost host) {
      this.host = host;
    }

    @Override
    public @Nullable Jump jump() {
      return step.isZero() || undoes
          ? null
          : new Jump(Instants.ofMicros(host.wallMicros()).plus(step), step, Duration.ZERO);
    }

    @Override
    public Duration heldBack() {
      return step;
    }

    @Override
    public boolean beganWithin(Duration span) {
      return emptied;
    }

    @Override
    public void accept() {
      doubt(step.negated());
    }

    @Override
    public void doubt(Duration lead) {
      host.jumpClock(lead.negated());
      step = step.plus(lead);
    }
  }

  private final SimWorld world = new SimWorld(1);

  /** Starts so many members, and last a transactor. */
  private List<Machine> start(int members) {
    List<Cluster.Node> nodes = new ArrayList<>();
    for (int i = 0; i <= members; i++) {
      Address address = new Address("n" + i, 1);
      boolean stores = i < members;
      nodes.add(
          new Cluster.Node(
              "n" + i, stores ? Role.STORAGE : Role.TRANSACTOR, address, address, stores, stores));
    }
    Cluster cluster = new Cluster(new UUID(0, 1), nodes);
    List<Machine> machines = new ArrayList<>();
    for (Cluster.Node node : nodes) {
      Machine machine = new Machine(world.host(node));
      machine.host.shared(ClockDoubt.class, () -> machine);
      Nodes.start(machine.host, cluster, node.role(), NodeConfig.defaults());
      machines.add(machine);
    }
    return machines;
  }

  @ParameterizedTest
  @CsvSource({
    "1,1,3600,false",
    "2,1,3600,true",
    "2,2,3600,false",
    "3,1,30,true",
    "3,2,30,false",
    "3,3,2,false"
  })
  void aStepIsFollowedOnlyToATimeThatTheOthersShow(
      int members, int stepping, int seconds, boolean followed) {
    List<Machine> stepped = start(members).subList(0, stepping);
    stepped.forEach(machine -> machine.doubt(Duration.ofSeconds(seconds)));
    if (stepping > 1) {
      // Their clocks were right before the step, where a single one's was slow.
      stepped.forEach(machine -> machine.host.jumpClock(machine.step));
    }
    world.runFor(Duration.ofSeconds(10));
    assertThat(stepped).allMatch(machine -> machine.step.isZero() == followed);
  }

  @ParameterizedTest
  @CsvSource({"1,1", "2,1", "3,2"})
  void membersThatBeganAfterAStepDoNotVouchForIt(int members, int emptied) {
    Duration day = Duration.ofDays(1);
    List<Machine> machines = start(members);
    for (Machine machine : machines.subList(0, emptied)) {
      machine.emptied = true;
      machine.host.jumpClock(day);
    }
    List<Machine> doubters = machines.subList(emptied, machines.size());
    doubters.forEach(machine -> machine.step = day);
    world.runFor(Duration.ofSeconds(10));
    assertThat(doubters).allMatch(machine -> machine.step.equals(day));
  }

  @Test
  void aTransactorThatStartsAfterASmallStepTakesTheMembersTime() {
    Machine transactor = start(3).getLast();
    transactor.host.jumpClock(Duration.ofSeconds(30));
    world.runFor(Duration.ofSeconds(10));
    assertThat(transactor.step).isBetween(Duration.ofSeconds(29), Duration.ofSeconds(30));
  }

  @ParameterizedTest
  @CsvSource({"20", "60"})
  void aTransactorFollowsAsMuchOfAStepAsTheMembersHave(int seconds) {
    List<Machine> machines = start(3);
    world.runFor(Duration.ofSeconds(10));
    machines.forEach(machine -> machine.step = Duration.ofSeconds(70));
    machines.subList(0, 3).forEach(member -> member.doubt(Duration.ofSeconds(-seconds)));
    for (int i = 0; i < 10; i++) {
      world.runFor(Duration.ofSeconds(1));
      assertThat(leadOfTransactor(machines)).isLessThan(1.0);
    }
    assertThat(leadOfTransactor(machines)).isGreaterThan(-1.0);
  }

  @Test
  void oneThatHasFollowedMoreThanTheyHaveGoesBack() {
    List<Machine> machines = start(3);
    world.runFor(Duration.ofSeconds(10));
    machines.forEach(machine -> machine.step = Duration.ofSeconds(70));
    world.runFor(Duration.ofSeconds(10));
    machines.getLast().accept();
    world.runFor(Duration.ofSeconds(3));
    assertThat(leadOfTransactor(machines)).isBetween(-1.0, 1.0);
  }

  @Test
  void oneThatHasSeenNoStepDoesNotFollowMembersBack() {
    List<Machine> machines = start(3);
    world.runFor(Duration.ofSeconds(10));
    machines.subList(0, 3).forEach(member -> member.host.jumpClock(Duration.ofSeconds(-70)));
    world.runFor(Duration.ofSeconds(10));
    assertThat(machines.getLast().step).isZero();
  }

  @Test
  void oneThatStartsWhileMendedClocksAreOnProbationTakesTheMembersTime() {
    List<Machine> machines = start(3);
    for (Machine member : machines.subList(0, 3)) {
      member.step = Duration.ofHours(1);
      member.undoes = true;
    }
    machines.getLast().host.jumpClock(Duration.ofHours(1));
    world.runFor(Duration.ofSeconds(3));
    assertThat(leadOfTransactor(machines)).isBetween(-1.0, 1.0);
  }

  private static double leadOfTransactor(List<Machine> machines) {
    return (machines.getLast().host.wallMicros() - machines.getFirst().host.wallMicros()) / 1e6;
  }

  @ParameterizedTest
  @CsvSource({"true", "false"})
  void afterALargeOneItDoesSoOnlyIfAMemberHasSeenTheStep(boolean seen) {
    Duration day = Duration.ofDays(1);
    List<Machine> machines = start(1);
    machines.getFirst().step = seen ? day : Duration.ZERO;
    machines.getLast().host.jumpClock(day);
    world.runFor(Duration.ofSeconds(10));
    assertThat(machines.getLast().step.isZero()).isEqualTo(!seen);
  }
}
