package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.Past;
import dev.varve.oracle.load.Readers;
import dev.varve.oracle.load.Write;
import java.lang.management.ManagementFactory;
import java.util.BitSet;
import java.util.List;
import java.util.concurrent.Semaphore;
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

  private static final List<Question> QUESTIONS = List.of(Question.values());

  private final Seat seat;
  private final Plan plan;
  private final Checker checker;
  private final QueryChecker queryChecker;
  private final Readers readers;
  private final Readers.Route route;
  private final Arrivals arrivals;
  private final Calls ownWrites = new Calls(Runnable::run);

  /** As in an application server, only so many reads run at once. The wait for a turn counts. */
  private final Semaphore turns;

  private final BitSet seen = new BitSet(SEEN_BITS);

  Reads(Seat seat) {
    this.seat = seat;
    plan = seat.plan();
    checker = new Checker(seat.load(), seat.evidence()::add, plan.retellOneIn());
    queryChecker = new QueryChecker(seat.load(), checker, seat.evidence()::add);
    readers = plan.uniformClosed() ? seat.load().readers().uniformClosed() : seat.load().readers();
    route = readers.route(Math.max(0, seat.index() - plan.writers()), plan.readers());
    arrivals = new Arrivals(plan, seat.index(), route.share());
    turns = new Semaphore(plan.workers(), true);
  }

  /** Reads one whole claim at once, whenever the plan starts, to time this process's start. */
  void first() {
    Claim claim =
        seat.load().readers().claim(new Dice(plan.startMicros(), seat.index()), plan.firstTick());
    try {
      Target.Pulled answer = Patience.get(() -> seat.target().pull(claim, Basis.NEWEST));
      seat.tally().firstAnswer(ManagementFactory.getRuntimeMXBean().getUptime());
      markSeen(claim);
      checker.checkClaim(claim, Basis.NEWEST, answer);
    } catch (RuntimeException e) {
      seat.tally().failed(-1, e, Measure.CLAIM);
    }
  }

  void run() {
    if (seat.index() >= plan.writers()) {
      new Crew(seat.clock(), arrivals, this::draw).run(plan.workers());
    }
  }

  /** Waits for the own-write reads in flight. */
  void drain() throws InterruptedException {
    ownWrites.drain();
  }

  /**
   * Reads a claim that another peer has just written, on the calling thread.
   *
   * @param askedNs when the other peer had its acknowledgment, which the read is counted under
   * @param done told whether there was an answer, before that is checked
   */
  void ownWrite(Write write, long t, long askedNs, Consumer<Boolean> done) {
    ownWrites.start(() -> {
      Basis basis = Basis.NEWEST.atLeast(t);
      markSeen(write.claim());
      Target.Pulled answer = null;
      turns.acquireUninterruptibly();
      try {
        answer = seat.target().pull(write.claim(), basis);
        done.accept(true);
        if (checker.checkClaim(write.claim(), basis, answer) < write.version()) {
          throw new WrongAnswer("%s is missing at t = %d", write, answer.t());
        }
      } catch (RuntimeException e) {
        if (answer == null) {
          done.accept(false);
          seat.tally().failed(askedNs, e, Measure.CLAIM, Measure.OWN_WRITE);
        } else {
          seat.tally().failed(seat.clock().nowNs(), e);
        }
      } finally {
        turns.release();
      }
    });
  }

  /** Returns how many ticks this peer can be expected to hold. */
  private long ticks(Stage stage) {
    long reordered = Writes.TICKS_PER_BLOCK + (long) (stage.writesPerSecond() * REORDERING_SECONDS);
    return Math.max(
        plan.firstTick(), seat.load().past().ticksAt(seat.target().knownT()) - reordered);
  }

  private Runnable draw(long intendedNs) {
    Stage stage = plan.stageAt(intendedNs);
    Dice dice = new Dice(plan.startMicros(), seat.index(), intendedNs);
    long ticks = ticks(stage);
    Claim claim = stage.routed() ? route.claim(dice, ticks) : readers.claim(dice, ticks);
    double kind = dice.fraction() * (1 - OWN_WRITE_SHARE);
    Measure moment =
        dice.fraction() * (1 - OWN_WRITE_SHARE) >= PAST_SHARE
            ? Measure.NEWEST
            : dice.percent(50) ? Measure.BY_DATE : Measure.BY_NUMBER;
    Basis basis =
        moment == Measure.NEWEST
            ? Basis.NEWEST
            : past(readers.tickInLife(dice, claim, ticks), moment, dice);
    Target target = seat.target();
    if (kind < DATALOG_SHARE) {
      Question question = dice.pick(QUESTIONS);
      String argument = question.argument(seat.load().people(), claim);
      return () ->
          read(
              intendedNs,
              basis,
              () -> target.query(question.edn, argument, basis),
              (owed, answer) -> queryChecker.check(question, claim, owed, answer),
              Measure.DATALOG,
              question.measure);
    }
    Measure novelty = markSeen(claim) ? Measure.READ_BEFORE : Measure.FIRST_READ;
    if (kind < DATALOG_SHARE + HISTORY_SHARE) {
      return () ->
          read(
              intendedNs,
              basis,
              () -> target.history(claim, basis),
              (owed, answer) -> checker.checkHistory(claim, owed, answer),
              Measure.HISTORY);
    }
    return () ->
        read(
            intendedNs,
            basis,
            () -> target.pull(claim, basis),
            (owed, answer) -> checker.checkClaim(claim, owed, answer),
            Measure.CLAIM,
            moment,
            novelty);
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
      Measure... measures) {
    turns.acquireUninterruptibly();
    try {
      double behind =
          arrivals.perSecond(plan.stageAt(intendedNs))
              * (seat.clock().nowNs() - intendedNs)
              / Plan.SECOND_NS;
      if (behind > Calls.MOST_IN_FLIGHT) {
        throw new VarveException(
            ErrorCode.OVERLOADED, "the driver is " + Calls.MOST_IN_FLIGHT + " reads behind");
      }
      // The newest basis never goes back, so it must cover what the peer has shown already.
      Basis owed = basis.equals(Basis.NEWEST) ? basis.atLeast(seat.target().knownT()) : basis;
      T answer = call.get();
      long doneNs = seat.clock().nowNs();
      check.accept(owed, answer);
      seat.tally().waited(intendedNs, doneNs, measures);
    } catch (RuntimeException e) {
      seat.tally().failed(intendedNs, e, measures);
    } finally {
      turns.release();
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
