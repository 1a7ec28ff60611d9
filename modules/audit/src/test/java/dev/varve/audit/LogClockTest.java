package dev.varve.audit;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.model.Instants;
import dev.varve.runtime.Role;
import dev.varve.simhost.SimHost;
import dev.varve.storage.access.LogClock;
import java.time.Duration;
import java.time.Instant;
import org.junit.jupiter.api.Test;

class LogClockTest {
  @Test
  void aNodeWhoseClockIsSlowGoesByTheLog() {
    Rig rig = Rig.withClaims(1, 1);
    SimHost slow = rig.world.host("slow", Role.PEER);
    slow.jumpClock(Duration.ofHours(-1));
    LogClock clock = LogClock.start(slow, rig.cluster);
    rig.world.runFor(Duration.ofSeconds(1));
    rig.stop(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);
    rig.world.runFor(Duration.ofMinutes(1));

    Instant now = Instants.ofMicros(rig.admin.wallMicros());
    assertThat(clock.instant()).isBetween(now.minusSeconds(2), now.plusSeconds(2));
  }
}
