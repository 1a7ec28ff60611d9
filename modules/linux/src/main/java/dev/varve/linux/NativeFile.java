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
  private static final int WRITE_AND_WAIT = 7;

  private static final int EINTR = 4;

  /** A direct read must start, end and land on a multiple of the device's sector. */
  private static final int SECTOR_BYTES = 4096;

  private static final int MOST_DIRECT_BYTES = 1 << 20;

  private static final MethodHandle PREADV2 =
      Libc.link(
          "preadv2",
          FunctionDescriptor.of(JAVA_LONG, JAVA_INT, ADDRESS, JAVA_INT, JAVA_LONG, JAVA_INT),
          Libc.KEEP_ERRNO);
  private static final MethodHandle FADVISE =
      Libc.link(
          "posix_fadvise",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));
  private static final MethodHandle SYNC_FILE_RANGE =
      Libc.link(
          "sync_file_range",
          FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG, JAVA_INT));

  private final Path path;
  private final long size;
  private final boolean uncached;
  private final Descriptor descriptor;
  private final Consumer<NativeFile> onClose;
  private volatile boolean evicted;

  NativeFile(Path path, Consumer<NativeFile> onClose) throws IOException {
    this(path, false, Libc.O_RDONLY, onClose);
  }

  private NativeFile(Path path, boolean uncached, int flags, Consumer<NativeFile> onClose)
      throws IOException {
    this.uncached = uncached;
    this.path = path;
    this.onClose = onClose;
    size = Files.size(path);
    descriptor = new Descriptor(path, flags);
    advise(0, 0, FADV_RANDOM);
  }

  /**
   * Opens a file to be read from its device. A direct read leaves the page cache its copy. But some
   * file systems refuse the flag, and others accept it and read the cache all the same: ext4 with
   * {@code data=journal}, and Btrfs for compressed data. So each read is measured, and if the
   * device did not supply it, the cache's copy is evicted and it is made again.
   */
  static NativeFile uncached(Path path, Consumer<NativeFile> onClose) throws IOException {
    try {
      return new NativeFile(path, true, Libc.O_DIRECT, onClose);
    } catch (IOException refused) {
      return new NativeFile(path, true, Libc.O_RDONLY, onClose);
    }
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
    int length = Math.min(bytes.length - offset, uncached ? MOST_DIRECT_BYTES : Integer.MAX_VALUE);
    int unit = uncached ? SECTOR_BYTES : 1;
    int before = (int) (position % unit);
    long stamp = descriptor.hold();
    try (Arena arena = Arena.ofConfined()) {
      if (!descriptor.isOpen()) {
        throw new ClosedChannelException();
      }
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      MemorySegment buffer =
          arena.allocate(Math.ceilDiv((long) before + length, unit) * unit, unit);
      MemorySegment vector = arena.allocateFrom(JAVA_LONG, buffer.address(), buffer.byteSize());
      int read =
          uncached
              ? readDevice(errno, vector, position - before, flags)
              : preadv2(errno, vector, position - before, flags);
      if (read > before) {
        int wanted = Math.min(read - before, length);
        MemorySegment.copy(buffer, JAVA_BYTE, before, bytes, offset, wanted);
        return wanted;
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

  private int readDevice(MemorySegment errno, MemorySegment vector, long position, int flags) {
    boolean fresh = evicted;
    long before = DeviceReads.bytesOfThisThread();
    int read = preadv2(errno, vector, position, flags);
    long supplied = DeviceReads.bytesOfThisThread() - before;
    // A surplus is the file system's own metadata, which could stand in for cached bytes.
    if (fresh || read <= 0 || (supplied >= read && supplied < (long) read + SECTOR_BYTES)) {
      return read;
    }
    try {
      // Linux evicts no page that it has yet to write.
      int unused = (int) SYNC_FILE_RANGE.invokeExact(descriptor.number, 0L, 0L, WRITE_AND_WAIT);
      unused = (int) FADVISE.invokeExact(descriptor.number, 0L, 0L, FADV_DONTNEED);
    } catch (Throwable e) {
      throw Libc.unexpected(e);
    }
    evicted = true;
    return preadv2(errno, vector, position, flags);
  }

  private int preadv2(MemorySegment errno, MemorySegment vector, long position, int flags) {
    try {
      return (int) (long) PREADV2.invokeExact(errno, descriptor.number, vector, 1, position, flags);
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
