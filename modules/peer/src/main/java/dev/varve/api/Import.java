package dev.varve.api;

import java.util.Iterator;
import java.util.function.Consumer;

/**
 * Many transactions, to be committed in order. See {@link Connection#importAll}.
 *
 * @param name stays the same from run to run. A transaction without a key gets {@code name/number}
 * @param from how far an earlier run got. Those transactions are compared here and not sent
 * @param listener hears of progress, often, on the importing thread
 * @param ordered whether a new transaction is refused if a later one is already saved
 */
public record Import(
    String name,
    Iterator<? extends ImportItem> items,
    Mark from,
    Consumer<Progress> listener,
    boolean ordered) {
  /** Makes an ordered import. */
  public Import(
      String name, Iterator<? extends ImportItem> items, Mark from, Consumer<Progress> listener) {
    this(name, items, from, listener, true);
  }

  /** Stands for the first so many transactions, all of them saved. */
  public record Mark(long transactions, long digest) {
    public static final Mark START = new Mark(0, 0);
  }

  /**
   * How far a run has got.
   *
   * @param repeated how many of the saved transactions were saved before this run
   * @param facts how many facts this run is known to have added
   * @param t the highest number among its transactions that are saved, or 0
   */
  public record Progress(Mark saved, long repeated, long facts, long t) {}

  public static Import of(String name, Iterator<? extends ImportItem> items) {
    return new Import(name, items, Mark.START, _ -> {});
  }

  public Import from(Mark mark) {
    return new Import(name, items, mark, listener, ordered);
  }

  public Import withListener(Consumer<Progress> newListener) {
    return new Import(name, items, from, newListener, ordered);
  }

  /**
   * Saves whatever is missing, for items of which any may have been saved in another way. Any gain
   * in speed was not measured. It is off because an item can then commit after its successors, so
   * turn it on only if their order does not matter. See journal/import-order.md.
   */
  public Import inAnyOrder() {
    return new Import(name, items, from, listener, false);
  }
}
