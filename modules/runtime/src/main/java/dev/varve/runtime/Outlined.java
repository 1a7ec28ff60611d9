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
  private static MethodHandle get = find(Supplier.class, "get");

  @SuppressWarnings({"FieldCanBeFinal", "NonFinalStaticField"})
  private static MethodHandle call = find(Line.class, "call", Rpc.class, Object.class);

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

  /** Makes a call on a line. A lambda around it would be two more copies of the way. */
  @SuppressWarnings("unchecked")
  public static <Q, R> @Nullable R call(Line line, Rpc<Q, R> rpc, Q request) {
    try {
      return (R) (Object) call.invokeExact(line, rpc, (Object) request);
    } catch (RuntimeException | Error e) {
      throw e;
    } catch (Throwable e) {
      throw new AssertionError("a line threw a checked exception", e);
    }
  }

  public static void run(Runnable work) {
    call(() -> {
      work.run();
      return Unit.UNIT;
    });
  }

  private static MethodHandle find(Class<?> type, String name, Class<?>... parameters) {
    try {
      return MethodHandles.publicLookup()
          .findVirtual(type, name, MethodType.methodType(Object.class, parameters));
    } catch (ReflectiveOperationException e) {
      throw new LinkageError(type + " has no " + name, e);
    }
  }
}
