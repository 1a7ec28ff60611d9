package dev.varve.segments;

import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Metrics;
import dev.varve.storage.SegmentId;
import dev.varve.storage.segment.SegmentFile;
import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The segments that are ready to be read, each with its file open and its head in memory. Bounded
 * in files and in bytes, by dropping those read longest ago. Thread-safe.
 */
final class OpenSegments implements AutoCloseable {
  private static final int ENTRY_BYTES = 400;

  /** Whoever is given one closes it. The file stays open until all have, and the cache too. */
  static final class Segment implements AutoCloseable {
    final SegmentFile format;
    final SegmentFile.Head head;
    final Disk.LookupFile file;
    final long bytes;
    private final AtomicInteger holders = new AtomicInteger(1);

    private Segment(SegmentFile format, Disk.LookupFile file) throws IOException {
      this.format = format;
      this.bytes = file.size();
      this.head = format.<IOException>readHead(file::read, bytes);
      this.file = file;
    }

    private Segment share() {
      holders.incrementAndGet();
      return this;
    }

    private long weight() {
      return ENTRY_BYTES + (long) head.directory().heapBytes();
    }

    @Override
    public void close() {
      if (holders.decrementAndGet() == 0) {
        file.close();
      }
    }
  }

  private final Disk disk;
  private final UUID database;
  private final SegmentConfig config;
  private final Predicate<SegmentId> listed;
  private final LongAdder loads;
  private final LinkedHashMap<SegmentId, Segment> kept = new LinkedHashMap<>(1024, 0.75f, true);
  private long bytes;
  private boolean closed;

  /** A file that was opened before this last rose may have been replaced, and is not kept. */
  private long forgotten;

  OpenSegments(Host host, UUID database, SegmentConfig config, Predicate<SegmentId> listed) {
    this.disk = host.disk();
    this.database = database;
    this.config = config;
    this.listed = listed;
    Metrics metrics = host.metrics();
    loads = metrics.counter("segment_directory_loads", "Block directories read from disk");
    metrics.gauge("segment_directory_cache_bytes", "Memory of cached directories", this::bytes);
    metrics.gauge("segments_open", "Segments that are kept open", this::size);
  }

  /** Returns null unless the segment is open already. Does not block. */
  synchronized @Nullable Segment ifOpen(SegmentId id) {
    Segment segment = kept.get(id);
    return segment == null ? null : segment.share();
  }

  Segment open(SegmentId id) throws IOException {
    Segment segment = ifOpen(id);
    if (segment == null) {
      long before = forgotten();
      segment = load(id);
      keep(id, segment, before).forEach(Segment::close);
    }
    return segment;
  }

  /** Tells whether more can be opened on a guess, without closing any. */
  synchronized boolean hasRoom() {
    return kept.size() < config.openFiles()
        && bytes < config.directoryCacheBytes() - config.directoryCacheBytes() / 8;
  }

  /** Lets go of a file that has been unlisted, replaced or found damaged. */
  void forget(SegmentId id) {
    Segment segment;
    synchronized (this) {
      forgotten++;
      segment = kept.remove(id);
      bytes -= segment == null ? 0 : segment.weight();
    }
    if (segment != null) {
      segment.close();
    }
  }

  @Override
  public void close() {
    List<SegmentId> all;
    synchronized (this) {
      closed = true;
      all = List.copyOf(kept.keySet());
    }
    all.forEach(this::forget);
  }

  private Segment load(SegmentId id) throws IOException {
    loads.increment();
    SegmentFile format = new SegmentFile(database, id);
    Disk.LookupFile file = disk.openForLookups(LocalSegmentStore.path(id));
    try {
      return new Segment(format, file);
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Returns those that made room for it. */
  private synchronized List<Segment> keep(SegmentId id, Segment segment, long forgottenBefore) {
    if (!closed && forgotten == forgottenBefore && listed.test(id) && !kept.containsKey(id)) {
      kept.put(id, segment.share());
      bytes += segment.weight();
    }
    List<Segment> evicted = new ArrayList<>();
    while (bytes > config.directoryCacheBytes() || kept.size() > config.openFiles()) {
      evicted.add(kept.pollFirstEntry().getValue());
      bytes -= evicted.getLast().weight();
    }
    return evicted;
  }

  private synchronized long forgotten() {
    return forgotten;
  }

  private synchronized long bytes() {
    return bytes;
  }

  private synchronized int size() {
    return kept.size();
  }
}
