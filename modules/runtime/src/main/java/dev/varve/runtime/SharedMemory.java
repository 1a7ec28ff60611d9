package dev.varve.runtime;

import java.io.IOException;

/** The readers' side of files in memory, which one process writes for others on its machine. */
public interface SharedMemory {
  /**
   * What another process needs to open a file, and to know that it is the one meant.
   *
   * @param path never used for another file
   * @param owner the number of the user who made it
   */
  record Handle(String path, int owner) {}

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
   * Opens a file for reading.
   *
   * @throws IOException if it may not be read, or anyone but its owner could have written it
   */
  Reader open(Handle handle) throws IOException;

  /** Removes the files of this process's user whose makers have died. */
  void sweep();
}
