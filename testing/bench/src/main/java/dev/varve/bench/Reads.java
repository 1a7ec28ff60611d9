package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.api.HistoryRequest;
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
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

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

  /** Made once, since a stack trace for each would take the cores from the other reads. */
  @SuppressWarnings("StaticAssignmentOfThrowable")
  private static final VarveException HOPELESS =
      new VarveException(
          ErrorCode.OVERLOADED, "the driver is " + Calls.MOST_IN_FLIGHT + " reads behind");

  private final Seat seat;
  private final Plan plan;
  private final Checker checker;
  private final QueryChecker queryChecker;
  private final Readers readers;
  private final Readers.Route route;
  private final Arrivals arrivals;
  private final Calls ownWrites = new Calls(Runnable::run);

  private final BitSet seen = new BitSet(SEEN_BITS);

  /** The highest t of any answer from the newest basis. */
  private final AtomicLong shownT = new AtomicLong();

  /** The highest t that this peer has acknowledged. */
  private final AtomicLong writtenT = new AtomicLong();

  Reads(Seat seat) {
    this.seat = seat;
    plan = seat.plan();
    checker = new Checker(seat.load(), seat.evidence()::add, plan.retellOneIn());
    queryChecker = new QueryChecker(seat.load(), checker, seat.evidence()::add);
    readers = plan.uniformClosed() ? seat.load().readers().uniformClosed() : seat.load().readers();
    route = readers.route(Math.max(0, seat.index() - plan.writers()), plan.readers());
    arrivals = new Arrivals(plan, seat.index(), route.share());
  }

  /** Reads one whole claim at once, whenever the plan starts, to time this process's start. */
  void first() {
    Claim claim =
        seat.load().readers().claim(new Dice(plan.startMicros(), seat.index()), plan.firstTick());
    try {
      Target.Pulled answer = Patience.get(() -> seat.target().pull(claim, Basis.NEWEST));
      seat.tally().firstAnswer(ManagementFactory.getRuntimeMXBean().getUptime());
      markSeen(claim);
      shownT.accumulateAndGet(answer.t(), Math::max);
      if (!plan.floor()) {
        checker.checkClaim(claim, Basis.NEWEST, answer);
      }
    } catch (RuntimeException e) {
      seat.tally().failed(-1, e, Measure.CLAIM);
    }
  }

  void run() {
    if (seat.index() >= plan.writers()) {
      new Crew(seat.clock(), arrivals, this::draw).run(plan.workers());
    }
  }

  /** Takes a transaction that this peer has acknowledged. */
  void written(long t) {
    writtenT.accumulateAndGet(t, Math::max);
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
      try {
        DriverMeter.Stopwatch stopwatch = seat.meter().start();
        try {
          answer = seat.target().pull(write.claim(), basis);
        } finally {
          stopwatch.lap(Cost.IN_CLAIMS);
        }
        done.accept(true);
        shownT.accumulateAndGet(answer.t(), Math::max);
        stopwatch = seat.meter().start();
        if (!plan.floor() && checker.checkClaim(write.claim(), basis, answer) < write.version()) {
          throw new WrongAnswer("%s is missing at t = %d", write, answer.t());
        }
        stopwatch.lap(Cost.CHECKING);
      } catch (RuntimeException e) {
        if (answer == null) {
          done.accept(false);
          seat.tally().failed(askedNs, e, Measure.CLAIM, Measure.OWN_WRITE);
        } else {
          seat.tally().failed(seat.clock().nowNs(), e);
        }
      }
    });
  }

  /** Returns how many ticks this peer can be expected to hold. */
  private long ticks(Stage stage) {
    long reordered = Writes.TICKS_PER_BLOCK + (long) (stage.writesPerSecond() * REORDERING_SECONDS);
    return Math.max(plan.firstTick(), seat.load().past().ticksAt(shownT.get()) - reordered);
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
    if (kind < DATALOG_SHARE) {
      return new Query(intendedNs, claim, basis, dice.pick(QUESTIONS));
    }
    Measure novelty = markSeen(claim) ? Measure.READ_BEFORE : Measure.FIRST_READ;
    return kind < DATALOG_SHARE + HISTORY_SHARE
        ? new History(intendedNs, claim, basis)
        : new WholeClaim(intendedNs, claim, basis, moment, novelty, state(claim, ticks));
  }

  private Measure state(Claim claim, long ticks) {
    int opened = seat.load().schedule().opened(claim.rank(), ticks);
    return claim.generation() == opened - 1 ? Measure.OPEN : Measure.CLOSED;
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

  /** The newest basis never goes back, and holds the peer's own writes. */
  private Basis owed(Basis basis) {
    return isNewest(basis) ? basis.atLeast(Math.max(shownT.get(), writtenT.get())) : basis;
  }

  private static boolean isNewest(Basis basis) {
    return basis.asOfT() == null && basis.asOfInstant() == null;
  }

  /** Returns whether the claim had been read here already. */
  private synchronized boolean markSeen(Claim claim) {
    int bit = new Dice(claim.rank(), claim.generation()).index(SEEN_BITS);
    boolean before = seen.get(bit);
    seen.set(bit);
    return before;
  }

  /** A read that has been drawn, and is made, checked and tallied when it falls due. */
  private abstract class Read<T> implements Runnable {
    final Claim claim;
    final Basis basis;
    private final long intendedNs;
    private final long hopelessNs;
    private final Measure[] measures;

    Read(long intendedNs, Claim claim, Basis basis, Measure... measures) {
      this.intendedNs = intendedNs;
      this.claim = claim;
      this.basis = basis;
      this.measures = measures;
      hopelessNs =
          intendedNs
              + (long)
                  (Calls.MOST_IN_FLIGHT
                      * Plan.SECOND_NS
                      / arrivals.perSecond(plan.stageAt(intendedNs)));
    }

    abstract T call();

    /** Returns the t of a right answer. */
    abstract long check(Basis owed, T answer);

    @Override
    public void run() {
      try {
        long beganNs = seat.clock().nowNs();
        if (beganNs > hopelessNs) {
          throw HOPELESS;
        }
        Basis owed = owed(basis);
        DriverMeter.Stopwatch stopwatch = seat.meter().start();
        T answer;
        long doneNs;
        try {
          answer = call();
          doneNs = seat.clock().nowNs();
        } finally {
          stopwatch.lap(Cost.inside(measures[0]));
        }
        Measure cause = Anatomy.cause(beganNs - intendedNs, doneNs - intendedNs);
        if (cause != null && measures[0] == Measure.CLAIM) {
          seat.tally().waited(intendedNs, doneNs, cause);
        }
        if (!plan.floor()) {
          long t = check(owed, answer);
          if (isNewest(basis)) {
            shownT.accumulateAndGet(t, Math::max);
          }
          stopwatch.lap(Cost.CHECKING);
        }
        seat.tally().waited(intendedNs, doneNs, measures);
      } catch (RuntimeException e) {
        seat.tally().failed(intendedNs, e, measures);
      }
    }
  }

  private final class WholeClaim extends Read<Target.Pulled> {
    WholeClaim(
        long intendedNs, Claim claim, Basis basis, Measure moment, Measure novelty, Measure state) {
      super(intendedNs, claim, basis, Measure.CLAIM, moment, novelty, state);
    }

    @Override
    Target.Pulled call() {
      return seat.target().pull(claim, basis);
    }

    @Override
    long check(Basis owed, Target.Pulled answer) {
      checker.checkClaim(claim, owed, answer);
      return answer.t();
    }
  }

  private final class History extends Read<HistoryRequest.Page> {
    History(long intendedNs, Claim claim, Basis basis) {
      super(intendedNs, claim, basis, Measure.HISTORY);
    }

    @Override
    HistoryRequest.Page call() {
      return seat.target().history(claim, basis);
    }

    @Override
    long check(Basis owed, HistoryRequest.Page answer) {
      checker.checkHistory(claim, owed, answer);
      return answer.t();
    }
  }

  private final class Query extends Read<Target.Found> {
    private final Question question;
    private final String argument;

    Query(long intendedNs, Claim claim, Basis basis, Question question) {
      super(intendedNs, claim, basis, Measure.DATALOG, question.measure);
      this.question = question;
      argument = question.argument(seat.load().people(), claim);
    }

    @Override
    Target.Found call() {
      return seat.target().query(question.edn, argument, basis);
    }

    @Override
    long check(Basis owed, Target.Found answer) {
      queryChecker.check(question, claim, owed, answer);
      return answer.t();
    }
  }
}
