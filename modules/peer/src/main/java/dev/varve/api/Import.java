package dev.varve.api;

import java.util.function.Consumer;

/**
 * Many transactions, to be committed in order. See {@link Connection#importAll}.
 *
 * @param name stays the same from run to run. A transaction without a key gets {@code name/number}
 * @param items may be read twice, to check them and to save them, and must be the same each time
 * @param from how far an earlier run got. The items and the database must both bear that out
 * @param listener hears of progress, often, on the importing thread
 * @param ordered whether a new transaction is refused if a later one is already saved
 */
public record Import(
    String name,
    Iterable<? extends ImportItem> items,
    Mark from,
    Consumer<Progress> listener,
    boolean ordered) {
  /** Stands for the first so many transactions, all of them saved. */
  public record Mark(long transactions, long digest) {
    public static final Mark START = new Mark(0, 0);
  }

  /**
   * How far a run has got.
   *
   * @param repeated how many of the saved transactions were saved before this run, or by a call of
   *     this run whose reply was lost
   * @param facts how many facts this run is known to have added
   * @param t the highest number among its transactions that are saved, or 0
   * @param resent how many of the repeated ones this run may have saved, since it sent them twice
   */
  public record Progress(Mark saved, long repeated, long facts, long t, long resent) {
    public Progress(Mark saved, long repeated, long facts, long t) {
      this(saved, repeated, facts, t, 0);
    }
  }

  public static Import of(String name, Iterable<? extends ImportItem> items) {
    return new Import(name, items, Mark.START, unused -> {}, true);
  }

  public Import from(Mark mark) {
    return new Import(name, items, mark, listener, ordered);
  }

  public Import withListener(Consumer<Progress> newListener) {
    return new Import(name, items, from, newListener, ordered);
  }

  /**
   * Saves whatever is missing, and so spares the pass that checks the items. It is off because an
   * item can then commit after a successor that was saved earlier, so turn it on only if that does
   * not matter. See journal/explicit-imports.md.
   */
  public Import inAnyOrder() {
    return new Import(name, items, from, listener, false);
  }
}
