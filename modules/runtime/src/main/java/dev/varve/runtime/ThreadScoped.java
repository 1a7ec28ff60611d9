package dev.varve.runtime;

import org.jspecify.annotations.Nullable;

/**
 * A value that a thread has for the length of a call, like the scoped values that Java 21 lacks.
 * Simulated fibers share a thread, so none may be suspended while it has one.
 */
public final class ThreadScoped<V> {
  public interface Work<T extends @Nullable Object, X extends Exception> {
    T call() throws X;
  }

  @SuppressWarnings("ThreadLocalUsage") // Each instance is a constant.
  private final ThreadLocal<@Nullable V> current = new ThreadLocal<>();

  public @Nullable V get() {
    return current.get();
  }

  public boolean isBound() {
    return current.get() != null;
  }

  public <T extends @Nullable Object, X extends Exception> T call(V value, Work<T, X> work)
      throws X {
    V outer = current.get();
    current.set(value);
    try {
      return work.call();
    } finally {
      current.set(outer);
    }
  }

  public void run(V value, Runnable work) {
    call(
        value,
        () -> {
          work.run();
          return value;
        });
  }
}
