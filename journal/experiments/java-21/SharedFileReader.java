package dev.varve.runtime.disk;

import dev.varve.runtime.SharedMemory;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.lang.invoke.VarHandle;
import java.util.Deque;
import java.util.concurrent.ConcurrentLinkedDeque;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a file on a tmpfs, with a descriptor for each read that is under way, so that none waits
 * for another. An interrupt would close a channel for every thread, and a mapping would count
 * towards each reader's resident memory.
 */
final class SharedFileReader implements SharedMemory.Reader {
  private static final Logger LOG = LoggerFactory.getLogger(SharedFileReader.class);

  /** Opens the file, if it is still the one that was meant. */
  interface Opener {
    RandomAccessFile open() throws IOException;
  }

  private final Opener opener;
  private final Deque<RandomAccessFile> idle = new ConcurrentLinkedDeque<>();
  private volatile boolean closed;

  SharedFileReader(Opener opener) throws IOException {
    this.opener = opener;
    idle.push(opener.open());
  }

  @Override
  public boolean read(long offset, byte[] into, int start, int length) {
    if (closed) {
      return false;
    }
    RandomAccessFile file = idle.poll();
    try {
      if (file == null) {
        file = opener.open();
      }
      file.seek(offset);
      file.readFully(into, start, length);
      return true;
    } catch (IOException removedOrEmptied) {
      return false;
    } finally {
      // What is read next must be at least as new.
      VarHandle.acquireFence();
      if (file != null) {
        idle.push(file);
      }
      if (closed) {
        close();
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    for (RandomAccessFile file = idle.poll(); file != null; file = idle.poll()) {
      try {
        file.close();
      } catch (IOException e) {
        LOG.debug("Closing a shared file failed", e);
      }
    }
  }
}
