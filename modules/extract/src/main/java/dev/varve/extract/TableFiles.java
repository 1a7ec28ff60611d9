package dev.varve.extract;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** Names, writes and counts the files of one extract. Thread-safe. */
final class TableFiles {
  private record Count(int files, long rows) {
    Count plus(Count other) {
      return new Count(files + other.files, rows + other.rows);
    }
  }

  private final ExtractFolder folder;
  private final UUID database;
  private final long t;
  private final @Nullable Long since;
  private final Map<String, String> metadata = new TreeMap<>();
  private final Map<String, Count> counts = new ConcurrentHashMap<>();

  TableFiles(ExtractFolder folder, UUID database, long t, long start) {
    this.folder = folder;
    this.database = database;
    this.t = t;
    since = start == Extract.BEGINNING ? null : start;
    // Spark refuses a date before 1582, or an instant before 1900, unless this tells it that the
    // calendar is Parquet's own, as in its release 3 and later.
    metadata.put("org.apache.spark.version", "3.1.0");
    metadata.put("varve.db", database.toString());
    metadata.put("varve.t", Long.toString(t));
    if (since != null) {
      metadata.put("varve.since", since.toString());
    }
  }

  TableBuffer newBuffer(Table table, Tables tables) {
    return new TableBuffer(table, t, tables.columnCount());
  }

  void write(Table table, TableBuffer buffer) {
    int number = counts.merge(table.name(), new Count(1, buffer.rows()), Count::plus).files();
    // Some warehouses skip a file whose name they have loaded before.
    String name = String.format(Locale.ROOT, "%012d-%05d", t, number);
    try {
      buffer.writeTo(folder.stage(table.name(), name), metadata);
    } catch (IOException e) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, "cannot write table " + table.name() + ": " + e.getMessage(), e);
    }
  }

  /** Gives a table with no rows an empty file, from which a reader learns its columns. */
  Manifest finish(
      Tables tables, Typing typing, long facts, @Nullable List<String> groups, long withheldT) {
    List<Manifest.TableEntry> entries = new ArrayList<>();
    for (Table table : tables.all()) {
      if (!counts.containsKey(table.name())) {
        write(table, newBuffer(table, tables));
      }
      Count count = Objects.requireNonNull(counts.get(table.name()));
      List<Manifest.ColumnEntry> columns = table.columns().stream().map(TableFiles::entry).toList();
      entries.add(new Manifest.TableEntry(table.name(), count.rows(), count.files(), columns));
    }
    return new Manifest(
        typing.format(),
        database,
        t,
        since,
        facts,
        typing.decimals().chosen(),
        entries,
        groups,
        withheldT);
  }

  private static Manifest.ColumnEntry entry(Column column) {
    return new Manifest.ColumnEntry(
        column.name, column.attribute.ident().text(), column.attribute.type().label());
  }
}
