package dev.varve.sim;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class GrowingClusterTest {
  private static final Lab SOUND = new Lab(Plant.NONE);

  @Test
  void noInvariantBreaksAndEveryFaultComesUp() {
    List<Outcome> outcomes =
        LongStream.rangeClosed(1, 40).parallel().mapToObj(SOUND::runGrowing).toList();
    assertThat(outcomes).filteredOn(outcome -> outcome.broken() != null).isEmpty();
    assertThat(outcomes.stream().flatMap(outcome -> outcome.coverage().keySet().stream()))
        .contains(
            "old disks",
            "old disks of several memberships",
            "former group ran",
            "old disks and files",
            "hung disk",
            "full disk",
            "cut link",
            "taken away");
  }

  @Test
  void aFormerGroupsClientsLiveOnAndMisleadNobody() {
    List<Outcome> outcomes =
        LongStream.of(1_000_009, 1_000_011, 1_000_030, 1_000_034, 1_000_043)
            .parallel()
            .mapToObj(SOUND::runGrowing)
            .toList();
    assertThat(outcomes).filteredOn(outcome -> outcome.broken() != null).isEmpty();
    assertThat(outcomes).anyMatch(run -> run.coverage().containsKey("old client started afresh"));
  }

  @Test
  void oldDisksOfSeveralMembershipsAreAMinorityOfTheMembers() {
    // One seed in six draws that fault, and any change of timing makes it another.
    assertThat(
            LongStream.range(930_068, 930_168)
                .mapToObj(SOUND::runGrowing)
                .anyMatch(outcome -> {
                  assertThat(outcome.broken()).isNull();
                  return outcome.coverage().containsKey("old disks of several memberships");
                }))
        .isTrue();
  }

  @ParameterizedTest
  @CsvSource({
    "WRITING_TO_A_FORMER_GROUP,false",
    "GUARDING_ONLY_A_LONE_MEMBER,false",
    "KEEPING_A_FORMER_JOURNAL,false",
    "BELIEVING_A_HUNG_MEMBER,true"
  })
  void isCaught(Plant plant, boolean onlyStalls) {
    Lab lab = new Lab(plant);
    assertThat(
            LongStream.rangeClosed(1, 200)
                .anyMatch(seed -> {
                  Invariant broken = lab.runGrowing(seed).broken();
                  return broken != null
                      && broken != Invariant.NO_INTERNAL_ERROR
                      && (broken == Invariant.PROGRESS) == onlyStalls
                      && SOUND.runGrowing(seed).broken() == null;
                }))
        .isTrue();
  }
}
