package dev.varve.quorum;

import static dev.varve.quorum.Rig.batch;
import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Batch;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.quorum.protocol.Protocol;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.simhost.SimNetwork;
import dev.varve.storage.LogTail;
import dev.varve.storage.LogWriter;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class LogTest {
  @ParameterizedTest
  @ValueSource(ints = {1, 3, 5})
  void whatIsAcknowledgedSurvivesPowerLossEverywhereWithNoWriter(int members) {
    Rig rig = Rig.of(members);
    LogWriter writer = rig.writer("a");
    assertThat(writer.start()).isEqualTo(Position.start(false));
    rig.write(writer, 1, 200);
    rig.host("a").kill();
    rig.restartAll();
    rig.run(500);
    assertThat(rig.read(0)).hasSize(200);
    assertThat(rig.writer("b").start()).isEqualTo(new Position(200, 200, true));
  }

  @Test
  void aCommitTakesOneRoundTripAndOneSync() {
    Rig rig = Rig.of(3);
    rig.world.network().delay(Duration.ofMillis(5), Duration.ofMillis(5));
    LogWriter writer = rig.writer("a");
    Duration before = rig.world.elapsed();
    rig.write(writer, 1, 10);
    assertThat(rig.world.elapsed().minus(before).dividedBy(10)).isLessThan(Duration.ofMillis(12));
  }

  @Test
  void appendsInFlightCommitInOrderThoughMessagesOvertakeAndGetLost() {
    Rig rig = Rig.of(3);
    LogWriter writer = rig.writer("a");
    rig.world.network().reorder(true);
    rig.world.network().loss(0.05);
    List<Long> order = new ArrayList<>();
    for (long t : LongStream.rangeClosed(1, 100).toArray()) {
      writer.append(batch(t, "x")).thenRun(() -> order.add(t));
    }
    rig.world.runUntil(() -> order.size() == 100);
    assertThat(order).isSorted();
  }

  @Test
  void aReadStopsAtItsLimitAndEndsWithTheLastWatermark() {
    Rig rig = Rig.of(3);
    LogWriter writer = rig.writer("a");
    List<Frame> frames = List.of(Rig.frame(1, 10, "a"), Rig.frame(2, 20, "b"));
    rig.await(writer.append(new Batch(frames, new Position(2, 25, true))));
    rig.await(writer.append(Batch.watermark(new Position(2, 30, true))));
    rig.run(10);
    LogTail tail = rig.admin().log();
    assertThat(rig.await(tail.read(0, 1)))
        .isEqualTo(new Batch(frames.subList(0, 1), new Position(1, 10, false)));
    assertThat(rig.await(tail.read(1, 1)))
        .isEqualTo(new Batch(frames.subList(1, 2), new Position(2, 30, true)));
    assertThat(rig.await(tail.read(7, 1))).isEqualTo(Batch.watermark(new Position(2, 30, true)));
  }

  @Test
  void aSuccessorFencesAPausedWriterWithAppendsInFlight() {
    Rig rig = Rig.of(3);
    LogWriter old = rig.writer("a");
    rig.write(old, 1, 1);
    SimNetwork.Trap inFlight = rig.world.network().hold(SimNetwork.requests("log.append"));
    CompletableFuture<Unit> late = old.append(batch(2, "old"));
    rig.run(5);
    inFlight.disarm();
    rig.host("a").pause();
    rig.await(rig.writer("b").append(batch(2, "new")));
    inFlight.close();
    CompletableFuture<Unit> confirmed = old.confirm();
    rig.host("a").resume();
    assertThat(rig.failure(late)).isEqualTo(ErrorCode.FENCED);
    assertThat(rig.failure(confirmed)).isEqualTo(ErrorCode.FENCED);
    assertThat(rig.read(0)).containsExactly("x", "new");
  }

  @Test
  void aWatermarkThatRepeatsItsPositionIsNotCommittedByEarlierAcks() {
    Rig rig = Rig.of(3);
    LogWriter old = rig.writer("a");
    rig.write(old, 1, 1);
    rig.run(10);
    rig.world.network().partition(List.of("a", "s1"), List.of("s2", "s3", "b"));
    rig.writer("b");
    assertThat(rig.failure(old.append(Batch.watermark(batch(1, "x").end())))).isNotNull();
  }

  @Test
  void anIdleWriterLearnsThatItIsFenced() {
    Rig rig = Rig.of(3);
    LogWriter old = rig.writer("a");
    rig.writer("b");
    assertThat(rig.await(old.ended()).code()).isEqualTo(ErrorCode.FENCED);
  }

  @Test
  void aWritersLastCommitIsReadableThoughItsSuccessorDiesWithThePromises() {
    Rig rig = Rig.of(3);
    LogWriter old = rig.writer("a");
    rig.write(old, 1, 1);
    old.close();
    rig.world.network().hold(SimNetwork.requests("log.append"));
    rig.client("b", Role.TRANSACTOR).log().acquire("b", true);
    rig.run(100);
    rig.host("b").kill();
    rig.run(1000);
    assertThat(rig.figure("s1", "log_epoch")).isEqualTo(old.epoch() + 1);
    assertThat(rig.read(0)).containsExactly("x");
  }

  @Test
  void aRecordOnAMinorityIsNeverReadAndIsDisplaced() {
    Rig rig = Rig.of(3);
    LogWriter old = rig.writer("a");
    rig.world.network().partition(List.of("a", "s1"), List.of("s2", "s3", "b"));
    old.append(batch(1, "old"));
    rig.run(500);
    assertThat(rig.read(0)).isEmpty();
    rig.await(rig.writer("b").append(batch(1, "new")));
    rig.world.network().heal();
    rig.run(500);
    rig.host("s2").kill();
    rig.host("s3").kill();
    assertThat(rig.read(0)).containsExactly("new");
  }

  @Test
  void aMemberCatchesUpPastATrimAndReadersOfTheTrimmedPartGetGone() {
    Rig rig = Rig.of(3);
    LogWriter writer = rig.writer("a");
    rig.host("s3").pause();
    rig.world.network().isolate("s3");
    rig.write(writer, 1, 500);
    long before = rig.world.disk("s1").usedBytes();
    rig.await(rig.admin().log().trim(450));
    rig.world.network().heal();
    rig.host("s3").resume();
    rig.run(1000);
    assertThat(rig.world.disk("s1").usedBytes()).isLessThan(before / 3);
    rig.host("s1").kill();
    rig.host("s2").kill();
    assertThat(rig.read(450)).hasSize(50);
    assertThat(rig.failure(rig.admin().log().read(449, 1))).isEqualTo(ErrorCode.GONE);
  }

  @Test
  void membersDeleteTrimmedFilesInTurn() {
    Rig rig = Rig.of(3);
    rig.write(rig.writer("a"), 1, 500);
    long before = rig.world.disk("s1").usedBytes();
    List<String> members = List.of("s1", "s2", "s3");
    rig.await(rig.admin().log().trim(450));
    for (int done = 1; done <= members.size(); done++) {
      rig.run(done == 1 ? 100 : 200);
      assertThat(members.stream().filter(name -> rig.world.disk(name).usedBytes() < before / 3))
          .hasSize(done);
    }
  }

  @Test
  void watermarksDoNotPileUp() {
    Rig rig = Rig.of(3);
    LogWriter writer = rig.writer("a");
    rig.write(writer, 1, 1);
    for (int micros = 2; micros < 3000; micros++) {
      rig.await(writer.append(Batch.watermark(new Position(1, micros, true))));
    }
    assertThat(rig.world.disk("s1").usedBytes()).isLessThan(3L * Rig.SMALL.fileBytes());
    assertThat(rig.figure("s1", "log_index_entries")).isEqualTo(1);
  }

  @Test
  void aWriterEndsWithoutAQuorumOrWhenGivenABatchOutOfOrder() {
    Rig rig = Rig.of(3);
    assertThat(rig.failure(rig.writer("a").append(batch(2, "x")))).isEqualTo(ErrorCode.INVALID);
    LogWriter writer = rig.writer("b");
    rig.host("s1").kill();
    rig.host("s2").pause();
    assertThat(rig.failure(writer.append(batch(1, "x")))).isEqualTo(ErrorCode.UNAVAILABLE);
    assertThat(writer.ended()).isDone();
  }

  @Test
  void aWriterOutlastsALargeRecordThatIsSlowToArrive() {
    Rig rig = Rig.of(3);
    LogWriter writer = rig.writer("a");
    SimNetwork.Trap slow = rig.world.network().hold(SimNetwork.requests("log.append"));
    CompletableFuture<Unit> large = writer.append(batch(1, "x".repeat(3_900_000)));
    rig.run(5000);
    slow.close();
    rig.await(large);
  }

  @Test
  void rolesAreKeptToTheirCalls() {
    Rig rig = Rig.of(3);
    QuorumClient peer = rig.client("peer", Role.PEER);
    QuorumClient transactor = rig.client("a", Role.TRANSACTOR);
    assertThat(
            Stream.of(
                    peer.log().acquire("peer", true),
                    peer.log().trim(1),
                    peer.refs().compareAndSet("r", 0, new byte[1]),
                    transactor.log().trim(1),
                    rig.client("i", Role.INDEXER)
                        .refs()
                        .compareAndSet(Protocol.GROUP_REF, 0, new byte[1]),
                    transactor.refs().compareAndSet("r", 0, new byte[1]),
                    rig.client("indexer", Role.INDEXER).log().acquire("indexer", true))
                .map(rig::failure))
        .containsOnly(ErrorCode.FORBIDDEN);
  }
}
