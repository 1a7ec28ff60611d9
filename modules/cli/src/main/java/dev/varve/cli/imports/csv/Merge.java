package dev.varve.cli.imports.csv;

import static java.util.Objects.requireNonNull;

import dev.varve.api.ImportItem;
import dev.varve.model.Coercion;
import dev.varve.model.Instants;
import dev.varve.model.ValueType;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import dev.varve.tx.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * One pass over some CSV files, which gives their transactions in order. It holds the next row of
 * each file, and the rows of one transaction.
 */
public final class Merge implements Iterator<ImportItem> {
  /** Rows take more memory than the request that they become, most of it for each cell. */
  private static final long MOST_BYTES = 8L * Limits.TRANSACTION_BYTES;

  private final List<Cursor> cursors = new ArrayList<>();
  private final Deque<ImportItem> ready = new ArrayDeque<>();
  private final @Nullable Map<String, String> begun;

  /** The transaction whose rows are being gathered, as its first row has it. */
  private @Nullable Head current;

  private final List<Row> gathered = new ArrayList<>();
  private long gatheredBytes;
  private long lastMicros = Long.MIN_VALUE;
  private long moved;
  private long furthestMicros;

  /** A row, with what decides its turn. Those are 0 and empty if its file lacks their columns. */
  private record Head(Row row, long micros, String transaction) {
    boolean isBefore(Head other) {
      return micros != other.micros
          ? micros < other.micros
          : !transaction.equals(other.transaction) && compare(transaction, other.transaction) < 0;
    }

    private static int compare(String one, String other) {
      int order =
          isNumber(one) && isNumber(other)
              ? new BigInteger(one).compareTo(new BigInteger(other))
              : Boolean.compare(isNumber(other), isNumber(one));
      return order != 0 ? order : Values.compareText(one, other);
    }

    private static boolean isNumber(String text) {
      return text.length() < 100 && text.matches("-?\\d+");
    }
  }

  private static final class Cursor {
    final Rows rows;
    final Table table;

    /** The row that is next in turn, once it has been read. */
    @Nullable Head head;

    @Nullable Head last;
    boolean hasEnded;

    Cursor(Rows rows, Table table) {
      this.rows = rows;
      this.table = table;
    }

    void read() {
      @Nullable String[] cells = rows.next();
      if (cells == null) {
        hasEnded = true;
        return;
      }
      Row row = new Row(table, rows.line(), cells);
      Head before = last;
      Head read =
          new Head(
              row,
              micros(row, before),
              table.transaction == Table.NONE
                  ? ""
                  : (String) table.required(row, table.transaction, ValueType.STRING));
      last = read;
      if (before != null && read.micros() < before.micros()) {
        throw table.fault(
            row,
            table.instant,
            "this is earlier than line %d. Sort each file by instant, and then by transaction"
                .formatted(before.row().line()));
      }
      head = read;
    }

    private long micros(Row row, @Nullable Head before) {
      int index = table.instant;
      if (index == Table.NONE) {
        return 0;
      }
      return before != null
              && requireNonNull(before.row().cells()[index]).equals(row.cells()[index])
          ? before.micros()
          : Instants.toMicros((Instant) table.required(row, index, ValueType.INSTANT));
    }
  }

  /**
   * Starts with no file.
   *
   * @param begun notes where each transaction began, unless an earlier pass has checked that
   */
  public Merge(@Nullable Map<String, String> begun) {
    this.begun = begun;
  }

  /** Reads a file's header. All files are added before the first transaction is taken. */
  public void add(
      String file, InputStream bytes, Mapping mapping, Function<String, Column.Named> schema)
      throws IOException {
    try {
      Rows rows = new Rows(file, bytes, mapping);
      Table table = new Table(rows, mapping, schema);
      Table first = cursors.isEmpty() ? table : cursors.getFirst().table;
      if ((table.instant == Table.NONE) != (first.instant == Table.NONE)
          || (table.transaction == Table.NONE) != (first.transaction == Table.NONE)) {
        throw rows.fault(
            "only one of this file and %s has an \"instant\" or a \"transaction\". Import them apart"
                .formatted(first.file));
      }
      cursors.add(new Cursor(rows, table));
    } catch (RowFault e) {
      throw VarveException.invalid(e.place + ": " + e.getMessage());
    }
  }

  /** Says how many transactions were given a later instant than their rows have, if any was. */
  public @Nullable String moves() {
    return moved == 0
        ? null
        : "%,d of the transactions had to move, to follow the one before: by at most %,d microsecond%s"
            .formatted(moved, furthestMicros, furthestMicros == 1 ? "" : "s");
  }

  @Override
  public boolean hasNext() {
    while (ready.isEmpty()) {
      try {
        if (!step()) {
          return false;
        }
      } catch (RowFault fault) {
        ready.add(fault);
      }
    }
    return true;
  }

  @Override
  public ImportItem next() {
    if (!hasNext()) {
      throw new NoSuchElementException();
    }
    return ready.remove();
  }

  /** Takes a row or ends a transaction, and returns false if there is neither. */
  private boolean step() {
    Cursor next = null;
    for (Cursor cursor : cursors) {
      if (cursor.head == null && !cursor.hasEnded) {
        cursor.read();
      }
      Head head = cursor.head;
      if (head != null && current != null && head.transaction().equals(current.transaction())) {
        cursor.head = null;
        gather(head, current);
        return true;
      }
      if (head != null && (next == null || head.isBefore(requireNonNull(next.head)))) {
        next = cursor;
      }
    }
    if (current != null) {
      end(current);
    } else if (next != null) {
      Head head = requireNonNull(next.head);
      next.head = null;
      current = head;
      gather(head, head);
      if (head.transaction().isEmpty()) {
        end(head);
      } else {
        requireNew(head);
      }
    } else {
      return false;
    }
    return true;
  }

  private void gather(Head head, Head first) {
    Row row = head.row();
    if (head.micros() != first.micros()) {
      throw row.fault(first.row().place() + " has the same transaction, with another instant");
    }
    boolean hadRoom = gatheredBytes <= MOST_BYTES;
    gatheredBytes += row.bytes();
    if (gatheredBytes <= MOST_BYTES) {
      gathered.add(row);
    } else if (hadRoom) {
      throw row.fault(
          "the transaction that starts at %s is too large".formatted(first.row().place()));
    }
  }

  private void requireNew(Head head) {
    String earlier =
        begun == null ? null : begun.putIfAbsent(head.transaction(), head.row().place());
    if (earlier != null) {
      throw head.row()
          .fault(
              "transaction %s began at %s, and others have come between. Its rows need one instant, and each file must be sorted by instant and then by transaction"
                  .formatted(Coercion.describe(head.transaction()), earlier));
    }
  }

  private void end(Head first) {
    Instant instant = null;
    if (first.row().table().instant != Table.NONE) {
      lastMicros = Math.max(first.micros(), lastMicros + 1);
      moved += lastMicros > first.micros() ? 1 : 0;
      furthestMicros = Math.max(furthestMicros, lastMicros - first.micros());
      instant = Instants.ofMicros(lastMicros);
    }
    if (gatheredBytes <= MOST_BYTES) {
      ready.add(new RowGroup(List.copyOf(gathered), instant, (int) gatheredBytes));
    }
    current = null;
    gathered.clear();
    gatheredBytes = 0;
  }
}
