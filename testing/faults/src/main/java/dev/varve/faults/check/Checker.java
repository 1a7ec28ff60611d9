package dev.varve.faults.check;

import dev.varve.faults.check.Violation.Kind;
import dev.varve.model.ErrorCode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.function.ToLongFunction;

/** Finds the promises that a record breaks. It holds the record and the log in memory. */
public final class Checker {
  /** Of each kind, so many violations are described and the rest only counted. */
  private static final int EXAMPLES = 10;

  private static final Set<ErrorCode> REFUSALS =
      EnumSet.of(ErrorCode.NOT_READY, ErrorCode.UNAVAILABLE, ErrorCode.OVERLOADED);

  /** Which faults a run had, which decides whether reads may fail. */
  public enum Faults {
    /** At most the transactors and relays were hurt, so every read at a known basis must work. */
    WRITERS_ONLY,
    ANY
  }

  /** How often each promise was broken, with the first few cases of each. */
  public record Verdict(Map<Kind, Long> counts, List<Violation> examples) {
    public boolean holds() {
      return counts.isEmpty();
    }
  }

  /** Knows the reads that span subjects, whose number is a digest of those subjects' numbers. */
  public interface Model {
    /** Every read is of one subject. */
    Model SINGLE = (read, numbers) -> numbers.applyAsLong(read.subject());

    /**
     * Returns the number that an answered read must show, given each subject's at its basis.
     * Thread-safe.
     */
    long expected(Call.Read read, ToLongFunction<String> numbers);
  }

  private record Question(String subject, String view, long value) {}

  private final Map<Kind, Long> counts = new EnumMap<>(Kind.class);
  private final List<Violation> examples = new ArrayList<>();
  private final Faults faults;
  private final FinalLog log;

  /** By time, the highest transaction that any answer had shown. */
  private final Staircase shown = new Staircase();

  private final Map<String, Staircase> readAtPeer = new HashMap<>();

  private final Map<String, Staircase> shownAtPeer = new HashMap<>();

  /** The peers that last the whole run, which are those that are asked for their own writes. */
  private final Set<String> connections = new HashSet<>();

  /** By transaction, the latest time at which it or an earlier one was first sent. */
  private final Staircase sent = new Staircase();

  /** For each key, the first attempt that was not refused. */
  private final Map<String, Call.Swap> firstAttempts = new HashMap<>();

  /** For each key, when the first attempt with an unknown outcome was sent. */
  private final Map<String, Long> firstDoubtsSentNs = new HashMap<>();

  /** The same for the first that was told of a conflict. */
  private final Map<String, Long> firstConflictsSentNs = new HashMap<>();

  /** For each saved key, when the last attempt that can have saved it was sent. */
  private final Map<String, Long> lastSaversSentNs = new HashMap<>();

  private final Map<String, Call.Swap> refusals = new HashMap<>();
  private final Map<Question, Call.Read> firstAnswers = new HashMap<>();

  private Checker(List<Entry> entries, Faults faults) {
    this.faults = faults;
    this.log = new FinalLog(entries, this::report);
  }

  /**
   * Checks a record against the log.
   *
   * @param calls every attempt that was made, in any order, with silence as an unknown outcome
   * @param log every transaction from the first, read after the last call was answered
   */
  public static Verdict check(
      List<? extends Call> calls, List<Entry> log, Model model, Faults faults) {
    Checker checker = new Checker(log, faults);
    calls.stream().sorted(Comparator.comparingLong(Call::doneNs)).forEachOrdered(checker::index);
    checker.log.entries().forEach(checker::checkOrigin);
    for (Call call : calls) {
      switch (call) {
        case Call.Swap swap -> checker.checkSwap(swap);
        case Call.Read read -> checker.checkRead(read);
      }
    }
    calls.parallelStream()
        .<Violation>mapMulti((call, wrong) -> checker.compare(call, model, wrong))
        .toList()
        .forEach(checker::report);
    return new Verdict(checker.counts, checker.examples);
  }

  private void index(Call call) {
    shown.add(call.doneNs(), call.shownT());
    shownAt(call.peer()).add(call.doneNs(), call.shownT());
    switch (call) {
      case Call.Read read -> {
        readAt(read.peer()).add(read.doneNs(), read.shownT());
        if (read.moment() instanceof Moment.AfterOwnWrite) {
          connections.add(read.peer());
        }
      }
      case Call.Swap swap -> {
        (isRefusal(swap.outcome()) ? refusals : firstAttempts)
            .merge(swap.key(), swap, (a, b) -> a.sentNs() <= b.sentNs() ? a : b);
        if (swap.outcome().equals(new Outcome.Failed(ErrorCode.UNKNOWN_OUTCOME))) {
          firstDoubtsSentNs.merge(swap.key(), swap.sentNs(), Math::min);
        }
        if (swap.outcome() instanceof Outcome.Conflict
            || swap.outcome() instanceof Outcome.RefusedBefore) {
          firstConflictsSentNs.merge(swap.key(), swap.sentNs(), Math::min);
        }
        Entry entry = log.withKey(swap.key());
        if (!isRefusal(swap.outcome())
            && entry != null
            && entry.t() > shown.highestBefore(swap.sentNs())) {
          lastSaversSentNs.merge(swap.key(), swap.sentNs(), Math::max);
        }
      }
    }
  }

  private void checkOrigin(Entry entry) {
    Call.Swap first = firstAttempts.get(entry.key());
    if (first == null) {
      Call.Swap refused = refusals.get(entry.key());
      if (refused != null) {
        report(Kind.REFUSED_BUT_SAVED, refused, "is in the log as " + entry);
      } else if (entry.subject() != null) {
        report(Kind.ALTERED_WRITE, entry, "was never sent");
      }
      return;
    }
    if (!first.subject().equals(entry.subject())
        || first.to() != entry.to()
        || first.content() != entry.content()) {
      report(Kind.ALTERED_WRITE, first, "is in the log as " + entry);
    } else if (first.from() != entry.from()) {
      report(Kind.SWAP_NOT_ATOMIC, first, "is in the log as " + entry);
    }
    // This also catches a refused attempt that was saved, where a retry hides it.
    long floorT = shown.highestBefore(first.sentNs());
    if (entry.t() <= floorT) {
      report(Kind.WRITE_OUT_OF_ORDER, first, "got " + entry.t() + " after " + floorT + " was seen");
    }
    sent.add(entry.t(), first.sentNs());
  }

  private void checkSwap(Call.Swap swap) {
    Entry entry = log.withKey(swap.key());
    long doubtNs = firstDoubtsSentNs.getOrDefault(swap.key(), Long.MAX_VALUE);
    switch (swap.outcome()) {
      case Outcome.Saved(long t, long instantMicros) -> {
        if (entry == null || entry.t() != t || entry.instantMicros() != instantMicros) {
          report(Kind.LOST_WRITE, swap, "but under its key the log has " + entry);
        }
      }
      case Outcome.Conflict(long actual) -> {
        // Over HTTP a resend may share the verdict on an earlier attempt that was slow.
        long judgedNs = swap.isOverHttp() ? Math.min(swap.sentNs(), doubtNs) : swap.sentNs();
        checkConflict(swap, held -> held == actual && held != swap.from(), judgedNs, swap.sentNs());
      }
      case Outcome.RefusedBefore() -> {
        long judgedNs = Math.min(doubtNs, firstConflictsSentNs.getOrDefault(swap.key(), doubtNs));
        checkConflict(swap, held -> swap.isOverHttp() && held != swap.from(), judgedNs, judgedNs);
      }
      case Outcome.Failed(ErrorCode code) -> {
        if (!REFUSALS.contains(code) && code != ErrorCode.UNKNOWN_OUTCOME) {
          report(Kind.UNEXPECTED_ERROR, swap, "");
        }
      }
    }
  }

  /**
   * Holds a conflict against the log.
   *
   * @param isCause tells the numbers of the subject that would explain it
   * @param judgedNs the subject must have held one since then
   * @param bindsNs what saves its key must follow one that was held since then
   */
  private void checkConflict(Call.Swap swap, LongPredicate isCause, long judgedNs, long bindsNs) {
    Entry entry = log.withKey(swap.key());
    long fromT = shown.highestBefore(judgedNs);
    long toT = sent.firstAbove(swap.doneNs()) - 1;
    if (entry != null
        && firstAttempts.containsKey(swap.key())
        && !isSentAnew(
            swap, entry, log.firstHeld(swap.subject(), isCause, shown.highestBefore(bindsNs)))) {
      report(Kind.REFUSED_BUT_SAVED, swap, "is in the log as " + entry);
    } else if (log.firstHeld(swap.subject(), isCause, fromT) > toT) {
      report(Kind.FALSE_CONFLICT, swap, "between " + fromT + " and " + toT);
    }
  }

  /**
   * Tells whether a key that was told of a conflict was saved by an attempt that can have begun
   * after the verdict. That came no sooner than the refused call, nor than the number it reported.
   */
  private boolean isSentAnew(Call.Swap refused, Entry entry, long causeT) {
    return causeT < entry.t()
        && lastSaversSentNs.getOrDefault(refused.key(), Long.MIN_VALUE)
            > Math.max(refused.sentNs(), sent.highestBefore(causeT + 1));
  }

  private void checkRead(Call.Read read) {
    switch (read.answer()) {
      case Answer.Found found -> {
        checkBasis(read, found.t());
        checkUnchanged(read, found);
      }
      case Answer.Failed(ErrorCode code) -> {
        if (!REFUSALS.contains(code)
            && code != ErrorCode.TIMEOUT
            && code != ErrorCode.UNKNOWN_OUTCOME) {
          report(Kind.UNEXPECTED_ERROR, read, "");
        } else if (faults == Faults.WRITERS_ONLY && hasKnownBasis(read)) {
          report(Kind.KNOWN_BASIS_FAILED, read, "");
        }
      }
    }
  }

  private void checkBasis(Call.Read read, long t) {
    switch (read.moment()) {
      case Moment.Newest _ -> {
        if (connections.contains(read.peer())) {
          long floorT = shownAt(read.peer()).highestBefore(read.sentNs());
          within(read, floorT, Long.MAX_VALUE, Kind.BASIS_WENT_BACK);
        }
      }
      case Moment.AfterOwnWrite(long own) ->
          within(read, own, Long.MAX_VALUE, Kind.OWN_WRITE_MISSING);
      case Moment.AtLeast(long least) -> within(read, least, Long.MAX_VALUE, Kind.WRONG_BASIS);
      case Moment.Synced _ ->
          within(read, shown.highestBefore(read.sentNs()), Long.MAX_VALUE, Kind.STALE_SYNC);
      case Moment.AsOf(long asked) -> within(read, asked, asked, Kind.WRONG_BASIS);
      case Moment.AsOfDate(long micros) ->
          within(read, log.tAt(micros), log.tAt(micros), Kind.CHANGED_DATE);
    }
    if (t > log.lastT()) {
      report(Kind.UNCOMMITTED_READ, read, "but the log ends at " + log.lastT());
    }
  }

  private void within(Call.Read read, long lowestT, long highestT, Kind kind) {
    if (read.shownT() < lowestT || read.shownT() > highestT) {
      report(kind, read, "should be at " + lowestT + (highestT > lowestT ? " or later" : ""));
    }
  }

  private void compare(Call call, Model model, Consumer<Violation> wrong) {
    if (call instanceof Call.Read read && read.answer() instanceof Answer.Found found) {
      long expected = model.expected(read, subject -> log.valueAt(subject, found.t()));
      if (found.value() != expected || !found.whole()) {
        wrong.accept(new Violation(Kind.WRONG_ANSWER, read + " should show all of " + expected));
      }
    }
  }

  private void checkUnchanged(Call.Read read, Answer.Found found) {
    Call.Read first =
        firstAnswers.putIfAbsent(new Question(read.subject(), read.view(), found.value()), read);
    if (first != null
        && first.answer() instanceof Answer.Found earlier
        && earlier.digest() != found.digest()) {
      report(Kind.CHANGED_ANSWER, read, "differs from " + first);
    }
  }

  private boolean hasKnownBasis(Call.Read read) {
    long knownT = readAt(read.peer()).highestBefore(read.sentNs());
    return switch (read.moment()) {
      case Moment.Newest _, Moment.AfterOwnWrite _ -> true;
      case Moment.Synced _ -> false;
      case Moment.AtLeast(long t) -> t <= knownT;
      case Moment.AsOf(long t) -> t <= knownT;
      case Moment.AsOfDate(long micros) -> log.tAt(micros) < knownT;
    };
  }

  private Staircase readAt(String peer) {
    return readAtPeer.computeIfAbsent(peer, _ -> new Staircase());
  }

  private Staircase shownAt(String peer) {
    return shownAtPeer.computeIfAbsent(peer, _ -> new Staircase());
  }

  private static boolean isRefusal(Outcome outcome) {
    return switch (outcome) {
      case Outcome.Saved _ -> false;
      case Outcome.Conflict _, Outcome.RefusedBefore _ -> true;
      case Outcome.Failed(ErrorCode code) -> REFUSALS.contains(code);
    };
  }

  private void report(Kind kind, Object culprit, String why) {
    report(new Violation(kind, (culprit + " " + why).strip()));
  }

  private void report(Violation violation) {
    if (counts.merge(violation.kind(), 1L, Long::sum) <= EXAMPLES) {
      examples.add(violation);
    }
  }
}
