package dev.varve.model;

/**
 * How far a database's history has got.
 *
 * @param t the last transaction
 * @param settledMicros no later transaction has an instant at or before this
 * @param live false while the database is importing and its instants do not follow the clock
 */
public record Position(long t, long settledMicros, boolean live) {
  /** The {@code settledMicros} of a database with no transaction and no watermark. */
  public static final long NEVER = -(1L << 60);

  /** Returns the position of a new database. */
  public static Position start(boolean live) {
    return new Position(0, NEVER, live);
  }

  /** Returns all that two positions in one history prove together. */
  public Position max(Position other) {
    return new Position(
        Math.max(t, other.t), Math.max(settledMicros, other.settledMicros), live || other.live);
  }

  /** Tells whether this is further on than another position in the same history. */
  public boolean isAfter(Position other) {
    return t > other.t || settledMicros > other.settledMicros || (live && !other.live);
  }
}
