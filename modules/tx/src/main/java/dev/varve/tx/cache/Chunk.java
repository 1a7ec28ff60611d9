package dev.varve.tx.cache;

import dev.varve.model.ByteWriter;
import dev.varve.runtime.Contents;
import java.io.IOException;
import java.util.zip.CRC32C;

/** A file of families' records, which is written once and listed by a {@link CurrentValueFile}. */
final class Chunk {
  /** Where one family's record is, and the hashes of the unique values that name that family. */
  @SuppressWarnings("ArrayRecordComponent")
  record Place(Chunk chunk, int offset, int length, int checksum, long[] names) {
    /** Adds the record to some bytes, or returns false if it is damaged or cannot be read. */
    boolean copyTo(ByteWriter out) {
      int start = out.size();
      out.extend(length);
      try {
        chunk.contents.read(offset, out.buffer(), start, length);
        if (checksumOf(out.buffer(), start, length) == checksum) {
          return true;
        }
      } catch (IOException ignored) {
        // Its family will be fetched from storage.
      }
      out.truncate(start);
      return false;
    }
  }

  /** Chosen at random, so that no name is used twice. */
  final long number;

  /** Its size, and how much of that the last save still used. One save at a time sets them. */
  int bytes;

  int usedBytes;

  /** Is empty unless families are still to be read from it. */
  volatile Contents contents = Contents.NONE;

  Chunk(long number) {
    this.number = number;
  }

  String name() {
    return "%016x".formatted(number);
  }

  static int checksumOf(byte[] bytes, int offset, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, offset, length);
    return (int) crc.getValue();
  }
}
