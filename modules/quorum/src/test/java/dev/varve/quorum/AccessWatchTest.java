package dev.varve.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Host;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.access.AccessWatch;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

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
    rig.await(watch.answered());
    assertThat(watch.list()).isEqualTo(REVOKED);
  }

  @Test
  void aMajorityIsBelievedThoughNoMemberVotes() {
    revoke();
    rig.host("s3").kill();
    rig.start("s1");
    rig.start("s2");
    AccessWatch watch = watch(rig.world.host("peer", Role.PEER));
    rig.await(watch.answered());
    assertThat(rig.votes("s1") || rig.votes("s2")).isFalse();
    assertThat(watch.list()).isEqualTo(REVOKED);
  }

  @Test
  void theLastMemberBelievesItselfSoThatItCanBeRecovered() {
    revoke();
    rig.host("s2").kill();
    rig.host("s3").kill();
    AccessWatch watch = watch(rig.start("s1"));
    rig.await(watch.answered());
    assertThat(watch.list()).isEqualTo(REVOKED);
  }

  private void revoke() {
    rig.await(rig.admin().refs().compareAndSet(AccessList.REF, 0, REVOKED.encode()));
    rig.run(1000);
  }

  private AccessWatch watch(Host host) {
    return AccessWatch.start(
        host, rig.cluster, Revocations.awaitingCluster(dir.resolve("cluster.json")));
  }
}
