package dev.varve.index.refusal;

import dev.varve.index.run.format.ValueFilter;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * A segment whose rows are found by a hash.
 *
 * <pre>
 * block 0, under the empty key       = the words of a {@link ValueFilter} of the hashes
 * the others, under their hashes     = length:varint zstd((hash:i64 value:bytes)*)
 * </pre>
 */
public final class HashSegment {
  public record Row(long hash, byte[] value) {}

  /** Twice what a run's filter has, since every keyed write probes each of these. */
  public static final int FILTER_BYTES_PER_ROW = 4;

  private static final int BLOCK_BYTES = 16 << 10;
  private static final byte[] FILTER = {};

  private HashSegment() {}

  public static List<Block> encode(List<Row> unsorted) {
    List<Row> rows = new ArrayList<>(unsorted);
    rows.sort((a, b) -> Long.compareUnsigned(a.hash, b.hash));
    ValueFilter filter = ValueFilter.sizedFor(Math.max(1, 2L * rows.size()));
    rows.forEach(row -> filter.add(row.hash));
    ByteBuffer words = ByteBuffer.allocate((int) filter.bytes());
    words.asLongBuffer().put(filter.words());
    List<Block> blocks = new ArrayList<>();
    blocks.add(new Block(0, FILTER, FILTER, words.array()));
    for (int from = 0, to = 0; from < rows.size(); from = to) {
      ByteWriter out = new ByteWriter(2 * BLOCK_BYTES);
      for (; to < rows.size() && out.size() < BLOCK_BYTES; to++) {
        out.writeLong(rows.get(to).hash).writeBytes(rows.get(to).value);
      }
      blocks.add(
          new Block(
              blocks.size(),
              key(rows.get(from).hash),
              key(rows.get(to - 1).hash),
              Packing.pack(out.toArray())));
    }
    return blocks;
  }

  public static BlockRequest filterOf(SegmentId segment) {
    return new BlockRequest(segment, FILTER, FILTER, 0, Integer.MAX_VALUE);
  }

  /** Takes a segment's blocks from the first on. */
  public static ValueFilter filter(List<Block> blocks) {
    byte[] bytes = blocks.getFirst().payload();
    long[] words = new long[bytes.length / Long.BYTES];
    ByteBuffer.wrap(bytes).asLongBuffer().get(words);
    return new ValueFilter(words, ValueFilter.GROUP_WORDS);
  }

  /** Asks for the rows between two unsigned hashes, both included. */
  public static BlockRequest rowsOf(SegmentId segment, long from, long to) {
    return new BlockRequest(segment, key(from), key(to), 0, Integer.MAX_VALUE);
  }

  /** Takes the replies to {@link #rowsOf}. */
  public static List<Row> rows(List<BlockRequest.Reply> replies, long from, long to) {
    List<Row> rows = new ArrayList<>();
    for (BlockRequest.Reply reply : replies) {
      for (Block block : reply.blocks()) {
        for (ByteReader in = new ByteReader(Packing.unpack(block.payload()));
            in.remaining() > 0; ) {
          Row row = new Row(in.readLong(), in.readBytes());
          if (Long.compareUnsigned(row.hash - from, to - from) <= 0) {
            rows.add(row);
          }
        }
      }
    }
    return rows;
  }

  private static byte[] key(long hash) {
    return ByteBuffer.allocate(Long.BYTES).putLong(hash).array();
  }
}
