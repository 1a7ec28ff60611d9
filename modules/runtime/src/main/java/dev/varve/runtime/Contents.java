package dev.varve.runtime;

import java.io.EOFException;
import java.io.IOException;
import java.util.Arrays;

/**
 * A file that is read as memory is: by any thread, and with a lock held. It is not mapped, since
 * the JVM reports an unreadable page of a mapping as an Error, at some later point in the thread.
 */
public interface Contents {
  Contents NONE = of(new byte[0]);

  long size();

  /** Reads exactly so many bytes, or throws. */
  byte[] read(long position, int length) throws IOException;

  /** As {@link #read(long, int)}, into an array. */
  default void read(long position, byte[] into, int offset, int length) throws IOException {
    System.arraycopy(read(position, length), 0, into, offset, length);
  }

  static Contents of(byte[] bytes) {
    return new Contents() {
      @Override
      public long size() {
        return bytes.length;
      }

      @Override
      public byte[] read(long position, int length) throws IOException {
        if (position + length > bytes.length) {
          throw new EOFException("the file ends before byte " + (position + length));
        }
        return Arrays.copyOfRange(bytes, (int) position, (int) position + length);
      }
    };
  }
}
