package dev.varve.linux;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;

/**
 * How long Linux lets a thread run before it looks at the others. A thread that wakes on busy cores
 * waits for the end of another's slice, which is about 3 ms, unless its own is shorter. Its share
 * of the cores stays the same, so this needs no privilege. Linux before 6.12 passes over it.
 */
public final class TimeSlice {
  private static final boolean IS_ARM = "aarch64".equals(System.getProperty("os.arch"));
  private static final long SCHED_SETATTR = IS_ARM ? 274 : 314;
  private static final long SCHED_GETATTR = SCHED_SETATTR + 1;

  // These are of struct sched_attr.
  private static final long ATTR_BYTES = 48;
  private static final long FLAGS = 8;
  private static final long RUNTIME = 24;
  private static final long RESET_ON_FORK = 1;

  private static final long SHORT_NS = 100_000;

  private static final MethodHandle SYSCALL =
      Libc.link(
          "syscall",
          FunctionDescriptor.ofVoid(JAVA_LONG, JAVA_LONG, ADDRESS, JAVA_LONG, JAVA_LONG),
          Linker.Option.firstVariadicArg(1));

  private TimeSlice() {}

  /** Has this platform thread, whose tasks are brief, go first. Those that it starts do not. */
  public static void shorten() {
    try (Arena arena = Arena.ofConfined()) {
      MemorySegment attr = arena.allocate(ATTR_BYTES, Long.BYTES);
      SYSCALL.invokeExact(SCHED_GETATTR, 0L, attr, ATTR_BYTES, 0L);
      attr.set(JAVA_LONG, FLAGS, RESET_ON_FORK);
      attr.set(JAVA_LONG, RUNTIME, SHORT_NS);
      SYSCALL.invokeExact(SCHED_SETATTR, 0L, attr, 0L, 0L);
    } catch (Throwable e) {
      throw Libc.unexpected(e);
    }
  }
}
