package dev.varve.api;

import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;

/**
 * One transaction of an {@link Import}, not made yet. Items are made side by side, on other threads
 * than the one that listed them.
 */
@FunctionalInterface
public interface ImportItem {
  TxRequest request();

  /** Says where it comes from, for an error. Items are numbered from 1. */
  default String place(long number) {
    return "transaction " + number;
  }

  /** Says where the part comes from that a refusal is about. */
  default String place(long number, VarveException refusal) {
    return place(number);
  }

  /** Returns how much memory it holds, if that is worth counting. */
  default int bytes() {
    return 0;
  }
}
