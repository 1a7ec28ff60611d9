package dev.varve.api;

/**
 * Saves transactions as they are added, in that order, and passes over those whose keys are saved.
 * Thread-safe. See {@link Connection#openImport}.
 *
 * <p>The first bad transaction ends it. All before that one are saved and none after, and later
 * calls throw its refusal.
 */
public interface ImportWriter extends AutoCloseable {
  /** Starts to save a transaction. Blocks only while too many are waiting to be sent. */
  void add(ImportItem item);

  /** Blocks until all that were added before this call are saved. */
  Import.Progress flush();

  /** Takes no more, and flushes unless a call has already thrown what ended it. */
  @Override
  void close();
}
