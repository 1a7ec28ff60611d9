package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.model.Instants;
import dev.varve.model.VarveException;
import dev.varve.oracle.load.Past;
import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.StandardLoad;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * What all drivers of one run must agree on. Their clocks should be within a few milliseconds.
 *
 * @param writers how many drivers, the first ones, only write. With 0, all write and read
 * @param drivers the {@code host:port} at which each driver takes own-write reads
 * @param tailSeconds how long untimed writes go on afterwards, so that a crash can catch some in
 *     flight
 * @param earlierMicros instants at evenly spaced ticks of earlier runs on this store
 */
record Plan(
    Scale scale,
    long firstTick,
    long startMicros,
    int warmupSeconds,
    int seconds,
    int tailSeconds,
    double writesPerSecond,
    double readsPerSecond,
    boolean routeByClaim,
    int rampSeconds,
    int retellOneIn,
    int writers,
    List<String> drivers,
    List<Long> earlierMicros) {
  static final long SECOND_NS = 1_000_000_000;
  private static final int EARLIER_MARKS = 256;
  private static final int MOST_NEIGHBOURS = 4;

  /** Plans a run that carries on from whatever the store holds. */
  static Plan next(
      Connection connection,
      Scale scale,
      Pace pace,
      List<String> drivers,
      Instant start,
      int tailSeconds) {
    Past past = StandardLoad.of(scale).past();
    Database db = connection.db(Basis.NEWEST.synced());
    Preload.requireSameStore(db, past);
    if (db.t() < past.lastT() || !connection.status().position().live()) {
      throw VarveException.invalid(
          "the store is not ready: run bench preload to its end, then varve import --finish");
    }
    long earlier = db.t() - past.lastT();
    List<Long> marks = new ArrayList<>();
    for (int mark = 1; earlier > 0 && mark <= EARLIER_MARKS; mark++) {
      long t = past.lastT() + Math.ceilDiv(earlier * mark, EARLIER_MARKS);
      marks.add(Instants.toMicros(connection.log(t, t).iterator().next().provenance().instant()));
    }
    return new Plan(
        scale,
        past.ticksAt(db.t()),
        Instants.toMicros(start),
        pace.warmupSeconds,
        pace.seconds,
        tailSeconds,
        pace.writesPerSecond,
        pace.readsPerSecond,
        pace.routeByClaim,
        Math.min(pace.rampSeconds, pace.warmupSeconds),
        pace.retellOneIn,
        pace.writers,
        drivers,
        marks);
  }

  /** Returns when timing ends, counted from the start. */
  long endNs() {
    return (warmupSeconds + seconds) * SECOND_NS;
  }

  /** Returns the share of the reads that are sent at some moment. */
  double readShare(long ns) {
    return ns >= rampSeconds * SECOND_NS ? 1 : (double) ns / (rampSeconds * SECOND_NS);
  }

  /** Returns the one driver that writes to a rank's claims. */
  int ownerOf(int rank) {
    return rank % (writers > 0 ? writers : drivers.size());
  }

  int readers() {
    return drivers.size() - writers;
  }

  /** Returns the driver that reads a rank's claims, when they are routed. */
  int readerOf(int rank) {
    return writers + rank % readers();
  }

  /** Returns the drivers that read what one has written. */
  IntStream neighboursOf(int driver) {
    if (writers > 0) {
      return IntStream.range(writers, driver < writers ? drivers.size() : writers);
    }
    return IntStream.rangeClosed(1, Math.clamp(drivers.size() - 1L, 1, MOST_NEIGHBOURS))
        .map(step -> (driver + step) % drivers.size());
  }

  /** Returns about when a tick after the imported past was written. */
  Instant dateOf(long tick) {
    if (tick >= firstTick) {
      return Instants.ofMicros(startMicros + (long) ((tick - firstTick) * 1e6 / writesPerSecond));
    }
    long mark = (tick - scale.pastTicks()) * earlierMicros.size() / (firstTick - scale.pastTicks());
    return Instants.ofMicros(earlierMicros.get((int) mark));
  }
}
