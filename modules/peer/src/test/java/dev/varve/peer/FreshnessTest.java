package dev.varve.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.varve.model.Position;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Network;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.RefReader;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.access.AccessWatch;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.TailClient;
import dev.varve.storage.tail.TailProtocol;
import dev.varve.storage.tail.TailProtocol.Glanced;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;

class FreshnessTest {
  private static final Address STORAGE = new Address("storage", 1);

  private final SimWorld world = new SimWorld(1);
  private final Cluster.Node member =
      new Cluster.Node("storage", Role.STORAGE, STORAGE, STORAGE, true, true);
  private final Cluster cluster = new Cluster(new UUID(0, 1), List.of(member));
  private final Host host = world.host("peer", Role.PEER, new Address("peer", 1));
  private final TailClient tail = new TailClient(host, cluster);
  private final PolicyLease lease = new PolicyLease(host, tail, () -> 0, () -> false);
  private Position held = Position.start(true);
  private final Freshness freshness = Freshness.start(host, tail, () -> held, lease);
  private RefReader.Ref accessList;
  private int questions;
  private long reachedT;

  @Test
  void aPeerThatIsCutOffTrustsItsPolicyForFiveMinutes() {
    assertThatThrownBy(lease::await).hasMessageContaining("since it started");
    watchBeside(unused -> true);
    world.runFor(Duration.ofSeconds(10));
    world.network().isolate("peer");
    world.runFor(Duration.ofMinutes(4));
    assertThat(lease.current()).isNotNull();
    world.runFor(Duration.ofMinutes(1));
    assertThatThrownBy(lease::await).hasMessageContaining("who may see what");
  }

  @Test
  void aPeerThatCannotCatchUpServesViewsWhileRightsCannotHaveBeenEnabled() {
    reachedT = 7;
    accessList = new RefReader.Ref(1, AccessList.EMPTY.encode());
    watchBeside(unused -> true);
    assertThat(lease.await()).isNotNull();

    AccessList required = new AccessList(List.of(AccessList.RIGHTS_REQUIRED), List.of(), List.of());
    accessList = new RefReader.Ref(2, required.encode());
    world.runFor(PolicyLease.LENGTH.plusSeconds(1));
    assertThatThrownBy(lease::await).hasMessageContaining("who may see what");
  }

  @Test
  void theAccessWatchsQuestionsServeForBoth() {
    watchBeside(unused -> true);
    world.runFor(Duration.ofMinutes(1));
    assertThat(questions).isBetween(50, 65);
    assertThat(freshness.age()).isLessThan(Duration.ofSeconds(2));

    reachedT = 7;
    world.runFor(Duration.ofSeconds(12));
    assertThat(freshness.staleBecause()).isEqualTo("The log has reached t = 7");
  }

  @Test
  void itAsksForItselfWhileTheAccessListCannotBeVouchedFor() {
    watchBeside(glance -> glance.knownVersion() == Long.MAX_VALUE);
    world.runFor(Duration.ofMinutes(1));
    assertThat(freshness.age()).isLessThan(Duration.ofSeconds(2));
  }

  @Test
  void aPeerThatStartsFarBehindIsStaleAtOnce() {
    held = new Position(3, host.wallMicros() - 15_000_000, true);
    assertThat(freshness.staleBecause()).isEqualTo("The log group has not answered");

    reachedT = 7;
    watchBeside(unused -> true);
    world.runFor(Duration.ofSeconds(4));
    assertThat(freshness.staleBecause()).isEqualTo("The log has reached t = 7");

    // Without a writer, the whole log is as old.
    held = new Position(7, held.settledMicros(), true);
    assertThat(freshness.staleBecause()).isNull();
  }

  @Test
  void oneThatLacksOnlyAWriterIsNot() {
    held = new Position(reachedT, host.wallMicros() - 15_000_000, true);
    watchBeside(unused -> true);
    CompletableFuture<?> asked = freshness.askIfStale();
    world.runFor(Duration.ofMillis(100));
    assertThat(asked).isCompleted();
    assertThat(freshness.staleBecause()).isNull();
  }

  private void watchBeside(Predicate<TailProtocol.Glance> suffices) {
    Network network = world.host(member).network();
    network.serve(
        Rpc.open("access.revoked", Unit.class, Revoked.class),
        (unused, unused2) -> CompletableFuture.completedFuture(new Revoked(AccessList.EMPTY, 0)));
    network.serve(
        TailProtocol.GLANCE,
        (unused, glance) -> {
          questions++;
          return CompletableFuture.completedFuture(
              new Glanced(Group.founding(cluster), reachedT, accessList, suffices.test(glance)));
        });
    AccessWatch.start(host, cluster, Revocations.NONE).passAnswersTo(freshness::overhear);
  }

  record Revoked(AccessList list, long accessVersion) {}
}
