package dev.varve.runtime;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.util.UUID;
import org.jspecify.annotations.Nullable;

/** Files in memory, each of which one process writes and the others on its machine may read. */
public interface SharedMemory {
  /**
   * What another process needs to open a file, and to know that it is the one meant.
   *
   * @param path never used for another file
   * @param owner the number of the user who made it
   */
  record Handle(String path, int owner) {}

  /** A file in the process that made it. */
  interface Writer extends AutoCloseable {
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

  /** A file in a process that reads it. Thread-safe. */
  interface Reader extends AutoCloseable {
    /**
     * Copies a part of the file, which may be changing meanwhile. What was never written is zeros.
     *
     * @return false if the file has been closed, on either side
     */
    boolean read(long offset, byte[] into, int start, int length);

    @Override
    void close();
  }

  /**
   * Makes a file that only this process's user can read, in the folder of a format and a database.
   *
   * @param name starts the file's name
   * @param group a group whose members may read it too
   * @throws IOException if there is no room for all of it, or the folder is not safe
   */
  Writer create(int format, UUID database, String name, long bytes, @Nullable String group)
      throws IOException;

  /**
   * Opens a file for reading.
   *
   * @throws IOException if it may not be read, or anyone but its owner could have written it
   */
  Reader open(Handle handle) throws IOException;

  /** Removes the files of this process's user whose makers have died. */
  void sweep();
}
