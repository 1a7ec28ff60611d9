package dev.varve.segments;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Metrics;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.segment.BlockDirectory.Extent;
import dev.varve.storage.segment.SegmentFile;
import dev.varve.storage.segment.SegmentFile.Head;
import dev.varve.storage.segment.SegmentProtocol;
import dev.varve.storage.segment.SegmentProtocol.Answer;
import dev.varve.storage.segment.SegmentProtocol.Outcome;
import dev.varve.storage.segment.SegmentProtocol.Range;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;

/**
 * Serves reads: for each range, a search of the cached directory and one read of the file.
 *
 * <p>While reads come from the page cache, one thread serves a whole message, which is cheapest.
 * Once they wait for the disk, each range of a short read gets a thread, so that the waits overlap.
 */
final class BlockServer implements AutoCloseable {
  private static final long SLOW_RANGE_NS = 100_000;
  private static final byte[] NONE = new byte[0];

  private final Host host;
  private final UUID database;
  private final SegmentConfig config;
  private final Shelf shelf;
  private final BiConsumer<SegmentId, String> onDamage;
  private final Workers workers;
  private final HeadCache heads;
  private final HotShards hotShards;
  private final AtomicLong meanRangeNs = new AtomicLong();
  private final LongAdder messageCount;
  private final LongAdder rangeCount;
  private final LongAdder byteCount;
  private final LongAdder shedCount;
  private final LongAdder headLoads;
  private final LongConsumer serviceTimes;

  BlockServer(
      Host host,
      UUID database,
      SegmentConfig config,
      Shelf shelf,
      BiConsumer<SegmentId, String> onDamage) {
    this.host = host;
    this.database = database;
    this.config = config;
    this.shelf = shelf;
    this.onDamage = onDamage;
    this.workers = new Workers(host, "segment-read", config.readThreads());
    this.heads = new HeadCache(config.directoryCacheBytes());
    this.hotShards = new HotShards(config.hotShardRate(), host.nowNs());
    Metrics metrics = host.metrics();
    messageCount = metrics.counter("segment_read_requests", "Read messages served");
    rangeCount = metrics.counter("segment_read_ranges", "Ranges of blocks served");
    byteCount = metrics.counter("segment_read_bytes", "Bytes of blocks served");
    shedCount = metrics.counter("segment_reads_shed", "Read messages refused as overload");
    headLoads = metrics.counter("segment_directory_loads", "Block directories read from disk");
    serviceTimes = metrics.timer("segment_read", "Time to serve a short read, with its queueing");
    metrics.gauge("segment_directory_cache_bytes", "Memory of cached directories", heads::bytes);
  }

  CompletableFuture<List<Answer>> read(List<Range> ranges, SegmentReader.Priority priority) {
    if (ranges.isEmpty()) {
      return CompletableFuture.completedFuture(List.of());
    }
    if (ranges.size() > SegmentProtocol.MAX_RANGES
        || ranges.stream().anyMatch(range -> range.firstBlock() < 0)) {
      throw VarveException.invalid("a read has too many ranges, or a negative block number");
    }
    boolean urgent = priority == SegmentReader.Priority.SHORT;
    if (workers.queued(urgent)
        >= (urgent ? config.queuedReads() : Math.ceilDiv(config.queuedReads(), 4))) {
      shedCount.increment();
      throw new VarveException(ErrorCode.OVERLOADED, "too many reads are waiting");
    }
    messageCount.increment();
    rangeCount.add(ranges.size());
    Message message = new Message(ranges, urgent);
    boolean overlap = urgent && meanRangeNs.get() > SLOW_RANGE_NS;
    for (int i = overlap ? Math.min(ranges.size(), config.readThreads()) : 1; i > 0; i--) {
      workers.submit(urgent, message::work);
    }
    return message.done;
  }

  /** Returns a stored segment's head. */
  Head head(SegmentId id) throws IOException {
    try (Disk.OpenFile file = host.disk().open(Shelf.path(id))) {
      return head(id, new SegmentFile(database, id), file);
    }
  }

  private Head head(SegmentId id, SegmentFile format, Disk.OpenFile file) throws IOException {
    Head head = heads.get(id);
    if (head == null) {
      headLoads.increment();
      head = format.<IOException>readHead(file::read, file.size());
      heads.put(id, head);
    }
    return head;
  }

  @Override
  public void close() {
    workers.close();
  }

  private final class Message {
    final CompletableFuture<List<Answer>> done = new CompletableFuture<>();
    private final List<Range> ranges;
    private final boolean urgent;
    private final long arrivedNs = host.nowNs();
    private final Map<Long, Boolean> hot = new HashMap<>();
    private final Answer[] answers;
    private final AtomicInteger next = new AtomicInteger();
    private final AtomicInteger finished = new AtomicInteger();
    private int budgetBytes;

    Message(List<Range> ranges, boolean urgent) {
      this.ranges = ranges;
      this.urgent = urgent;
      this.answers = new Answer[ranges.size()];
      this.budgetBytes = urgent ? config.replyBytes() : Math.ceilDiv(config.replyBytes(), 4);
      for (Range range : ranges) {
        hot.computeIfAbsent(
            range.segment().shard(), shard -> urgent && hotShards.count(shard, arrivedNs));
      }
    }

    void work() {
      for (int i = next.getAndIncrement(); i < answers.length; i = next.getAndIncrement()) {
        long startNs = host.nowNs();
        answers[i] = serve(ranges.get(i));
        long endNs = host.nowNs();
        if (urgent) {
          // Capped, or one pause of a busy processor would pass for a slow disk.
          long tookNs = Math.min(endNs - startNs, 3 * SLOW_RANGE_NS);
          meanRangeNs.updateAndGet(mean -> mean + (tookNs - mean) / 64);
        }
        if (finished.incrementAndGet() == answers.length) {
          if (urgent) {
            serviceTimes.accept(endNs - arrivedNs);
          }
          done.complete(Arrays.asList(answers));
        }
      }
    }

    private Answer serve(Range range) {
      SegmentId id = range.segment();
      if (!shelf.has(id)) {
        return absent(id);
      }
      try (Disk.OpenFile file = host.disk().open(Shelf.path(id))) {
        return serve(range, file);
      } catch (IOException | VarveException e) {
        if (!shelf.has(id)) {
          return absent(id);
        }
        onDamage.accept(id, e.toString());
        boolean lasting =
            e instanceof VarveException
                || e instanceof EOFException
                || e instanceof NoSuchFileException;
        return new Answer(lasting ? Outcome.DAMAGED : Outcome.UNREADABLE, false, 0, NONE);
      }
    }

    private Answer serve(Range range, Disk.OpenFile file) throws IOException {
      SegmentId id = range.segment();
      SegmentFile format = new SegmentFile(database, id);
      Head head = head(id, format, file);
      Extent extent;
      Outcome outcome;
      synchronized (this) {
        int limit = Math.min(range.maxBytes(), budgetBytes);
        extent = head.directory().select(range.fromKey(), range.toKey(), range.firstBlock(), limit);
        if (budgetBytes <= 0 && extent.blocks() > 0) {
          return new Answer(Outcome.CUT, false, 0, NONE);
        }
        budgetBytes -= extent.bytes();
        Outcome partial = limit < range.maxBytes() ? Outcome.CUT : Outcome.LIMITED;
        outcome = extent.more() ? partial : Outcome.COMPLETE;
      }
      byte[] blocks =
          extent.blocks() == 0
              ? NONE
              : file.read((long) head.bytes() + extent.offset(), extent.bytes());
      int sound = format.soundBytes(extent.firstBlock(), blocks, 0);
      if (sound < blocks.length) {
        onDamage.accept(id, "a block fails its checksum");
        blocks = Arrays.copyOf(blocks, sound);
        outcome = sound == 0 ? Outcome.DAMAGED : Outcome.CUT;
      }
      byteCount.add(blocks.length);
      return new Answer(outcome, hot.getOrDefault(id.shard(), false), extent.firstBlock(), blocks);
    }

    private Answer absent(SegmentId id) {
      boolean deleted = shelf.holding(id) == SegmentProtocol.Holding.DELETED;
      return new Answer(deleted ? Outcome.DELETED : Outcome.MISSING, false, 0, NONE);
    }
  }
}
