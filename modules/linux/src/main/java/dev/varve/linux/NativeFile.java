package dev.varve.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_BYTE;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import dev.varve.runtime.Disk;
import java.io.EOFException;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.channels.ClosedChannelException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * A file that is read through Linux's own calls, since the JDK can neither turn read-ahead off nor
 * read without waiting.
 */
final class NativeFile implements Disk.LookupFile {
  private static final int FADV_RANDOM = 1;
  private static final int FADV_WILLNEED = 3;
  private static final int FADV_DONTNEED = 4;
  private static final int RWF_NOWAIT = 8;
  private static final int IOVEC_BYTES = 16;
  private static final int EINTR = 4;

  private static final MethodHandle PREADV2 =
      Libc.link(
          "preadv2",
          FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT),
          Libc.KEEP_ERRNO);
  private static final MethodHandle FADVISE =
      Libc.link(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private final Path path;
  private final long size;
  private final Descriptor descriptor;
  private final Consumer<NativeFile> onClose;

  NativeFile(Path path, Consumer<NativeFile> onClose) throws IOException {
    this.path = path;
    this.onClose = onClose;
    size = Files.size(path);
    descriptor = new Descriptor(path);
    advise(0, 0, FADV_RANDOM);
  }

  @Override
  public long size() {
    return size;
  }

  @Override
  public byte[] read(long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    for (int done = 0; done < length; ) {
      done += transfer(position + done, bytes, done, 0);
    }
    return bytes;
  }

  @Override
  public byte @Nullable [] readIfCached(long position, int length) throws IOException {
    byte[] bytes = new byte[length];
    return transfer(position, bytes, 0, RWF_NOWAIT) == length ? bytes : null;
  }

  @Override
  public void prefetch(long position, int length) {
    advise(position, length, FADV_WILLNEED);
  }

  void evictBefore(long position) {
    if (position > 0) {
      advise(0, position, FADV_DONTNEED);
    }
  }

  @Override
  public void close() {
    descriptor.close();
    onClose.accept(this);
  }

  /** Returns how many bytes came. A read that may not wait leaves failures to one that may. */
  private int transfer(long position, byte[] bytes, int offset, int flags) throws IOException {
    int length = bytes.length - offset;
    long stamp = descriptor.hold();
    try (Arena arena = Arena.ofConfined()) {
      if (!descriptor.isOpen()) {
        throw new ClosedChannelException();
      }
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      MemorySegment vector = arena.allocate(IOVEC_BYTES + (long) length, Long.BYTES);
      vector.set(JAVA_LONG, 0, vector.address() + IOVEC_BYTES);
      vector.set(JAVA_LONG, Long.BYTES, length);
      int read = (int) preadv2(errno, vector, position, flags);
      if (read > 0) {
        MemorySegment.copy(vector, JAVA_BYTE, IOVEC_BYTES, bytes, offset, read);
        return read;
      }
      if (flags == RWF_NOWAIT || (read < 0 && errno.get(JAVA_INT, 0) == EINTR)) {
        return 0;
      }
      throw read < 0
          ? Libc.failure(path, "read", errno)
          : new EOFException("the file ends before byte " + (position + length));
    } finally {
      descriptor.release(stamp);
    }
  }

  private long preadv2(MemorySegment errno, MemorySegment vector, long position, int flags) {
    try {
      return (long) PREADV2.invokeExact(errno, descriptor.number, vector, 1, position, flags);
    } catch (Throwable e) {
      throw Libc.unexpected(e);
    }
  }

  private void advise(long position, long length, int advice) {
    long stamp = descriptor.hold();
    try {
      if (descriptor.isOpen()) {
        int unused = (int) FADVISE.invokeExact(descriptor.number, position, length, advice);
      }
    } catch (Throwable e) {
      throw Libc.unexpected(e);
    } finally {
      descriptor.release(stamp);
    }
  }
}
