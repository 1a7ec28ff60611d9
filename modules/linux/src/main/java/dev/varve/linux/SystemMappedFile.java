package dev.varve.linux;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.varve.runtime.SharedMemory.Handle;
import dev.varve.runtime.disk.SystemSharedMemory;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A file on a tmpfs. Its lock tells a sweep that its maker lives. */
final class SystemMappedFile implements MappedFile {
  private static final Logger LOG = LoggerFactory.getLogger(SystemMappedFile.class);
  private static final int O_WRONLY = 1;
  private static final MethodHandle FALLOCATE =
      Libc.link("posix_fallocate", FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG));

  private final Handle handle;
  private final Path path;
  private final NativeLock lock;
  private final Arena arena = Arena.ofShared();
  private final MemorySegment memory;
  private final int descriptor;
  private boolean closed;

  /** Takes over an empty file, and removes it if it cannot be mapped. */
  static MappedFile map(Handle handle, long bytes) throws IOException {
    try {
      return new SystemMappedFile(handle, bytes);
    } catch (IOException | RuntimeException e) {
      SystemSharedMemory.remove(Path.of(handle.path()));
      throw e;
    }
  }

  private SystemMappedFile(Handle handle, long bytes) throws IOException {
    this.handle = handle;
    path = Path.of(handle.path());
    NativeLock taken = NativeLock.take(path, true);
    if (taken == null) {
      throw new IOException(path + " is locked");
    }
    lock = taken;
    try (FileChannel channel =
        FileChannel.open(path, StandardOpenOption.READ, StandardOpenOption.WRITE)) {
      memory = channel.map(FileChannel.MapMode.READ_WRITE, 0, bytes, arena);
      descriptor = Libc.open(path, O_WRONLY);
    } catch (IOException e) {
      arena.close();
      lock.release();
      throw e;
    }
  }

  @Override
  public Handle handle() {
    return handle;
  }

  @Override
  public MemorySegment memory() {
    return memory;
  }

  @Override
  public synchronized boolean reserve(long offset, long length) {
    try {
      return !closed && (int) FALLOCATE.invokeExact(descriptor, offset, length) == 0;
    } catch (Throwable e) {
      throw Libc.unexpected(e);
    }
  }

  @Override
  public boolean isTruncated() {
    try {
      return Files.size(path) < memory.byteSize();
    } catch (IOException ignored) {
      // A file that has lost only its name is still whole.
      return false;
    }
  }

  @Override
  public synchronized void close() {
    if (closed) {
      return;
    }
    closed = true;
    arena.close();
    Libc.close(descriptor);
    try {
      try {
        SystemSharedMemory.remove(path);
      } finally {
        lock.release();
      }
    } catch (IOException e) {
      LOG.warn("Cannot remove {}: {}", path, e.toString());
    }
  }
}
