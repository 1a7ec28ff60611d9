package dev.varve.runtime;

import java.nio.file.Path;

/** A real directory, which is locked until it is closed. */
public interface DataDirectory extends Disk, AutoCloseable {
  Path path();

  /** Closes every file and gives up the lock. Later calls fail. */
  @Override
  void close();
}
