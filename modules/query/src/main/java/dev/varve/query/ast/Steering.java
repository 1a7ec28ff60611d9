package dev.varve.query.ast;

/**
 * Overrules the planner, so that a test can show that no answer depends on a plan, and a benchmark
 * what another plan would cost.
 */
public interface Steering {
  Steering NONE = new Steering() {};

  /** A way to join that the planner may use or do without. */
  enum Method {
    /** Walk an attribute once and find the rows by hash, rather than seek for each row. */
    WALK,
    /** Narrow a scan by the comparisons of its value. */
    RANGE,
    /** Read only the entities that the full-text index proposes. */
    TEXT_INDEX,
    /** Drop the entities that cannot have a common value, before reading them. */
    SIEVE,
    /** Leap over those entities inside a scan. */
    LEAP,
    /** Sort rows as soon as a limited answer's order is known, and stop when it is full. */
    PAGE,
    /** Treat a join as one of very many rows: merge, make a table, or hold the rows back. */
    BULK,
    /** Run ranges of a long first scan on several threads. */
    SPLIT
  }

  /** Returns which of the clauses that can run goes next, or -1 to leave it to the planner. */
  default int next(int clauses) {
    return -1;
  }

  default boolean uses(Method method, boolean planned) {
    return planned;
  }
}
