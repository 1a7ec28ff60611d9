package dev.varve.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimDisk;
import dev.varve.storage.LogWriter;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.tail.TailClient;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** All of a former group, a minority of the present one, come back on disks from before it grew. */
class FormerGroupTest {
  /** Two transactions were saved by the founders, whose disks were then copied. */
  private record Grown(
      Rig rig, LogWriter writer, Map<String, SimDisk.Image> old, List<String> later) {
    static Grown from(long seed, int founders) {
      Rig rig = new Rig(seed, founders, founders + 1);
      List<String> all = rig.cluster.nodes().stream().map(Cluster.Node::name).toList();
      rig.run(500);
      LogWriter writer = rig.writer("a");
      rig.write(writer, 1, 2);
      rig.run(500);
      Map<String, SimDisk.Image> old = new TreeMap<>();
      all.subList(0, founders).forEach(name -> old.put(name, rig.world.disk(name).copy()));
      rig.await(rig.admin().changeGroup(rig.members(all.toArray(String[]::new))));
      rig.run(1000);
      return new Grown(rig, writer, old, all.subList(founders, all.size()));
    }

    void putBack(Predicate<String> withOldFile) {
      rig.host("a").kill();
      old.keySet().forEach(name -> rig.host(name).kill());
      rig.run(100);
      old.forEach((name, image) -> {
        rig.world.disk(name).restore(image);
        rig.start(name, withOldFile.test(name) ? rig.fileOf(old.size()) : rig.cluster);
      });
      rig.run(2000);
    }

    void requireNoChange() {
      assertThat(rig.failure(rig.client("b", Role.TRANSACTOR).log().acquire("b", true)))
          .isEqualTo(ErrorCode.UNAVAILABLE);
      assertThat(
              rig.failure(
                  rig.client("i", Role.INDEXER).refs().compareAndSet("r", 0, Rig.bytes("x"))))
          .isEqualTo(ErrorCode.UNAVAILABLE);
    }
  }

  @ParameterizedTest
  @CsvSource({"1,true", "2,true", "3,true", "1,false", "2,false", "3,false"})
  void theyChangeNothingAndCatchUpOnceTheOthersStart(int founders, boolean oldFiles) {
    Grown grown = Grown.from(1, founders);
    Rig rig = grown.rig;
    rig.write(grown.writer, 3, 5);
    grown.later.forEach(name -> rig.host(name).kill());
    grown.putBack(_ -> oldFiles);
    TailClient peer = new TailClient(rig.world.host("peer", Role.PEER), rig.cluster);
    assertThat(rig.failure(peer.glance(AccessList.REF, 0))).isEqualTo(ErrorCode.UNAVAILABLE);
    grown.requireNoChange();

    grown.later.forEach(rig::start);
    rig.run(2000);
    assertThat(rig.cluster.nodes()).allMatch(node -> rig.votes(node.name()));
    assertThat(rig.writer("c").start().t()).isEqualTo(5);
  }

  @Test
  void oneCurrentFileAmongThemKeepsAllFromVoting() {
    Grown grown = Grown.from(1, 2);
    grown.later.forEach(name -> grown.rig.host(name).kill());
    grown.putBack("s1"::equals);
    assertThat(grown.old.keySet()).noneMatch(grown.rig::votes);
  }

  /** Whether they would notice depends on the random halves of their incarnations. */
  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4})
  void votesThatTheyGaveThemselvesDoNotCountBesideAMemberThatLags(long seed) {
    Grown grown = Grown.from(seed, 2);
    Rig rig = grown.rig;
    rig.world.network().isolate("s5");
    rig.write(grown.writer, 3, 5);
    List.of("s3", "s4").forEach(name -> rig.host(name).kill());
    grown.putBack(_ -> true);
    rig.world.network().heal();
    rig.run(6000);
    grown.requireNoChange();
  }

  @Test
  void nodesThatAreListedAndNotYetStartedHoldUpNoWriter() {
    Rig rig = new Rig(1, 1, 2);
    List.of("s2", "s3").forEach(name -> rig.host(name).kill());
    rig.start("s1", rig.fileOf(1));
    rig.run(500);
    var operator =
        new QuorumClient(rig.world.host("operator", Role.ADMIN), rig.fileOf(1), Rig.SMALL);
    rig.members("s2", "s3").forEach(node -> rig.await(operator.noteListing(node)));
    rig.write(rig.writer("a"), 1, 1);
    assertThat(rig.votes("s1")).isTrue();
  }

  @Test
  void threeMembersRestartWithoutOneKeeperAndNeedAnOperatorForTwo() {
    Rig rig = new Rig(1, 3, 3);
    rig.run(500);
    rig.write(rig.writer("a"), 1, 2);
    List<String> members = List.of("s1", "s2", "s3");
    rig.host("s4").kill();
    members.forEach(rig::start);
    rig.run(1000);
    assertThat(members).allMatch(rig::votes);

    rig.host("s5").kill();
    members.forEach(rig::start);
    rig.run(1000);
    assertThat(members).noneMatch(rig::votes);
    rig.await(rig.admin().recoverWithout("s4"));
    rig.run(1000);
    assertThat(rig.writer("b").start().t()).isEqualTo(2);
  }

  @Test
  void aPeerThatKnewTheGrownGroupIsNotToldByAFounderThatItIsCurrent() {
    Grown grown = Grown.from(1, 1);
    Rig rig = grown.rig;
    TailClient peer = new TailClient(rig.world.host("peer", Role.PEER), rig.fileOf(1));
    rig.await(peer.glance(AccessList.REF, 0));
    grown.later.forEach(name -> rig.host(name).kill());
    grown.putBack(_ -> true);
    assertThat(rig.failure(peer.glance(AccessList.REF, 0))).isEqualTo(ErrorCode.UNAVAILABLE);
  }

  @ParameterizedTest
  @CsvSource({"s7,true", "s5,false"})
  void threeMembersRestartWithoutTheKeepersOfOneZone(String alsoDown, boolean vote) {
    Rig rig = new Rig(1, 3, 4);
    rig.run(500);
    List<Cluster.Node> nodes = rig.cluster.nodes();
    Cluster zoned =
        new Cluster(
            rig.cluster.database(),
            nodes.stream().map(node -> node.in("z" + nodes.indexOf(node) % 3)).toList());
    List.of("s4", alsoDown).forEach(name -> rig.host(name).kill());
    List.of("s1", "s2", "s3").forEach(name -> rig.start(name, zoned));
    rig.run(1000);
    assertThat(rig.votes("s1")).isEqualTo(vote);
  }

  @Test
  @ExpectedToFail(
      value = "L42: the epochs and ballots of a former group are copied over the true ones",
      withExceptions = AssertionError.class)
  void whatTheyDidWithClientsAsOldAsThemselvesOutranksNothing() {
    for (int founders = 1; founders <= 3; founders++) {
      runBesideOldClients(founders, 1);
      runBesideOldClients(founders, 2);
    }
  }

  private static void runBesideOldClients(int founders, long seed) {
    Grown grown = Grown.from(seed, founders);
    Rig rig = grown.rig;
    rig.await(rig.admin().refs().compareAndSet("r", 0, Rig.bytes("true")));
    rig.write(grown.writer, 3, 5);
    grown.later.forEach(name -> rig.host(name).kill());
    grown.putBack(_ -> true);
    var old = new QuorumClient(rig.world.host("old", Role.ADMIN), rig.fileOf(founders), Rig.SMALL);
    rig.await(old.log().acquire("old", true)).close();
    for (int version = 0; version < 5; version++) {
      rig.await(old.refs().compareAndSet("r", version, Rig.bytes("forked")));
    }

    grown.later.forEach(rig::start);
    rig.run(8000);
    assertThat(rig.cluster.nodes()).allMatch(node -> rig.votes(node.name()));
    assertThat(rig.writer("c").start().t()).isEqualTo(5);
    assertThat(Rig.text(rig.await(rig.admin().refs().read("r")))).isEqualTo("1:true");
  }
}
