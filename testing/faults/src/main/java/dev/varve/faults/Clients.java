package dev.varve.faults;

import dev.varve.api.Basis;
import dev.varve.faults.check.Answer;
import dev.varve.faults.check.Call;
import dev.varve.faults.check.Moment;
import dev.varve.faults.check.Outcome;
import dev.varve.model.ErrorCode;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.Write;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicLong;

/** What the clients do. Each method is one client's errand, and blocks until it is over. */
final class Clients {
  private static final Duration RETRY = Duration.ofMillis(100);
  private static final int HTTP_PERCENT = 20;
  private static final int DATALOG_PERCENT = 10;

  private final Subjects subjects;
  private final Recorder recorder;
  private final List<Target> embedded;
  private final List<Target> http;
  private final Sample<Call.Read> answered = new Sample<>();
  private final Sample<Write> written = new Sample<>();
  private final AtomicLong registerValues = new AtomicLong();
  private final long firstT;
  private volatile Outcome.Saved lastSaved;
  private volatile String lastSubject = Subjects.REGISTERS.getFirst();
  private volatile boolean abandoned;

  Clients(
      Subjects subjects,
      Recorder recorder,
      List<Target> embedded,
      List<Target> http,
      Outcome.Saved setUp) {
    this.subjects = subjects;
    this.recorder = recorder;
    this.embedded = embedded;
    this.http = http;
    firstT = setUp.t();
    lastSaved = setUp;
  }

  /** Makes writes give up instead of trying again. */
  void abandon() {
    abandoned = true;
  }

  /** Sends a claim's next step until it has an answer, on any peers, and says if it was saved. */
  boolean write(Write write, Dice dice, Executor alongside) throws InterruptedException {
    Subjects.Intent intent = subjects.write(write);
    if (dice.percent(1)) {
      Target rival = any(dice);
      alongside.execute(() -> recorder.write(rival, intent, Basis.DEFAULT_TIMEOUT));
    }
    while (!abandoned) {
      Target target = any(dice);
      switch (recorder.write(target, intent, timeout(dice))) {
        case Outcome.Saved saved -> {
          lastSaved = saved;
          lastSubject = intent.subject();
          written.add(write);
          if (dice.percent(5)) {
            Dice own = new Dice(dice.bits());
            alongside.execute(() -> readBack(target, intent.subject(), saved.t(), own));
          }
          return true;
        }
        case Outcome.Conflict _, Outcome.RefusedBefore _ -> {
          return false;
        }
        case Outcome.Failed _ -> Thread.sleep(RETRY.plusMillis(dice.below(RETRY.toMillis())));
      }
    }
    return false;
  }

  /**
   * Reads a register and swaps it, in a race with others. A refused swap is never sent again, so
   * the log shows whether the refusal was true.
   */
  void swap(Dice dice) {
    String register = dice.pick(Subjects.REGISTERS);
    Moment moment = dice.percent(50) ? new Moment.Synced() : new Moment.Newest();
    if (read(any(dice), register, Subjects.PULL, moment).answer() instanceof Answer.Found found) {
      Subjects.Intent intent =
          Subjects.swap(register, found.value(), registerValues.incrementAndGet());
      Outcome outcome = recorder.write(any(dice), intent, timeout(dice));
      if (outcome.equals(new Outcome.Failed(ErrorCode.UNKNOWN_OUTCOME)) && dice.percent(50)) {
        recorder.write(any(dice), intent, timeout(dice));
      }
    }
  }

  /**
   * Asks something about the first ticks' claims, or repeats a question or a write from long ago.
   */
  void ask(long ticks, Dice dice) {
    Target target = any(dice);
    int choice = dice.index(100);
    if (choice < 2) {
      written.pick().ifPresent(old -> recorder.write(target, subjects.write(old), timeout(dice)));
    } else if (choice < 22) {
      answered.pick().ifPresent(old -> askAgain(recorder, target, old));
    } else if (dice.percent(DATALOG_PERCENT)) {
      query(target, subjects.load().readers().claim(dice, ticks), dice);
    } else {
      String subject =
          dice.percent(20) ? lastSubject : subjects.load().readers().claim(dice, ticks).number();
      boolean history = dice.percent(5) && !Subjects.REGISTERS.contains(subject);
      read(target, subject, history ? Subjects.HISTORY : Subjects.PULL, moment(dice));
    }
  }

  /** Says whether a peer takes a write and answers a sync read. */
  boolean works(Target target) {
    String register = Subjects.PROBED_REGISTER;
    return read(target, register, Subjects.PULL, new Moment.Synced()).answer()
            instanceof Answer.Found found
        && recorder.write(
                target,
                Subjects.swap(register, found.value(), registerValues.incrementAndGet()),
                Basis.DEFAULT_TIMEOUT)
            instanceof Outcome.Saved;
  }

  /** Repeats an answered read, as of the date that it gave or the number that it was told. */
  static Call.Read askAgain(Recorder recorder, Target target, Call.Read old) {
    Moment moment =
        old.moment() instanceof Moment.AsOfDate ? old.moment() : new Moment.AsOf(old.shownT());
    return recorder.read(target, old.subject(), old.view(), moment);
  }

  private void query(Target target, Claim claim, Dice dice) {
    if (dice.index(3) == 0) {
      read(target, claim.number(), Subjects.TOTALS, moment(dice));
    } else {
      String view = dice.pick(Listings.VIEWS);
      read(target, Listings.subject(subjects.load().people(), view, claim), view, moment(dice));
    }
  }

  private void readBack(Target writtenTo, String subject, long t, Dice dice) {
    if (writtenTo instanceof EmbeddedTarget && dice.percent(25)) {
      read(writtenTo, subject, Subjects.PULL, new Moment.AfterOwnWrite(t));
    } else {
      read(any(dice), subject, Subjects.PULL, new Moment.AtLeast(t));
    }
  }

  private Call.Read read(Target target, String subject, String view, Moment moment) {
    Call.Read read = recorder.read(target, subject, view, moment);
    if (read.shownT() >= firstT) {
      answered.add(read);
    }
    return read;
  }

  /** Dates come from the database's own instants, so they straddle its present on any clock. */
  private Moment moment(Dice dice) {
    Outcome.Saved last = lastSaved;
    return switch (dice.index(10)) {
      case 0, 1, 2 -> new Moment.Newest();
      case 3, 4 -> new Moment.Synced();
      case 5 -> new Moment.AsOf(Math.max(firstT, last.t() + dice.between(-20, 20)));
      case 6 -> new Moment.AsOf(firstT + dice.below(last.t() - firstT + 1));
      case 7 -> new Moment.AsOfDate(last.instantMicros() + dice.between(0, 1_500_000));
      default ->
          new Moment.AsOfDate(
              last.instantMicros()
                  + dice.between(0, 30_000)
                  - (last.t() > firstT + 1000 ? 10_000 : 0));
    };
  }

  /** Some clients are impatient, which leaves their writes in flight. */
  private static Duration timeout(Dice dice) {
    return dice.percent(5) ? Duration.ofMillis(dice.between(5, 500)) : Basis.DEFAULT_TIMEOUT;
  }

  private Target any(Dice dice) {
    Target target = dice.pick(!http.isEmpty() && dice.percent(HTTP_PERCENT) ? http : embedded);
    return target.isBusy() ? dice.pick(embedded) : target;
  }
}
