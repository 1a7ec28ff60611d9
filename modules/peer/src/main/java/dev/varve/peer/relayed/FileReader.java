package dev.varve.peer.relayed;

import static dev.varve.feed.CacheFile.BLOCK_BYTES;
import static dev.varve.feed.CacheFile.PAGE_BYTES;

import dev.varve.db.history.Key;
import dev.varve.db.memory.BuildLimiter;
import dev.varve.feed.CacheFile;
import dev.varve.feed.Cell;
import dev.varve.feed.FileHeader;
import dev.varve.feed.RelayProtocol.Found;
import dev.varve.feed.RelayProtocol.Heard;
import dev.varve.feed.RelayProtocol.News;
import dev.varve.model.ByteReader;
import dev.varve.model.Ids;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.SharedMemory;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Copies histories out of a relay's {@link CacheFile}. Any doubt is a miss. Thread-safe. */
public final class FileReader implements AutoCloseable {
  /** A cell that was being written is most likely whole a moment later. */
  private static final int TRIES = 3;

  private static final ThreadLocal<Cell> BLOCK =
      ThreadLocal.withInitial(() -> new Cell(BLOCK_BYTES));

  private final CacheFile layout;
  private final SharedMemory.Reader file;
  private final FileDates dates;
  private final FileNews news;
  private final BuildLimiter large = new BuildLimiter();
  private final LongAdder hits;
  private final LongAdder misses;
  private final LongAdder doubts;
  private final LongAdder reads;

  /** Any header that has been read will do, since records only get newer. */
  private volatile @Nullable FileHeader header;

  public FileReader(SharedMemory.Reader file, CacheFile layout, Metrics metrics) {
    this.file = file;
    this.layout = layout;
    dates = new FileDates(this, layout);
    news = new FileNews(this, layout);
    hits = metrics.counter("peer_shared_hits", "Histories copied from the relay's file");
    misses = metrics.counter("peer_shared_misses", "Histories that the file lacked");
    doubts = metrics.counter("peer_shared_doubts", "Copies that were changed as they were made");
    reads = metrics.counter("peer_shared_reads", "Reads of the file");
  }

  /** Returns how far the file is complete, and looks again unless that is known to reach t. */
  public long reach(long t) {
    FileHeader known = header(t);
    return known == null ? -1 : known.t();
  }

  /** Returns what follows {@code heldT} in a family's history, up to t at least, or null. */
  public @Nullable Found read(Key key, long heldT, long t) {
    FileHeader known = header(t);
    Found found = known == null || known.t() < t ? null : find(key, heldT, known);
    if (known != null && found != null && !stillReaches(known.t())) {
      doubts.increment();
      found = null;
    }
    (found == null ? misses : hits).increment();
    return found;
  }

  /** Returns the entity that was last seen with a unique value, or {@link Ids#NONE}. */
  public long likelyHolder(Key value) {
    Cell bucket = bucket(value);
    int record = bucket == null ? -1 : CacheFile.find(bucket, value.hash());
    return bucket == null || record < 0 ? Ids.NONE : contents(bucket, record).readVarLong();
  }

  /**
   * Returns what has happened since the peer last heard, or null if that takes a call. For one
   * thread at a time.
   *
   * @param mayShow judges the version of the access list that comes with the news
   */
  public @Nullable News news(Heard heard, LongPredicate mayShow) {
    FileHeader newest = header(Long.MAX_VALUE);
    return newest == null || !mayShow.test(newest.accessVersion())
        ? null
        : news.after(heard, newest);
  }

  /** Finds the last transaction up to t that is at or before an instant, or returns -1. */
  public long tAt(long instantMicros, long t) {
    return Math.min(t, dates.tAt(instantMicros));
  }

  @Override
  public void close() {
    file.close();
  }

  /** Returns a whole copy of a cell, which lasts until this thread's next, or null. */
  @Nullable Cell cell(long offset, int bytes) {
    Cell cell = BLOCK.get();
    for (int i = 0; i < TRIES; i++) {
      if (!copy(offset, cell.bytes, 0, bytes) || cell.end() == 0) {
        return null;
      }
      if (cell.isWhole(bytes)) {
        return cell;
      }
      doubts.increment();
    }
    return null;
  }

  boolean copy(long offset, byte[] into, int start, int length) {
    reads.increment();
    return file.read(offset, into, start, length);
  }

  private @Nullable FileHeader header(long t) {
    FileHeader known = header;
    FileHeader fresh = known != null && known.t() >= t ? null : readHeader();
    return fresh == null ? known : fresh;
  }

  /**
   * An earlier copy that is written over the file has whole records, but its header comes first.
   */
  private boolean stillReaches(long t) {
    FileHeader fresh = readHeader();
    return fresh != null && fresh.t() >= t;
  }

  private @Nullable FileHeader readHeader() {
    Cell cell = cell(CacheFile.HEADER, CacheFile.HEADER_BYTES);
    if (cell == null) {
      return null;
    }
    FileHeader fresh = FileHeader.read(new ByteReader(cell.bytes, Cell.START, cell.end()));
    header = fresh;
    return fresh;
  }

  private @Nullable Found find(Key key, long heldT, FileHeader known) {
    Cell bucket = bucket(key);
    if (bucket == null || bucket.fields.getInt(Cell.START) < known.epoch()) {
      return null;
    }
    int record = CacheFile.find(bucket, key.hash());
    if (record < 0) {
      return null;
    }
    ByteReader in = contents(bucket, record);
    return Key.read(in).equals(key) ? fromPages(key, heldT, known.t(), in) : null;
  }

  private @Nullable Cell bucket(Key key) {
    return cell(layout.bucket(layout.bucketOf(key.hash())), BLOCK_BYTES);
  }

  private static ByteReader contents(Cell bucket, int record) {
    return new ByteReader(
        bucket.bytes, record + CacheFile.RECORD_HEAD, record + CacheFile.length(bucket, record));
  }

  /** Leaves out the layers that the peer holds. */
  private @Nullable Found fromPages(Key key, long heldT, long fileT, ByteReader record) {
    int count = record.readVarInt();
    int[] starts = new int[count + 1];
    int[] checksums = new int[count];
    int first = 0;
    long afterT = -1;
    long lastT = -1;
    for (int i = 0; i < count; i++) {
      starts[i + 1] = record.readVarInt();
      lastT = record.readVarLong();
      checksums[i] = record.readInt();
      if (lastT <= heldT) {
        first = i + 1;
        afterT = lastT;
      }
    }
    int firstLacking = first;
    byte[] later =
        starts[count] - starts[first] < BuildLimiter.LEAST_BYTES
            ? copyLayers(record, first, starts, checksums)
            : large.<byte @Nullable []>pass(
                () -> copyLayers(record, firstLacking, starts, checksums));
    return later == null ? null : new Found(key, afterT, Math.max(fileT, lastT), later);
  }

  private byte @Nullable [] copyLayers(ByteReader runs, int first, int[] starts, int[] checksums) {
    int count = checksums.length;
    int from = starts[first];
    byte[] bytes = new byte[starts[count] - from];
    if (!copyRuns(runs, from, bytes)) {
      return null;
    }
    for (int i = first; i < count; i++) {
      if (Cell.checksum(bytes, starts[i] - from, starts[i + 1] - from) != checksums[i]) {
        doubts.increment();
        return null;
      }
    }
    return bytes;
  }

  /** Fills an array with what a record's runs of pages hold from a place on. */
  private boolean copyRuns(ByteReader runs, int from, byte[] into) {
    long page = 0;
    for (int at = 0, to = from + into.length; at < to; ) {
      page += runs.readSigned();
      int pages = runs.readVarInt();
      int start = Math.max(at, from);
      int end = Math.min(at + pages * PAGE_BYTES, to);
      long offset = layout.pages() + page * PAGE_BYTES + start - at;
      if (start < end && !copy(offset, into, start - from, end - start)) {
        return false;
      }
      at += pages * PAGE_BYTES;
      page += pages;
    }
    return true;
  }
}
