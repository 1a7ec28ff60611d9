package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.model.VarveException;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.Past;
import dev.varve.oracle.load.Write;
import java.util.BitSet;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** One driver's reads: a Poisson stream of its own, and own-write reads for its neighbours. */
final class Reads {
  static final double OWN_WRITE_SHARE = 0.10;
  private static final double HISTORY_SHARE = 0.05;
  private static final double DATALOG_SHARE = 0.10;
  private static final double PAST_SHARE = 0.40;

  /** Commits are not quite in tick order, so readers choose among ticks at least this old. */
  private static final double REORDERING_SECONDS = 0.05;

  /** Two claims that share a bit make the second count as read before. */
  private static final int SEEN_BITS = 1 << 24;

  /** As in an application server, so many reads run at once. The wait for a turn counts. */
  private static final int WORKERS = 32;

  private final Seat seat;
  private final Plan plan;
  private final Checker checker;
  private final QueryChecker queryChecker;
  private final Calls calls = new Calls(WORKERS);
  private final BitSet seen = new BitSet(SEEN_BITS);

  Reads(Seat seat) {
    this.seat = seat;
    plan = seat.plan();
    checker = new Checker(seat.load(), seat.evidence()::add, plan.retellOneIn());
    queryChecker = new QueryChecker(seat.load(), checker, seat.evidence()::add);
  }

  void run() {
    if (seat.index() < plan.writers()) {
      return;
    }
    Dice dice = new Dice(plan.scale().seed(), plan.startMicros(), seat.index());
    // To route by claim, each driver draws the whole load and keeps what is its own.
    int sharers = plan.routeByClaim() ? 1 : plan.readers();
    double gapNs = Plan.SECOND_NS * sharers / (plan.readsPerSecond() * (1 - OWN_WRITE_SHARE));
    for (double at = gapNs * dice.exponential();
        at < (double) plan.endNs();
        at += gapNs * dice.exponential()) {
      long ticks = ticks();
      Claim claim = seat.load().readers().claim(dice, ticks);
      if (dice.fraction() < plan.readShare((long) at)
          && (!plan.routeByClaim() || plan.readerOf(claim.rank()) == seat.index())) {
        send((long) at, claim, ticks, dice);
      }
    }
  }

  /** Waits for the reads in flight. */
  void drain() throws InterruptedException {
    calls.drain();
  }

  /**
   * Reads a claim that another peer has just written.
   *
   * @param done told whether there was an answer, before that is checked
   */
  void ownWrite(Write write, long t, Consumer<Boolean> done) {
    calls.startEventually(() -> {
      Basis basis = Basis.NEWEST.atLeast(t);
      markSeen(write.claim());
      Target.Pulled answer = null;
      try {
        answer = seat.target().pull(write.claim(), basis);
        done.accept(true);
        if (checker.checkClaim(write.claim(), basis, answer) < write.version()) {
          throw new WrongAnswer("%s is missing at t = %d", write, answer.t());
        }
      } catch (RuntimeException e) {
        seat.tally().failed(seat.clock().nowNs(), e);
        if (answer == null) {
          done.accept(false);
        }
      }
    });
  }

  /** Returns how many ticks this peer can be expected to hold. */
  private long ticks() {
    long reordered = Writes.TICKS_PER_BLOCK + (long) (plan.writesPerSecond() * REORDERING_SECONDS);
    return Math.max(
        plan.firstTick(), seat.load().past().ticksAt(seat.target().knownT()) - reordered);
  }

  private void send(long intendedNs, Claim claim, long ticks, Dice dice) {
    double kind = dice.fraction() * (1 - OWN_WRITE_SHARE);
    Measure moment =
        dice.fraction() * (1 - OWN_WRITE_SHARE) >= PAST_SHARE
            ? Measure.NEWEST
            : dice.percent(50) ? Measure.BY_DATE : Measure.BY_NUMBER;
    Basis basis =
        moment == Measure.NEWEST
            ? Basis.NEWEST
            : past(seat.load().readers().tickInLife(dice, claim, ticks), moment, dice);
    Target target = seat.target();
    if (kind < DATALOG_SHARE) {
      Question question = dice.pick(List.of(Question.values()));
      String argument = question.argument(seat.load().people(), claim);
      start(
          intendedNs,
          basis,
          () -> target.query(question.edn, argument, basis),
          (owed, answer) -> queryChecker.check(question, claim, owed, answer),
          Measure.DATALOG,
          question.measure);
      return;
    }
    Measure novelty = markSeen(claim) ? Measure.READ_BEFORE : Measure.FIRST_READ;
    if (kind < DATALOG_SHARE + HISTORY_SHARE) {
      start(
          intendedNs,
          basis,
          () -> target.history(claim, basis),
          (owed, answer) -> checker.checkHistory(claim, owed, answer),
          Measure.HISTORY);
    } else {
      start(
          intendedNs,
          basis,
          () -> target.pull(claim, basis),
          (owed, answer) -> checker.checkClaim(claim, owed, answer),
          Measure.CLAIM,
          moment,
          novelty);
    }
  }

  private <T> void start(
      long intendedNs,
      Basis basis,
      Supplier<T> call,
      BiConsumer<Basis, T> check,
      Measure... measures) {
    seat.clock().sleepUntil(intendedNs);
    try {
      calls.start(() -> read(intendedNs, basis, call, check, measures));
    } catch (VarveException e) {
      seat.tally().failed(intendedNs, e, measures);
    }
  }

  private Basis past(long tick, Measure moment, Dice dice) {
    Past past = seat.load().past();
    if (moment == Measure.BY_NUMBER) {
      return Basis.NEWEST.asOf(past.tOf(tick));
    }
    return Basis.NEWEST.asOf(
        tick < plan.scale().pastTicks()
            ? past.instant(past.tOf(tick)).plusMillis(dice.below(2))
            : plan.dateOf(tick));
  }

  private <T> void read(
      long intendedNs,
      Basis basis,
      Supplier<T> call,
      BiConsumer<Basis, T> check,
      Measure[] measures) {
    try {
      // The newest basis never goes back, so it must cover what the peer has shown already.
      Basis owed = basis.equals(Basis.NEWEST) ? basis.atLeast(seat.target().knownT()) : basis;
      T answer = call.get();
      long doneNs = seat.clock().nowNs();
      check.accept(owed, answer);
      seat.tally().waited(intendedNs, doneNs, measures);
    } catch (RuntimeException e) {
      seat.tally().failed(intendedNs, e, measures);
    }
  }

  /** Returns whether the claim had been read here already. */
  private synchronized boolean markSeen(Claim claim) {
    int bit = new Dice(claim.rank(), claim.generation()).index(SEEN_BITS);
    boolean before = seen.get(bit);
    seen.set(bit);
    return before;
  }
}
