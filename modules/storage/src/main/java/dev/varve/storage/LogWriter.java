package dev.varve.storage;

import dev.varve.model.Batch;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Unit;
import java.util.concurrent.CompletableFuture;

/**
 * The right to append during one epoch. Thread-safe.
 *
 * <p>It resends the same bytes until they commit or it ends. It ends when it is fenced or closed,
 * when no quorum has answered for some seconds, or when storage refuses an instant far ahead of its
 * members' median clock. Every pending future then fails, and those appends may or may not commit.
 */
public interface LogWriter extends AutoCloseable {
  long epoch();

  /**
   * Returns where the log ended when this epoch began. All of that is committed, and readable
   * through {@link LogTail} or the sealed log. An empty log ends at {@code Position.start(false)}.
   */
  Position start();

  /**
   * Appends the batch that follows the last one given. Several may be in flight. Futures complete
   * in order, each once a quorum has synced its batch. Appends renew the lease, so a writer appends
   * at least a watermark every 100 ms, even one that repeats its position.
   */
  CompletableFuture<Unit> append(Batch batch);

  /** Renews the lease without an append, for a caller whose next one is late. */
  void renew();

  /**
   * Completes once a quorum, asked after this call began, has confirmed that the epoch is current.
   */
  CompletableFuture<Unit> confirm();

  /** Completes, with the reason, when this writer has ended. */
  CompletableFuture<VarveException> ended();

  /** Ends this writer and gives up the lease, so a standby need not wait for it. */
  @Override
  void close();
}
