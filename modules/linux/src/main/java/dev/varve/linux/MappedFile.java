package dev.varve.linux;

import dev.varve.runtime.Host;
import dev.varve.runtime.SharedMemory;
import dev.varve.runtime.SharedMemory.Handle;
import dev.varve.runtime.disk.SystemSharedMemory;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** A file of {@link SharedMemory}, in the process that made it and writes it. */
public interface MappedFile extends AutoCloseable {
  /** Makes such files. */
  interface Factory {
    /**
     * Makes a file that only this process's user can read, in the folder of a format and a
     * database.
     *
     * @param name starts the file's name
     * @param group a group whose members may read it too
     * @throws IOException if there is no room for all of it, or the folder is not safe
     */
    MappedFile create(int format, UUID database, String name, long bytes, @Nullable String group)
        throws IOException;

    /** Returns the machine's own, unless the host has been given another, as a simulated one is. */
    static Factory of(Host host) {
      return host.shared(Factory.class, () -> in(new SystemSharedMemory()));
    }

    static Factory in(SystemSharedMemory folders) {
      return (format, database, name, bytes, group) ->
          SystemMappedFile.map(folders.createEmpty(format, database, name, bytes, group), bytes);
    }
  }

  Handle handle();

  /** Returns the whole file. Only what has been {@link #reserve reserved} may be touched. */
  MemorySegment memory();

  /** Takes memory from the system for a part of the file, and tells whether there was any. */
  boolean reserve(long offset, long length);

  /** Tells whether somebody has cut the file short. Touching what it has lost then faults. */
  default boolean isTruncated() {
    return false;
  }

  /** Removes the file and frees its memory, even if others have it open. */
  @Override
  void close();
}
