package dev.varve.sql.engine;

import dev.varve.db.history.Datoms;
import dev.varve.model.Datom;
import dev.varve.model.VarveException;
import dev.varve.peer.FilteredConnection.Batches;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.function.LongConsumer;
import java.util.function.LongUnaryOperator;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The facts of one scan. While a long one's batch is used, another thread reads the next, so that a
 * table's columns are decoded on all cores. A batch that no such thread has begun is read by the
 * statement's own, which so never waits behind another statement.
 */
final class Facts extends Datoms.Source {
  /** A shorter batch is not worth a hand-over. */
  private static final int LEAST_AHEAD = 256;

  private static final ThreadPoolExecutor READERS =
      (ThreadPoolExecutor)
          Executors.newFixedThreadPool(
              Runtime.getRuntime().availableProcessors(),
              Thread.ofPlatform().daemon().name("sql-scan").factory());

  private final Run run;
  private final Supplier<Batches> opener;
  private final LongConsumer counter;
  private @Nullable Batches scan;
  private final LongUnaryOperator growth;
  private long bytes;
  private List<Datom> batch = List.of();
  private int at;
  private boolean hasMore = true;
  private @Nullable FutureTask<List<Datom>> ahead;

  /**
   * The scan is opened only at its first read, so each is counted before the next holds anything.
   *
   * @param growth gives a batch's size from that of the one before, or from 0
   * @param counter is told by how much each batch's last datom, even a hidden one, passed that size
   */
  Facts(Run run, Supplier<Batches> opener, LongUnaryOperator growth, LongConsumer counter) {
    this.run = run;
    this.opener = opener;
    this.counter = counter;
    this.growth = growth;
  }

  @Override
  public @Nullable Datom advance() {
    while (at == batch.size()) {
      run.check();
      if (ahead == null && !hasMore) {
        return null;
      }
      if (ahead != null) {
        // The queue would keep its batch.
        READERS.remove(ahead);
      }
      batch = await(ahead != null ? ahead : nextBatch());
      at = 0;
      ahead = hasMore && batch.size() >= LEAST_AHEAD ? nextBatch() : null;
      if (ahead != null) {
        READERS.execute(ahead);
      }
    }
    return batch.get(at++);
  }

  private FutureTask<List<Datom>> nextBatch() {
    bytes = growth.applyAsLong(bytes);
    return new FutureTask<>(this::read);
  }

  private List<Datom> read() {
    Batches open = scan == null ? opener.get() : scan;
    // A scan that has ended or is refused lets go of its buffers at once.
    scan = null;
    List<Datom> read = new ArrayList<>();
    long excess = open.read(bytes, read) - bytes;
    hasMore = excess >= 0;
    counter.accept(excess);
    scan = hasMore ? open : null;
    return read;
  }

  private static List<Datom> await(FutureTask<List<Datom>> task) {
    task.run();
    try {
      return task.get();
    } catch (ExecutionException e) {
      throw e.getCause() instanceof SqlException refusal ? refusal : VarveException.from(e);
    } catch (InterruptedException _) {
      throw SqlException.cancelled();
    }
  }
}
