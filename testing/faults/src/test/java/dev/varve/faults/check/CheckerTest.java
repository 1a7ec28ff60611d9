package dev.varve.faults.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.faults.check.Checker.Faults;
import dev.varve.faults.check.Violation.Kind;
import dev.varve.model.ErrorCode;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Starts from a sound record, and spoils it in one way at a time. */
class CheckerTest {
  private static final Moment NEWEST = new Moment.Newest();
  private static final Moment SYNCED = new Moment.Synced();

  private final List<Entry> log =
      new ArrayList<>(
          List.of(
              new Entry(1, 100, "setup", null, 0, 0, 0),
              new Entry(2, 200, "a1", "a", 0, 1, 7),
              new Entry(3, 300, "a2", "a", 1, 2, 7)));
  private final List<Call> calls =
      new ArrayList<>(
          List.of(
              swap(10, 20, 0, 1, new Outcome.Saved(2, 200)),
              swap(30, 40, 1, 2, new Outcome.Saved(3, 300))));

  @Test
  void acceptsWhatThePromisesAllow() {
    log.add(new Entry(4, 400, "a3", "a", 2, 3, 7));
    calls.addAll(
        List.of(
            read(35, 36, SYNCED, 2, 1),
            read(35, 36, SYNCED, 3, 2),
            read(50, 51, NEWEST, 1, 0),
            read(50, 51, new Moment.AtLeast(2), 3, 2),
            read(50, 51, new Moment.AsOf(2), 2, 1),
            read(50, 51, new Moment.AsOfDate(299), 2, 1),
            read(50, 51, new Moment.AsOfDate(300), 3, 2),
            swap(25, 35, 0, 8, new Outcome.Conflict(2)),
            swap(25, 35, 0, 9, new Outcome.Conflict(1)),
            swap(50, 51, 0, 1, new Outcome.Saved(2, 200)),
            swap(50, 51, 2, 3, failed(ErrorCode.UNAVAILABLE)),
            swap(52, 53, 2, 3, failed(ErrorCode.UNKNOWN_OUTCOME)),
            swap(52, 53, 2, 4, failed(ErrorCode.UNKNOWN_OUTCOME))));
    assertThat(broken()).isEmpty();
  }

  @Test
  void catchesAnAcknowledgedWriteThatIsLost() {
    log.removeLast();
    assertThat(broken()).containsExactly(Kind.LOST_WRITE);
  }

  @Test
  void catchesARetryThatGetsAnotherReply() {
    calls.add(swap(50, 51, 1, 2, new Outcome.Saved(3, 301)));
    assertThat(broken()).containsExactly(Kind.LOST_WRITE);
  }

  @Test
  void catchesARefusedWriteThatWasSaved() {
    calls.set(1, swap(30, 40, 1, 2, failed(ErrorCode.OVERLOADED)));
    assertThat(broken()).containsExactly(Kind.REFUSED_BUT_SAVED);
  }

  @Test
  void catchesARefusedWriteThatARetryHides() {
    calls.set(0, swap(10, 20, 0, 1, failed(ErrorCode.UNAVAILABLE)));
    calls.add(swap(50, 60, 0, 1, new Outcome.Saved(2, 200)));
    assertThat(broken()).containsExactly(Kind.WRITE_OUT_OF_ORDER);
  }

  @Test
  void catchesARetryThatConflictsWithItself() {
    calls.add(swap(50, 60, 1, 2, new Outcome.Conflict(2)));
    assertThat(broken()).containsExactly(Kind.REFUSED_BUT_SAVED);
  }

  @Test
  void catchesAnAttemptThatCommitsAfterItsKeyWasToldConflict() {
    log.add(new Entry(4, 400, "back", "a", 2, 1, 7));
    log.add(new Entry(5, 500, "a9", "a", 1, 9, 7));
    calls.add(swap(22, 28, 1, 9, failed(ErrorCode.UNKNOWN_OUTCOME)));
    calls.add(swap(50, 60, 1, 9, new Outcome.Conflict(2)));
    calls.add(new Call.Swap("p", 70, 80, "back", "a", 2, 1, 7, new Outcome.Saved(4, 400)));
    assertThat(broken()).containsExactly(Kind.REFUSED_BUT_SAVED);

    calls.add(swap(45, 92, 1, 9, new Outcome.Saved(5, 500)));
    assertThat(broken()).as("by a call that began before").containsExactly(Kind.REFUSED_BUT_SAVED);

    calls.add(swap(93, 95, 1, 9, new Outcome.Saved(5, 500)));
    assertThat(broken()).as("if a later call only repeats").containsExactly(Kind.REFUSED_BUT_SAVED);

    calls.add(swap(90, 95, 1, 9, new Outcome.Saved(5, 500)));
    assertThat(broken()).as("once it is sent anew").isEmpty();
  }

  @Test
  void catchesAnAttemptThatBeganBeforeTheCauseOfItsKeysConflict() {
    log.add(new Entry(4, 400, "back", "a", 2, 1, 7));
    log.add(new Entry(5, 500, "a9", "a", 1, 9, 7));
    calls.add(swap(22, 60, 1, 9, new Outcome.Conflict(2)));
    calls.add(swap(25, 90, 1, 9, new Outcome.Saved(5, 500)));
    calls.add(new Call.Swap("p", 70, 80, "back", "a", 2, 1, 7, new Outcome.Saved(4, 400)));
    assertThat(broken()).containsExactly(Kind.REFUSED_BUT_SAVED);
  }

  @Test
  void catchesAStaleConflictUnlessItRepeatsALostAnswerOverHttp() {
    calls.add(new Call.Swap("peer-1", 50, 60, "a9", "a", 0, 9, 7, new Outcome.Conflict(1)));
    assertThat(broken()).containsExactly(Kind.FALSE_CONFLICT);

    calls.add(swap(22, 28, 0, 9, failed(ErrorCode.UNAVAILABLE)));
    assertThat(broken()).as("after a call with no verdict").containsExactly(Kind.FALSE_CONFLICT);

    calls.add(swap(22, 28, 0, 9, failed(ErrorCode.UNKNOWN_OUTCOME)));
    assertThat(broken()).isEmpty();
  }

  @Test
  void catchesRefusedBeforeUnlessSomeAttemptCanHaveBeenRefused() {
    calls.add(new Call.Swap("peer-1", 50, 60, "a9", "a", 2, 9, 7, new Outcome.RefusedBefore()));
    assertThat(broken()).containsExactly(Kind.FALSE_CONFLICT);

    calls.add(swap(22, 28, 2, 9, failed(ErrorCode.UNKNOWN_OUTCOME)));
    assertThat(broken()).isEmpty();
  }

  @Test
  void catchesAWriteThatIsSavedAfterRefusedBefore() {
    log.add(new Entry(4, 400, "a9", "a", 2, 9, 7));
    calls.add(swap(22, 28, 2, 9, failed(ErrorCode.UNKNOWN_OUTCOME)));
    calls.add(new Call.Swap("peer-1", 50, 60, "a9", "a", 2, 9, 7, new Outcome.RefusedBefore()));
    assertThat(broken()).containsExactly(Kind.REFUSED_BUT_SAVED);
  }

  @Test
  void catchesAStaleConflictOnAJavaConnectionEvenAfterALostAnswer() {
    calls.add(swap(22, 28, 0, 9, failed(ErrorCode.UNKNOWN_OUTCOME)));
    calls.add(swap(50, 60, 0, 9, new Outcome.Conflict(1)));
    assertThat(broken()).containsExactly(Kind.FALSE_CONFLICT);
  }

  @Test
  void catchesAWriteThatNobodySent() {
    calls.removeLast();
    assertThat(broken()).containsExactly(Kind.ALTERED_WRITE);
  }

  @Test
  void catchesAWriteWithOtherFacts() {
    log.set(2, new Entry(3, 300, "a2", "a", 1, 2, 8));
    assertThat(broken()).containsExactly(Kind.ALTERED_WRITE);
  }

  @Test
  void catchesAKeyThatCommitsTwice() {
    log.add(new Entry(4, 400, "setup", null, 0, 0, 0));
    assertThat(broken()).containsExactly(Kind.KEY_COMMITTED_TWICE);
  }

  @Test
  void catchesAGap() {
    log.add(new Entry(5, 500, "late", null, 0, 0, 0));
    assertThat(broken()).containsExactly(Kind.GAP);
  }

  @Test
  void catchesAnInstantThatDoesNotRise() {
    log.add(new Entry(4, 300, "late", null, 0, 0, 0));
    assertThat(broken()).containsExactly(Kind.INSTANT_NOT_RISING);
  }

  @Test
  void catchesTwoWinnersOfOneSwap() {
    calls.add(swap(30, 41, 1, 3, new Outcome.Saved(4, 400)));
    log.add(new Entry(4, 400, "a3", "a", 1, 3, 7));
    assertThat(broken()).containsExactly(Kind.SWAP_NOT_ATOMIC);
    log.set(3, new Entry(4, 400, "a3", "a", 2, 3, 7));
    assertThat(broken()).containsExactly(Kind.SWAP_NOT_ATOMIC);
  }

  @Test
  void catchesAWriteOrderedBeforeAnEarlierOne() {
    calls.set(0, swap(45, 50, 0, 1, new Outcome.Saved(2, 200)));
    assertThat(broken()).containsExactly(Kind.WRITE_OUT_OF_ORDER);
  }

  @Test
  void catchesAConflictWithAStaleValue() {
    calls.add(swap(50, 60, 2, 9, new Outcome.Conflict(1)));
    assertThat(broken()).containsExactly(Kind.FALSE_CONFLICT);
  }

  @Test
  void catchesAConflictWithAValueThatWasNeverCommitted() {
    calls.add(swap(50, 60, 2, 9, new Outcome.Conflict(8)));
    assertThat(broken()).containsExactly(Kind.FALSE_CONFLICT);
  }

  @Test
  void catchesAConflictWithAValueFromTheFuture() {
    calls.add(swap(21, 29, 1, 9, new Outcome.Conflict(2)));
    assertThat(broken()).containsExactly(Kind.FALSE_CONFLICT);
  }

  @Test
  void catchesAReadOfWhatWasNeverCommitted() {
    calls.add(read(50, 51, NEWEST, 4, 2));
    assertThat(broken()).containsExactly(Kind.UNCOMMITTED_READ);
  }

  @Test
  void catchesAnAnswerThatIsNotItsBasis() {
    calls.add(read(50, 51, NEWEST, 3, 1));
    assertThat(broken()).containsExactly(Kind.WRONG_ANSWER);
  }

  @Test
  void catchesAnAnswerWithMissingParts() {
    calls.add(read("p", 50, NEWEST, new Answer.Found(3, 2, 0, false)));
    assertThat(broken()).containsExactly(Kind.WRONG_ANSWER);
  }

  @Test
  void catchesTwoPeersThatDisagree() {
    calls.add(read("p", 50, new Moment.AsOf(2), new Answer.Found(2, 1, 5, true)));
    calls.add(read("q", 60, new Moment.AsOf(2), new Answer.Found(2, 1, 6, true)));
    assertThat(broken()).containsExactly(Kind.CHANGED_ANSWER);
  }

  @Test
  void catchesAnIgnoredMinT() {
    calls.add(read(50, 51, new Moment.AtLeast(3), 2, 1));
    assertThat(broken()).containsExactly(Kind.WRONG_BASIS);
  }

  @Test
  void catchesAClampedAsOf() {
    calls.add(read(50, 51, new Moment.AsOf(3), 2, 1));
    assertThat(broken()).containsExactly(Kind.WRONG_BASIS);
  }

  @Test
  void catchesAConnectionThatLacksItsOwnWrite() {
    calls.add(read(50, 51, new Moment.AfterOwnWrite(3), 2, 1));
    assertThat(broken()).containsExactly(Kind.OWN_WRITE_MISSING);
  }

  @Test
  void catchesAConnectionWhoseBasisGoesBack() {
    calls.add(read(21, 22, new Moment.AfterOwnWrite(2), 2, 1));
    calls.add(read(31, 32, NEWEST, 3, 2));
    calls.add(read("q", 33, NEWEST, new Answer.Found(2, 1, 1, true)));
    assertThat(broken()).isEmpty();
    calls.add(read(33, 34, NEWEST, 2, 1));
    assertThat(broken()).containsExactly(Kind.BASIS_WENT_BACK);
  }

  @Test
  void catchesASyncThatMissesAnAcknowledgedWrite() {
    calls.add(read(41, 42, SYNCED, 2, 1));
    assertThat(broken()).containsExactly(Kind.STALE_SYNC);
  }

  @Test
  void catchesASyncThatMissesWhatAnotherReadHasSeen() {
    calls.add(read(31, 32, NEWEST, 3, 2));
    calls.add(read(33, 34, SYNCED, 2, 1));
    assertThat(broken()).containsExactly(Kind.STALE_SYNC);
  }

  @Test
  void catchesADateAnsweredBeforeItWasSettled() {
    calls.add(read(21, 22, new Moment.AsOfDate(350), 2, 1));
    assertThat(broken()).containsExactly(Kind.CHANGED_DATE);
  }

  @Test
  void catchesErrorsThatNoFaultExcuses() {
    calls.add(swap(50, 51, 2, 3, failed(ErrorCode.INTERNAL)));
    calls.add(read("p", 50, NEWEST, new Answer.Failed(ErrorCode.CORRUPT)));
    assertThat(Checker.check(calls, log, Checker.Model.SINGLE, Faults.ANY).counts())
        .isEqualTo(Map.of(Kind.UNEXPECTED_ERROR, 2L));
  }

  @Test
  void catchesAFailedReadOnlyAtAKnownBasisAndOnlyIfStorageWasSpared() {
    Answer failed = new Answer.Failed(ErrorCode.NOT_READY);
    calls.add(read(21, 22, NEWEST, 2, 1));
    calls.add(read("p", 50, new Moment.AsOf(3), failed));
    calls.add(read("q", 50, new Moment.AsOf(2), failed));
    calls.add(read("p", 50, SYNCED, failed));
    assertThat(broken()).isEmpty();
    calls.add(read("p", 50, new Moment.AsOf(2), failed));
    assertThat(broken()).containsExactly(Kind.KNOWN_BASIS_FAILED);
    assertThat(Checker.check(calls, log, Checker.Model.SINGLE, Faults.ANY).holds()).isTrue();
  }

  @Test
  void aRepeatedAcknowledgmentDoesNotEndAStall() {
    calls.add(swap(90, 100, 0, 1, new Outcome.Saved(2, 200)));
    calls.add(swap(50, 150, 2, 3, new Outcome.Saved(4, 400)));
    assertThat(Stall.find(calls.stream(), Duration.ofNanos(70)).get("p"))
        .containsExactly(new Stall(30, 150));
  }

  @Test
  void aLateAcknowledgmentDoesNotCutAStallInTwo() {
    calls.add(swap(41, 90, 2, 3, new Outcome.Saved(4, 400)));
    calls.add(swap(42, 150, 3, 4, new Outcome.Saved(5, 500)));
    assertThat(Stall.find(calls.stream(), Duration.ofNanos(70)).get("p"))
        .containsExactly(new Stall(41, 150));
  }

  @Test
  void aReplyFetchedThroughAnotherPeerDoesNotEndAStall() {
    calls.add(new Call.Swap("q", 41, 45, "a3", "a", 2, 3, 7, failed(ErrorCode.UNKNOWN_OUTCOME)));
    calls.add(swap(80, 90, 2, 3, new Outcome.Saved(4, 400)));
    calls.add(swap(42, 150, 3, 4, new Outcome.Saved(5, 500)));
    assertThat(Stall.find(calls.stream(), Duration.ofNanos(70)).get("p"))
        .containsExactly(new Stall(30, 150));
  }

  private Set<Kind> broken() {
    return Checker.check(calls, log, Checker.Model.SINGLE, Faults.WRITERS_ONLY).counts().keySet();
  }

  private static Outcome failed(ErrorCode code) {
    return new Outcome.Failed(code);
  }

  private static Call swap(long sentNs, long doneNs, long from, long to, Outcome outcome) {
    return new Call.Swap("p", sentNs, doneNs, "a" + to, "a", from, to, 7, outcome);
  }

  private static Call read(long sentNs, long doneNs, Moment moment, long t, long value) {
    return new Call.Read(
        "p", sentNs, doneNs, "a", "pull", moment, new Answer.Found(t, value, value, true));
  }

  private static Call read(String peer, long sentNs, Moment moment, Answer answer) {
    return new Call.Read(peer, sentNs, sentNs + 1, "a", "pull", moment, answer);
  }
}
