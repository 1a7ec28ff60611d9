package dev.varve.quorum;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Batch;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.runtime.ClockDoubt;
import dev.varve.runtime.Role;
import dev.varve.storage.LogWriter;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** One member's clock is wrong while another member is down. */
class ClockTest {
  private static final Duration YEAR = Duration.ofDays(365);

  private final Rig rig = Rig.of(3);

  @Test
  void oneFastClockVouchesForNothing() {
    loseAMember();
    jump("s1", YEAR);
    assertThat(settleAtTheClockOf("s1")).isNotNull();
    assertThat(settleAtTheClockOf("s2")).isNull();
  }

  @Test
  void oneSlowClockStopsNothing() {
    loseAMember();
    jump("s1", YEAR.negated());
    assertThat(settleAtTheClockOf("s2")).isNull();
  }

  @Test
  void norDoesItAfterAFailedSync() {
    loseAMember();
    LogWriter writer = rig.writer("a");
    List.of("s1", "s2").forEach(node -> rig.world.disk(node).failSyncs(1));
    rig.failure(writer.append(Rig.batch(1, "x")));
    rig.run(3000);
    jump("s1", YEAR.negated());
    assertThat(settleAtTheClockOf("s2")).isNull();
  }

  @Test
  void aClockThatWasFastWhenLastSeenVouchesForNothing() {
    jump("s3", YEAR);
    loseAMember();
    jump("s1", YEAR);
    assertThat(settleAtTheClockOf("s1")).isNotNull();
  }

  @Test
  void aMemberThatHasJustStartedDoesNotGoByItsOwnClock() {
    LogWriter writer = rig.writer("a");
    rig.world.network().partition(List.of("s1", "a"), List.of("s2", "s3"));
    rig.start("s1").jumpClock(YEAR);
    rig.run(100);
    long ahead = rig.host("s1").wallMicros();
    rig.failure(writer.append(Batch.watermark(new Position(0, ahead, true))));
    rig.world.network().heal();
    rig.run(5000);
    assertThat(rig.writer("b").start().settledMicros()).isLessThan(ahead);
  }

  private void loseAMember() {
    rig.host("s3").kill();
    rig.run(65_000);
  }

  private void jump(String node, Duration by) {
    rig.host(node).jumpClock(by);
    rig.run(500);
  }

  private @Nullable ErrorCode settleAtTheClockOf(String node) {
    LogWriter writer = rig.writer("a");
    return rig.failure(
        writer.append(
            Batch.watermark(new Position(writer.start().t(), rig.host(node).wallMicros(), true))));
  }

  @Test
  void aWriterStopsWhileItHasLongDoubtedItsClock() {
    Rig group = Rig.of(3);
    QuorumClient client = group.client("a", Role.TRANSACTOR);
    AtomicReference<ClockDoubt.Jump> doubted =
        new AtomicReference<>(
            new ClockDoubt.Jump(Instant.EPOCH, Duration.ofDays(1), Duration.ofMinutes(4)));
    ClockDoubt clock =
        group
            .host("a")
            .shared(
                ClockDoubt.class,
                () ->
                    new ClockDoubt() {
                      @Override
                      public Jump jump() {
                        return doubted.get();
                      }

                      @Override
                      public void doubt(Duration lead) {}

                      @Override
                      public void accept() {
                        doubted.set(null);
                      }
                    });
    LogWriter first = group.await(client.log().acquire("a", true));
    group.write(first, 1, 1);

    doubted.set(new ClockDoubt.Jump(Instant.EPOCH, Duration.ofDays(1), Duration.ofMinutes(5)));
    assertThat(group.await(first.ended())).hasMessageContaining("clock");
    assertThat(group.failure(client.log().acquire("a", true))).isEqualTo(ErrorCode.UNAVAILABLE);
    clock.accept();
    group.write(group.await(client.log().acquire("a", true)), 2, 2);
  }
}
