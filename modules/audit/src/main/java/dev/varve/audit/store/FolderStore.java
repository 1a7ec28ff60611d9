package dev.varve.audit.store;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Disk;
import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.NoSuchFileException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A backup's files in a directory. Whoever writes to it must hold its lock. */
public record FolderStore(Disk disk) implements ObjectStore {
  @Override
  public byte @Nullable [] get(String name) {
    try {
      return disk.readAllUncached(name);
    } catch (NoSuchFileException _) {
      return null;
    } catch (FileSystemException e) {
      throw failure("open " + name, e);
    } catch (IOException e) {
      throw new VarveException(ErrorCode.CORRUPT, name + " cannot be read: " + e, e);
    }
  }

  @Override
  public void put(String name, byte[] content) {
    try {
      disk.replace(name, content);
    } catch (IOException e) {
      throw failure("write " + name, e);
    }
  }

  @Override
  public boolean putIfAbsent(String name, byte[] content) {
    if (exists(name)) {
      return false;
    }
    put(name, content);
    return true;
  }

  private boolean exists(String name) {
    try (Disk.OpenFile _ = disk.open(name)) {
      return true;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException e) {
      throw failure("open " + name, e);
    }
  }

  @Override
  public List<String> list(String folder) {
    try {
      return disk.list(folder);
    } catch (IOException e) {
      throw failure("list the backup", e);
    }
  }

  @Override
  public void delete(String name) {
    try {
      disk.delete(name);
    } catch (IOException e) {
      throw failure("delete " + name, e);
    }
  }

  @Override
  public boolean isLocked() {
    return true;
  }

  private static VarveException failure(String action, IOException e) {
    return new VarveException(ErrorCode.UNAVAILABLE, "cannot " + action + ": " + e, e);
  }
}
