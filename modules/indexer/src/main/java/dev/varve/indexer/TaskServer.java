package dev.varve.indexer;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.SegmentId;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;

/**
 * Does tasks for the active indexer. Thread-safe.
 *
 * <p>Only {@link #START} starts a task, and it is sent once, so no job's name is written twice. A
 * task that is no longer asked about is given up. Whatever it left is collected as any dead job is.
 */
final class TaskServer {
  /** Wraps a task, since a message is a record. */
  record Start(Task task) {}

  static final Rpc<Start, Unit> START =
      Rpc.restricted("indexer.start", Start.class, Unit.class, Role.INDEXER);

  /** Waits a quarter of a lease for a task, and fails if the task did. */
  static final Rpc<SegmentId.Job, Task.Made> AWAIT =
      Rpc.restricted("indexer.await", SegmentId.Job.class, Task.Made.class, Role.INDEXER);

  private static final int MOST_MERGES = 6;

  private static final class Work {
    final CompletableFuture<Task.Made> made = new CompletableFuture<>();
    volatile long askedNs;
  }

  private final Host host;
  private final TaskRunner runner;
  private final IndexerConfig config;
  private final LongAdder done;
  private final Map<SegmentId.Job, Work> works = new LinkedHashMap<>();

  TaskServer(Host host, TaskRunner runner, IndexerConfig config) {
    this.host = host;
    this.runner = runner;
    this.config = config;
    done = host.metrics().counter("indexer_helped", "Flushes and merges done for another indexer");
  }

  void serve() {
    host.network().serve(START, (_, start) -> start(start.task()));
    host.network().serve(AWAIT, (_, job) -> await(job));
  }

  private synchronized CompletableFuture<Unit> start(Task task) {
    works.values().removeIf(work -> work.made.isDone() && isForgotten(work));
    long busy = works.values().stream().filter(work -> !work.made.isDone()).count();
    if (busy >= config.limits().parallelFlushes() + MOST_MERGES) {
      throw new VarveException(ErrorCode.OVERLOADED, host.name() + " has " + busy + " tasks");
    }
    Work work = new Work();
    work.askedNs = host.nowNs();
    works.put(task.job(), work);
    host.spawnHeavy("help", () -> runner.make(task, TaskRunner.hurried(_ -> checkWanted(work))))
        .whenComplete((made, failure) -> {
          if (failure == null) {
            done.increment();
            work.made.complete(made);
          } else {
            work.made.completeExceptionally(failure);
          }
        });
    return Unit.done();
  }

  private synchronized CompletableFuture<Task.Made> await(SegmentId.Job job) {
    Work work = works.get(job);
    if (work == null) {
      throw new VarveException(ErrorCode.UNAVAILABLE, host.name() + " has lost " + job);
    }
    work.askedNs = host.nowNs();
    return work.made.applyToEither(
        host.delay(config.timing().lease().dividedBy(4)).thenApply(_ -> Task.Made.NOT_YET),
        made -> made);
  }

  private void checkWanted(Work work) {
    if (isForgotten(work)) {
      throw new VarveException(ErrorCode.FENCED, "nobody waits for this task any more");
    }
  }

  private boolean isForgotten(Work work) {
    return host.nowNs() - work.askedNs > IndexScheduler.patience(config).toNanos();
  }
}
