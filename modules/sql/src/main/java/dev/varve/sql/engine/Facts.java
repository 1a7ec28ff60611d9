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
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The facts of one scan. While a long one's batch is used, another thread reads the next, so that a
 * table's columns are decoded on all cores. A batch that no such thread has begun is read by the
 * statement's own, which so never waits behind another statement.
 */
final class Facts extends Datoms.Source {
  /** A shorter batch is not worth a hand-over, or has large values that nothing counts. */
  private static final int LEAST_AHEAD = 256;

  private static final ThreadPoolExecutor READERS =
      (ThreadPoolExecutor)
          Executors.newFixedThreadPool(
              Runtime.getRuntime().availableProcessors(),
              Thread.ofPlatform().daemon().name("sql-scan").factory());

  private final Run run;
  private final Batches scan;
  private final LongUnaryOperator growth;
  private long bytes;
  private List<Datom> batch = List.of();
  private int at;
  private boolean hasMore = true;
  private @Nullable FutureTask<List<Datom>> ahead;

  /** Takes what gives a batch's size from that of the one before, or from 0. */
  Facts(Run run, Batches scan, LongUnaryOperator growth) {
    this.run = run;
    this.scan = scan;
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
    List<Datom> read = new ArrayList<>();
    return new FutureTask<>(() -> hasMore = scan.read(bytes, read), read);
  }

  private static List<Datom> await(FutureTask<List<Datom>> task) {
    task.run();
    try {
      return task.get();
    } catch (ExecutionException e) {
      throw VarveException.from(e);
    } catch (InterruptedException _) {
      throw SqlException.cancelled();
    }
  }
}
