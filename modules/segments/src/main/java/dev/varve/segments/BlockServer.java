package dev.varve.segments;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Unit;
import dev.varve.runtime.flow.ReplyRoom;
import dev.varve.segments.OpenSegments.Segment;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.segment.BlockDirectory.Extent;
import dev.varve.storage.segment.SegmentProtocol;
import dev.varve.storage.segment.SegmentProtocol.Answer;
import dev.varve.storage.segment.SegmentProtocol.Outcome;
import dev.varve.storage.segment.SegmentProtocol.Range;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiConsumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * Serves reads: for each range, a search of the cached directory and one read of the file.
 *
 * <p>What a short read finds in the page cache is answered on the thread that received it. One
 * worker takes the rest of the message, and asks the disk for all of it before it waits for any.
 */
final class BlockServer implements AutoCloseable {
  private static final byte[] NONE = new byte[0];
  private static final Extent NO_BLOCKS = new Extent(0, 0, 0, 0, false);

  private final Host host;
  private final SegmentConfig config;
  private final LocalSegmentStore localStore;
  private final BiConsumer<SegmentId, String> onDamage;
  private final DiskThreads workers;
  private final HotShards hotShards;
  private final LongAdder messageCount;
  private final LongAdder rangeCount;
  private final LongAdder byteCount;
  private final LongAdder shedCount;
  private final LongAdder waitCount;
  private final LongConsumer serviceTimes;

  BlockServer(
      Host host,
      SegmentConfig config,
      LocalSegmentStore localStore,
      BiConsumer<SegmentId, String> onDamage) {
    this.host = host;
    this.config = config;
    this.localStore = localStore;
    this.onDamage = onDamage;
    this.workers = new DiskThreads(host, "segment-read", config.readThreads());
    this.hotShards = new HotShards(config.hotShardRate(), host.nowNs());
    Metrics metrics = host.metrics();
    messageCount = metrics.counter("segment_read_requests", "Read messages served");
    rangeCount = metrics.counter("segment_read_ranges", "Ranges of blocks served");
    byteCount = metrics.counter("segment_read_bytes", "Bytes of blocks served");
    shedCount = metrics.counter("segment_reads_shed", "Read messages refused as overload");
    waitCount = metrics.counter("segment_read_misses", "Ranges of short reads not found in memory");
    serviceTimes = metrics.timer("segment_read", "Time to serve a short read, with its queueing");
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
    return new Message(ranges, urgent).start();
  }

  @Override
  public void close() {
    workers.close();
  }

  private enum Room {
    NOT_ASKED,
    GIVEN,
    REFUSED
  }

  /** Belongs to the thread that received it, and then to one worker at a time. */
  private final class Message {
    private final CompletableFuture<List<Answer>> done = new CompletableFuture<>();
    private final List<Range> ranges;
    private final boolean urgent;
    private final long arrivedNs = host.nowNs();
    private final Map<Long, Boolean> hot = new HashMap<>();
    private final Answer[] answers;
    private int finished;
    private int budgetBytes;

    /** The budget lets a message have only one large block. */
    private volatile Room room = Room.NOT_ASKED;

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

    CompletableFuture<List<Answer>> start() {
      List<Lookup> waiting = new ArrayList<>();
      for (int i = 0; i < answers.length; i++) {
        Lookup lookup = new Lookup(i);
        if (!urgent || !lookup.serveFromMemory()) {
          waiting.add(lookup);
        }
      }
      if (!waiting.isEmpty()) {
        waitCount.add(urgent ? waiting.size() : 0);
        workers.submit(
            urgent,
            () -> {
              waiting.subList(1, waiting.size()).forEach(Lookup::prefetch);
              serveFromDisk(waiting);
            });
      }
      return done;
    }

    private void serveFromDisk(List<Lookup> waiting) {
      for (int i = 0; i < waiting.size(); i++) {
        int largeBytes = waiting.get(i).serveFromDisk();
        if (largeBytes > 0) {
          resumeWithRoom(largeBytes, waiting.subList(i, waiting.size()));
          return;
        }
      }
    }

    /** Waits without a worker, and keeps the room until the reply has been encoded. */
    private void resumeWithRoom(int bytes, List<Lookup> rest) {
      ReplyRoom.of(host)
          .make(bytes, false, () -> resume(Room.GIVEN, rest))
          .exceptionallyCompose(
              _ -> room == Room.NOT_ASKED ? resume(Room.REFUSED, rest) : Unit.done());
    }

    private CompletableFuture<Unit> resume(Room verdict, List<Lookup> rest) {
      room = verdict;
      CompletableFuture<Unit> served = new CompletableFuture<>();
      workers.submit(
          urgent,
          () -> {
            try {
              serveFromDisk(rest);
            } finally {
              served.complete(Unit.UNIT);
            }
          });
      return served;
    }

    /** One range, which holds its segment from when it is located until it is answered. */
    private final class Lookup {
      private final int index;
      private final Range range;
      private final SegmentId id;
      private @Nullable Located located;

      Lookup(int index) {
        this.index = index;
        this.range = ranges.get(index);
        this.id = range.segment();
      }

      boolean serveFromMemory() {
        try {
          Segment segment = localStore.open.ifOpen(id);
          if (segment == null) {
            return false;
          }
          Located at = locate(segment);
          if (ReplyRoom.isNeededFor(at.bytes())) {
            return false;
          }
          byte[] blocks =
              at.bytes() == 0 ? NONE : segment.file.readIfCached(at.position(), at.bytes());
          if (blocks == null) {
            return false;
          }
          finish(checked(at, blocks));
        } catch (IOException | VarveException e) {
          finish(failed(e));
        }
        return true;
      }

      void prefetch() {
        if (located != null) {
          located.segment().file.prefetch(located.position(), located.bytes());
        }
      }

      /** Returns 0 once it has answered, or else the bytes for which it first needs room. */
      int serveFromDisk() {
        if (!localStore.has(id)) {
          finish(absent());
          return 0;
        }
        try {
          Located at = located != null ? located : locate(localStore.open.open(id));
          if (room != Room.GIVEN && ReplyRoom.isNeededFor(at.bytes())) {
            if (room == Room.NOT_ASKED) {
              return at.bytes();
            }
            at = new Located(at.segment(), NO_BLOCKS, Outcome.CUT); // Its caller asks again.
          }
          finish(
              checked(
                  at, at.bytes() == 0 ? NONE : at.segment().file.read(at.position(), at.bytes())));
        } catch (IOException | VarveException e) {
          finish(failed(e));
        }
        return 0;
      }

      private Located locate(Segment segment) {
        // Held before the search, which may throw.
        located = new Located(segment, NO_BLOCKS, Outcome.CUT);
        int limit = Math.min(range.maxBytes(), budgetBytes);
        Extent extent =
            segment
                .head
                .directory()
                .select(range.fromKey(), range.toKey(), range.firstBlock(), limit);
        if (budgetBytes > 0 || extent.blocks() == 0) {
          budgetBytes -= extent.bytes();
          Outcome partial = limit < range.maxBytes() ? Outcome.CUT : Outcome.LIMITED;
          located = new Located(segment, extent, extent.more() ? partial : Outcome.COMPLETE);
        }
        return located;
      }

      private Answer checked(Located at, byte[] read) {
        int firstBlock = at.extent().firstBlock();
        byte[] blocks = read;
        Outcome outcome = at.outcome();
        int sound = at.segment().format.soundBytes(firstBlock, blocks, 0);
        if (sound < blocks.length) {
          onDamage.accept(id, "a block fails its checksum");
          blocks = Arrays.copyOf(blocks, sound);
          outcome = sound == 0 ? Outcome.DAMAGED : Outcome.CUT;
        }
        byteCount.add(blocks.length);
        return new Answer(outcome, hot.getOrDefault(id.shard(), false), firstBlock, blocks);
      }

      private Answer failed(Exception e) {
        if (!localStore.has(id)) {
          return absent();
        }
        onDamage.accept(id, e.toString());
        boolean lasting =
            e instanceof VarveException
                || e instanceof EOFException
                || e instanceof NoSuchFileException;
        return new Answer(lasting ? Outcome.DAMAGED : Outcome.UNREADABLE, false, 0, NONE);
      }

      private Answer absent() {
        boolean deleted = localStore.holding(id) == SegmentProtocol.Holding.DELETED;
        return new Answer(deleted ? Outcome.DELETED : Outcome.MISSING, false, 0, NONE);
      }

      private void finish(Answer answer) {
        if (located != null) {
          located.segment().close();
        }
        answers[index] = answer;
        if (++finished == answers.length) {
          if (urgent) {
            serviceTimes.accept(host.nowNs() - arrivedNs);
          }
          done.complete(Arrays.asList(answers));
        }
      }
    }
  }

  /** The blocks that answer a range, and its outcome if they are sound. */
  private record Located(Segment segment, Extent extent, Outcome outcome) {
    long position() {
      return (long) segment.head.bytes() + extent.offset();
    }

    int bytes() {
      return extent.bytes();
    }
  }
}
