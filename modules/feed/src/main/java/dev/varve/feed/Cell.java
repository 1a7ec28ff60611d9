package dev.varve.feed;

import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * A private copy of one part of a {@link CacheFile} that is written as a whole. It starts with a
 * seal: its checksum, and where it ends. For one thread.
 */
public final class Cell {
  /** Where the contents start. */
  public static final int START = 2 * Integer.BYTES;

  public final byte[] bytes;

  /** A view of the bytes. */
  public final ByteBuffer fields;

  public Cell(int capacity) {
    bytes = new byte[capacity];
    fields = ByteBuffer.wrap(bytes);
  }

  /** Finishes contents that end at a place. */
  public void seal(int end) {
    fields.putInt(Integer.BYTES, end).putInt(0, checksum(bytes, Integer.BYTES, end));
  }

  /** Returns where the contents end, which is 0 for a cell that has never been written. */
  public int end() {
    return fields.getInt(Integer.BYTES);
  }

  public int checksum() {
    return fields.getInt(0);
  }

  /** Tells whether so many copied bytes hold a cell as it was sealed. */
  public boolean isWhole(int copied) {
    return wholeEnd(bytes, 0, copied) >= 0;
  }

  /** Returns where the cell that starts a range of bytes ends, or -1 unless it is as sealed. */
  public static int wholeEnd(byte[] bytes, int from, int to) {
    if (to - from < START) {
      return -1;
    }
    ByteBuffer seal = ByteBuffer.wrap(bytes);
    int length = seal.getInt(from + Integer.BYTES);
    boolean whole =
        length >= START
            && length <= to - from
            && seal.getInt(from) == checksum(bytes, from + Integer.BYTES, from + length);
    return whole ? from + length : -1;
  }

  public static int checksum(byte[] bytes, int from, int to) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, from, to - from);
    return (int) crc.getValue();
  }
}
