package dev.varve.feed;

import dev.varve.runtime.Rpc;
import dev.varve.runtime.SharedMemory;
import dev.varve.runtime.Unit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The layout of the file in which a relay keeps its cache, and from which the peers on its machine
 * copy without a call. Each start of a relay makes a new file.
 *
 * <pre>
 * file    = header range news bucket* (first instant of each block of dates):i64* dates* page*
 * news    = a ring of entries
 * cell    = checksum:i32 end:i32, and then one of these five:
 * header  = see FileHeader
 * entry   = afterT:varint count:varint (instant - previous):signed* (changed key's hash):i64*
 * range   = first block:i64 end block:i64
 * dates   = block:i64 instant:i64*
 * bucket  = epoch:i32 record*
 * record  = hash:i64 length:i16 kind:i8 (key layers:varint layer* run* | e:varint)
 * layer   = end:varint lastT:varint checksum:i32
 * run     = (first page - end of the previous run):signed pages:varint
 * </pre>
 *
 * <p>The relay writes the header last and a peer reads it first, so every history that the peer
 * then finds, in a bucket of that epoch or a later one, is complete up to the header's t. Nobody
 * takes a lock. Each cell and each layer has a checksum, so bytes that are half written or have
 * been reused are a miss.
 *
 * @param bytes the size of the whole file, from which the size of each part follows
 */
public record CacheFile(long bytes) {
  /** Changes with the layout, and with the encoding of keys or histories. */
  public static final int FORMAT = 3;

  /** What a record holds. */
  public enum Kind {
    /** Where a family's layers lie. */
    PAGES,
    /** The entity that was last seen with a unique value. It may be wrong. */
    HINT;

    private static final List<Kind> ALL = List.of(values());

    public byte code() {
      return (byte) ALL.indexOf(this);
    }
  }

  /** A relay's file, if it has one. */
  public record Offer(SharedMemory.@Nullable Handle handle, long bytes) {}

  public static final Rpc<Unit, Offer> OFFER =
      Rpc.open("relay.file" + FORMAT, Unit.class, Offer.class);

  /** A smaller cache is not worth sharing. */
  public static final long LEAST_BYTES = 64 << 10;

  public static final int BLOCK_BYTES = 4096;
  public static final int PAGE_BYTES = 128;

  public static final int HEADER_BYTES = 2048;
  public static final long HEADER = 0;
  public static final long RANGE = HEADER_BYTES;
  public static final long NEWS = BLOCK_BYTES;
  public static final int RANGE_BYTES = Cell.START + 2 * Long.BYTES;

  /** Where a bucket's first record starts. */
  public static final int RECORDS = Cell.START + Integer.BYTES;

  /** What a record's hash, length and kind take. */
  public static final int RECORD_HEAD = Long.BYTES + Short.BYTES + 1;

  /** Where a block's first instant starts. */
  public static final int INSTANTS = Cell.START + Long.BYTES;

  /** Block n starts at transaction {@code n * DATE_STRIDE + 1}, and ends with the next's first. */
  public static final int DATE_STRIDE = (BLOCK_BYTES - INSTANTS) / Long.BYTES - 1;

  private static final int TABLE_SHARE = 12;
  private static final int DATES_SHARE = 48;
  private static final int NEWS_SHARE = 256;

  /** Some seconds of the busiest writer. A peer that has missed more makes one call. */
  private static final int MOST_NEWS_BLOCKS = 128;

  /** A peer keeps the first instant of each in its heap. */
  private static final int MOST_DATE_BLOCKS = 1 << 17;

  public int newsBytes() {
    return Math.clamp(bytes / NEWS_SHARE / BLOCK_BYTES, 1, MOST_NEWS_BLOCKS) * BLOCK_BYTES;
  }

  public int buckets() {
    return Math.clamp(bytes / TABLE_SHARE / BLOCK_BYTES, 1, Integer.MAX_VALUE);
  }

  public int bucketOf(long hash) {
    return (int) Math.unsignedMultiplyHigh(hash, buckets());
  }

  public long bucket(int number) {
    return NEWS + newsBytes() + (long) number * BLOCK_BYTES;
  }

  /**
   * Returns how many blocks of dates it holds. They form a ring, and so do their first instants.
   */
  public int dateBlocks() {
    return Math.clamp(bytes / DATES_SHARE / BLOCK_BYTES, 2, MOST_DATE_BLOCKS);
  }

  public long firstInstant(long block) {
    return bucket(buckets()) + block % dateBlocks() * Long.BYTES;
  }

  public long dates(long block) {
    long firstsBlocks = Math.ceilDiv(dateBlocks() * Long.BYTES, BLOCK_BYTES);
    return firstInstant(0) + (firstsBlocks + block % dateBlocks()) * BLOCK_BYTES;
  }

  public long pages() {
    return dates(0) + (long) dateBlocks() * BLOCK_BYTES;
  }

  /** Returns where a whole bucket has the record of a hash, or -1. */
  public static int find(Cell bucket, long hash) {
    for (int at = RECORDS, end = bucket.end(); at < end; at += length(bucket, at)) {
      if (bucket.fields.getLong(at) == hash) {
        return at;
      }
    }
    return -1;
  }

  public static int length(Cell bucket, int record) {
    return bucket.fields.getShort(record + Long.BYTES);
  }

  public static Kind kind(Cell bucket, int record) {
    return Kind.ALL.get(bucket.bytes[record + RECORD_HEAD - 1]);
  }
}
