package dev.varve.extract;

import com.github.luben.zstd.Zstd;
import dev.varve.db.tables.SqlNames;
import dev.varve.db.tables.TableRows;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import org.apache.parquet.bytes.BytesInput;
import org.apache.parquet.column.ColumnWriteStore;
import org.apache.parquet.column.ColumnWriter;
import org.apache.parquet.column.ParquetProperties;
import org.apache.parquet.compression.CompressionCodecFactory;
import org.apache.parquet.hadoop.ColumnChunkPageWriteStore;
import org.apache.parquet.hadoop.ParquetFileWriter;
import org.apache.parquet.hadoop.metadata.CompressionCodecName;
import org.apache.parquet.io.LocalOutputFile;
import org.apache.parquet.schema.MessageType;

/**
 * Some rows of a table, encoded in memory, which become a file of one row group. For one thread.
 */
final class TableBuffer {
  private static final int STATISTICS_BYTES = 64;

  /** For all the columns of a thread. In the heap, short values take ten times as much or more. */
  private static final int DICTIONARIES_BYTES = 4 << 20;

  private final ParquetProperties properties;
  private final List<Column> columns;
  private final long t;
  private final MessageType schema;
  private final ColumnChunkPageWriteStore pages;
  private final ColumnWriteStore store;
  private final ColumnWriter idWriter;
  private final ColumnWriter[][] writers;

  /** The columns that follow the attributes', as {@link Table#schema} lists them. */
  private final List<ColumnWriter> last = new ArrayList<>();

  private final boolean hasNumbers;

  /** The entity whose row may get more values. */
  private long openRow = Ids.NONE;

  private int nextColumn;
  private long rows;
  private long bytes;

  TableBuffer(Table table, long t, int columnsInAll) {
    properties =
        ParquetProperties.builder()
            .withDictionaryEncoding(SqlNames.ID, false)
            .withDictionaryPageSize(Math.ceilDiv(DICTIONARIES_BYTES, columnsInAll))
            .withStatisticsTruncateLength(STATISTICS_BYTES)
            // One value can take megabytes, so a page may be full after a single row.
            .withMinRowCountForPageSizeCheck(1)
            .build();
    this.t = t;
    columns = table.columns();
    schema = table.schema();
    pages =
        new ColumnChunkPageWriteStore(
            new ZstdPages(), schema, properties.getAllocator(), STATISTICS_BYTES);
    store = properties.newColumnWriteStore(schema, pages);
    Iterator<ColumnWriter> leaves =
        schema.getColumns().stream().map(store::getColumnWriter).iterator();
    idWriter = leaves.next();
    writers = new ColumnWriter[columns.size()][];
    for (int i = 0; i < writers.length; i++) {
      writers[i] = new ColumnWriter[columns.get(i).leafCount()];
      Arrays.setAll(writers[i], _ -> leaves.next());
    }
    leaves.forEachRemaining(last::add);
    hasNumbers = table.hasNumbers();
  }

  /** Takes facts in EAVT order. A second value for a column starts another row. */
  void add(int column, Datom fact) {
    if (fact.e() != openRow || column < nextColumn) {
      startRow(fact.e(), false);
    }
    skipTo(column);
    bytes += columns.get(column).write(writers[column], fact);
    nextColumn++;
  }

  /** Takes a row of a history. */
  void add(TableRows.Row row) {
    startRow(row.e());
    if (hasNumbers) {
      writeIf(Ids.isTransaction(row.e()), Ids.t(row.e()), last.getFirst());
    }
    last.get(last.size() - 2).write(row.fromT(), 0, 0);
    writeIf(row.toT() != TableRows.OPEN, row.toT(), last.getLast());
    bytes += 2 * Long.BYTES;
    for (int column = 0; column < writers.length; column++) {
      Datom fact = row.facts()[column];
      if (fact != null) {
        add(column, fact);
      }
    }
  }

  private static void writeIf(boolean isThere, long number, ColumnWriter out) {
    if (isThere) {
      out.write(number, 0, 1);
    } else {
      out.writeNull(0, 0);
    }
  }

  void addDeletion(long e) {
    startRow(e, true);
  }

  long rows() {
    return rows;
  }

  /** Returns about the size of its values before they are compressed. */
  long bytes() {
    return bytes;
  }

  /** Writes the file and syncs it. Nothing can be added afterwards. */
  void writeTo(Path path, Map<String, String> metadata) throws IOException {
    endRow();
    try (store;
        pages;
        ParquetFileWriter file =
            new ParquetFileWriter(
                new LocalOutputFile(path),
                schema,
                ParquetFileWriter.Mode.CREATE,
                0,
                0,
                null,
                properties)) {
      file.start();
      if (rows > 0) {
        file.startBlock(rows);
        store.flush();
        pages.flushToFileWriter(file);
        file.endBlock();
      }
      file.end(metadata);
    }
    try (FileChannel written = FileChannel.open(path, StandardOpenOption.WRITE)) {
      written.force(true);
    }
  }

  private void startRow(long e, boolean deleted) {
    startRow(e);
    last.getFirst().write(t, 0, 0);
    last.getLast().write(deleted, 0, 0);
  }

  private void startRow(long e) {
    endRow();
    openRow = e;
    nextColumn = 0;
    idWriter.write(e, 0, 0);
    rows++;
    bytes += Long.BYTES;
  }

  private void endRow() {
    if (openRow != Ids.NONE) {
      skipTo(writers.length);
      store.endRecord();
    }
  }

  private void skipTo(int column) {
    for (; nextColumn < column; nextColumn++) {
      for (ColumnWriter leaf : writers[nextColumn]) {
        leaf.writeNull(0, 0);
      }
    }
  }

  /** Parquet's own codecs need Hadoop. */
  private static final class ZstdPages implements CompressionCodecFactory.BytesInputCompressor {
    private static final int LEVEL = 1;

    @Override
    public BytesInput compress(BytesInput page) throws IOException {
      ByteArrayOutputStream plain = new ByteArrayOutputStream(Math.toIntExact(page.size()));
      page.writeAllTo(plain);
      return BytesInput.from(Zstd.compress(plain.toByteArray(), LEVEL));
    }

    @Override
    public CompressionCodecName getCodecName() {
      return CompressionCodecName.ZSTD;
    }

    @Override
    public void release() {}
  }
}
