package dev.varve.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.ErrorCode;
import dev.varve.quorum.journal.StoppedLog;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Era;
import dev.varve.runtime.Host;
import dev.varve.runtime.Network;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimDisk;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimNetwork;
import dev.varve.storage.LogWriter;
import dev.varve.storage.Refs;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.access.AccessWatch;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.GroupView;
import dev.varve.storage.tail.TailClient;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** All of a former group, a minority of the present one, come back on disks from before it grew. */
class FormerGroupTest {
  /** Two transactions were saved by the founders, whose disks were then copied. */
  record Grown(Rig rig, LogWriter writer, Map<String, SimDisk.Image> old, List<String> later) {
    static Grown from(long seed, int founders) {
      Rig rig = new Rig(seed, founders, founders + 1);
      List<String> all = rig.cluster.nodes().stream().map(Cluster.Node::name).toList();
      rig.run(500);
      LogWriter writer = rig.writer("a");
      rig.write(writer, 1, 2);
      rig.run(500);
      Map<String, SimDisk.Image> old = new TreeMap<>();
      all.subList(0, founders).forEach(name -> old.put(name, rig.world.disk(name).copy()));
      rig.await(rig.changeAsBefore(rig.members(all.toArray(String[]::new))));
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

  /** Returns the client of a former group that has taken transactions 3 to 9 of its own. */
  static QuorumClient fork(Grown grown) {
    Rig rig = grown.rig;
    rig.await(rig.admin().refs().compareAndSet("r", 0, Rig.bytes("true")));
    rig.write(grown.writer, 3, 5);
    grown.later.forEach(name -> rig.host(name).powerLoss());
    grown.putBack(_ -> true);
    var old =
        new QuorumClient(
            rig.world.host("old", Role.ADMIN), rig.fileOf(grown.old.size()), Rig.SMALL);
    rig.await(old.refs().compareAndSet("r", 0, Rig.bytes("forked")));
    LogWriter writer = rig.await(old.log().acquire("old", true));
    LongStream.rangeClosed(3, 9).forEach(t -> rig.await(writer.append(Rig.batch(t, "forked"))));
    rig.await(old.log().trim(4));
    return old;
  }

  static List<String> givenUp(Rig rig, String name) {
    return rig.world.disk(name).copy().files().entrySet().stream()
        .filter(file -> file.getKey().endsWith(".given-up"))
        .map(file -> new String(file.getValue(), StandardCharsets.ISO_8859_1))
        .toList();
  }

  @Test
  void neitherLogIsLostWhenPowerFailsAtAnyStepOfTheirMeeting() {
    String last = new String(Rig.frame(9, 9, "forked").bytes(), StandardCharsets.ISO_8859_1);
    boolean over = false;
    for (int steps = 0; !over; steps += 5) {
      Grown grown = Grown.from(1, 1);
      Rig rig = grown.rig;
      fork(grown);
      grown.later.forEach(rig::start);
      long cutAt = rig.world.steps() + steps;
      rig.world.runUntil(() -> rig.world.steps() >= cutAt);
      over = steps > 400 && !givenUp(rig, "s1").isEmpty();
      rig.cluster.nodes().forEach(node -> rig.host(node.name()).powerLoss());
      rig.start("s1", rig.fileOf(1));
      rig.run(500);
      grown.later.forEach(rig::start);
      rig.run(3000);
      assertThat(rig.cluster.nodes()).allMatch(node -> rig.votes(node.name()));
      assertThat(rig.writer("c").start().t()).isEqualTo(5);
      assertThat(rig.read(0)).hasSize(5).containsOnly("x");
      assertThat(givenUp(rig, "s1")).anyMatch(file -> file.contains(last));
    }
  }

  @Test
  void theirClientDoesNotOverwriteARefThatHasTheVersionOfItsOwn() {
    Grown grown = Grown.from(1, 1);
    Rig rig = grown.rig;
    QuorumClient old = fork(grown);
    grown.later.forEach(rig::start);
    rig.run(3000);
    assertThat(rig.await(old.refs().compareAndSet("r", 1, Rig.bytes("forked")))).isFalse();
    assertThat(Rig.text(rig.await(old.refs().read("r")))).isEqualTo("1:true");
    assertThat(rig.await(old.refs().compareAndSet("r", 1, Rig.bytes("next")))).isTrue();
  }

  @Test
  void norOneThatHasTheVersionThatItReadFromThem() {
    Grown grown = Grown.from(1, 1);
    Rig rig = grown.rig;
    fork(grown);
    Refs command =
        new QuorumClient(rig.world.host("command", Role.ADMIN), rig.fileOf(1), Rig.SMALL).refs();
    assertThat(Rig.text(rig.await(command.read("r")))).isEqualTo("1:forked");
    grown.later.forEach(rig::start);
    rig.run(3000);
    assertThat(rig.await(command.compareAndSet("r", 1, Rig.bytes("forked too")))).isFalse();
    assertThat(Rig.text(rig.await(command.read("r")))).isEqualTo("1:true");
    assertThat(rig.await(command.compareAndSet("r", 1, Rig.bytes("next")))).isTrue();
  }

  @Test
  void theirWriterStaysAwayFromTheLaterMembers() {
    Grown grown = Grown.from(1, 1);
    Rig rig = grown.rig;
    LogWriter present = rig.writer("b");
    rig.write(present, 3, 5);
    Group group = rig.await(rig.admin().steadyGroup());
    rig.world.network().partition(List.of("s1"), List.of("s2", "s3", "b"));
    grown.putBack(_ -> true);
    SimHost host = rig.world.host("old", Role.ADMIN);
    LogWriter old =
        rig.await(new QuorumClient(host, rig.fileOf(1), Rig.SMALL).log().acquire("old", true));
    assertThat(old.epoch()).isEqualTo(present.epoch());
    GroupView.of(host, rig.cluster).learn(group);
    assertThat(rig.failure(old.append(Rig.batch(3, "forked")))).isNull();
    rig.run(100);
    rig.host("s1").kill();
    assertThat(rig.failure(old.append(Rig.batch(4, "nowhere")))).isNotNull();
  }

  @Test
  void theStoppedDisksGiveThePresentGroupsLog() throws IOException {
    Grown grown = Grown.from(1, 1);
    Rig rig = grown.rig;
    fork(grown);
    Map<String, Disk> disks = new TreeMap<>();
    rig.cluster.nodes().forEach(node -> disks.put(node.name(), rig.world.host(node).disk()));
    StoppedLog log = new StoppedLog(rig.cluster, disks);
    assertThat(log.lastT()).isEqualTo(5);
    assertThat(Rig.text(log.peek("r").join())).isEqualTo("1:true");
  }

  /** Returns a group of three that was one of four while s3 was down. */
  private static Rig missAChange() {
    Rig rig = Rig.of(4);
    LogWriter writer = rig.writer("a");
    rig.write(writer, 1, 2);
    rig.run(500);
    rig.host("s3").kill();
    rig.await(rig.changeAsBefore(rig.members("s1", "s2", "s3")));
    rig.write(writer, 3, 5);
    rig.host("a").kill();
    return rig;
  }

  @Test
  void aMemberThatMerelyMissedAChangeKeepsItsJournal() {
    Rig rig = missAChange();
    rig.start("s3");
    rig.run(500);
    assertThat(rig.votes("s3")).isTrue();
    assertThat(givenUp(rig, "s3")).isEmpty();
  }

  @Test
  void oneThatCannotTellIsNoLostDisk() {
    Rig rig = missAChange();
    // It would vouch for s3, since it does not hear of the restart.
    rig.host("s4").kill();
    rig.startEmpty("s2");
    rig.run(500);
    rig.start("s3");
    rig.run(3000);
    assertThat(givenUp(rig, "s3")).isNotEmpty();
    assertThat(List.of("s1", "s2", "s3")).allMatch(rig::votes);
    assertThat(rig.writer("b").start().t()).isEqualTo(5);
  }

  @Test
  void itsJournalIsKeptForARecoveryIfAllTheOthersAreLost() {
    Rig rig = missAChange();
    List.of("s1", "s2").forEach(rig::startEmpty);
    rig.run(500);
    rig.host("s4").kill();
    rig.start("s3");
    rig.run(3000);
    assertThat(List.of("s1", "s2", "s3")).noneMatch(rig::votes);
    assertThat(givenUp(rig, "s3")).isEmpty();
    rig.await(rig.admin().recoverWithout("s1"));
    rig.run(3000);
    assertThat(rig.writer("b").start().t()).isGreaterThanOrEqualTo(2);
  }

  /** Returns something that is like its target, but for the result of one method. */
  private static <T> T with(Class<T> type, T target, String method, Object result) {
    return type.cast(
        Proxy.newProxyInstance(
            type.getClassLoader(),
            new Class<?>[] {type},
            (_, called, args) ->
                called.getName().equals(method) ? result : called.invoke(target, args)));
  }

  /** Returns a peer with the founder's cluster file, which has read from the log. */
  private static TailClient peerIn(Era era, Rig rig) {
    Host host = rig.world.host("peer", Role.PEER);
    Network network = with(Network.class, host.network(), "era", era);
    TailClient peer = new TailClient(with(Host.class, host, "network", network), rig.fileOf(1));
    rig.await(peer.glance(AccessList.REF, 0));
    return peer;
  }

  @ParameterizedTest
  @ValueSource(strings = {"image", "true disk", "empty disk"})
  void theirPeerStartsAfreshWhateverTheFounderThenRunsOn(String disk) {
    Grown grown = Grown.from(1, 1);
    Rig rig = grown.rig;
    SimDisk.Image present = rig.world.disk("s1").copy();
    fork(grown);
    Era era = Era.first();
    TailClient peer = peerIn(era, rig);
    if (!disk.equals("image")) {
      rig.startFrom("s1", disk.equals("true disk") ? present : new SimDisk.Image(Map.of()));
    }
    grown.later.forEach(rig::start);
    rig.run(3000);
    rig.await(peer.peek("r"));
    rig.run(100);
    assertThat(era.hasPassed()).isTrue();
  }

  @ParameterizedTest
  @ValueSource(strings = {"nothing", "restart", "old disk"})
  void aPeerThatMerelyMissedAChangeGoesOn(String then) {
    Rig rig = new Rig(1, 1, 2);
    rig.run(500);
    rig.write(rig.writer("a"), 1, 1);
    SimDisk.Image old = rig.world.disk("s1").copy();
    Era era = Era.first();
    TailClient peer = peerIn(era, rig);
    rig.await(rig.changeAsBefore(rig.members("s1", "s2", "s3")));
    rig.run(500);
    if (!then.equals("nothing")) {
      rig.startFrom("s1", then.equals("restart") ? rig.world.disk("s1").copy() : old);
      rig.run(3000);
    }
    rig.await(peer.peek("r"));
    rig.run(2000);
    assertThat(era.hasPassed()).isFalse();
  }

  @Test
  void theirPeerStartsAfreshThoughTheFounderIsDownOrHasNotHeard() {
    for (boolean isDown : List.of(true, false)) {
      Grown grown = Grown.from(1, 1);
      Rig rig = grown.rig;
      Group present = rig.await(rig.admin().steadyGroup());
      fork(grown);
      Era era = Era.first();
      SimHost host = rig.world.host("peer", Role.PEER);
      SimNetwork.holdTo(host, era);
      rig.await(new TailClient(host, rig.fileOf(1)).glance(AccessList.REF, 0));
      rig.world.network().partition(List.of("s1"), grown.later);
      if (isDown) {
        rig.host("s1").kill();
      }
      grown.later.forEach(rig::start);
      GroupView.of(host, rig.cluster).learn(present);
      rig.run(5000);
      assertThat(era.hasPassed()).isTrue();
    }
  }

  @Test
  void theirChangeOfTheAccessListHoldsNobodyUp() {
    Rig rig = meetAfterAChangeOfAccess();
    assertThat(AccessVersion.of(rig.host("s2")).isHeld()).isTrue();
  }

  @Test
  void theNextTrueChangeOfTheAccessListStillOutranksTheirs() {
    Rig rig = meetAfterAChangeOfAccess();
    rig.await(rig.admin().refs().compareAndSet(AccessList.REF, 0, AccessList.EMPTY.encode()));
    rig.run(10_000);
    long version = rig.await(rig.admin().refs().read(AccessList.REF)).version();
    assertThat(version).isGreaterThan(1);
    assertThat(List.of("s1", "s2", "s3"))
        .map(name -> AccessVersion.of(rig.host(name)))
        .allMatch(access -> access.isHeld() && access.heard() == version);
  }

  @Test
  void aNodeThatStartsAsTheyMeetDoesNotTakeTheirAccessList() {
    Rig rig = beginToMeet(forkTheAccessList(Grown.from(1, 1)));
    Set<String> everHeld = new TreeSet<>();
    CompletableFuture<?> over = rig.host("s2").delay(Duration.ofSeconds(10));
    rig.world.runUntil(() -> {
      Stream.of("s1", "s2", "s3")
          .filter(name -> rig.figure(name, "access_version") > 0)
          .forEach(everHeld::add);
      return over.isDone();
    });
    assertThat(everHeld).containsExactly("s1");
    assertThat(rig.figure("s1", "access_version")).as("and their member drops it").isZero();
  }

  @Test
  void theNextTrueChangeOutranksAVersionThatANodeNeverHadToWaitFor() {
    Grown grown = forkTheAccessList(Grown.from(1, 1));
    Rig rig = grown.rig;
    grown.later.forEach(rig::start);
    rig.run(10_000);
    long before = AccessVersion.of(rig.host("s1")).heard();
    rig.await(rig.admin().refs().compareAndSet(AccessList.REF, 0, AccessList.EMPTY.encode()));
    rig.run(3000);
    assertThat(AccessVersion.of(rig.host("s1")).heard()).isGreaterThan(before);
  }

  @Test
  void andOneOfWhichOnlyAPeerHasHeard() {
    Grown grown = Grown.from(1, 1);
    Rig rig = grown.rig;
    SimHost peer = rig.world.host("peer", Role.PEER);
    AccessWatch.start(peer, rig.cluster, Revocations.NONE);
    rig.run(2000);
    forkTheAccessList(grown);
    rig.world.runUntil(() -> AccessVersion.of(peer).heard() > 0);
    rig.world.host("old", Role.ADMIN).kill();
    rig.start("s1");
    beginToMeet(grown).run(10_000);
    for (int change = 0; change < 3; change++) {
      long held = AccessVersion.of(peer).held();
      Refs refs = rig.admin().refs();
      long version = rig.await(refs.read(AccessList.REF)).version();
      assertThat(rig.await(refs.compareAndSet(AccessList.REF, version, AccessList.EMPTY.encode())))
          .isTrue();
      rig.run(3000);
      assertThat(AccessVersion.of(rig.host("s2")).heard()).isGreaterThan(held);
    }
  }

  private static Grown forkTheAccessList(Grown grown) {
    Rig rig = grown.rig;
    rig.await(fork(grown).refs().compareAndSet(AccessList.REF, 0, AccessList.EMPTY.encode()));
    AccessWatch.start(rig.host("s1"), rig.fileOf(1), Revocations.NONE);
    rig.run(2000);
    return grown;
  }

  private static Rig beginToMeet(Grown grown) {
    Rig rig = grown.rig;
    grown.later.forEach(name -> AccessWatch.start(rig.start(name), rig.cluster, Revocations.NONE));
    return rig;
  }

  private static Rig meetAfterAChangeOfAccess() {
    Rig rig = beginToMeet(forkTheAccessList(Grown.from(1, 1)));
    rig.run(10_000);
    return rig;
  }
}
