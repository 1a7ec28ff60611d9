package dev.varve.transactor.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Batch;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import dev.varve.storage.LogStore;
import dev.varve.storage.LogWriter;
import dev.varve.transactor.Rig;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A standby named a, while storage says that the lease is held, by default under that name. */
class FailureDetectorTest {
  private final SimWorld world = new SimWorld(1);
  private final SimHost host = world.host("a", Role.TRANSACTOR);
  private final List<String> suspected = new ArrayList<>();
  private String holder = "a";
  private long t;

  private final class Storage implements LogStore {
    @Override
    public CompletableFuture<Tenure> tenure() {
      return CompletableFuture.completedFuture(new Tenure(holder, t));
    }

    @Override
    public void suspect(String writer, Suspicion suspicion) {
      suspected.add(writer + " " + suspicion);
    }

    @Override
    public CompletableFuture<LogWriter> acquire(String writer, boolean force) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Unit> trim(long upToT) {
      throw new UnsupportedOperationException();
    }

    @Override
    public CompletableFuture<Batch> read(long afterT, int maxBytes) {
      throw new UnsupportedOperationException();
    }
  }

  private final FailureDetector lookout =
      new FailureDetector(
          host,
          new Cluster(new UUID(0, 1), List.of(Rig.node("a"), Rig.node("b"))),
          new Storage(),
          () -> new TxProtocol.Standing(0, false, true, false, false, List.of()));

  FailureDetectorTest() {
    world.host(Rig.node("b"));
    world.network().partition(List.of("a"), List.of("b"));
  }

  @Test
  void aSuccessorThatCannotBeAskedHasTimeToBegin() {
    lookout.acquired();
    holder = "b";
    watch(true, 0);
    assertThat(suspected).isEmpty();
    watch(true, 0);
    assertThat(suspected).contains("b UNREACHABLE");
  }

  @Test
  void theOneThatPeersCallEndsTheLeaseOfAnIdleNamesake() {
    watch(true, 0);
    assertThat(suspected).containsExactly("a UNREACHABLE");
  }

  @Test
  void theOneThatNoPeerCallsEndsNoLease() {
    watch(false, 0);
    assertThat(suspected).isEmpty();
  }

  @Test
  void aNamesakeThatSavesKeepsItsLease() {
    watch(true, 1);
    assertThat(suspected).isEmpty();
  }

  private void watch(boolean hailed, int savedEachRound) {
    for (int round = 0; round < 50; round++) {
      t += savedEachRound;
      world.await(lookout.look());
      if (hailed) {
        lookout.hailed(new TxProtocol.Hail(List.of("b")));
      }
      world.runFor(Duration.ofMillis(100));
    }
  }
}
