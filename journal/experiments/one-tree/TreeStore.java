package dev.varve.index.run;

import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;

/** The tree's segments, in memory. Each is read whole, and lies on the node that its id picks. */
public final class TreeStore implements SegmentReader {
  public final LongAdder bytesWritten = new LongAdder();
  public final LongAdder segmentsWritten = new LongAdder();
  private final Map<Long, byte[]> segments = new ConcurrentHashMap<>();
  private final AtomicLong ids = new AtomicLong();
  private final Queue<Long> replaced = new ConcurrentLinkedQueue<>();

  Tree.Node put(long job, int section, byte[] bytes) {
    long id = ids.incrementAndGet();
    segments.put(id, bytes);
    bytesWritten.add(bytes.length);
    segmentsWritten.increment();
    return new Tree.Node(job, id, section);
  }

  byte[] get(Tree.Node node) {
    return segments.get(node.id());
  }

  void replace(Tree.Node node) {
    if (node != null) {
      replaced.add(node.id());
    }
  }

  public void collect() {
    for (Long id = replaced.poll(); id != null; id = replaced.poll()) {
      segments.remove(id);
    }
  }

  public long bytesStored() {
    return segments.values().stream().mapToLong(bytes -> bytes.length).sum();
  }

  public int segmentsStored() {
    return segments.size();
  }

  /** The part of the segment's name is 1 for a directory. */
  static BlockRequest request(Tree.Node node, boolean directory) {
    byte[] key = {(byte) node.section()};
    SegmentId id = new SegmentId(new SegmentId.Job(2, node.job()), directory ? 1 : 0, node.id());
    return new BlockRequest(id, key, key, 0, Integer.MAX_VALUE);
  }

  @Override
  public CompletableFuture<List<BlockRequest.Reply>> read(List<BlockRequest> batch, Priority priority) {
    return CompletableFuture.completedFuture(
        batch.stream()
            .map(r -> new Block(0, r.fromKey(), r.toKey(), Objects.requireNonNull(segments.get(r.segment().shard()))))
            .map(block -> new BlockRequest.Reply(List.of(block), false))
            .toList());
  }
}
