package dev.varve.tx.cache;

import dev.varve.runtime.Contents;
import java.io.IOException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/** A file of families' records, which is written once and listed by a {@link CurrentValueFile}. */
final class Chunk {
  /** Where one family's record is, and the hashes of the unique values that name that family. */
  @SuppressWarnings("ArrayRecordComponent")
  record Place(Chunk chunk, int offset, int length, int checksum, long[] names) {
    /** Returns the record, or null if it is damaged or cannot be read. */
    byte @Nullable [] read() {
      try {
        byte[] record = chunk.contents.read(offset, length);
        return checksumOf(record, 0, length) == checksum ? record : null;
      } catch (IOException ignored) {
        return null;
      }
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
