package dev.varve.simhost;

import static java.lang.foreign.ValueLayout.JAVA_BYTE;

import dev.varve.linux.MappedFile;
import dev.varve.runtime.SharedMemory;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.nio.file.NoSuchFileException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/**
 * The shared files of a {@link SimWorld}. A file outlives a maker that is killed. No read is ever
 * torn, since only one fiber runs at a time.
 */
public final class SimSharedMemory implements SharedMemory, MappedFile.Factory {
  /** Many worlds run at once, and a file's memory is all taken at the start. */
  private static final long MOST_BYTES = 16 << 20;

  private final Map<Handle, MemorySegment> files = new HashMap<>();
  private int made;

  /** Returns the memory of every file, for a test to spoil. */
  public List<MemorySegment> files() {
    return List.copyOf(files.values());
  }

  @Override
  public MappedFile create(
      int format, UUID database, String name, long bytes, @Nullable String group)
      throws IOException {
    if (bytes > MOST_BYTES) {
      throw new IOException("there is no room for " + bytes + " bytes");
    }
    String prefix = database + "/" + name + "-";
    files.keySet().removeIf(old -> old.path().startsWith(prefix));
    Handle handle = new Handle(prefix + made++, 0);
    MemorySegment memory = MemorySegment.ofArray(new byte[(int) bytes]);
    files.put(handle, memory);
    return new MappedFile() {
      @Override
      public Handle handle() {
        return handle;
      }

      @Override
      public MemorySegment memory() {
        return memory;
      }

      @Override
      public boolean reserve(long offset, long length) {
        return true;
      }

      @Override
      public void close() {
        files.remove(handle);
      }
    };
  }

  @Override
  public Reader open(Handle handle) throws IOException {
    if (!files.containsKey(handle)) {
      throw new NoSuchFileException(handle.path());
    }
    return new Reader() {
      private boolean closed;

      @Override
      public boolean read(long offset, byte[] into, int start, int length) {
        MemorySegment memory = files.get(handle);
        if (closed || memory == null) {
          return false;
        }
        MemorySegment.copy(memory, JAVA_BYTE, offset, into, start, length);
        return true;
      }

      @Override
      public void close() {
        closed = true;
      }
    };
  }

  @Override
  public void sweep() {
    // A dead maker's file stays until its successor starts, which tests peers the hardest.
  }
}
