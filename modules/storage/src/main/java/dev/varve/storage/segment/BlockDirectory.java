package dev.varve.storage.segment;

import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.VarveException;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Where a segment's blocks lie, searched in the form in which it is stored.
 *
 * <pre>
 * directory = entry* restart* blocks:i32
 * entry     = firstKey:key lastKey:key size:varint
 * key       = shared:varint rest:bytes
 * restart   = entryOffset:i32 blockOffset:i32
 * </pre>
 *
 * <p>A key shares a prefix with the key before it, except at every sixteenth entry, where a restart
 * lets a binary search land.
 */
public final class BlockDirectory {
  private static final int STRIDE = 16;
  private static final int RESTART_BYTES = 8;

  /**
   * Blocks that lie in a row.
   *
   * @param offset counted from the first block of the file
   * @param more whether the limit left out a block that matches
   */
  public record Extent(int firstBlock, int blocks, int offset, int bytes, boolean more) {}

  private final byte[] bytes;
  private final int blocks;
  private final int restarts;
  private final int entriesEnd;

  BlockDirectory(byte[] bytes, int length) {
    this.bytes = bytes;
    this.blocks = new ByteReader(bytes, length - 4, length).readInt();
    if (blocks < 0 || blocks > length / RESTART_BYTES * STRIDE) {
      throw VarveException.corrupt("a directory of " + length + " bytes lists " + blocks);
    }
    this.restarts = Math.ceilDiv(blocks, STRIDE);
    this.entriesEnd = length - 4 - restarts * RESTART_BYTES;
  }

  public int heapBytes() {
    return bytes.length + 48;
  }

  /**
   * Finds the blocks that overlap a range of keys: as many as fit the limit, and at least one.
   *
   * @param toKey null for no upper end
   */
  public Extent select(byte[] fromKey, byte @Nullable [] toKey, int firstBlock, int maxBytes) {
    if (firstBlock >= blocks) {
      return new Extent(firstBlock, 0, 0, 0, false);
    }
    int restart = Math.max(lastRestartBefore(fromKey), firstBlock / STRIDE);
    ByteReader at = restart(restart);
    ByteReader in = new ByteReader(bytes, at.readInt(), entriesEnd);
    int offset = at.readInt();
    Key key = new Key();
    int first = restart * STRIDE;
    int found = 0;
    int total = 0;
    while (first + found < blocks) {
      key.read(in);
      if (toKey != null && key.compareTo(toKey) > 0) {
        break;
      }
      key.read(in);
      int size = in.readVarInt();
      if (found == 0 && (first < firstBlock || key.compareTo(fromKey) < 0)) {
        first++;
        offset += size;
      } else if (found > 0 && size > maxBytes - total) {
        return new Extent(first, found, offset, total, true);
      } else {
        found++;
        total += size;
      }
    }
    return new Extent(first, found, offset, total, false);
  }

  /** Equal keys may span blocks, so only a restart strictly before the key is a safe start. */
  private int lastRestartBefore(byte[] key) {
    int low = 0;
    int high = restarts - 1;
    while (low < high) {
      int middle = (low + high + 1) >>> 1;
      ByteReader in = new ByteReader(bytes, restart(middle).readInt(), entriesEnd);
      in.skip(1);
      int start = in.skip(in.readVarInt());
      if (Arrays.compareUnsigned(bytes, start, in.position(), key, 0, key.length) < 0) {
        low = middle;
      } else {
        high = middle - 1;
      }
    }
    return low;
  }

  private ByteReader restart(int index) {
    int start = entriesEnd + index * RESTART_BYTES;
    return new ByteReader(bytes, start, start + RESTART_BYTES);
  }

  private static final class Key {
    private byte[] buffer = new byte[48];
    private int length;

    void read(ByteReader in) {
      int shared = in.readVarInt();
      int rest = in.readLength();
      if (shared > length) {
        throw VarveException.corrupt("a key shares more bytes than the one before it has");
      }
      length = shared + rest;
      if (length > buffer.length) {
        buffer = Arrays.copyOf(buffer, 2 * length);
      }
      System.arraycopy(in.buffer(), in.skip(rest), buffer, shared, rest);
    }

    int compareTo(byte[] other) {
      return Arrays.compareUnsigned(buffer, 0, length, other, 0, other.length);
    }
  }

  static final class Builder {
    private final ByteWriter entries = new ByteWriter();
    private final ByteWriter restarts = new ByteWriter();
    private byte[] previous = new byte[0];
    private int blocks;
    private int offset;

    void add(byte[] firstKey, byte[] lastKey, int size) {
      if (blocks++ % STRIDE == 0) {
        restarts.writeInt(entries.size()).writeInt(offset);
        previous = new byte[0];
      }
      writeKey(firstKey);
      writeKey(lastKey);
      entries.writeVarLong(size);
      offset += size;
    }

    private void writeKey(byte[] key) {
      int mismatch = Arrays.mismatch(previous, key);
      int shared = mismatch < 0 ? key.length : mismatch;
      entries.writeVarLong(shared).writeVarLong(key.length - shared);
      entries.writeRaw(key, shared, key.length - shared);
      previous = key;
    }

    byte[] finish() {
      return entries.writeRaw(restarts.toArray()).writeInt(blocks).toArray();
    }
  }
}
