package dev.varve.audit.store;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The place where a backup's files are kept, under names such as {@code pieces/1.seg}. A file
 * appears whole or not at all, and every later call sees it. Thread-safe.
 *
 * <p>Calls block. One that fails throws a {@link dev.varve.model.VarveException}, and may have
 * taken effect even so.
 */
public interface ObjectStore {
  /** Returns null if there is no such file, and fails with {@code CORRUPT} if it is damaged. */
  byte @Nullable [] get(String name);

  /** Stores a file durably, in place of any that is there. */
  void put(String name, byte[] content);

  /** As {@link #put}, but changes nothing and returns false if the name is taken. */
  boolean putIfAbsent(String name, byte[] content);

  /** Returns the names of the files and folders directly in a folder. The top one is "". */
  List<String> list(String folder);

  /** Deletes a file, if it exists. */
  void delete(String name);

  /** Tells whether a lock keeps every other writer out. */
  boolean isLocked();
}
