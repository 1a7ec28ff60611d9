package dev.varve.seal;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.seal.Standing.Action;
import dev.varve.seal.Standing.State;
import dev.varve.seal.Standing.Step;
import dev.varve.seal.Standing.Steps;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;

class StandingTest {
  private static final long WEEK = Duration.ofDays(7).toSeconds();

  @Test
  void aStoredCancellationThatNamesAnotherRequestStillEnablesTheKey() {
    Steps stored = steps("ERASE request-1", "CANCEL appeal-4");
    assertThat(stored.standing().state()).isEqualTo(State.LIVE);
    assertThat(stored.isDue(Graces.stored("", 0), day(99))).isFalse();
    for (String repeat : List.of("CANCEL appeal-4", "CANCEL request-1")) {
      assertThat(stored.needs(step(2, repeat), Graces.stored("", 0), day(2))).isFalse();
    }
    Steps again =
        steps("ERASE request-1", "CANCEL appeal-4", "ERASE request-2", "CANCEL request-2");
    assertThat(again.standing().state()).isEqualTo(State.LIVE);
  }

  @Test
  void theGraceCountsFromARequestThatStands() {
    Graces week = Graces.stored("", WEEK);
    assertThat(steps("ERASE one", "ERASE two").isDue(week, day(7))).isTrue();
    Steps second = steps("ERASE one", "ERASE two", "CANCEL one");
    assertThat(second.isDue(week, day(8).minusNanos(1_000))).isFalse();
    assertThat(second.isDue(week, day(8))).isTrue();
  }

  /** A command of 0.7.0 changes the grace, and leaves the list alone. */
  @Test
  void aGraceWithNoDateGivesWayToALaterOne() {
    Graces first = Graces.stored("", WEEK);
    Graces raised = first.changedTo(2 * WEEK, day(1));
    Graces restored = Graces.stored(first.text(), 0);
    assertThat(restored.isOver(day(2), day(2))).isTrue();
    assertThat(restored.with(raised.oldestFirst()).isOver(day(2), day(15))).isFalse();
  }

  @Test
  void theGraceThatTheEarlierReleaseReadsCutsNoErasureShort() {
    Graces lowered = Graces.stored("", WEEK).changedTo(0, day(1));
    assertThat(lowered.single()).isGreaterThanOrEqualTo(WEEK);
    assertThat(Graces.stored(lowered.text(), lowered.single())).isEqualTo(lowered);
    assertThat(Graces.stored(lowered.text(), WEEK).isOver(day(2), day(3))).isFalse();
  }

  /** A cancellation that failed was taken on one server, and run again on another. */
  @Test
  void aCancellationThatBothStoresTookEndsNoOtherRequest() {
    Steps first = steps("ERASE one");
    Steps both = first.then(step(2, "ERASE two"));
    Steps again = both.then(step(4, "CANCEL one"));
    for (Steps failed :
        List.of(first.then(step(1, "CANCEL one")), both.then(step(3, "CANCEL one")))) {
      Steps restored = Steps.of(failed.oldestFirst(), again.oldestFirst());
      assertThat(restored.standing()).isEqualTo(again.standing());
      assertThat(restored.standing().state()).isEqualTo(State.DISABLED);
      assertThat(restored.then(step(5, "CANCEL two")).standing().state()).isEqualTo(State.LIVE);
    }
    Steps stored = steps("ERASE one", "CANCEL one", "ERASE two", "CANCEL one");
    assertThat(stored.standing().state()).isEqualTo(State.LIVE);
  }

  /** They are a day apart. */
  private static Steps steps(String... texts) {
    List<Step> steps = new ArrayList<>();
    for (String text : texts) {
      steps.add(step(steps.size(), text));
    }
    return Steps.of(steps, List.of());
  }

  private static Step step(int day, String text) {
    String[] words = text.split(" ", -1);
    return new Step(new UUID(0, 1), day(day), Action.valueOf(words[0]), words[1], "u");
  }

  private static Instant day(int number) {
    return Instant.parse("2026-01-01T00:00:00Z").plus(Duration.ofDays(number));
  }
}
