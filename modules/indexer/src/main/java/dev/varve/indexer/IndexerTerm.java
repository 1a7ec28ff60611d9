package dev.varve.indexer;

import dev.varve.index.log.Stretch;
import dev.varve.index.root.Catalog;
import dev.varve.index.root.Tombstones;
import dev.varve.index.run.RunRef;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.SegmentId;
import java.time.Duration;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One indexer's hold on the catalog, from raising the epoch until it is replaced or closed.
 * Thread-safe.
 *
 * <p>Changes are committed one at a time, and each is resent until its outcome is known. So while a
 * term lasts, its catalog is the committed one. Each commit also tombstones the jobs that have
 * ended.
 */
final class IndexerTerm {
  /** What a job writes. A job's number says which, since the catalog forgets it once it is dead. */
  enum Kind {
    RUN,
    STRETCH;

    static Kind of(SegmentId.Job job) {
      return job.holdsLog() ? STRETCH : RUN;
    }
  }

  private static final Logger LOG = LoggerFactory.getLogger(IndexerTerm.class);
  private static final int JOB_BITS = 16;

  private final Host host;
  private final Refs refs;
  private final long recoveries;
  private final Duration retryPause;
  private final LongAdder failures;
  private final CompletableFuture<Unit> ended = new CompletableFuture<>();
  private final Set<SegmentId.Job> running = new LinkedHashSet<>();
  private final Set<SegmentId.Job> published = new LinkedHashSet<>();
  private final Set<SegmentId.Job> abandoned = new LinkedHashSet<>();
  private long nextJob;
  private CompletableFuture<Unit> lastUpdate = Unit.done();
  private long version;
  private volatile Catalog catalog;

  /** Prepares to replace the holder of a catalog. The first {@link #update} does so. */
  IndexerTerm(Host host, Refs refs, RefReader.Ref seen, Duration retryPause) {
    this.host = host;
    this.refs = refs;
    this.retryPause = retryPause;
    failures = host.metrics().counter("indexer_failures", "Steps that failed and were tried again");
    version = seen.version();
    recoveries = refs.recoveries();
    Catalog taken = Catalog.decode(seen).takenBy(host.name(), host.random().nextLong());
    // A former log group may have given this epoch too, and a segment's name must not repeat.
    nextJob = (taken.lease().nonce() >>> Integer.SIZE) << JOB_BITS;
    // A node that was given up may hold segments of epochs that the catalog has forgotten.
    long epoch = Math.max(taken.lease().epoch(), recoveries * SegmentId.Job.EPOCHS_PER_RECOVERY);
    catalog =
        new Catalog(
            taken.root(),
            taken.log(),
            taken.liveT(),
            new Catalog.Lease(epoch, host.name(), taken.lease().nonce()),
            taken.tombstones());
  }

  Catalog catalog() {
    return catalog;
  }

  /**
   * Returns a catalog that storage has, which takes no quorum. Blocks. After a recovery that this
   * term has not heard of, storage may need what the term's own catalog has let go.
   */
  Catalog peek() {
    return Catalog.decode(host.await(refs.peek(Catalog.REF)));
  }

  CompletableFuture<Unit> ended() {
    return ended;
  }

  void end() {
    ended.complete(Unit.UNIT);
  }

  void checkNotEnded() {
    if (ended.isDone()) {
      throw new VarveException(
          ErrorCode.FENCED, "indexer epoch " + catalog.lease().epoch() + " has ended");
    }
  }

  /** Names a new job, which is spared from collection until it is {@link #finish finished}. */
  synchronized SegmentId.Job begin(Kind kind) {
    SegmentId.Job job =
        new SegmentId.Job(catalog.lease().epoch(), nextJob + (kind == Kind.RUN ? 0 : 1));
    nextJob += 2;
    running.add(job);
    return job;
  }

  /** Lets go of a job that has been published or given up. */
  synchronized void finish(SegmentId.Job job) {
    running.remove(job);
    if (!published.remove(job)) {
      abandoned.add(job);
    }
  }

  /** Hands over the jobs that were given up and are dead in a catalog. No reader knows of them. */
  synchronized List<SegmentId.Job> takeAbandoned(Catalog committed) {
    List<SegmentId.Job> dead = committed.dead(List.copyOf(abandoned));
    dead.forEach(abandoned::remove);
    return dead;
  }

  private synchronized Tombstones tombstones() {
    return new Tombstones(
        new SegmentId.Job(catalog.lease().epoch(), nextJob), List.copyOf(running));
  }

  /** Commits a change. Blocks. If it throws, the change was not made or the term has ended. */
  void update(UnaryOperator<Catalog> change) {
    inTurn(() -> commit(change.apply(catalog).plus(tombstones())));
  }

  /** Ends the term if another indexer has taken over, and changes nothing. Blocks. */
  void endIfReplaced() {
    inTurn(() -> {
      if (host.await(refs.read(Catalog.REF)).version() != version) {
        end();
      }
    });
  }

  private void inTurn(Runnable step) {
    CompletableFuture<Unit> turn;
    CompletableFuture<Unit> done = new CompletableFuture<>();
    synchronized (this) {
      turn = lastUpdate;
      lastUpdate = done;
    }
    try {
      host.await(turn);
      step.run();
    } finally {
      done.complete(Unit.UNIT);
    }
  }

  private void commit(Catalog next) {
    byte[] bytes = next.encode();
    if (!retry("publishing", () -> swap(bytes))) {
      end();
      checkNotEnded();
    }
    version++;
    synchronized (this) {
      Stream.concat(
              next.root().runs().stream().map(RunRef::job),
              next.log().stretches().stream().map(Stretch::job))
          .filter(running::contains)
          .forEach(published::add);
    }
    catalog = next;
  }

  private boolean swap(byte[] bytes) {
    if (refs.recoveries() != recoveries) {
      return false;
    }
    if (host.await(refs.compareAndSet(Catalog.REF, version, bytes))) {
      return true;
    }
    // An earlier attempt, whose reply was lost, may be what moved the version on.
    RefReader.Ref found = host.await(refs.read(Catalog.REF));
    return found.version() == version + 1 && Arrays.equals(found.bytes(), bytes);
  }

  /** Tries a step until it succeeds, and throws only once the term has ended. Blocks. */
  <T> T retry(String what, Supplier<T> step) {
    for (int attempt = 0; ; attempt++) {
      checkNotEnded();
      try {
        return step.get();
      } catch (RuntimeException e) {
        checkNotEnded();
        failures.increment();
        report(what, VarveException.from(e));
        host.await(host.delay(retryPause.multipliedBy(1L << Math.min(attempt, 4))));
      }
    }
  }

  private void report(String what, VarveException e) {
    if (e.code() == ErrorCode.INTERNAL || e.code() == ErrorCode.CORRUPT) {
      LOG.error("{}: {} failed and will be tried again", host.name(), what, e);
    } else {
      LOG.warn("{}: {} failed and will be tried again: {}", host.name(), what, e.getMessage());
    }
  }

  /**
   * Repeats a step, on a thread of its own, until the term ends. The step says how long to rest.
   */
  void repeat(String what, Supplier<Duration> step) {
    watch(
        host.spawnHeavy(
            what,
            () -> {
              while (!ended.isDone()) {
                Duration rest = retry(what, step);
                if (rest.isPositive()) {
                  host.await(host.delay(rest));
                }
              }
              return Unit.UNIT;
            }));
  }

  /** Ends the term if a task dies, so that a standby or a fresh term takes up its work. */
  void watch(CompletableFuture<Unit> task) {
    task.whenComplete((_, failure) -> {
      if (failure != null && !ended.isDone()) {
        LOG.error("{}: a task died, so this indexer steps down", host.name(), failure);
        end();
      }
    });
  }
}
