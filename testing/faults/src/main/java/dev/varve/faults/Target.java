package dev.varve.faults;

import dev.varve.api.Basis;
import dev.varve.faults.check.Outcome;
import dev.varve.model.TxRequest;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** A peer, as a client sees it. Calls block, and fail with a {@code VarveException}. */
interface Target extends AutoCloseable {
  /** A result at a basis, in the shape of JSON or of Java values. */
  record Reply(long t, @Nullable Object result) {}

  String name();

  Outcome transact(TxRequest request, Duration timeout);

  Reply pull(Object pattern, Object entity, Basis basis);

  /** Lists the changes to one attribute, each as its value, t and whether it was added. */
  Reply history(Object entity, String attribute, Basis basis);

  Reply query(String edn, Object argument, Basis basis);

  /** Says whether more calls would only pile up. */
  boolean isBusy();

  @Override
  void close();
}
