package dev.varve.index.run.read;

import dev.varve.index.run.cache.BlockCache;
import dev.varve.index.run.format.BlockDecoder;
import dev.varve.index.run.format.DatomRows;
import dev.varve.index.run.format.Extent;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.Order;
import dev.varve.model.VarveException;
import dev.varve.runtime.Unit;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The blocks of one section of a run that overlap a range of keys. Streams are {@link #start
 * started} together, in one round trip, and a long one then reads ahead in growing steps. For one
 * thread at a time.
 *
 * <p>Blocks tile their extent, so the stream checks that what it got covers what it asked for.
 */
public final class BlockStream {

  public static final int FIRST_READ_BYTES = 32 << 10;
  static final int LARGEST_READ_BYTES = 256 << 10;

  /** A merge has no room to read ahead of such a block, in each of its runs. */
  private static final int HUGE_BLOCK_BYTES = 4 << 20;

  private static final int AROUND_BYTES = 16 << 10;
  private static final int REMEMBERED_BLOCKS = 128;
  private static final int UNKNOWN = -1;

  /** Stands for a reply that showed large blocks which nobody had counted. */
  private static final BlockRequest.Reply PUT_OFF = new BlockRequest.Reply(List.of(), true);

  private final BlockFetcher fetcher;
  private final SegmentId.Job job;
  private final List<Extent> extents;
  private final byte[] from;
  private final byte[] to;
  private final Deque<Block> ready = new ArrayDeque<>(4);
  private final List<BlockCache.Name> first = new ArrayList<>(4);
  private int current;
  private int nextBlock = UNKNOWN;
  private int readBytes = FIRST_READ_BYTES;
  private int readAheadAt;
  private @Nullable Lookup lookup;

  /** Set if its first block may be very large. */
  @Nullable LargeBlocks large;

  /** Hears of large blocks that only a reply shows, before they are fetched again. */
  @Nullable LongConsumer room;

  /** Whether one caller scans it. A fetch that others may share is no one caller's work. */
  boolean isScanned;

  private @Nullable Map<Extent, LargeBlocks> largeInRun;
  private boolean isPutOff;
  private boolean isMerged;

  private @Nullable CompletableFuture<BlockRequest.Reply> pending;

  /** Takes stored keys, and the extents that overlap them. */
  public BlockStream(
      BlockFetcher fetcher, SegmentId.Job job, List<Extent> extents, byte[] from, byte[] to) {
    this.fetcher = fetcher;
    this.job = job;
    this.extents = extents;
    this.from = from;
    this.to = to;
  }

  /**
   * Takes what memory has for each stream, and asks for the rest together. Does not block.
   *
   * @return a future that is done once those requests have been answered, or have failed
   */
  public static CompletableFuture<?> start(List<BlockStream> streams, int firstReadBytes) {
    return start(streams, firstReadBytes, SegmentReader.Priority.SHORT);
  }

  static CompletableFuture<?> start(
      List<BlockStream> streams, int firstReadBytes, SegmentReader.Priority priority) {
    List<CompletableFuture<BlockRequest.Reply>> waits = new ArrayList<>();
    List<BlockRequest> requests = new ArrayList<>();
    List<BlockStream> asking = new ArrayList<>();
    for (BlockStream stream : streams) {
      if (stream.isPutOff) {
        stream.isPutOff = false;
        stream.pending = null;
      }
      stream.readBytes = firstReadBytes;
      if (stream.takeCached() < firstReadBytes && !stream.isFetched()) {
        stream.pending = new CompletableFuture<>();
        waits.add(stream.pending);
        asking.add(stream);
        requests.add(stream.firstRequest());
      }
    }
    if (waits.isEmpty()) {
      return Unit.done();
    }
    return streams
        .getFirst()
        .fetcher
        .read(requests, priority, (i, reply) -> asking.get(i).keep(requests.get(i), reply))
        .handle((replies, failure) -> {
          for (int i = 0; i < waits.size(); i++) {
            if (failure == null) {
              waits.get(i).complete(replies.get(i));
            } else {
              waits.get(i).completeExceptionally(failure);
            }
          }
          return Unit.UNIT;
        });
  }

  /** Takes the extents of its run that are known to have large blocks, and may add to them. */
  BlockStream knowing(Map<Extent, LargeBlocks> known) {
    largeInRun = known;
    large = known.isEmpty() || extents.isEmpty() ? null : known.get(extents.getFirst());
    return this;
  }

  private BlockRequest.Reply keep(BlockRequest request, BlockRequest.Reply reply) {
    if (large != null || largeInRun == null || !LargeBlocks.areShownBy(request, reply)) {
      return reply;
    }
    large = LargeBlocks.shown();
    largeInRun.put(extents.get(current), large);
    isPutOff = true;
    return PUT_OFF;
  }

  /** Tells whether it let go of a reply. It asks again when it is read. */
  boolean isPutOff() {
    return isPutOff;
  }

  /** Lets a short read fetch blocks for those like it too. */
  BlockStream as(Lookup shortRead) {
    lookup = shortRead;
    return this;
  }

  /** Takes in a reply that has arrived, and returns the bytes that are ready to be read. */
  int readyBytes() {
    if (pending != null && pending.state() == Future.State.SUCCESS) {
      BlockRequest.Reply reply = pending.resultNow();
      pending = null;
      accept(reply);
    }
    int bytes = 0;
    for (Block block : ready) {
      bytes += block.payload().length;
    }
    return bytes;
  }

  /** Starts a stream that will be read to its end. */
  public BlockStream bulk() {
    readBytes = LARGEST_READ_BYTES;
    readAhead();
    return this;
  }

  /** As {@link #bulk}, with a call for each sign of large blocks, before it fetches more. */
  BlockStream merged(Runnable beforeLarge) {
    room = unused -> beforeLarge.run();
    isMerged = true;
    if (large != null) {
      beforeLarge.run();
    }
    return bulk();
  }

  /** Tells whether the rest of the stream is in memory, so that reading it cannot block. */
  boolean isFetched() {
    return current == extents.size();
  }

  /** Takes its first blocks out of the cache, because the reader keeps their rows. */
  void uncache() {
    first.forEach(fetcher.cache::remove);
  }

  /** Lets go of the blocks that it holds. It must not be read again. */
  void drop() {
    ready.clear();
    pending = null;
  }

  /** Returns the next block, or null at the end. May block. */
  public @Nullable Block next() {
    while (ready.isEmpty() && !isFetched()) {
      if (pending == null && isPutOff) {
        askForRoom();
        isPutOff = false;
      }
      readAhead();
      BlockRequest.Reply reply = fetcher.host.await(Objects.requireNonNull(pending));
      pending = null;
      accept(reply);
    }
    Block next = ready.peek();
    if (ready.size() <= readAheadAt
        && !(isMerged && next != null && next.payload().length > HUGE_BLOCK_BYTES)) {
      readAhead();
    }
    return ready.poll();
  }

  /** Returns the rows whose keys lie in the range, without its upper end. */
  public Cursor rows(Order order) {
    return new Cursor() {
      private int end;

      @Override
      public boolean next() {
        at++;
        while (at >= end) {
          Block block = nextAfter(rows);
          if (block == null) {
            return false;
          }
          rows = BlockDecoder.decode(block.payload());
          if (isMerged && room != null && rows.values.size() >= LARGEST_READ_BYTES) {
            // A block that compresses well shows its size only now.
            room.accept(rows.values.size());
          }
          at = Key.compare(block.firstKey(), from) >= 0 ? 0 : countBelow(from);
          end = Key.compare(block.lastKey(), to) < 0 ? rows.size : countBelow(to);
        }
        return true;
      }

      private int countBelow(byte[] stored) {
        return order.countBelow(Key.withoutSection(stored), rows, rows.size, i -> i);
      }
    };
  }

  /**
   * Returns the rows of its blocks, for a caller that tests each. It decodes no further than {@link
   * BlockDecoder#decodeUpTo} does. They last until a decoder is given a second time.
   */
  Cursor rowsUpTo(int fromA, long lastE, Supplier<BlockDecoder> decoders) {
    return new Cursor() {
      @Override
      public boolean next() {
        for (at++; at >= rows.size; at = 0) {
          Block block = nextAfter(rows);
          if (block == null) {
            return false;
          }
          boolean isWhole = Key.compare(block.lastKey(), to) < 0;
          rows =
              decoders.get().decodeUpTo(block.payload(), fromA, isWhole ? Long.MAX_VALUE : lastE);
        }
        return true;
      }
    };
  }

  /** Counts a scan's rows here, below every filter. */
  private @Nullable Block nextAfter(DatomRows passed) {
    if (isScanned) {
      fetcher.host.countWork(passed.size);
    }
    return next();
  }

  private void askForRoom() {
    if (room != null) {
      LargeBlocks.Tally tally = new LargeBlocks.Tally();
      tally.add(this);
      tally.report(room);
    }
  }

  private void readAhead() {
    if (pending == null && !isFetched()) {
      readBytes = Math.min(readBytes * 2, LARGEST_READ_BYTES);
      BlockRequest request = request();
      pending =
          fetcher
              .read(
                  List.of(request),
                  SegmentReader.Priority.SCAN,
                  (unused, reply) -> room == null ? reply : keep(request, reply))
              .thenApply(List::getFirst);
    }
  }

  private BlockRequest firstRequest() {
    BlockRequest exact = request();
    return lookup != null && lookup.readsAround(extents.get(current))
        ? new BlockRequest(
            exact.segment(),
            exact.fromKey(),
            extents.get(current).lastKey(),
            exact.firstBlock(),
            AROUND_BYTES)
        : exact;
  }

  private BlockRequest request() {
    Extent extent = extents.get(current);
    return new BlockRequest(
        extent.segment(job),
        Key.max(from, extent.firstKey()),
        Key.min(to, extent.lastKey()),
        Math.max(nextBlock, extent.firstBlock()),
        readBytes);
  }

  private int takeCached() {
    int bytes = 0;
    while (!isFetched() && bytes < readBytes) {
      Block block = cached(extents.get(current), expectedBlock());
      if (block == null) {
        break;
      }
      take(block);
      bytes += block.payload().length;
    }
    return bytes;
  }

  private @Nullable Block cached(Extent extent, int number) {
    return number == UNKNOWN
        ? fetcher.cache.find(extent.segment(job), from)
        : fetcher.cache.get(extent.segment(job), number);
  }

  /** Returns the number of the block that comes next, unless only storage can tell. */
  private int expectedBlock() {
    Extent extent = extents.get(current);
    return nextBlock == UNKNOWN && Key.compare(from, extent.firstKey()) <= 0
        ? extent.firstBlock()
        : nextBlock;
  }

  private void accept(BlockRequest.Reply reply) {
    if (isPutOff) {
      return;
    }
    int asked = current;
    for (Block block : reply.blocks()) {
      if (current == asked) {
        take(block);
      }
    }
    if (current == asked && (reply.blocks().isEmpty() || !reply.more())) {
      throw missing();
    }
    readAheadAt = (ready.size() + 1) / 2;
  }

  private void take(Block block) {
    int expected = expectedBlock();
    if (expected == UNKNOWN
        ? Key.compare(block.firstKey(), from) >= 0
        : block.number() != expected) {
      throw missing();
    }
    ready.add(block);
    if (first.size() < REMEMBERED_BLOCKS) {
      first.add(new BlockCache.Name(extents.get(current).segment(job), block.number()));
    }
    nextBlock = block.number() + 1;
    if (block.number() == extents.get(current).lastBlock()
        || Key.compare(block.lastKey(), to) > 0) {
      current++;
      nextBlock = UNKNOWN;
    }
  }

  private VarveException missing() {
    return VarveException.corrupt(
        extents.get(current).segment(job) + " lacks a block that its run's manifest lists");
  }
}
