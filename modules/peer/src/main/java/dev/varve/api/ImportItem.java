package dev.varve.api;

import dev.varve.model.TxRequest;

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

  /** Returns how much memory it holds, if that is worth counting. */
  default int bytes() {
    return 0;
  }
}
