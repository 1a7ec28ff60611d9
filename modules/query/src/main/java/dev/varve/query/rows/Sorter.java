package dev.varve.query.rows;

import static java.util.stream.Collectors.toCollection;

import dev.varve.query.budget.Budget;
import dev.varve.runtime.ScratchFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sorts any number of rows of one width in bounded memory. Those that do not fit go to disk as
 * sorted runs, which are merged as they are read. Rows that arrive nearly in order make one run.
 */
public final class Sorter implements AutoCloseable {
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
  private List<ScratchFile> files = List.of();
  private @Nullable ScratchFile file;
  private @Nullable UnaryOperator<@Nullable Object[]> reading;
  private int width;
  private @Nullable Object @Nullable [] lowest;
  private @Nullable Object @Nullable [] highest;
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
  public Sorter(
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
  public Sorter(
      Budget budget,
      Comparator<@Nullable Object[]> order,
      @Nullable BiConsumer<@Nullable Object[], @Nullable Object[]> absorb) {
    this(budget, order, absorb, Long.MAX_VALUE, true);
  }

  /** Takes a row, which the caller must not use again. */
  public void add(@Nullable Object[] row) {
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
  public @Nullable Object @Nullable [] ceiling() {
    compact();
    return ceiling;
  }

  /** Has each row pass through a function as it is read. The function must not change the row. */
  public Sorter readThrough(UnaryOperator<@Nullable Object[]> function) {
    reading = function;
    return this;
  }

  /** Returns the rows in order, at least the wanted ones. Reading them uses no budget. */
  public Iterable<@Nullable Object[]> finish() {
    Iterable<@Nullable Object[]> sorted = sorted();
    UnaryOperator<@Nullable Object[]> function = reading;
    if (function == null) {
      return sorted;
    }
    return () ->
        new Rows.Reader() {
          private final Iterator<@Nullable Object[]> rest = sorted.iterator();

          @Override
          @Nullable Object @Nullable [] advance() {
            return rest.hasNext() ? function.apply(rest.next()) : null;
          }
        };
  }

  private Iterable<@Nullable Object[]> sorted() {
    compact();
    if (runs.isEmpty()) {
      return rows;
    }
    mergeRunsDownTo(runsAtOnce());
    hold(runs.size() * runBytes());
    return () -> merged(runs);
  }

  /** Does all the work that it can before another sorter absorbs it. */
  public void seal() {
    compact();
    if (!runs.isEmpty()) {
      mergeRunsDownTo(1);
    }
  }

  /** Takes over the rows of a sealed sorter with the same order, which is not used again. */
  public void absorb(Sorter other) {
    if (!other.runs.isEmpty()) {
      runs =
          Stream.concat(runs.stream(), other.runs.stream()).collect(toCollection(ArrayList::new));
      files = Stream.concat(files.stream(), other.files.stream()).toList();
      width = other.width;
      largestBytes = Math.max(largestBytes, other.largestBytes);
      lastSpilled = null;
    }
    other.rows.forEach(this::add);
  }

  /** Tells whether some sealed sorters are in order, each with its rows before the next one's. */
  public static boolean followOneAnother(List<Sorter> sorters) {
    @Nullable Object[] before = null;
    for (Sorter sorter : sorters) {
      if (before != null
          && sorter.lowest != null
          && sorter.order.compare(before, sorter.lowest) >= 0) {
        return false;
      }
      before = sorter.highest == null ? before : sorter.highest;
    }
    return true;
  }

  /** Leaves its files to the caller to close, so that the rows can be read after the query. */
  List<ScratchFile> detach() {
    if (!files.isEmpty()) {
      budget.files().forget(files);
    }
    return files;
  }

  @Override
  public void close() {
    hold(-heldBytes);
    rows.clear();
    sortedRows = 0;
    detach().forEach(ScratchFile::close);
    files = List.of();
    runs = List.of();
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
    lowest = lowest == null || compare(rows.getFirst(), lowest) < 0 ? rows.getFirst() : lowest;
    highest = highest == null || compare(rows.getLast(), highest) > 0 ? rows.getLast() : highest;
    ceiling = kept >= wanted ? rows.getLast() : ceiling;
  }

  /** Writes the first of the sorted rows, at the end of the last run if they follow on from it. */
  private void spill(int count) {
    if (count == 0) {
      return;
    }
    if (file == null) {
      file = budget.files().open();
      files = Stream.concat(files.stream(), Stream.of(file)).toList();
      runs = new ArrayList<>(runs);
      width = rows.getFirst().length;
    }
    if (lastSpilled == null || compare(lastSpilled, rows.getFirst()) >= (absorb == null ? 1 : 0)) {
      runs.add(new SpilledRun(file, width, blockBytes()));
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

  /** Moves every row to disk, and merges sets of runs into new files until few enough are left. */
  private void mergeRunsDownTo(int most) {
    spill(rows.size());
    rows.trimToSize();
    int together = runsAtOnce();
    while (runs.size() > most) {
      hold(Math.min(together, runs.size()) * runBytes());
      ScratchFile next = budget.files().open();
      List<SpilledRun> longer = new ArrayList<>();
      for (int from = 0; from < runs.size(); from += together) {
        longer.add(new SpilledRun(next, width, blockBytes()));
        write(merged(runs.subList(from, Math.min(runs.size(), from + together))), longer.getLast());
      }
      close();
      files = List.of(next);
      runs = longer;
    }
  }

  private int runsAtOnce() {
    return (int) Math.max(2, budget.bufferBytes() / runBytes());
  }

  private long runBytes() {
    return blockBytes() + 2 * largestBytes;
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
