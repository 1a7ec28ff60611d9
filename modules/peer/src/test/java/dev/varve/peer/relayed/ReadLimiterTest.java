package dev.varve.peer.relayed;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.simhost.SimWorld;
import java.time.Duration;
import org.junit.jupiter.api.Test;

class ReadLimiterTest {
  private final SimHost host = new SimWorld(1).host("peer", Role.PEER);
  private final ReadLimiter limiter = ReadLimiter.of(host);

  @Test
  void readsOfStorageUseUpItsRoom() {
    assertThat(limiter.hasRoomInStorage()).isTrue();
    beginReadsOfStorage();
    assertThat(limiter.hasRoomInStorage()).isFalse();
  }

  @Test
  void readsOfStorageKeepTheirTurnsWhileARelayAnswers() {
    beginReadsOfStorage();
    limiter.overtake(host.nowNs() + Duration.ofSeconds(1).toNanos());
    assertThat(limiter.hasRoomInStorage()).isFalse();
  }

  private void beginReadsOfStorage() {
    for (int i = 0; i < 32; i++) {
      limiter.enterStorage();
    }
  }
}
