package dev.varve.query;

import java.util.List;
import org.jspecify.annotations.Nullable;

/** Sees what a query's calls compute, and may refuse it. Thread-safe. */
public interface Watch {
  Watch NONE = (_, _, _) -> {};

  /**
   * Takes a call as it was written, its arguments as one row holds them, and its result. A refusal
   * counts as the call's failure, and so only for a row that the other clauses accept.
   */
  void check(String call, List<@Nullable Object> arguments, Object result);
}
