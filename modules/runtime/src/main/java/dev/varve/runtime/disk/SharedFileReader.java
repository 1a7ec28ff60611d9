package dev.varve.runtime.disk;

import dev.varve.runtime.SharedMemory;
import java.io.IOException;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedByInterruptException;
import java.nio.channels.FileChannel;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Reads a file on a tmpfs. A mapping would count towards each reader's resident memory. An
 * interrupt closes a channel, so each read that is under way has one to itself.
 */
final class SharedFileReader implements SharedMemory.Reader {
  private static final Logger LOG = LoggerFactory.getLogger(SharedFileReader.class);
  private static final int BUFFER_BYTES = 32 << 10;

  /** Opens the file, if it is still the one that was meant. */
  interface Opener {
    FileChannel open() throws IOException;
  }

  /** Without a buffer of its own, the JDK would keep one as large as the read for each thread. */
  private record Slot(FileChannel channel, ByteBuffer buffer, AtomicBoolean taken) {
    boolean read(long offset, byte[] into, int start, int length) throws IOException {
      for (int done = 0; done < length; ) {
        int part = Math.min(length - done, BUFFER_BYTES);
        if (channel.read(buffer.clear().limit(part), offset + done) != part) {
          return false;
        }
        buffer.get(0, into, start + done, part);
        done += part;
      }
      return true;
    }
  }

  private final Opener opener;
  private final List<Slot> slots = new CopyOnWriteArrayList<>();
  private volatile boolean closed;

  SharedFileReader(Opener opener) throws IOException {
    this.opener = opener;
    take().taken().set(false);
  }

  @Override
  public boolean read(long offset, byte[] into, int start, int length) {
    boolean interrupted = false;
    try {
      while (!closed) {
        interrupted |= Thread.interrupted();
        Slot slot = take();
        try {
          return slot.read(offset, into, start, length);
        } catch (ClosedByInterruptException e) {
          slots.removeIf(other -> !other.channel().isOpen());
        } finally {
          slot.taken().setRelease(!slot.channel().isOpen());
        }
      }
      return false;
    } catch (IOException removedOrClosed) {
      return false;
    } finally {
      // What is read next must be at least as new.
      VarHandle.acquireFence();
      if (interrupted) {
        Thread.currentThread().interrupt();
      }
    }
  }

  private Slot take() throws IOException {
    for (Slot slot : slots) {
      if (!slot.taken().get() && slot.taken().compareAndSet(false, true)) {
        return slot;
      }
    }
    ByteBuffer buffer = ByteBuffer.allocateDirect(BUFFER_BYTES);
    Slot slot = new Slot(opener.open(), buffer, new AtomicBoolean(true));
    slots.add(slot);
    if (closed) {
      close();
    }
    return slot;
  }

  @Override
  public void close() {
    closed = true;
    for (Slot slot : slots) {
      try {
        slot.channel().close();
      } catch (IOException e) {
        LOG.debug("Closing a shared file failed", e);
      }
    }
  }
}
