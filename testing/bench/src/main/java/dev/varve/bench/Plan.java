package dev.varve.bench;

import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.Instants;
import dev.varve.model.VarveException;
import dev.varve.oracle.load.Past;
import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.StandardLoad;
import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * What all drivers of one run must agree on. Their clocks should be within a few milliseconds.
 *
 * @param stages the warm-up, and then the timed stages
 * @param uniformClosed whether the uniform share of reads is drawn from closed claims alone
 * @param floor whether a {@link FloorTarget} is driven, whose answers cannot be checked
 * @param writers how many drivers, the first ones, only write. With 0, all write and read
 * @param workers how many reads a driver makes at once
 * @param drivers the {@code host:port} at which each driver takes own-write reads
 * @param tailSeconds how long untimed writes go on afterwards, so that a crash can catch some in
 *     flight
 * @param earlierMicros instants at evenly spaced ticks of earlier runs on this store
 */
record Plan(
    Scale scale,
    long firstTick,
    long startMicros,
    List<Stage> stages,
    int tailSeconds,
    int rampSeconds,
    int retellOneIn,
    boolean uniformClosed,
    boolean floor,
    int writers,
    int workers,
    List<String> drivers,
    List<Long> earlierMicros) {
  static final long SECOND_NS = 1_000_000_000;
  private static final int EARLIER_MARKS = 256;
  private static final int MOST_NEIGHBOURS = 8;

  Plan {
    if (retellOneIn < 1 || workers < 1 || writers < 0 || writers >= drivers.size()) {
      throw VarveException.invalid(
          "--retell and --workers are at least 1, and --writers leaves a driver to read");
    }
  }

  /** Plans a run that carries on from whatever the store holds a second before its start. */
  static Plan next(
      Connection connection,
      Scale planned,
      Pace pace,
      List<Stage> stages,
      List<String> drivers,
      Instant start,
      int tailSeconds) {
    Database newest = connection.db(Patience.SYNCED);
    if (!connection.status().position().live()) {
      throw VarveException.invalid(
          "the store is not ready: run bench preload, then varve import --finish");
    }
    Scale scale = Preload.imported(newest, planned);
    StandardLoad load = StandardLoad.of(scale);
    Past past = load.past();
    // A machine that plans late must not count what the others' drivers have written since.
    Instant before = start.minusSeconds(1);
    Database db =
        EmbeddedTarget.microsOf(newest, newest.t()) > Instants.toMicros(before)
            ? newest.asOf(before)
            : newest;
    if (new Gaps(load, db).nearTheEnd()) {
      throw VarveException.invalid("the last run was cut off: run bench complete on its folder");
    }
    long earlier = db.t() - past.lastT();
    long[] marks = new long[earlier > 0 ? EARLIER_MARKS + 1 : 0];
    Parallel.each(
        marks.length,
        mark -> {
          long t = past.lastT() + Math.max(1, Math.ceilDiv(earlier * mark, EARLIER_MARKS));
          marks[mark] = Patience.get(() -> EmbeddedTarget.microsOf(db, t));
        });
    return of(
        scale,
        pace,
        stages,
        drivers,
        start,
        tailSeconds,
        past.ticksAt(db.t()),
        LongStream.of(marks).boxed().toList());
  }

  /** Plans the first run after an import, without asking a database. */
  static Plan first(
      Scale scale, Pace pace, List<Stage> stages, List<String> drivers, Instant start) {
    return of(scale, pace, stages, drivers, start, 0, scale.pastTicks(), List.of());
  }

  private static Plan of(
      Scale scale,
      Pace pace,
      List<Stage> stages,
      List<String> drivers,
      Instant start,
      int tailSeconds,
      long firstTick,
      List<Long> earlierMicros) {
    return new Plan(
        scale,
        firstTick,
        Instants.toMicros(start),
        stages,
        tailSeconds,
        Math.min(pace.rampSeconds, stages.getFirst().seconds()),
        pace.retellOneIn,
        pace.uniformClosed,
        pace.floor,
        pace.writers,
        pace.workers,
        drivers,
        earlierMicros);
  }

  /** Returns when a timed second begins, counted from the start. */
  long nsAt(int second) {
    return (warmupSeconds() + second) * SECOND_NS;
  }

  /** Returns the timed second at which each window ends, those of the warm-up included. */
  int[] windowEnds() {
    return IntStream.rangeClosed(1 - warmupSeconds(), seconds())
        .filter(second -> second % Summary.WINDOW_SECONDS == 0 || second == seconds())
        .toArray();
  }

  int warmupSeconds() {
    return stages.getFirst().seconds();
  }

  /** Returns how many seconds are timed. */
  int seconds() {
    return (int) (endNs() / SECOND_NS) - warmupSeconds();
  }

  /** Returns when timing ends, counted from the start. */
  long endNs() {
    return endNs(stages.size() - 1);
  }

  long endNs(int stage) {
    long seconds = 0;
    for (int i = 0; i <= stage; i++) {
      seconds += stages.get(i).seconds();
    }
    return seconds * SECOND_NS;
  }

  /** The last stage also holds for any time after it. */
  Stage stageAt(long ns) {
    long left = ns;
    for (Stage stage : stages) {
      left -= stage.seconds() * SECOND_NS;
      if (left < 0) {
        return stage;
      }
    }
    return stages.getLast();
  }

  /** Returns when so many of this run's writes are due. */
  long nsOf(double writes) {
    double left = writes;
    long ns = 0;
    int i = 0;
    for (;
        i < stages.size() - 1 && left >= stages.get(i).seconds() * stages.get(i).writesPerSecond();
        i++) {
      left -= stages.get(i).seconds() * stages.get(i).writesPerSecond();
      ns += stages.get(i).seconds() * SECOND_NS;
    }
    return ns + (long) (left * SECOND_NS / stages.get(i).writesPerSecond());
  }

  /** Returns a tick that no driver has reached by some moment. */
  long tickBeyond(long ns) {
    long limitNs = Math.min(ns, endNs() + tailSeconds * SECOND_NS);
    long writes = 0;
    while (nsOf((double) writes) < limitNs) {
      writes += Writes.TICKS_PER_BLOCK;
    }
    return firstTick + writes;
  }

  /** Returns the share of the reads that are sent at some moment. */
  double readShare(long ns) {
    return ns >= rampSeconds * SECOND_NS ? 1 : (double) ns / (rampSeconds * SECOND_NS);
  }

  /** Returns how many drivers write. The one that writes a rank's claims is its remainder. */
  int owners() {
    return writers > 0 ? writers : drivers.size();
  }

  int readers() {
    return drivers.size() - writers;
  }

  /**
   * Returns the drivers that read what one has written. They are spread evenly over the list, and
   * so over the machines.
   */
  IntStream neighboursOf(int driver) {
    if (writers > 0) {
      return IntStream.range(writers, driver < writers ? drivers.size() : writers);
    }
    int count = Math.clamp(drivers.size() - 1L, 1, MOST_NEIGHBOURS);
    return IntStream.rangeClosed(1, count)
        .map(step -> (driver + step * drivers.size() / (count + 1)) % drivers.size());
  }

  /** Returns about when a tick after the imported past was written. */
  Instant dateOf(long tick) {
    if (tick >= firstTick) {
      return Instants.ofMicros(startMicros + nsOf((double) (tick - firstTick)) / 1000);
    }
    double place =
        (tick - scale.pastTicks()) * (earlierMicros.size() - 1.0) / (firstTick - scale.pastTicks());
    long from = earlierMicros.get((int) place);
    return Instants.ofMicros(
        from + (long) (place % 1 * (earlierMicros.get((int) place + 1) - from)));
  }
}
