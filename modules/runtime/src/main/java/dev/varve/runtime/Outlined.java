package dev.varve.runtime;

import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Runs work as a unit of compilation of its own, which the JIT compiler does not inline into the
 * caller.
 *
 * <p>Left alone, it copies the whole way to the socket into each method that may miss the cache,
 * and a whole query into each of its stages. Every peer's JVM pays for those copies, and 25 of them
 * on one machine then compile for minutes.
 */
public final class Outlined {
  /** Not final, since the compiler sees through a constant handle. */
  @SuppressWarnings({"FieldCanBeFinal", "NonFinalStaticField"})
  private static MethodHandle get = findGet();

  private Outlined() {}

  @SuppressWarnings("unchecked") // The handle returns what the supplier does.
  public static <T extends @Nullable Object> T call(Supplier<T> work) {
    try {
      return (T) (Object) get.invokeExact(work);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new AssertionError("a supplier threw a checked exception", e);
    }
  }

  public static void run(Runnable work) {
    call(() -> {
      work.run();
      return Unit.UNIT;
    });
  }

  private static MethodHandle findGet() {
    try {
      return MethodHandles.publicLookup()
          .findVirtual(Supplier.class, "get", MethodType.methodType(Object.class));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError("Supplier has no get", e);
    }
  }
}
