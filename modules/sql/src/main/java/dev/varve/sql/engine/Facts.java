package dev.varve.sql.engine;

import dev.varve.db.history.Datoms;
import dev.varve.model.Datom;
import dev.varve.model.VarveException;
import dev.varve.peer.FilteredConnection.Batches;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;
import java.util.concurrent.FutureTask;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The facts of one scan. While a long one's batch is used, another thread reads the next, so that a
 * table's columns are decoded on all cores. A batch that no such thread has begun is read by the
 * statement's own, which so never waits behind another statement.
 */
final class Facts extends Datoms.Source {
  /** A shorter batch is not worth a hand-over, or has large values that nothing counts. */
  private static final int LEAST_AHEAD = 256;

  private static final Executor READERS =
      Executors.newFixedThreadPool(
          Runtime.getRuntime().availableProcessors(),
          Thread.ofPlatform().daemon().name("sql-scan").factory());

  private final Run run;
  private final Batches scan;
  private final LongSupplier growth;
  private List<Datom> batch = List.of();
  private int at;
  private boolean hasMore = true;
  private @Nullable FutureTask<List<Datom>> ahead;

  /** Asks {@code growth} for the size of each batch but the first. */
  Facts(Run run, Batches scan, LongSupplier growth) {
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
      batch =
          ahead != null
              ? await(ahead)
              : read(at == 0 ? StoredTable.FIRST_BATCH_BYTES : growth.getAsLong());
      at = 0;
      ahead = null;
      if (hasMore && batch.size() >= LEAST_AHEAD) {
        long bytes = growth.getAsLong();
        ahead = new FutureTask<>(() -> read(bytes));
        READERS.execute(ahead);
      }
    }
    return batch.get(at++);
  }

  private List<Datom> read(long bytes) {
    List<Datom> read = new ArrayList<>();
    hasMore = scan.read(bytes, read);
    return read;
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
