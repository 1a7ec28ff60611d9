package dev.varve.query;

import dev.varve.model.Bytes;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Rows: arrays with a slot for each variable, which is null until it is bound. */
final class Rows {
  /** Where a step sends its rows, a batch at a time. */
  interface Sink {
    void accept(List<@Nullable Object[]> rows);
  }

  /** Gathers rows into batches. */
  static final class Out {
    private static final int MAX_ROWS = 4096;
    private static final long MAX_BYTES = 1 << 20;

    private final Budget budget;
    private final Sink next;
    private List<@Nullable Object[]> rows = new ArrayList<>();
    private long bytes;

    Out(Budget budget, Sink next) {
      this.budget = budget;
      this.next = next;
    }

    void add(@Nullable Object[] row) {
      long size = rowBytes(row);
      budget.read(size);
      rows.add(row);
      bytes += size;
      if (rows.size() >= MAX_ROWS || bytes >= MAX_BYTES) {
        flush();
      }
    }

    void flush() {
      if (!rows.isEmpty()) {
        List<@Nullable Object[]> batch = rows;
        long held = bytes;
        rows = new ArrayList<>();
        bytes = 0;
        budget.hold(held);
        next.accept(batch);
        budget.hold(-held);
      }
    }
  }

  private Rows() {}

  /** Binds a term in a row, or checks the value that it has. Returns false if they differ. */
  static boolean unify(@Nullable Object[] row, Term term, Object value) {
    Object held = term.in(row);
    if (held != null && !Ordering.same(held, value, null)) {
      return false;
    }
    if (term instanceof Term.Variable variable
        && (held == null || (!(held instanceof Given) && Ordering.isFiner(value, held)))) {
      row[variable.slot()] = value;
    }
    return true;
  }

  private static long rowBytes(@Nullable Object[] row) {
    long bytes = 16;
    for (Object slot : row) {
      bytes += slot == null || slot instanceof Given ? 4 : slot instanceof Long ? 24 : bytes(slot);
    }
    return bytes;
  }

  /** Estimates the heap that a row or a value takes. */
  static long bytes(@Nullable Object value) {
    return switch (value) {
      case null -> 4;
      case Long _ -> 24;
      case @Nullable Object[] row -> rowBytes(row);
      case String text -> 48L + 2L * text.length();
      case Bytes bytes -> 40L + bytes.length();
      case Collection<?> items -> 24 + rowBytes(items.toArray());
      case Map<?, ?> map -> 32L * map.size() + bytes(map.keySet()) + bytes(map.values());
      case BigDecimal number -> 40L + number.precision() / 2;
      case BigInteger number -> 56L + number.bitLength() / 8;
      default -> 32;
    };
  }
}
