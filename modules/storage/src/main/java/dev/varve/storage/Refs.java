package dev.varve.storage;

import java.util.concurrent.CompletableFuture;

/** Small named values with linearizable reads and compare-and-set. */
public interface Refs extends RefReader {
  /** The start of the names of the only refs that transactors may read and set. */
  String WRITERS = "varve/writer/";

  /**
   * Setting this has each log member begin a new journal file. Values that refs no longer hold then
   * go with the older files, once the transactions in those have been sealed.
   */
  String PURGE = WRITERS + "purge";

  /** Returns a committed value that was the newest at some moment during this call. */
  CompletableFuture<Ref> read(String name);

  /**
   * Returns how many recoveries the replies so far have shown. Each may have put refs back to
   * earlier values, so a count that is kept in one may repeat.
   */
  default long recoveries() {
    return 0;
  }

  /**
   * Sets a ref if its version is still the one expected, making it the next version. The access
   * list may skip some.
   *
   * @return false if the ref has another version and this call changed nothing. After a failure,
   *     the change may or may not have been made
   */
  CompletableFuture<Boolean> compareAndSet(String name, long expectedVersion, byte[] bytes);

  /**
   * As {@link #compareAndSet}, but the bytes must be the expected ones too. A value that was read
   * from a former log group may have the same version as another in the present one.
   */
  CompletableFuture<Boolean> replace(String name, Ref expected, byte[] bytes);
}
