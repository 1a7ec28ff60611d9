package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each planted fault breaks an invariant that it should, under the fault that brings it out. */
class PlantTest {
  @ParameterizedTest
  @CsvSource({
    "FENCING_OFF, PAUSE, ONE_HISTORY ACKNOWLEDGED_IS_DURABLE PEERS_HEAR_ONLY_OF_COMMITS SETTLED_DATES_STAY SYNC_IS_CURRENT",
    "ACKNOWLEDGING_BEFORE_SYNC, POWER_LOSS_EVERYWHERE, ACKNOWLEDGED_IS_DURABLE",
    "PUBLISHING_BEFORE_COMMIT, KILL, PEERS_HEAR_ONLY_OF_COMMITS",
    "VOTING_ON_AN_OLD_DISK, OLD_DISK_THEN_NO_WRITER, ONE_HISTORY ONE_WRITER_AN_EPOCH SETTLED_DATES_STAY SYNC_IS_CURRENT",
    "IGNORING_MIN_T, ISOLATE, NEVER_OLDER_THAN_ASKED",
    "NO_WATERMARK, CLOCK_BACK, SETTLED_DATES_STAY",
    "FORGETTING_CONFLICTS, LATE_MESSAGES, REFUSED_MEANS_NOT_SAVED",
    "IGNORING_STORED_REFUSALS, KILL, REFUSED_MEANS_NOT_SAVED",
    "TRUSTING_A_SHORT_HISTORY, PAUSE, UNCHANGING_PAST_ANSWERS",
    "STORING_A_LATE_FETCH, KILL, UNCHANGING_PAST_ANSWERS",
    "RESTORING_WITHOUT_THE_LOG, RELAY_FILE, UNCHANGING_PAST_ANSWERS"
  })
  void isCaught(Plant plant, Fault fault, String invariants) {
    Lab lab = new Lab(plant);

    assertThat(
            LongStream.rangeClosed(1, 100)
                .mapToObj(seed -> lab.run(seed, fault).broken())
                .anyMatch(broken -> broken != null && invariants.contains(broken.name())))
        .isTrue();
  }

  /** Disks are wiped in turn only in seeds that have every fault. */
  @Test
  void aFalseWordOfRecoveryIsCaught() {
    Lab lab = new Lab(Plant.RECOVERED_TOO_SOON);

    assertThat(
            LongStream.rangeClosed(1, 300)
                .anyMatch(seed -> lab.run(seed).broken() == Invariant.RECOVERED_MEANS_COPIED))
        .isTrue();
  }
}
