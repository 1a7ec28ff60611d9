package dev.varve.query.exec;

import dev.varve.model.VarveException;
import dev.varve.query.rows.Rows;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** One clause, ready to run at one place in a plan. */
interface Step {
  /** Hears of a row on which a function failed. */
  interface Failures {
    void accept(@Nullable Object[] row, VarveException failure);
  }

  /** What a seek costs among so many that few are cached, in datoms walked. */
  int COLD_SEEK_COST = 10 * PatternJoin.SEEK_COST;

  /** What sorting a row or a datom costs, in datoms walked. */
  int SORT_COST = 6;

  /**
   * What a step is expected to do for each row that it is given.
   *
   * @param work in datoms walked
   * @param whole whether it reads all of something, selecting nothing
   */
  record Estimate(double rows, double work, boolean whole) {
    Estimate(double rows, double work) {
      this(rows, work, false);
    }

    /** Every row goes on to cost about a seek in the steps after. */
    double cost() {
      return rows * PatternJoin.SEEK_COST + work / 4;
    }
  }

  /**
   * Returns an estimate if the step is sure to make at most one row of each, which takes no
   * statistics.
   */
  @Nullable Estimate ifNarrowing(@Nullable Object[] row);

  Estimate estimate(List<@Nullable Object[]> sample);

  /** The same, for a step that some rows make cheaper for each of them. */
  default Estimate estimate(List<@Nullable Object[]> sample, List<@Nullable Object[]> rows) {
    return estimate(sample);
  }

  void run(List<@Nullable Object[]> rows, Rows.Out out);

  /** Passes on any rows that it held back, once it has been given the last. */
  default void finish(Rows.Out out) {}

  /** Says how it ran, and then gives a line for each step inside it. */
  List<String> describe();
}
