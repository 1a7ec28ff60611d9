package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.api.HistoryRequest;
import dev.varve.bench.Transcript.Asked;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.Write;
import java.lang.management.ManagementFactory;
import java.time.Instant;
import java.util.BitSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/**
 * One driver's reads: a Poisson stream of its own, and own-write reads for its neighbours. Answers
 * go to the {@link Transcript}, and are checked after the run.
 */
final class Reads {
  static final double OWN_WRITE_SHARE = 0.10;

  /** Two claims that share a bit make the second count as read before. */
  private static final int SEEN_BITS = 1 << 24;

  /** Made once, since a stack trace for each would take the cores from the other reads. */
  @SuppressWarnings("StaticAssignmentOfThrowable")
  private static final VarveException HOPELESS =
      new VarveException(
          ErrorCode.OVERLOADED, "the driver is " + Calls.MOST_IN_FLIGHT + " reads behind");

  private final Seat seat;
  private final Plan plan;
  private final Draws draws;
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
    draws = new Draws(plan, seat.load(), seat.index());
    arrivals = draws.arrivals();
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
        seat.transcript().add(new Asked(-1, claim, Basis.NEWEST, 0, 0), answer);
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
   * @param done told whether there was an answer, before that is written down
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
        if (!plan.floor()) {
          seat.transcript()
              .add(new Asked(askedNs, write.claim(), basis, t, write.version()), answer);
        }
        stopwatch.lap(Cost.RECORDING);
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

  /** Returns the read that is due at some moment. */
  Runnable draw(long intendedNs) {
    Draws.Drawn drawn = draws.at(intendedNs, shownT.get());
    Claim claim = drawn.claim();
    Instant date = drawn.date();
    Basis basis =
        date != null
            ? Basis.NEWEST.asOf(date)
            : drawn.moment() == Measure.BY_NUMBER ? Basis.NEWEST.asOf(drawn.asOfT()) : Basis.NEWEST;
    Question question = drawn.question();
    if (question != null) {
      return new Query(intendedNs, claim, basis, question, drawn.argument());
    }
    Measure novelty = markSeen(claim) ? Measure.READ_BEFORE : Measure.FIRST_READ;
    return drawn.kind() == Measure.HISTORY
        ? new History(intendedNs, claim, basis)
        : new WholeClaim(intendedNs, claim, basis, drawn.moment(), novelty, drawn.state());
  }

  /** The newest basis never goes back, and holds the peer's own writes. */
  private long leastT(Basis basis) {
    return isNewest(basis) ? Math.max(shownT.get(), writtenT.get()) : 0;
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

  /** A read that has been drawn, and is made, written down and tallied when it falls due. */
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

    /** Returns the answer's t. */
    abstract long record(Asked asked, T answer);

    @Override
    public void run() {
      try {
        long beganNs = seat.clock().nowNs();
        if (beganNs > hopelessNs) {
          throw HOPELESS;
        }
        Asked asked = new Asked(intendedNs, claim, basis, leastT(basis), 0);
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
          long t = record(asked, answer);
          if (isNewest(basis)) {
            shownT.accumulateAndGet(t, Math::max);
          }
          stopwatch.lap(Cost.RECORDING);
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
    long record(Asked asked, Target.Pulled answer) {
      seat.transcript().add(asked, answer);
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
    long record(Asked asked, HistoryRequest.Page answer) {
      seat.transcript().add(asked, answer);
      return answer.t();
    }
  }

  private final class Query extends Read<Target.Found> {
    private final Question question;
    private final String argument;

    Query(long intendedNs, Claim claim, Basis basis, Question question, String argument) {
      super(intendedNs, claim, basis, Measure.DATALOG, question.measure);
      this.question = question;
      this.argument = argument;
    }

    @Override
    Target.Found call() {
      return seat.target().query(question.edn, argument, basis);
    }

    @Override
    long record(Asked asked, Target.Found answer) {
      seat.transcript().add(asked, question, answer);
      return answer.t();
    }
  }
}
