package dev.varve.transactor.failover;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.tx.protocol.TxProtocol.Shortfall;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SlowWriterDetectorTest {
  private static final long MS = 1_000_000;

  private long nowNs;
  private final SlowWriterDetector detector = new SlowWriterDetector(() -> nowNs);

  @Test
  void aFewLargeRequestsThatKeepWaitingForTheLogShowASlowWriter() {
    assertThat(afterOneASecond(1 << 20, 4000, 3900)).matches(Shortfall::waitsForLog);
  }

  @Test
  void aFewSmallOnesDoNot() {
    assertThat(afterOneASecond(1000, 4000, 3900)).isNull();
  }

  @Test
  void norDoLargeOnesThatAreSlowToPrepare() {
    assertThat(afterOneASecond(1 << 20, 4000, 20)).isNull();
  }

  @Test
  void norThoseThatTheLogTakesAtAGoodRate() {
    assertThat(afterOneASecond(30 << 20, 4000, 3900)).isNull();
  }

  @Test
  void norCallersWhoGiveItNoTime() {
    for (int second = 0; second < 10; second++) {
      nowNs += 1000 * MS;
      detector.expired(20 * MS);
      assertThat(detector.sample()).isNull();
    }
  }

  @Test
  void aRateIsComparedOnlyWithALoadThatItKeptUpWith() {
    after(800, 5, 0);
    after(1300, 600, 0);
    assertThat(after(800, 600, 0)).isEqualTo(new Shortfall(800, 800, false));
    assertThat(after(300, 600, 0)).isEqualTo(new Shortfall(300, 800, false));
  }

  @Test
  void aFloodOfRefusalsIsNoSlowness() {
    after(800, 5, 0);
    assertThat(after(300, 600, 2500)).isEqualTo(new Shortfall(800, 800, false));
  }

  /** Answers so many requests, and refuses so many, in each of ten seconds. */
  private Shortfall after(int served, long tookMs, int refused) {
    Shortfall last = null;
    for (int second = 0; second < 10; second++) {
      nowNs += 1000 * MS;
      IntStream.range(0, served).forEach(_ -> detector.served(tookMs * MS, 0, 100));
      IntStream.range(0, refused).forEach(_ -> detector.turnedAway());
      last = detector.sample();
    }
    return last;
  }

  private Shortfall afterOneASecond(int bytes, long tookMs, long forLogMs) {
    Shortfall last = null;
    for (int second = 0; second < 10; second++) {
      nowNs += 1000 * MS;
      detector.served(tookMs * MS, forLogMs * MS, bytes);
      last = detector.sample();
    }
    return last;
  }
}
