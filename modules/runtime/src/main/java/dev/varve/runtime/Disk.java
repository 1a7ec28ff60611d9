package dev.varve.runtime;

import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A directory tree, with paths such as {@code log/0001}. A call may block unless it says otherwise.
 *
 * <p>After a power loss a file holds what was synced and any part of what was not. Creating,
 * renaming and deleting last only once the directory is synced.
 */
public interface Disk {
  /** An open file. Several threads may use it at once. */
  interface OpenFile extends AutoCloseable {
    long size() throws IOException;

    /** Reads exactly so many bytes, or throws {@link java.io.EOFException}. */
    byte[] read(long position, int length) throws IOException;

    void write(long position, byte[] bytes, int offset, int length) throws IOException;

    void truncate(long size) throws IOException;

    /** Makes the content and the size durable. After a failure, unsynced writes may be lost. */
    void sync() throws IOException;

    /**
     * Lets the system reuse the memory in which it keeps a copy of the bytes before a position. It
     * keeps those that have not been synced.
     */
    default void evictBefore(long position) throws IOException {}

    /** Throws unless the path by which this file was opened still leads to it. */
    default void checkInPlace() throws IOException {}

    @Override
    void close();
  }

  /**
   * A file for small reads at random, of which the system reads no more than is asked for. Several
   * threads may use it at once.
   */
  interface LookupFile extends AutoCloseable {
    long size() throws IOException;

    /** Reads exactly so many bytes, or throws {@link java.io.EOFException}. */
    byte[] read(long position, int length) throws IOException;

    /** Returns exactly so many bytes if all are in memory, and otherwise null. Does not block. */
    byte @Nullable [] readIfCached(long position, int length) throws IOException;

    /** Starts bringing bytes into memory, so that the waits of several reads overlap. */
    void prefetch(long position, int length);

    @Override
    void close();
  }

  /** Opens a file, or throws {@link java.nio.file.NoSuchFileException}. */
  OpenFile open(String path) throws IOException;

  /** Opens a file that no longer changes, or throws {@link java.nio.file.NoSuchFileException}. */
  LookupFile openForLookups(String path) throws IOException;

  /**
   * Opens a file whose reads come from the device, and never from the system's copy in memory.
   * Every check of a copy reads this way, since memory hides damage below it.
   */
  LookupFile openUncached(String path) throws IOException;

  /** Creates an empty file, replacing any of that name. Missing directories are made durably. */
  OpenFile create(String path) throws IOException;

  /** Returns the names in a directory, sorted. A missing directory is empty. */
  List<String> list(String directory) throws IOException;

  /** Renames atomically, replacing any file of the new name. */
  void rename(String from, String to) throws IOException;

  /** Deletes a file if it exists. Those who have it open can still read it. */
  void delete(String path) throws IOException;

  /** Tells whether a file is linked to another name, under which it outlasts its deletion. */
  default boolean hasOtherNames(String path) throws IOException {
    return false;
  }

  /** The size of a file system, and how much of it can still be written. */
  record Room(long totalBytes, long freeBytes) {
    private static final long SPARED_BYTES = 1L << 30;

    /** Returns what a file that can be done without may take. A storage node may need the rest. */
    public long spareBytes() {
      return freeBytes - Math.min(SPARED_BYTES, totalBytes / 10);
    }
  }

  Room room() throws IOException;

  /** Makes a directory's entries durable. The top directory is the empty string. */
  void syncDirectory(String directory) throws IOException;

  /** Returns a whole file, or throws {@link java.nio.file.NoSuchFileException}. */
  default byte[] readAll(String path) throws IOException {
    try (OpenFile file = open(path)) {
      return file.read(0, Math.toIntExact(file.size()));
    }
  }

  /** As {@link #readAll}, {@linkplain #openUncached from the device}. */
  default byte[] readAllUncached(String path) throws IOException {
    try (LookupFile file = openUncached(path)) {
      return file.read(0, Math.toIntExact(file.size()));
    }
  }

  /**
   * Returns a whole file, which is read on demand and freed once it is unreachable. The file may be
   * deleted or replaced meanwhile.
   */
  default Contents contents(String path) throws IOException {
    return Contents.of(readAll(path));
  }

  /**
   * Writes a whole file durably, through a {@code .tmp} file, so a crash leaves the old or the new.
   * A failure gives back the room that it took.
   */
  default void replace(String path, byte[] content) throws IOException {
    String draft = path + ".tmp";
    try {
      try (OpenFile file = create(draft)) {
        file.write(0, content, 0, content.length);
        file.sync();
      }
      rename(draft, path);
    } catch (IOException e) {
      try {
        delete(draft);
      } catch (IOException stays) {
        e.addSuppressed(stays);
      }
      throw e;
    }
    syncDirectory(path.substring(0, Math.max(0, path.lastIndexOf('/'))));
  }
}
