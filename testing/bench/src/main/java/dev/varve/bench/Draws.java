package dev.varve.bench;

import dev.varve.oracle.Dice;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.Past;
import dev.varve.oracle.load.Readers;
import dev.varve.oracle.load.StandardLoad;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what one driver reads at each moment. It keeps no state and calls nothing of the peer, so
 * it can be {@linkplain Rehearsal rehearsed}. Thread-safe.
 */
final class Draws {
  private static final double HISTORY_SHARE = 0.05;
  private static final double DATALOG_SHARE = 0.10;
  private static final double PAST_SHARE = 0.40;
  private static final List<Question> QUESTIONS = List.of(Question.values());

  /** Commits are not quite in tick order, so readers choose among ticks at least this old. */
  private static final double REORDERING_SECONDS = 0.05;

  /**
   * A read.
   *
   * @param kind one of {@link Measure#READS}
   * @param moment whether it is of the newest basis, or by {@code asOfT} or {@code date}
   * @param state whether the claim is open or closed
   * @param question with its {@code argument}, for Datalog
   */
  record Drawn(
      Claim claim,
      Measure kind,
      Measure moment,
      Measure state,
      long asOfT,
      @Nullable Instant date,
      @Nullable Question question,
      String argument) {}

  private final Plan plan;
  private final StandardLoad load;
  private final int driver;
  private final Readers readers;
  private final Readers.Route route;

  Draws(Plan plan, StandardLoad load, int driver) {
    this.plan = plan;
    this.load = load;
    this.driver = driver;
    readers = plan.uniformClosed() ? load.readers().uniformClosed() : load.readers();
    route = readers.route(Math.max(0, driver - plan.writers()), plan.readers());
  }

  Arrivals arrivals() {
    return new Arrivals(plan, driver, route.share());
  }

  /** Takes the highest t that the peer has shown, so that no read waits for a write. */
  Drawn at(long intendedNs, long shownT) {
    Stage stage = plan.stageAt(intendedNs);
    Past past = load.past();
    long reordered = Writes.TICKS_PER_BLOCK + (long) (stage.writesPerSecond() * REORDERING_SECONDS);
    long ticks = Math.max(plan.firstTick(), past.ticksAt(shownT) - reordered);
    Dice dice = new Dice(plan.startMicros(), driver, intendedNs);
    Claim claim = stage.routed() ? route.claim(dice, ticks) : readers.claim(dice, ticks);
    double share = dice.fraction() * (1 - Reads.OWN_WRITE_SHARE);
    Measure kind =
        share < DATALOG_SHARE
            ? Measure.DATALOG
            : share < DATALOG_SHARE + HISTORY_SHARE ? Measure.HISTORY : Measure.CLAIM;
    Measure moment =
        dice.fraction() * (1 - Reads.OWN_WRITE_SHARE) >= PAST_SHARE
            ? Measure.NEWEST
            : dice.percent(50) ? Measure.BY_DATE : Measure.BY_NUMBER;
    long tick = moment == Measure.NEWEST ? ticks : readers.tickInLife(dice, claim, ticks);
    Instant date = moment == Measure.BY_DATE ? dateOf(tick, dice) : null;
    Question question = kind == Measure.DATALOG ? dice.pick(QUESTIONS) : null;
    boolean open = claim.generation() == load.schedule().opened(claim.rank(), ticks) - 1;
    return new Drawn(
        claim,
        kind,
        moment,
        open ? Measure.OPEN : Measure.CLOSED,
        past.tOf(tick),
        date,
        question,
        question == null ? "" : question.argument(load.people(), claim));
  }

  private Instant dateOf(long tick, Dice dice) {
    return tick < plan.scale().pastTicks()
        ? load.past().instant(load.past().tOf(tick)).plusMillis(dice.below(2))
        : plan.dateOf(tick);
  }
}
