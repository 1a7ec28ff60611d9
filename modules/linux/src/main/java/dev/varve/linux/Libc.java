package dev.varve.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.nio.file.Path;

/** The way to Linux's own calls on files. */
final class Libc {
  static final int O_RDONLY = 0;
  static final int O_WRONLY_CREAT = 0x41;
  static final int O_DIRECT = "aarch64".equals(System.getProperty("os.arch")) ? 0x10000 : 0x4000;
  static final Linker.Option KEEP_ERRNO = Linker.Option.captureCallState("errno");

  private static final int O_CLOEXEC = 0x80000;
  private static final int READ_AND_WRITE_FOR_ALL = 0b110_110_110;
  private static final MethodHandle OPEN =
      link(
          "open",
          FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT, JAVA_INT),
          KEEP_ERRNO,
          Linker.Option.firstVariadicArg(2));
  private static final MethodHandle CLOSE =
      link("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT));

  private Libc() {}

  /** Returns a descriptor that no child process inherits. */
  static int open(Path path, int flags) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment errno = arena.allocate(Linker.Option.captureStateLayout());
      int descriptor = open(errno, arena.allocateFrom(path.toString()), flags | O_CLOEXEC);
      if (descriptor < 0) {
        throw failure(path, "opened", errno);
      }
      return descriptor;
    }
  }

  private static int open(MemorySegment errno, MemorySegment name, int flags) {
    try {
      return (int) OPEN.invokeExact(errno, name, flags, READ_AND_WRITE_FOR_ALL);
    } catch (Throwable e) {
      throw unexpected(e);
    }
  }

  static void close(int descriptor) {
    try {
      int unused = (int) CLOSE.invokeExact(descriptor);
    } catch (Throwable e) {
      throw unexpected(e);
    }
  }

  static IOException failure(Path path, String verb, MemorySegment errno) {
    int number = errno.get(JAVA_INT, 0);
    String cause =
        switch (number) {
          case 13 -> "permission denied";
          case 30 -> "the file system is read-only";
          default -> "errno " + number;
        };
    return new IOException(path + " cannot be " + verb + ": " + cause);
  }

  static AssertionError unexpected(Throwable thrown) {
    if (thrown instanceof Error error) {
      throw error;
    }
    return new AssertionError(thrown);
  }

  @SuppressWarnings("restricted")
  static MethodHandle link(String name, FunctionDescriptor type, Linker.Option... options) {
    Linker linker = Linker.nativeLinker();
    return linker.downcallHandle(linker.defaultLookup().findOrThrow(name), type, options);
  }
}
