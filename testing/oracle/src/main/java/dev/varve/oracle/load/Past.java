package dev.varve.oracle.load;

import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The ten years that a store starts with, as numbered and dated transactions for a database that is
 * importing: the schema, then the people, then one for each tick. Any one can be made without the
 * others. Thread-safe.
 */
public final class Past {
  private static final Instant START = Instant.parse("2016-01-01T00:00:00Z");

  /** Every imported transaction is dated before this, and every later one after it. */
  public static final Instant END = Instant.parse("2026-01-01T00:00:00Z");

  private static final long SPAN_MICROS = ChronoUnit.MICROS.between(START, END);
  private static final int PEOPLE_PER_TRANSACTION = 100;

  private final Scale scale;
  private final Schedule schedule;
  private final People people;
  private final Stories stories;

  Past(Scale scale, Schedule schedule, People people, Stories stories) {
    this.scale = scale;
    this.schedule = schedule;
    this.people = people;
    this.stories = stories;
  }

  /** Returns the last transaction before tick 0. */
  public long setupT() {
    return 1L + Math.ceilDiv(people.adjusters() + people.parties(), PEOPLE_PER_TRANSACTION);
  }

  public long lastT() {
    return setupT() + scale.pastTicks();
  }

  /**
   * Counts the writes up to a transaction. Past {@link #lastT} they are no longer in tick order.
   */
  public long ticksAt(long t) {
    return Math.max(0, t - setupT());
  }

  public long tOf(long tick) {
    return setupT() + 1 + tick;
  }

  /** Returns the instant of a transaction up to {@link #lastT}. */
  public Instant instant(long t) {
    return t > setupT() ? instantOf(scale, ticksAt(t) - 1) : START.minusMillis(tOf(0) - t);
  }

  /** Returns the key of a transaction up to {@link #lastT}. */
  public String key(long t) {
    return t > setupT() ? schedule.at(ticksAt(t) - 1).key() : "setup-" + t;
  }

  /** Returns a transaction up to {@link #lastT}, with its instant in its data. */
  public Tx transaction(long t) {
    Tx tx =
        t > setupT()
            ? stories.transaction(schedule.at(ticksAt(t) - 1))
            : new Tx(t == 1 ? ClaimsSchema.definitions() : people((int) t - 2), key(t), "setup");
    tx.data().add(List.of("db/add", "db/tx", "db/txInstant", instant(t)));
    return tx;
  }

  /**
   * As {@link #transaction}, for a store that declares constraints. Its numbers are the same: the
   * second transaction enables them, and the third declares them and has the second's people too.
   */
  public Tx constrainedTransaction(long t) {
    if (setupT() < 3) {
      throw new IllegalArgumentException("a store with constraints needs at least 25 open claims");
    }
    if (t == 2) {
      return new Tx(List.of(List.of("db/enableConstraints")), key(t), "setup");
    }
    Tx tx = transaction(t);
    if (t == 3) {
      tx.data().addAll(0, people(0));
      tx.data().addAll(ClaimsSchema.constraints());
    }
    return tx;
  }

  static Instant instantOf(Scale scale, long tick) {
    long micros = tick * (SPAN_MICROS / scale.decadeTicks());
    return START.plus(micros, ChronoUnit.MICROS);
  }

  private List<Object> people(int batch) {
    int first = batch * PEOPLE_PER_TRANSACTION;
    int end = Math.min(first + PEOPLE_PER_TRANSACTION, people.adjusters() + people.parties());
    List<Object> data = new ArrayList<>();
    for (int i = first; i < end; i++) {
      Person person =
          i < people.adjusters() ? people.adjuster(i) : people.party(i - people.adjusters());
      Map<String, Object> entity = new LinkedHashMap<>();
      entity.put(person.kind() + "/key", person.key());
      entity.put(person.kind() + "/name", person.name());
      data.add(entity);
    }
    return data;
  }
}
