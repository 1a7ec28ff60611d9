package dev.varve.memstore;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Unit;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/** Segments in a map, with counts of what was asked. It refuses what real storage would. */
public final class MemorySegments implements SegmentStore {
  private final Map<SegmentId, List<Block>> segments = new LinkedHashMap<>();
  private long reads;
  private long requests;
  private long blocksRead;
  private long bytesRead;
  private long bytesWritten;

  @Override
  public synchronized CompletableFuture<Unit> put(SegmentId id, List<Block> blocks) {
    Block.checkOrder(blocks);
    List<Block> earlier = segments.putIfAbsent(id, List.copyOf(blocks));
    if (earlier == null) {
      bytesWritten += size(blocks);
    } else if (!same(earlier, blocks)) {
      return CompletableFuture.failedFuture(
          VarveException.invalid(id + " is already stored with other blocks"));
    }
    return Unit.done();
  }

  @Override
  public synchronized CompletableFuture<List<BlockRequest.Reply>> read(
      List<BlockRequest> wanted, Priority priority) {
    reads++;
    requests += wanted.size();
    List<BlockRequest.Reply> replies = new ArrayList<>();
    for (BlockRequest request : wanted) {
      List<Block> blocks = segments.get(request.segment());
      if (blocks == null) {
        return CompletableFuture.failedFuture(
            new VarveException(ErrorCode.GONE, request.segment() + " is gone"));
      }
      replies.add(select(blocks, request));
    }
    return CompletableFuture.completedFuture(replies);
  }

  private BlockRequest.Reply select(List<Block> blocks, BlockRequest request) {
    List<Block> found = new ArrayList<>();
    long bytes = 0;
    int first = request.firstBlock();
    for (int step = Integer.highestOneBit(blocks.size()); step > 0; step /= 2) {
      if (first + step <= blocks.size()
          && Arrays.compareUnsigned(blocks.get(first + step - 1).lastKey(), request.fromKey())
              < 0) {
        first += step;
      }
    }
    for (int i = first; i < blocks.size(); i++) {
      Block block = blocks.get(i);
      if (Arrays.compareUnsigned(block.firstKey(), request.toKey()) > 0) {
        break;
      }
      if (Arrays.compareUnsigned(block.lastKey(), request.fromKey()) >= 0) {
        bytes += block.payload().length;
        if (!found.isEmpty() && bytes > request.maxBytes()) {
          return new BlockRequest.Reply(found, true);
        }
        found.add(block);
        blocksRead++;
        bytesRead += block.payload().length;
      }
    }
    return new BlockRequest.Reply(found, false);
  }

  @Override
  public synchronized CompletableFuture<Boolean> fullyCopied(List<SegmentId> ids) {
    return CompletableFuture.completedFuture(segments.keySet().containsAll(ids));
  }

  @Override
  public synchronized CompletableFuture<List<SegmentId>> unseen(List<SegmentId> ids) {
    return CompletableFuture.completedFuture(
        ids.stream().filter(id -> !segments.containsKey(id)).toList());
  }

  /** Loses every copy of one segment. */
  public synchronized void lose(SegmentId id) {
    segments.remove(id);
  }

  @Override
  public synchronized CompletableFuture<List<SegmentId.Job>> jobs() {
    return CompletableFuture.completedFuture(
        segments.keySet().stream().map(SegmentId::job).distinct().toList());
  }

  @Override
  public synchronized CompletableFuture<Unit> delete(List<SegmentId.Job> jobs) {
    segments.keySet().removeIf(id -> jobs.contains(id.job()));
    return Unit.done();
  }

  /** Returns the stored segments, oldest first. */
  public synchronized Map<SegmentId, List<Block>> segments() {
    return new LinkedHashMap<>(segments);
  }

  /** Returns how often {@link #read} was called: each call would be one round trip. */
  public synchronized long reads() {
    return reads;
  }

  /** Returns how many block requests those calls held. */
  public synchronized long requests() {
    return requests;
  }

  public synchronized long blocksRead() {
    return blocksRead;
  }

  /** Returns the size of the payloads returned. */
  public synchronized long bytesRead() {
    return bytesRead;
  }

  /** Returns the size of all payloads ever stored. */
  public synchronized long bytesWritten() {
    return bytesWritten;
  }

  /** Returns the size of the payloads stored now. */
  public synchronized long bytesStored() {
    return segments.values().stream().mapToLong(MemorySegments::size).sum();
  }

  private static long size(List<Block> blocks) {
    return blocks.stream().mapToLong(block -> block.payload().length).sum();
  }

  private static boolean same(List<Block> a, List<Block> b) {
    return a.size() == b.size()
        && IntStream.range(0, a.size())
            .allMatch(i -> Arrays.equals(a.get(i).payload(), b.get(i).payload()));
  }
}
