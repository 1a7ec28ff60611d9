package dev.varve.linux;

import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.locks.StampedLock;

/**
 * A file that is open for reading, for native calls from many threads. Closing waits for the calls
 * under way, or they could read the next file to get this number.
 */
final class Descriptor {
  final int number;
  private final StampedLock lock = new StampedLock();
  private boolean closed;

  Descriptor(Path path, int flags) throws IOException {
    number = Libc.open(path, flags);
  }

  /** Keeps it from being closed until {@link #release} is given the result. */
  long hold() {
    return lock.readLock();
  }

  /** Must be called while it is held. */
  boolean isOpen() {
    return !closed;
  }

  void release(long stamp) {
    lock.unlockRead(stamp);
  }

  void close() {
    long stamp = lock.writeLock();
    try {
      if (!closed) {
        closed = true;
        Libc.close(number);
      }
    } finally {
      lock.unlockWrite(stamp);
    }
  }
}
