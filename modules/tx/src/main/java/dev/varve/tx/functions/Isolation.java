package dev.varve.tx.functions;

import dev.varve.tx.AttributePredicate;
import dev.varve.tx.EntityPredicate;
import dev.varve.tx.TxFunction;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Gives stand-ins for functions and predicates, which run them away from this process's heap. */
public interface Isolation {
  /** What a stand-in throws if its call, running alone, has filled the heap that it was given. */
  final class OutOfHeap extends RuntimeException {
    public OutOfHeap(long heapBytes) {
      super("needs more than the " + (heapBytes >> 20) + " MiB of heap that a call may use");
    }
  }

  /** A stand-in that can test many values in one trip. */
  interface Batched extends AttributePredicate {
    /** Counts the values before the first that fails or throws. */
    int passing(List<Object> values);
  }

  /** Applies to all {@code TxRules} that this process makes from now on, as its class path does. */
  static void use(@Nullable Isolation isolation) {
    Extensions.isolation = isolation;
  }

  /**
   * Tells whether a call that has just run out of time may have lost some of it through no fault of
   * its own.
   */
  boolean wasDisturbed();

  TxFunction function(String name);

  EntityPredicate entityPredicate(String name);

  Batched attributePredicate(String name);
}
