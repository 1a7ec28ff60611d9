package dev.varve.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * Private memory that is taken from the system as it is first written, in huge pages where the
 * system has those. Random reads of gigabytes in small pages would each miss the TLB too.
 */
public final class HugePages {
  private static final int READ_AND_WRITE = 3;
  private static final int PRIVATE_ANONYMOUS_UNRESERVED = 0x4022;
  private static final int MADV_HUGEPAGE = 14;
  private static final long MAP_FAILED = -1;

  private static final MethodHandle MMAP =
      Libc.link(
          "mmap",
          FunctionDescriptor.of(
              ADDRESS, ADDRESS, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG));
  private static final MethodHandle MADVISE =
      Libc.link("madvise", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG, JAVA_INT));
  private static final MethodHandle MUNMAP =
      Libc.link("munmap", FunctionDescriptor.ofVoid(ADDRESS, JAVA_LONG));

  private HugePages() {}

  /** Returns one byte or more, which are there until they are {@link #free freed}. */
  @SuppressWarnings("restricted")
  public static MemorySegment map(long bytes) {
    try {
      MemorySegment start =
          (MemorySegment)
              MMAP.invokeExact(
                  MemorySegment.NULL, bytes, READ_AND_WRITE, PRIVATE_ANONYMOUS_UNRESERVED, -1, 0L);
      if (start.address() == MAP_FAILED) {
        throw new OutOfMemoryError("the system does not grant " + bytes + " bytes of memory");
      }
      MADVISE.invokeExact(start, bytes, MADV_HUGEPAGE);
      return start.reinterpret(bytes);
    } catch (Throwable e) {
      throw Libc.unexpected(e);
    }
  }

  /** Nothing may touch the memory afterwards. */
  public static void free(MemorySegment memory) {
    try {
      MUNMAP.invokeExact(memory, memory.byteSize());
    } catch (Throwable e) {
      throw Libc.unexpected(e);
    }
  }
}
