package dev.varve.server.readlog;

import java.nio.file.Path;
import java.time.Instant;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Keeps the newest rows of the {@link ReadLog} that it is offered, as many as fit on a page. */
final class ReadPage {
  private static final int MAX_HEAP_BYTES = 4 << 20;

  private record Row(Instant at, Map<?, ?> fields, long heapBytes) {}

  private final PriorityQueue<Row> rows = new PriorityQueue<>(Comparator.comparing(Row::at));
  private final Set<Path> damaged = new TreeSet<>();
  private final int limit;
  private long heapBytes;
  private @Nullable Instant next;

  ReadPage(int limit) {
    this.limit = limit;
  }

  /** Tells whether rows from before an instant could still get onto the page. */
  boolean reachesBefore(Instant instant) {
    return next == null || next.isBefore(instant);
  }

  void offer(Instant at, String line) {
    Row row = new Row(at, ReadRow.parse(line), ReadRow.heapBytes(line));
    rows.add(row);
    heapBytes += row.heapBytes();
    while (rows.size() > limit || (rows.size() > 1 && heapBytes > MAX_HEAP_BYTES)) {
      heapBytes -= rows.remove().heapBytes();
      endAt(rows.element().at());
    }
  }

  void noteDamage(Path file) {
    damaged.add(file);
  }

  /** Returns the files in which the search met a line that it could not read. */
  Set<Path> damaged() {
    return damaged;
  }

  /** Leaves all that is older than an instant to the next page. */
  void endAt(Instant instant) {
    next = reachesBefore(instant) ? instant : next;
  }

  List<Map<?, ?>> rows() {
    Instant end = next;
    return rows.stream()
        .filter(row -> end == null || !row.at().isBefore(end))
        .<Map<?, ?>>map(Row::fields)
        .toList();
  }

  /** Returns what to look before for more, or null if the log has none. */
  @Nullable Instant next() {
    return next;
  }
}
