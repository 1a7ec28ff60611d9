package dev.varve.query;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Sorts any number of rows of one width in bounded memory. Those that do not fit go to disk as
 * sorted runs, which are merged as they are read. Rows that arrive nearly in order make one run.
 */
final class Sorter implements AutoCloseable {
  /** A sorter that wants few rows drops the others once it holds about so many more. */
  private static final int PRUNE_SLACK = 1024;

  /** One in so many rows stays in memory at a spill, for late ones to be sorted in before them. */
  private static final int KEPT_BACK = 16;

  private static final int SLOT_BYTES = 8;
  private static final int BLOCKS_PER_BUFFER = 256;

  private final Budget budget;
  private final Comparator<@Nullable Object[]> order;
  private final @Nullable BiConsumer<@Nullable Object[], @Nullable Object[]> absorb;
  private final long wanted;
  private final boolean spills;
  private final ArrayList<@Nullable Object[]> rows = new ArrayList<>();
  private List<SpilledRun> runs = List.of();
  private @Nullable SpillFile file;
  private @Nullable Object @Nullable [] lastSpilled;
  private @Nullable Object @Nullable [] ceiling;
  private int sortedRows;
  private long heldBytes;
  private long compactAtBytes;
  private long largestBytes;

  /**
   * Starts empty.
   *
   * @param absorb folds its second row into an equal one, or is null if equal rows are all kept
   * @param wanted how many of the first rows will be read
   * @param spills false if all the wanted rows have to end up in memory anyway
   */
  Sorter(
      Budget budget,
      Comparator<@Nullable Object[]> order,
      @Nullable BiConsumer<@Nullable Object[], @Nullable Object[]> absorb,
      long wanted,
      boolean spills) {
    this.budget = budget;
    this.order = order;
    this.absorb = absorb;
    this.wanted = wanted;
    this.spills = spills;
    this.compactAtBytes = budget.bufferBytes();
  }

  /** Starts a sorter of which every row will be read. */
  Sorter(
      Budget budget,
      Comparator<@Nullable Object[]> order,
      @Nullable BiConsumer<@Nullable Object[], @Nullable Object[]> absorb) {
    this(budget, order, absorb, Long.MAX_VALUE, true);
  }

  /** Takes a row, which the caller must not use again. */
  void add(@Nullable Object[] row) {
    if (ceiling != null && compare(row, ceiling) > 0) {
      return;
    }
    long bytes = SLOT_BYTES + Rows.rowBytes(row);
    largestBytes = Math.max(largestBytes, bytes);
    rows.add(row);
    hold(bytes);
    if (heldBytes > compactAtBytes || (rows.size() - PRUNE_SLACK) / 2 > wanted) {
      compact();
      if (spills && heldBytes > budget.bufferBytes() / 2) {
        spill(rows.size() - rows.size() / KEPT_BACK);
      }
      compactAtBytes = spills ? compactAtBytes : heldBytes + heldBytes / 4 + budget.bufferBytes();
    }
  }

  /** Returns a row that no wanted one sorts after, or null if there are too few to tell. */
  @Nullable Object @Nullable [] ceiling() {
    compact();
    return ceiling;
  }

  /** Returns the rows in order, at least the wanted ones. Reading them uses no budget. */
  Iterable<@Nullable Object[]> finish() {
    compact();
    if (file == null) {
      return rows;
    }
    spill(rows.size());
    rows.trimToSize();
    long runBytes = blockBytes() + 2 * largestBytes;
    int together = (int) Math.max(2, budget.bufferBytes() / runBytes);
    while (runs.size() > together) {
      mergeRuns(together);
    }
    hold(runs.size() * runBytes);
    return () -> merged(runs);
  }

  /** Takes its file out of the budget's care, so that the rows can be read after the query. */
  @Nullable SpillFile detach() {
    if (file != null) {
      budget.forget(file);
    }
    return file;
  }

  @Override
  public void close() {
    hold(-heldBytes);
    rows.clear();
    if (file != null) {
      budget.forget(file);
      file.close();
    }
  }

  private int compare(@Nullable Object[] a, @Nullable Object[] b) {
    budget.read(largestBytes);
    return order.compare(a, b);
  }

  /** Sorts the rows in memory, folds equal ones together and drops those that are not wanted. */
  private void compact() {
    if (sortedRows == rows.size()) {
      return;
    }
    rows.sort(this::compare);
    int kept = 1;
    long freed = 0;
    for (int i = 1; i < rows.size(); i++) {
      @Nullable Object[] row = rows.get(i);
      boolean absorbed = absorb != null && compare(rows.get(kept - 1), row) == 0;
      if (absorbed) {
        Objects.requireNonNull(absorb).accept(rows.get(kept - 1), row);
      }
      if (absorbed || kept >= wanted) {
        freed += SLOT_BYTES + Rows.rowBytes(row);
      } else {
        rows.set(kept++, row);
      }
    }
    if (kept < rows.size()) {
      rows.subList(kept, rows.size()).clear();
      hold(-Math.min(freed, heldBytes));
    }
    sortedRows = kept;
    ceiling = kept >= wanted ? rows.getLast() : ceiling;
  }

  /** Writes the first of the sorted rows, at the end of the last run if they follow on from it. */
  private void spill(int count) {
    if (count == 0) {
      return;
    }
    if (file == null) {
      file = budget.newFile();
      runs = new ArrayList<>();
    }
    if (lastSpilled == null || compare(lastSpilled, rows.getFirst()) >= (absorb == null ? 1 : 0)) {
      runs.add(new SpilledRun(file, rows.getFirst().length, blockBytes()));
    }
    List<@Nullable Object[]> first = rows.subList(0, count);
    write(first.iterator(), runs.getLast());
    lastSpilled = first.getLast();
    first.clear();
    sortedRows = rows.size();
    long keptBytes = 0;
    for (@Nullable Object[] row : rows) {
      keptBytes += SLOT_BYTES + Rows.rowBytes(row);
    }
    hold(keptBytes - heldBytes);
  }

  /** Merges the runs in sets of so many, into a new file. */
  private void mergeRuns(int together) {
    SpillFile next = budget.newFile();
    List<SpilledRun> longer = new ArrayList<>();
    for (int from = 0; from < runs.size(); from += together) {
      longer.add(new SpilledRun(next, Objects.requireNonNull(lastSpilled).length, blockBytes()));
      write(merged(runs.subList(from, Math.min(runs.size(), from + together))), longer.getLast());
    }
    close();
    file = next;
    runs = longer;
  }

  private void write(Iterator<@Nullable Object[]> sorted, SpilledRun run) {
    while (sorted.hasNext()) {
      budget.read(largestBytes);
      run.add(sorted.next());
    }
    run.flush();
  }

  private Iterator<@Nullable Object[]> merged(List<SpilledRun> some) {
    return some.size() == 1 ? some.getFirst().iterator() : new Merge(some, order, absorb);
  }

  private int blockBytes() {
    return (int) (budget.bufferBytes() / BLOCKS_PER_BUFFER);
  }

  private void hold(long bytes) {
    heldBytes += bytes;
    budget.hold(bytes);
  }
}
