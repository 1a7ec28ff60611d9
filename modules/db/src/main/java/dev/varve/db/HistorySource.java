package dev.varve.db;

import java.util.concurrent.CompletableFuture;

/** Another node's cache of histories, which is asked before the runs are. Thread-safe. */
public interface HistorySource {
  /**
   * Asks for whole histories. The parcel may lack some, which are then read from the runs on the
   * thread that completed the future. It may have others too.
   */
  CompletableFuture<Parcel> histories(Parcel.Order order);
}
