package dev.varve.query.rows;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.Search;
import dev.varve.model.Values;
import dev.varve.query.budget.Budget;
import dev.varve.runtime.ScratchFile;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A B-tree in a scratch file, built once from sorted rows whose last slot is their key. It keeps
 * the last block that it read of each level, so keys that are sought in order cost one pass.
 */
public final class ScratchIndex implements AutoCloseable {
  private static final int BLOCK_ROWS = 64;

  /**
   * The block in memory at one height. Above the leaves a row is a position, a length and a key.
   */
  private static final class Level {
    final List<@Nullable Object[]> rows = new ArrayList<>();
    long position = -1;
    long bytes;
  }

  private final Budget budget;
  private final ScratchFile file;
  private final List<Level> levels = new ArrayList<>(List.of(new Level()));
  private final ByteWriter out = new ByteWriter();
  private int width;

  public ScratchIndex(Budget budget, Iterable<@Nullable Object[]> sorted) {
    this.budget = budget;
    this.file = budget.files().open();
    for (@Nullable Object[] row : sorted) {
      width = row.length;
      add(0, row);
    }
    for (int height = 0; height < levels.size() - 1; height++) {
      write(height);
    }
  }

  /** Passes on each row that has a key. The consumer must not seek in this index. */
  public void seek(Object key, Consumer<@Nullable Object[]> found) {
    seek(levels.size() - 1, key, found);
  }

  @Override
  public void close() {
    levels.forEach(this::clear);
    budget.files().forget(List.of(file));
    file.close();
  }

  private void seek(int height, Object key, Consumer<@Nullable Object[]> found) {
    List<@Nullable Object[]> rows = levels.get(height).rows;
    int first = Search.first(rows.size(), i -> Values.compare(keyOf(rows.get(i)), key) >= 0);
    // A block that starts below the key may end with it.
    for (int i = height == 0 ? first : Math.max(0, first - 1);
        i < rows.size() && Values.compare(keyOf(rows.get(i)), key) <= 0;
        i++) {
      if (height == 0) {
        found.accept(rows.get(i));
      } else {
        read(height - 1, rows.get(i));
        seek(height - 1, key, found);
      }
    }
  }

  private void add(int height, @Nullable Object[] row) {
    if (height == levels.size()) {
      levels.add(new Level());
    }
    Level level = levels.get(height);
    if (level.rows.size() >= BLOCK_ROWS
        || (level.bytes >= budget.batchBytes() / 4 && level.rows.size() > 1)) {
      write(height);
    }
    keep(level, row);
  }

  private void write(int height) {
    Level level = levels.get(height);
    RowCodec codec = new RowCodec(level.rows.getFirst().length, List.of());
    out.truncate(0);
    level.rows.forEach(row -> codec.write(out, row));
    @Nullable Object[] entry = {file.size(), (long) out.size(), keyOf(level.rows.getFirst())};
    file.append(out.buffer(), out.size());
    clear(level);
    add(height + 1, entry);
  }

  private void read(int height, @Nullable Object[] entry) {
    Level level = levels.get(height);
    long position = (Long) Objects.requireNonNull(entry[0]);
    if (level.position != position) {
      byte[] bytes = new byte[((Long) Objects.requireNonNull(entry[1])).intValue()];
      file.read(position, bytes, bytes.length);
      clear(level);
      RowCodec codec = new RowCodec(height == 0 ? width : entry.length, List.of());
      for (ByteReader in = new ByteReader(bytes); in.remaining() > 0; ) {
        keep(level, codec.read(in));
      }
      level.position = position;
    }
  }

  private void keep(Level level, @Nullable Object[] row) {
    long bytes = Rows.rowBytes(row);
    level.rows.add(row);
    level.bytes += bytes;
    budget.hold(bytes);
  }

  private void clear(Level level) {
    budget.hold(-level.bytes);
    level.rows.clear();
    level.bytes = 0;
  }

  private static @Nullable Object keyOf(@Nullable Object[] row) {
    return row[row.length - 1];
  }
}
