package dev.varve.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/** Linux's count of what a thread has read from devices, which no read of a cache raises. */
final class DeviceReads {
  private static final int RUSAGE_THREAD = 1;
  private static final int RUSAGE_LONGS = 18;
  private static final int RU_INBLOCK = 11;
  private static final int BLOCK_BYTES = 512;

  private static final MethodHandle GETRUSAGE =
      Libc.link("getrusage", FunctionDescriptor.of(JAVA_INT, JAVA_INT, ADDRESS));

  private DeviceReads() {}

  /** A virtual thread must not block in Java between two calls that it compares. */
  static long bytesOfThisThread() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment usage = arena.allocate(JAVA_LONG, RUSAGE_LONGS);
      int unused = (int) GETRUSAGE.invokeExact(RUSAGE_THREAD, usage);
      return usage.getAtIndex(JAVA_LONG, RU_INBLOCK) * BLOCK_BYTES;
    } catch (Throwable e) {
      throw Libc.unexpected(e);
    }
  }
}
