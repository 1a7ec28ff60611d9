package dev.varve.runtime;

import dev.varve.model.VarveException;
import java.util.function.Supplier;

/**
 * When a call's time is up. Every wait that its thread makes through the {@link Host} obeys it.
 * That fails only the waiter: what it waited for goes on, since others may want it too.
 *
 * @param late makes the failure, which no layer may try again
 */
public record Deadline(long startNs, long limitNs, Supplier<VarveException> late) {
  static final ThreadScoped<Deadline> CURRENT = new ThreadScoped<>();

  public long leftNs(long nowNs) {
    return limitNs - (nowNs - startNs);
  }
}
