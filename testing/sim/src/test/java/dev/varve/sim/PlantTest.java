package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each planted fault breaks an invariant, and one that it should, within the first seeds. */
class PlantTest {
  @ParameterizedTest
  @CsvSource({
    "FENCING_OFF, ONE_HISTORY ACKNOWLEDGED_IS_DURABLE PEERS_HEAR_ONLY_OF_COMMITS SETTLED_DATES_STAY SYNC_IS_CURRENT",
    "ACKNOWLEDGING_BEFORE_SYNC, ACKNOWLEDGED_IS_DURABLE PEERS_HEAR_ONLY_OF_COMMITS",
    "PUBLISHING_BEFORE_COMMIT, PEERS_HEAR_ONLY_OF_COMMITS",
    "VOTING_ON_AN_OLD_DISK, ONE_HISTORY ONE_WRITER_AN_EPOCH SETTLED_DATES_STAY SYNC_IS_CURRENT",
    "IGNORING_MIN_T, NEVER_OLDER_THAN_ASKED",
    "NO_WATERMARK, SETTLED_DATES_STAY"
  })
  void isCaught(Plant plant, String invariants) {
    Lab lab = new Lab(plant);
    List<Invariant> expected =
        Stream.of(invariants.split(" ", -1)).map(Invariant::valueOf).toList();

    assertThat(
            LongStream.rangeClosed(1, 300)
                .parallel()
                .anyMatch(seed -> expected.contains(lab.run(seed).broken())))
        .isTrue();
  }
}
