package dev.varve.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_SHORT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;

/**
 * An open file description lock on a whole file. It lasts until it is released or the process ends.
 *
 * <p>The JDK's locks belong to the process, which loses them when it closes any descriptor of the
 * file, as an application does that copies the folder. The two kinds exclude each other.
 */
final class NativeLock {
  private static final int F_OFD_SETLK = 37;
  private static final short F_RDLCK = 0;
  private static final short F_WRLCK = 1;
  private static final short F_UNLCK = 2;
  private static final int FLOCK_BYTES = 32;
  private static final int EAGAIN = 11;
  private static final int EACCES = 13;
  private static final MethodHandle FCNTL =
      Libc.link(
          "fcntl",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, ADDRESS),
          Libc.KEEP_ERRNO,
          Linker.Option.firstVariadicArg(2));

  private final Path path;
  private final int descriptor;

  private NativeLock(Path path, int descriptor) {
    this.path = path;
    this.descriptor = descriptor;
  }

  /** Returns null if another lock is in the way. An exclusive lock makes the file if need be. */
  static @Nullable NativeLock take(Path path, boolean exclusive) throws IOException {
    NativeLock lock =
        new NativeLock(path, Libc.open(path, exclusive ? Libc.O_WRONLY_CREAT : Libc.O_RDONLY));
    boolean taken = false;
    try {
      taken = lock.set(exclusive ? F_WRLCK : F_RDLCK);
      return taken ? lock : null;
    } finally {
      if (!taken) {
        Libc.close(lock.descriptor);
      }
    }
  }

  /** Call it once. It unlocks first, since a child process that is starting shares the lock. */
  void release() throws IOException {
    try {
      set(F_UNLCK);
    } finally {
      Libc.close(descriptor);
    }
  }

  private boolean set(short type) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      // Zeros in the rest of a struct flock stand for the whole file.
      MemorySegment flock = arena.allocate(FLOCK_BYTES, Long.BYTES);
      flock.set(JAVA_SHORT, 0, type);
      if (fcntl(errno, flock) == 0) {
        return true;
      }
      if (errno.get(JAVA_INT, 0) == EAGAIN || errno.get(JAVA_INT, 0) == EACCES) {
        return false;
      }
      throw Libc.failure(path, "locked", errno);
    }
  }

  private int fcntl(MemorySegment errno, MemorySegment flock) {
    try {
      return (int) FCNTL.invokeExact(errno, descriptor, F_OFD_SETLK, flock);
    } catch (Throwable e) {
      throw Libc.unexpected(e);
    }
  }
}
