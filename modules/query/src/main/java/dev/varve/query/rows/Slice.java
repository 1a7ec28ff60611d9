package dev.varve.query.rows;

import dev.varve.query.budget.Budget;
import dev.varve.runtime.ScratchFile;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The stretch of a query's sorted tuples that its offset and its limit leave. */
public sealed interface Slice extends Iterable<@Nullable Object[]> {
  /**
   * Tuples in memory.
   *
   * @param more whether the limit left some out
   */
  record Whole(List<@Nullable Object[]> tuples, boolean more) implements Slice {
    @Override
    public Iterator<@Nullable Object[]> iterator() {
      return tuples.iterator();
    }
  }

  /** Tuples that can be read once. Their files are closed after the last. */
  final class Streamed implements Slice {
    private final Iterator<@Nullable Object[]> tuples;
    private final List<ScratchFile> files;
    private long left;
    private boolean started;

    private Streamed(Iterator<@Nullable Object[]> tuples, long count, List<ScratchFile> files) {
      this.tuples = tuples;
      this.left = count;
      this.files = files;
    }

    @Override
    public Iterator<@Nullable Object[]> iterator() {
      if (started) {
        throw new IllegalStateException("a streamed answer can be read only once");
      }
      started = true;
      return new Rows.Reader() {
        // A merge of files that has failed has lost its place.
        private @Nullable RuntimeException failure;

        @Override
        @Nullable Object @Nullable [] advance() {
          if (failure != null) {
            throw failure;
          }
          try {
            if (left-- > 0 && tuples.hasNext()) {
              return tuples.next();
            }
          } catch (RuntimeException e) {
            failure = e;
            close();
            throw e;
          }
          close();
          return null;
        }
      };
    }

    @Override
    public void close() {
      files.forEach(ScratchFile::close);
    }
  }

  static Slice whole(Sorter sorter, long start, long end, Budget budget) {
    Iterable<@Nullable Object[]> sorted = sorter.finish();
    Iterator<@Nullable Object[]> rest = after(sorted, start, budget);
    List<@Nullable Object[]> tuples = new ArrayList<>();
    while (tuples.size() < end - start && rest.hasNext()) {
      tuples.add(rest.next());
      budget.hold(sorted instanceof List ? 0 : Rows.rowBytes(tuples.getLast()));
    }
    Slice slice = new Whole(tuples, end > start && rest.hasNext());
    sorter.close();
    return slice;
  }

  static Slice streamed(Sorter sorter, long start, long end, Budget budget) {
    return new Streamed(after(sorter.finish(), start, budget), end - start, sorter.detach());
  }

  default void close() {}

  private static Iterator<@Nullable Object[]> after(
      Iterable<@Nullable Object[]> sorted, long start, Budget budget) {
    Iterator<@Nullable Object[]> rest = sorted.iterator();
    for (long passed = 0; passed < start && rest.hasNext(); passed++) {
      budget.read(Rows.rowBytes(rest.next()));
    }
    return rest;
  }
}
