package dev.varve.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Network;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.access.AccessWatch;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.junitpioneer.jupiter.ExpectedToFail;

/** Whose word a node that has just started takes for what has been revoked. */
class AccessWatchTest {
  private static final AccessList REVOKED =
      new AccessList(List.of(), List.of("leaked read 00"), List.of());

  private final Rig rig = Rig.of(3);
  private final Path dir;

  AccessWatchTest(@TempDir Path dir) {
    this.dir = dir;
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aLoneMemberOnAnOldOrEmptyDiskIsNotBelieved(boolean empty) {
    var old = rig.world.disk("s1").copy();
    revoke();
    rig.host("s2").pause();
    rig.host("s3").pause();
    if (empty) {
      rig.startEmpty("s1");
    } else {
      rig.startFrom("s1", old);
    }
    AccessWatch watch = watch(rig.world.host("peer", Role.PEER));
    rig.run(10_000);
    assertThat(watch.answered()).isNotDone();

    rig.host("s2").resume();
    rig.host("s3").resume();
    rig.await(watch.answered());
    assertThat(watch.list()).isEqualTo(REVOKED);
  }

  /** Whether or not the second has restarted, they make a majority that knows of no revocation. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anOldDiskAndAMemberThatMissedTheRevocationAreNotBelieved(boolean restarted) {
    var old = rig.world.disk("s1").copy();
    rig.run(1000);
    rig.world.network().isolate("s2");
    revoke();
    rig.host("s3").pause();
    rig.startFrom("s1", old);
    AccessWatch storage = watch(rig.host("s1"));
    if (restarted) {
      rig.start("s2");
    }
    rig.run(6000);
    rig.world.network().heal();
    AccessWatch peer = watch(rig.world.host("peer", Role.PEER));
    rig.run(10_000);
    assertThat(peer.answered()).isNotDone();
    assertThat(storage.answered()).isNotDone();

    rig.host("s3").resume();
    rig.await(peer.answered());
    rig.await(storage.answered());
    assertThat(List.of(peer, storage)).extracting(AccessWatch::list).containsOnly(REVOKED);
  }

  /** The first member has forgotten, the second is down, and the third remembers. */
  @Test
  void aListThatDropsARevocationLetsNobodyBackIn() {
    memberThatRemembers("s3");
    rig.host("s2").kill();
    AccessWatch forged = watch(rig.host("s1"));
    forged.share();
    rig.await(forged.answered());
    assertThat(forged.revocations()).isEqualTo(REVOKED);

    Host host = rig.world.host("peer", Role.PEER);
    rig.world.network().partition(List.of("peer"), List.of("s3"));
    AccessWatch peer = watch(host);
    rig.await(peer.answered());
    assertThat(peer.revocations()).isEqualTo(REVOKED);
  }

  /** The first member has forgotten, and has yet to reach the third, which remembers. */
  @Test
  void aKeeperDoesNotTakeOneMembersWord() {
    memberThatRemembers("s3");
    rig.host("s2").kill();
    rig.run(3000);
    Host keeper = rig.world.host("keeper", Role.STORAGE);
    rig.world.network().partition(List.of("keeper"), List.of("s3"));
    watch(withCallsHeldUp(Host.class, rig.host("s1"))).share();
    AccessWatch watch = watch(keeper, clusterWith(node("keeper", Role.STORAGE)));
    rig.run(10_000);
    assertThat(watch.answered()).isNotDone();

    rig.world.network().heal();
    rig.await(watch.answered());
    assertThat(watch.revocations()).isEqualTo(REVOKED);
  }

  @Test
  void aMemberThatWasAwayIsAskedWhenItReturns() {
    AccessWatch peer = startWhileTheOnlyWitnessIsAway();
    rig.world.network().heal();
    rig.run(10_000);
    assertThat(peer.revocations()).isEqualTo(REVOKED);
  }

  @Test
  @ExpectedToFail(
      value = "S93: a revocation is undone while the only member that remembers it is away",
      withExceptions = AssertionError.class)
  void aRewrittenDiskAndAMemberThatMissedTheRevocationAreNotBelieved() {
    AccessWatch peer = startWhileTheOnlyWitnessIsAway();
    assertThat(peer.answered().isDone() && !peer.isRevoked("00")).isFalse();
  }

  /** The first member was made to forget, and the second never heard. */
  private AccessWatch startWhileTheOnlyWitnessIsAway() {
    memberThatRemembers("s3");
    Host host = rig.world.host("peer", Role.PEER);
    rig.world.network().isolate("s3");
    watch(rig.host("s1")).share();
    watch(rig.host("s2")).share();
    AccessWatch peer = watch(host);
    rig.run(10_000);
    return peer;
  }

  /** Leaves the group with a list that lacks the revocation. */
  private void memberThatRemembers(String name) {
    rig.await(rig.admin().refs().compareAndSet(AccessList.REF, 0, AccessList.EMPTY.encode()));
    AccessWatch honest = watch(rig.host(name));
    honest.revoke(REVOKED);
    honest.share();
  }

  /** Wraps a host, and through it its network, so that it answers calls and its own never end. */
  private static <T> T withCallsHeldUp(Class<T> type, T real) {
    InvocationHandler handler =
        (_, method, args) ->
            switch (method.getName()) {
              case "call" -> new CompletableFuture<>();
              case "network" -> withCallsHeldUp(Network.class, (Network) method.invoke(real));
              default -> method.invoke(real, args);
            };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  @Test
  void theLastMemberDoesNotBelieveItself() {
    revoke();
    rig.host("s2").kill();
    rig.host("s3").kill();
    AccessWatch watch = watch(rig.start("s1"));
    rig.run(10_000);
    assertThat(watch.answered()).isNotDone();
  }

  @Test
  void membersThatHaveBeenRecoveredAreBelieved() {
    revoke();
    rig.host("s3").kill();
    rig.host("s1").kill();
    rig.run(3000);
    AccessWatch watch = watch(rig.start("s1"));
    rig.run(10_000);
    assertThat(watch.answered()).isNotDone();

    rig.await(rig.admin().recoverWithout("s3"));
    rig.await(watch.answered());
    assertThat(watch.list()).isEqualTo(REVOKED);
  }

  @Test
  void aNodeThatStayedUpFollowsTheListAfterARecoveryHasPutItBack() {
    Host peer = rig.world.host("peer", Role.PEER);
    AccessWatch watch = watch(peer);
    var old = rig.world.disk("s1").copy();
    rig.host("s2").kill();
    revoke();
    rig.run(1000);
    long before = AccessVersion.of(peer).held();
    rig.host("s3").kill();
    rig.startFrom("s1", old);
    rig.start("s2");
    rig.run(500);
    rig.await(rig.admin().recoverWithout("s3"));
    AccessList later = new AccessList(List.of(), List.of("later read 01"), List.of());
    rig.await(rig.admin().refs().compareAndSet(AccessList.REF, 0, later.encode()));
    rig.run(3000);
    assertThat(watch.list()).isEqualTo(later.merge(REVOKED));
    assertThat(AccessVersion.of(peer).held()).isGreaterThan(before);
  }

  @ParameterizedTest
  @EnumSource(names = {"TRANSACTOR", "RELAY"})
  void aPeerThatIsCutOffFromStorageHearsOfRevocationsWhereItHearsOfFacts(Role role) {
    AccessWatch peer = watchThrough(role);
    rig.world.network().partition(List.of("peer"), List.of("s1", "s2", "s3"));
    revoke();
    rig.run(4000);
    assertThat(peer.revocations()).isEqualTo(REVOKED);
    assertThat(peer.age()).isGreaterThan(Duration.ofSeconds(4));

    rig.world.network().heal();
    rig.run(7000);
    assertThat(peer.age()).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void theListAgesWhileItsMachineSleeps() {
    SimHost host = rig.world.host("peer", Role.PEER);
    AccessWatch watch = AccessWatch.start(host, rig.cluster, Revocations.NONE);
    rig.run(2000);
    host.pause();
    rig.run(20_000);
    host.sleptFor(Duration.ofSeconds(20));
    assertThat(watch.age()).isGreaterThanOrEqualTo(Duration.ofSeconds(20));

    host.resume();
    rig.run(30_000);
    assertThat(watch.age()).isLessThan(Duration.ofSeconds(2));
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void afterALeapOfTheClockTheLogGroupHasOneChanceToRenewIt(boolean isCutOff) {
    Duration lease = Duration.ofSeconds(10);
    SimHost host = rig.world.host("peer", Role.PEER);
    AccessWatch watch = AccessWatch.start(host, rig.cluster, Revocations.NONE);
    rig.run(2000);
    assertThat(watch.renewal(lease)).isDone();
    host.pause();
    rig.run(20_000);
    host.sleptFor(Duration.ofSeconds(20));
    if (isCutOff) {
      rig.world.network().isolate("peer");
    }
    host.resume();

    var renewal = watch.renewal(lease);
    assertThat(renewal).isNotDone();
    long startNs = host.nowNs();
    rig.await(renewal);
    assertThat(Duration.ofNanos(host.nowNs() - startNs)).isLessThan(Duration.ofMillis(1100));
    assertThat(watch.age().compareTo(lease) > 0).isEqualTo(isCutOff);
    assertThat(watch.renewal(lease)).isDone();
  }

  @Test
  void aNodeConfirmsAChangeOnlyOnceItHasSettled() {
    Host host = rig.world.host("writer", Role.TRANSACTOR);
    CompletableFuture<Object> settled = new CompletableFuture<>();
    AccessWatch watch = watch(host);
    watch.confirmAfter(() -> settled);
    revoke();
    rig.await(watch.refresh());
    assertThat(watch.isRevoked("00")).isTrue();
    assertThat(host.metrics().values()).containsEntry("access_version", 0.0);
    settled.complete(true);
    assertThat(host.metrics().values()).containsEntry("access_version", 1.0);
  }

  @Test
  void aMemberThatStartsAloneRefusesWhatItsOwnDiskHasAsRevoked() {
    List<Object> refused = new ArrayList<>();
    Rig spied = new Rig(1, 3, 0, host -> notingRefusals(Host.class, host, refused));
    spied.run(500);
    AccessList list = new AccessList(List.of(), List.of(), List.of("ab12 storage-old"));
    spied.await(spied.admin().refs().compareAndSet(AccessList.REF, 0, list.encode()));
    spied.run(1000);
    spied.host("s2").kill();
    spied.host("s3").kill();
    refused.clear();
    spied.start("s1");
    spied.run(500);
    assertThat(refused).containsExactly(list.revokedCertificates());
  }

  /** Wraps a host, and through it its network, to note what that is told to refuse. */
  private static <T> T notingRefusals(Class<T> type, T real, List<Object> refused) {
    InvocationHandler handler =
        (_, method, args) -> {
          if (method.getName().equals("refuse")) {
            refused.add(args[0]);
          }
          Object result = method.invoke(real, args);
          return result instanceof Network network
              ? notingRefusals(Network.class, network, refused)
              : result;
        };
    return type.cast(Proxy.newProxyInstance(type.getClassLoader(), new Class<?>[] {type}, handler));
  }

  /** Returns the watch of a peer whose cluster has one more node, which shares what it knows. */
  private AccessWatch watchThrough(Role role) {
    Cluster cluster = clusterWith(node("between", role));
    watch(rig.world.host(cluster.node("between"))).share();
    AccessWatch peer =
        AccessWatch.start(
            rig.world.host("peer", Role.PEER),
            cluster,
            Revocations.beside(dir.resolve("cluster.json")));
    rig.await(peer.answered());
    return peer;
  }

  @Test
  void aCallerIsRevokedIfAnyOfItsHashesIs() {
    AccessWatch watch = watch(rig.host("s1"));
    revoke();
    rig.run(2000);
    assertThat(watch.isRevoked("11,00")).isTrue();
    assertThat(watch.isRevoked("11,22")).isFalse();
  }

  private static Cluster.Node node(String name, Role role) {
    Address address = new Address(name, 1);
    return new Cluster.Node(name, role, address, address, false, false);
  }

  private Cluster clusterWith(Cluster.Node... more) {
    List<Cluster.Node> nodes = new ArrayList<>(rig.cluster.nodes());
    nodes.addAll(List.of(more));
    return new Cluster(rig.cluster.database(), nodes);
  }

  private void revoke() {
    rig.await(rig.admin().refs().compareAndSet(AccessList.REF, 0, REVOKED.encode()));
    rig.run(1000);
  }

  private AccessWatch watch(Host host) {
    return watch(host, rig.cluster);
  }

  private AccessWatch watch(Host host, Cluster cluster) {
    return AccessWatch.start(
        host, cluster, Revocations.awaitingCluster(dir.resolve("cluster.json")));
  }
}
