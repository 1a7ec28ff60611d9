package dev.varve.cli.imports.csv;

import static java.util.Objects.requireNonNull;

import dev.varve.api.ImportItem;
import dev.varve.cli.imports.csv.Cursor.Head;
import dev.varve.model.Coercion;
import dev.varve.model.Instants;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import dev.varve.tx.Limits;
import java.io.IOException;
import java.io.InputStream;
import java.math.BigInteger;
import java.time.Instant;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NoSuchElementException;
import java.util.TreeSet;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * One pass over some CSV files, which gives their transactions in order. It holds the rows of one
 * transaction, and has a file open only from its first row's turn to its last's.
 */
public final class Merge implements Iterator<ImportItem> {
  /** Rows take more memory than the request that they become, most of it for each cell. */
  private static final long MOST_BYTES = 8L * Limits.TRANSACTION_BYTES;

  private static final Pattern NUMBER = Pattern.compile("(?=.{1,99}$)-?\\d+");

  private static final Comparator<Turn> BY_TRANSACTION =
      Comparator.comparing(Turn::transaction).thenComparingInt(Turn::file);

  private static final Comparator<Turn> IN_ORDER =
      Comparator.comparingLong(Turn::micros)
          .thenComparing(Turn::number, Comparator.nullsLast(Comparator.naturalOrder()))
          .thenComparing(Turn::transaction, Values::compareText)
          .thenComparingInt(Turn::file);

  /** The next turn of each file that has not ended, sorted in two ways. */
  private final TreeSet<Turn> inOrder = new TreeSet<>(IN_ORDER);

  private final TreeSet<Turn> byTransaction = new TreeSet<>(BY_TRANSACTION);
  private final List<Supplier<Cursor>> files = new ArrayList<>();
  private final Deque<ImportItem> ready = new ArrayDeque<>();
  private final @Nullable Map<String, String> begun;

  /** The transaction whose rows are being gathered, as its first row has it. */
  private @Nullable Head current;

  /** The turn that was taken last, until its file's next row has been read. */
  private @Nullable Turn taken;

  private @Nullable Table firstTable;
  private final List<Row> gathered = new ArrayList<>();
  private long gatheredBytes;
  private long lastMicros = Long.MIN_VALUE;
  private long moved;
  private long furthestMicros;

  /**
   * When a file goes next.
   *
   * @param number the transaction, if that is a whole number
   * @param cursor is null until the file is open, and so is {@code head}
   */
  private record Turn(
      long micros,
      @Nullable BigInteger number,
      String transaction,
      int file,
      @Nullable Cursor cursor,
      @Nullable Head head) {}

  /**
   * Starts with no file.
   *
   * @param begun notes where each transaction began, unless an earlier pass has checked that
   */
  public Merge(@Nullable Map<String, String> begun) {
    this.begun = begun;
  }

  /** Reads a file's start. All files are added before the first transaction is taken. */
  public void add(
      String file,
      Supplier<InputStream> bytes,
      Mapping mapping,
      Function<String, Column.Named> schema) {
    files.add(() -> open(file, bytes.get(), mapping, schema));
    Head first = files.getLast().get().next(unused -> {});
    // One with no sound row goes first, since it may have faults.
    queue(
        first == null
            ? new Turn(Long.MIN_VALUE, null, "", files.size() - 1, null, null)
            : turn(first, files.size() - 1, null));
  }

  private Cursor open(
      String file, InputStream bytes, Mapping mapping, Function<String, Column.Named> schema) {
    try {
      Rows rows = new Rows(file, bytes, mapping, begun != null);
      Table table = new Table(rows, mapping, schema);
      Table first = firstTable == null ? table : firstTable;
      firstTable = first;
      if ((table.instant == Table.NONE) != (first.instant == Table.NONE)
          || (table.transaction == Table.NONE) != (first.transaction == Table.NONE)) {
        throw rows.fault(
            "only one of this file and %s has an \"instant\" or a \"transaction\". Import them apart"
                .formatted(first.file));
      }
      return new Cursor(rows, table, begun != null);
    } catch (RowFault e) {
      throw VarveException.invalid(e.place + ": " + e.getMessage());
    } catch (IOException e) {
      throw VarveException.invalid(file + ": it cannot be read: " + e);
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

  /** Opens a file, takes a row or ends a transaction, and returns false if there is none. */
  private boolean step() {
    if (taken != null) {
      Cursor cursor = requireNonNull(taken.cursor());
      Head head = cursor.next(ready::add);
      if (head != null) {
        queue(turn(head, taken.file(), cursor));
      }
      taken = null;
      return true;
    }
    Turn next =
        current == null
            ? (inOrder.isEmpty() ? null : inOrder.first())
            : byTransaction.ceiling(new Turn(0, null, current.transaction(), 0, null, null));
    if (current != null && (next == null || !next.transaction().equals(current.transaction()))) {
      end(current);
      return true;
    }
    if (next == null) {
      return false;
    }
    inOrder.remove(next);
    byTransaction.remove(next);
    Head head = next.head();
    taken =
        head != null
            ? next
            : new Turn(0, null, "", next.file(), files.get(next.file()).get(), null);
    if (head != null && current != null) {
      gather(head, current);
    } else if (head != null) {
      current = head;
      gather(head, head);
      if (head.transaction().isEmpty()) {
        end(head);
      } else {
        requireNew(head);
      }
    }
    return true;
  }

  private static Turn turn(Head head, int file, @Nullable Cursor cursor) {
    String text = head.transaction();
    BigInteger number =
        !text.isEmpty() && NUMBER.matcher(text).matches() ? new BigInteger(text) : null;
    return new Turn(head.micros(), number, text, file, cursor, cursor == null ? null : head);
  }

  private void queue(Turn turn) {
    inOrder.add(turn);
    byTransaction.add(turn);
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
