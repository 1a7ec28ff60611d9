package dev.varve.query;

/** Sees what a query's calls compute, and may refuse it. Thread-safe. */
public interface Watch {
  Watch NONE = (_, _) -> {};

  /**
   * Takes a call as it was written, and one of its results. A refusal counts as the call's failure,
   * and so only for a row that the other clauses accept.
   */
  void check(String call, Object result);
}
