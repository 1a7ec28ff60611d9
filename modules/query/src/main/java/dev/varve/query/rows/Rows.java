package dev.varve.query.rows;

import dev.varve.db.history.HeapSize;
import dev.varve.model.Bytes;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import dev.varve.query.budget.Budget;
import dev.varve.query.budget.Counted;
import dev.varve.query.value.Entity;
import dev.varve.query.value.Ordering;
import dev.varve.query.value.Term;
import dev.varve.runtime.Outlined;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.net.URI;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** Rows: arrays with a slot for each variable, which is null until it is bound. */
public final class Rows {
  /** The most rows in a batch. */
  public static final int BATCH = 4096;

  /** Where a step sends its rows, a batch at a time. */
  public interface Sink {
    void accept(List<@Nullable Object[]> rows);

    /** At the end of a body, takes a row on which a function failed and that no clause rejects. */
    default void fail(@Nullable Object[] row, VarveException failure) {
      throw failure;
    }
  }

  /** Gathers rows into batches. */
  public static final class Out {
    private final Budget budget;
    private final Sink next;
    private List<@Nullable Object[]> rows = new ArrayList<>();
    private long bytes;

    public Out(Budget budget, Sink next) {
      this.budget = budget;
      this.next = next;
    }

    public void add(@Nullable Object[] row) {
      keep(row, rowBytes(row));
    }

    /** Adds a row whose values, but for one, are already counted in the batch that it came from. */
    public void add(@Nullable Object[] row, @Nullable Object newValue) {
      keep(row, 40 + 4L * row.length + Rows.bytes(newValue));
    }

    private void keep(@Nullable Object[] row, long size) {
      budget.read(size);
      rows.add(row);
      bytes += size;
      if (rows.size() >= BATCH || bytes >= budget.batchBytes()) {
        flush();
      }
    }

    public void flush() {
      if (!rows.isEmpty()) {
        List<@Nullable Object[]> batch = rows;
        long held = bytes;
        rows = new ArrayList<>();
        bytes = 0;
        budget.hold(held);
        Outlined.run(() -> next.accept(batch));
        budget.hold(-held);
      }
    }
  }

  /** An iterator that is written as one method. */
  abstract static class Reader implements Iterator<@Nullable Object[]> {
    private @Nullable Object @Nullable [] ahead;

    /** Returns the next row, or null ever after the last. */
    abstract @Nullable Object @Nullable [] advance();

    @Override
    public final boolean hasNext() {
      ahead = ahead == null ? advance() : ahead;
      return ahead != null;
    }

    @Override
    public final @Nullable Object[] next() {
      @Nullable Object[] row = ahead == null ? advance() : ahead;
      if (row == null) {
        throw new NoSuchElementException();
      }
      ahead = null;
      return row;
    }
  }

  /** A collection in a key. Many rows may share a long one, so no key keeps a copy. */
  private record Spelled(Collection<?> items) {
    @Override
    @SuppressWarnings("ReferenceEquality")
    public boolean equals(@Nullable Object other) {
      return other instanceof Spelled(Collection<?> others)
          && (items == others || Objects.equals(Values.spelling(items), Values.spelling(others)));
    }

    @Override
    public int hashCode() {
      return items.hashCode();
    }
  }

  private Rows() {}

  public static @Nullable Object @Nullable [] poll(Iterator<@Nullable Object[]> rows) {
    return rows.hasNext() ? rows.next() : null;
  }

  /** Binds a term in a row, or checks the value that it has. Returns false if they differ. */
  public static boolean unify(@Nullable Object[] row, Term term, Object value) {
    Object held = term.in(row);
    if (held != null && !Ordering.same(held, value)) {
      return false;
    }
    if (term instanceof Term.Variable variable
        && (held == null || (!variable.keepsSpelling() && Ordering.isFiner(value, held)))) {
      row[variable.slot()] = value;
    }
    return true;
  }

  /** Returns a key that is equal only for the very same things in a row, spelled alike. */
  public static List<@Nullable Object> key(List<?> held) {
    List<@Nullable Object> key = new ArrayList<>(held.size());
    for (Object one : held) {
      key.add(one instanceof Collection<?> items ? new Spelled(items) : Values.spelling(one));
    }
    return key;
  }

  public static long rowBytes(@Nullable Object[] row) {
    long bytes = 16;
    for (Object slot : row) {
      bytes +=
          slot == null
              ? 4
              : slot instanceof Entity || slot instanceof Long
                  ? 24
                  : slot instanceof Counted ? 4 : bytes(slot);
    }
    return bytes;
  }

  /** Estimates the heap that a row or a value takes. */
  public static long bytes(@Nullable Object value) {
    if (value instanceof Entity || value instanceof Long || value instanceof Instant) {
      return 24;
    }
    if (value instanceof String text) {
      return 48L + 2L * text.length();
    }
    if (value instanceof BigDecimal number) {
      return 40L + number.precision() / 2;
    }
    // Short keywords are few, and most rows share theirs.
    return value instanceof Keyword keyword && keyword.text().length() <= 64
        ? 32
        : rarerBytes(value);
  }

  private static long rarerBytes(@Nullable Object value) {
    return switch (value) {
      case null -> 4;
      case Tally tally -> tally.bytes();
      case @Nullable Object[] row -> rowBytes(row);

      case Collection<?> items -> {
        long bytes = 40;
        // An array is several times quicker to walk than a list behind its views.
        for (Object item : items.toArray()) {
          bytes += item instanceof Entity || item instanceof Long ? 24 : bytes(item);
        }
        yield bytes;
      }
      case Map<?, ?> map -> 32L * map.size() + bytes(map.keySet()) + bytes(map.values());
      case Bytes unused -> HeapSize.ofValue(value);
      case BigInteger unused -> HeapSize.ofValue(value);
      case Keyword unused -> HeapSize.ofValue(value);
      case Symbol unused -> HeapSize.ofValue(value);
      case URI unused -> HeapSize.ofValue(value);
      default -> 32;
    };
  }
}
