package dev.varve.simhost;

import dev.varve.runtime.Deadline;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import org.jspecify.annotations.Nullable;

/**
 * Blocking code that runs on its caller's thread and can be set aside. It is the JDK's own
 * continuation, reached by reflection because {@code --release} hides it from the compiler.
 *
 * <p>It needs {@code -XX:LockingMode=1}. In the default mode a fiber that suspends takes every
 * monitor of its thread along, even one that the test holds, and the JVM can then crash.
 */
final class Fiber {
  private static final Object SCOPE;
  private static final MethodHandle CREATE;
  private static final MethodHandle RUN;
  private static final MethodHandle YIELD;

  static {
    try {
      Class<?> scope = Class.forName("jdk.internal.vm.ContinuationScope");
      Class<?> type = Class.forName("jdk.internal.vm.Continuation");
      MethodHandles.Lookup lookup = MethodHandles.lookup();
      SCOPE = scope.getConstructor(String.class).newInstance("simulation");
      CREATE =
          lookup
              .unreflectConstructor(type.getConstructor(scope, Runnable.class))
              .asType(MethodType.methodType(Object.class, Object.class, Runnable.class));
      RUN =
          lookup
              .unreflect(type.getMethod("run"))
              .asType(MethodType.methodType(void.class, Object.class));
      YIELD =
          lookup
              .unreflect(type.getMethod("yield", scope))
              .asType(MethodType.methodType(void.class, Object.class));
    } catch (ReflectiveOperationException e) {
      throw new IllegalStateException(
          "the simulation needs --add-exports=java.base/jdk.internal.vm=ALL-UNNAMED", e);
    }
  }

  final SimHost host;
  @Nullable Deadline deadline;
  private final Object continuation;

  Fiber(SimHost host, Runnable body) {
    this.host = host;
    try {
      continuation = (Object) CREATE.invokeExact(SCOPE, body);
    } catch (Throwable e) {
      throw new AssertionError(e);
    }
  }

  /** Runs until the body ends or suspends. */
  void resume() throws Throwable {
    RUN.invokeExact(continuation);
  }

  /** Returns from {@link #resume}. It throws if the running fiber holds a monitor. */
  static void suspend() throws Throwable {
    YIELD.invokeExact(SCOPE);
  }
}
