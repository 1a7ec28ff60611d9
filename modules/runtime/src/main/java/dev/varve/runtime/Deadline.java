package dev.varve.runtime;

import dev.varve.model.VarveException;
import java.util.function.LongConsumer;
import java.util.function.Supplier;

/**
 * When a call's time is up. Every wait that its thread makes through the {@link Host} obeys it.
 * That fails only the waiter: what it waited for goes on, since others may want it too.
 *
 * @param startNs is when the outermost call began
 * @param late makes the failure, which no layer may try again
 * @param work hears of the call's steps that yield no row, and may stop it
 */
public record Deadline(
    long startNs, long limitNs, Supplier<VarveException> late, LongConsumer work) {
  static final ThreadScoped<Deadline> CURRENT = new ThreadScoped<>();

  public Deadline(long startNs, long limitNs, Supplier<VarveException> late) {
    this(startNs, limitNs, late, unused -> {});
  }

  public long leftNs(long nowNs) {
    return limitNs - (nowNs - startNs);
  }
}
