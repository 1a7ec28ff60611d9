package dev.varve.db.changes;

import dev.varve.db.history.HeapSize;
import dev.varve.db.memory.Allowance;
import dev.varve.db.memory.ReadAhead;
import dev.varve.model.Datom;
import dev.varve.model.Scan;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Keeps the oldest of the rows of a history that it hears, from some transaction on. */
final class OldestRows implements WholeHistory.Listener {
  /** The last row to pass over, and how many of its transaction's rows that makes. */
  record Floor(Datom row, int passed) {}

  private final List<Datom> rows = new ArrayList<>();
  private final int a;
  private final long fromT;
  private final @Nullable Floor floor;
  private final long wanted;
  private final long spareBytes;
  private final Allowance allowance;
  private long bytes;
  private long mostBytes;

  /** The earliest row that has been let go. No row after it can be kept. */
  private @Nullable Datom dropped;

  /**
   * @param a the only attribute wanted, or {@link Scan#ANY}
   * @param spareBytes more than the wanted rows are kept while all of them take no more than this
   */
  OldestRows(
      int a, long fromT, @Nullable Floor floor, long wanted, long spareBytes, Allowance allowance) {
    this.a = a;
    this.fromT = fromT;
    this.floor = floor;
    this.wanted = wanted;
    this.spareBytes = spareBytes;
    this.allowance = allowance;
  }

  @Override
  public void accept(Datom row) {
    if (row.t() < fromT
        || (a != Scan.ANY && a != row.a())
        || (floor != null && Changes.ORDER.compare(row, floor.row()) <= 0)
        || (dropped != null && Changes.ORDER.compare(row, dropped) > 0)) {
      return;
    }
    rows.add(row);
    bytes += bytesOf(row);
    if (bytes > mostBytes) {
      allowance.take(bytes - mostBytes);
      mostBytes = bytes;
    }
    if (rows.size() > 2 * wanted && bytes > spareBytes + spareBytes / 2) {
      trim();
    }
  }

  @Override
  public long firstT() {
    return fromT;
  }

  @Override
  public long lastT() {
    return dropped == null ? Long.MAX_VALUE : dropped.t();
  }

  /** Returns the rows kept, in {@link Changes#ORDER}. */
  ReadAhead.Rows sorted() {
    trim();
    int passed =
        floor != null && !rows.isEmpty() && rows.getFirst().t() == floor.row().t()
            ? floor.passed()
            : 0;
    return new ReadAhead.Rows(rows, passed, 0, dropped == null, bytes);
  }

  private void trim() {
    TimeOrder.sort(rows);
    while (rows.size() > wanted && bytes > spareBytes) {
      dropped = rows.removeLast();
      bytes -= bytesOf(dropped);
    }
  }

  private static long bytesOf(Datom row) {
    return (long) HeapSize.DATOM_BYTES + HeapSize.ofValue(row.v());
  }
}
