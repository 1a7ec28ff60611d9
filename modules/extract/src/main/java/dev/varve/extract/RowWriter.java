package dev.varve.extract;

import dev.varve.db.Db;
import dev.varve.db.tables.TableRows;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Deals facts, which come in EAVT order, to their tables in bounded memory. For one thread. */
final class RowWriter {
  private static final long MAX_BUFFERED_BYTES = 64 << 20;

  /** What Parquet's encoder of a column takes before it holds much. */
  private static final long COLUMN_HEAP_BYTES = 32 << 10;

  private static final int FACTS_PER_REPORT = 1 << 14;

  private final Tables tables;
  private final TableFiles files;
  private final Progress progress;
  private final @Nullable TableBuffer[] buffers;
  private long bufferedBytes;
  private long entity = Ids.NONE;
  private int unreported;

  RowWriter(Tables tables, TableFiles files, Progress progress) {
    this.tables = tables;
    this.files = files;
    this.progress = progress;
    buffers = new TableBuffer[tables.all().size()];
  }

  /** Estimates the most heap that one takes, with the scan that feeds it. */
  static long heapBytes(Tables tables) {
    return 2 * MAX_BUFFERED_BYTES + tables.columnCount() * COLUMN_HEAP_BYTES;
  }

  void write(Datom fact) {
    moveTo(fact.e());
    Tables.Slot slot = tables.slot(fact.a());
    TableBuffer buffer = buffer(slot.table());
    long before = buffer.bytes();
    buffer.add(slot.column(), fact);
    bufferedBytes += buffer.bytes() - before;
    // One entity's list can have any length, and its rows need not share a file.
    if (slot.many() && bufferedBytes > MAX_BUFFERED_BYTES && buffer.bytes() > bufferedBytes / 16) {
      flush(slot.table());
    }
    if (++unreported == FACTS_PER_REPORT) {
      report();
    }
  }

  /** Writes every version of each row in a range of entities, one table after another. */
  void writeHistory(Db db, Scan range) {
    for (Table table : tables.all()) {
      List<Iterator<Datom>> scans =
          table.columns().stream()
              .map(column ->
                  Scan.attribute(column.attribute.id()).entities(range.firstE(), range.lastE()))
              .map(scan -> db.history(scan, Extract.BEGINNING))
              .toList();
      TableRows.historyBesideLists(scans, table.isList())
          .forEachRemaining(row -> write(table, row));
      flush(table);
    }
  }

  private void write(Table table, TableRows.Row row) {
    TableBuffer buffer = buffer(table);
    buffer.add(row);
    bufferedBytes = buffer.bytes();
    for (Datom fact : row.facts()) {
      unreported += fact != null && fact.t() == row.fromT() ? 1 : 0;
    }
    if (bufferedBytes > MAX_BUFFERED_BYTES) {
      flush(table);
    } else if (unreported >= FACTS_PER_REPORT) {
      report();
    }
  }

  /** Writes that an entity no longer has a row in a table. */
  void delete(Table table, long e) {
    moveTo(e);
    TableBuffer buffer = buffer(table);
    long before = buffer.bytes();
    buffer.addDeletion(e);
    bufferedBytes += buffer.bytes() - before;
  }

  void finish() {
    tables.all().forEach(this::flush);
    report();
  }

  private void moveTo(long e) {
    while (e != entity && bufferedBytes > MAX_BUFFERED_BYTES) {
      flush(Collections.max(tables.all(), Comparator.comparingLong(this::bytesOf)));
    }
    entity = e;
  }

  private long bytesOf(Table table) {
    TableBuffer buffer = buffers[table.number()];
    return buffer == null ? 0 : buffer.bytes();
  }

  private TableBuffer buffer(Table table) {
    TableBuffer buffer = buffers[table.number()];
    if (buffer == null) {
      buffer = files.newBuffer(table, tables);
      buffers[table.number()] = buffer;
    }
    return buffer;
  }

  private void flush(Table table) {
    TableBuffer buffer = buffers[table.number()];
    if (buffer != null) {
      buffers[table.number()] = null;
      bufferedBytes -= buffer.bytes();
      files.write(table, buffer);
      report();
    }
  }

  private void report() {
    progress.add(unreported);
    unreported = 0;
  }
}
