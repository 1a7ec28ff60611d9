package dev.varve.indexer;

import dev.varve.index.log.Stretch;
import dev.varve.index.root.Catalog;
import dev.varve.index.run.RunRef;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.LogStore;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentStore;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * An indexer node: active while it holds the catalog's epoch, and otherwise standing by.
 *
 * <p>The active one changes the catalog several times a lease, if only to show that it lives. A
 * standby that sees one version for a whole lease takes over, and so does one that sees the holder
 * start again. A wrong guess costs only repeated work.
 */
public final class Indexer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Indexer.class);

  /** An indexer that cannot flush for so many leases stops renewing, in case a standby can. */
  private static final int STALL_LEASES = 10;

  /** An indexer that has been out of touch with the catalog for this long is failing. */
  private static final Duration MOST_SILENCE = Duration.ofSeconds(10);

  private final Host host;
  private final List<Address> others;
  private final LogStore log;
  private final Refs refs;
  private final SegmentStore store;
  private final IndexerConfig config;
  private final TaskRunner runner;
  private final Duration beat;

  /** Outlasts a term, since indexers that wait for a lost run keep replacing each other. */
  private final Map<SegmentId.Job, Long> unreachableSinceNs = new ConcurrentHashMap<>();

  private volatile boolean closed;
  private volatile @Nullable IndexerTerm term;
  private volatile @Nullable Flusher activeFlusher;
  private volatile long factsToMerge;
  private volatile boolean elected;
  private volatile long reachedNs;

  private Indexer(
      Host host,
      List<Address> others,
      LogStore log,
      Refs refs,
      SegmentStore store,
      IndexerConfig config) {
    this.others = others;
    this.host = host;
    this.log = log;
    this.refs = refs;
    this.store = store;
    this.config = config;
    runner = new TaskRunner(host, log, store, config);
    beat = config.timing().lease().dividedBy(4);
    reachedNs = host.nowNs();
    host.metrics().watch(this::trouble);
    host.metrics().gauge("indexer_active", "1 if this indexer is active", () -> active() ? 1 : 0);
    gauge("indexer_epoch", "The epoch of the active indexer", c -> c.lease().epoch());
    gauge("indexer_indexed_t", "The last indexed transaction", c -> c.root().indexed().t());
    gauge("indexer_runs", "Runs in the root", c -> c.root().runs().size());
    gauge("indexer_facts_to_merge", "Facts in runs that are due to be merged", _ -> factsToMerge);
    gauge("indexer_stretches", "Stretches in the sealed log", c -> c.log().stretches().size());
  }

  /** Starts an indexer that works alone. */
  public static Indexer start(
      Host host, LogStore log, Refs refs, SegmentStore store, IndexerConfig config) {
    return start(host, List.of(), log, refs, store, config);
  }

  /** Starts an indexer that shares backlogs with the others at these addresses. */
  public static Indexer start(
      Host host,
      List<Address> others,
      LogStore log,
      Refs refs,
      SegmentStore store,
      IndexerConfig config) {
    Indexer indexer = new Indexer(host, others, log, refs, store, config);
    if (!others.isEmpty()) {
      new TaskServer(host, indexer.runner, config).serve();
    }
    host.spawn(() -> indexer.keepUp(indexer::run));
    host.spawn(() -> indexer.keepUp(indexer::collectWhileTheCatalogStandsStill));
    return indexer;
  }

  /** Tells whether this indexer holds the epoch, as far as it knows. */
  public boolean active() {
    IndexerTerm current = term;
    return elected && current != null && !current.ended().isDone();
  }

  @Override
  public void close() {
    closed = true;
    IndexerTerm current = term;
    if (current != null) {
      current.end();
    }
  }

  private @Nullable String trouble() {
    if (host.nowNs() - reachedNs > MOST_SILENCE.toNanos()) {
      return "the log group has not served it for over %d s, and so it cannot index"
          .formatted(MOST_SILENCE.toSeconds());
    }
    Flusher flusher = activeFlusher;
    return flusher != null && flusher.isStuck(MOST_SILENCE)
        ? "it has been unable to index for over %d s, and its log says why"
            .formatted(MOST_SILENCE.toSeconds())
        : null;
  }

  private void gauge(String name, String help, ToLongFunction<Catalog> figure) {
    host.metrics()
        .gauge(
            name,
            help + ", or 0 on a standby",
            () -> {
              IndexerTerm current = term;
              return current != null && active()
                  ? (double) figure.applyAsLong(current.catalog())
                  : 0;
            });
  }

  /** Runs a duty in a task of its own, so that an Error too is logged and ends only that task. */
  private Unit keepUp(Callable<Unit> duty) {
    while (!closed) {
      try {
        host.await(host.spawn(duty));
      } catch (VarveException e) {
        LOG.error("{} failed, and starts again", host.name(), e);
        host.await(host.delay(beat));
      }
    }
    return Unit.UNIT;
  }

  private Unit run() {
    long seenVersion = 0;
    long seenNs = 0;
    Catalog.Lease watched = null;
    String lastProblem = "";
    CompletableFuture<?> learning = Unit.done();
    while (!closed) {
      Duration rest = seenVersion == 0 ? config.timing().poll() : beat;
      try {
        RefReader.Ref ref = host.await(refs.read(Catalog.REF));
        reachedNs = host.nowNs();
        Catalog catalog = Catalog.decode(ref);
        Catalog.Lease lease = catalog.lease();
        if (learning.isDone() && !lease.holder().equals(host.name())) {
          // Whatever takes the active indexer away may take the keepers of old runs too.
          learning = runner.learnSchema(catalog.root().runs());
        }
        // A lease in this node's own name, found at start, is left from its last life.
        boolean vacant =
            lease.epoch() == 0 || (seenVersion == 0 && lease.holder().equals(host.name()));
        // A holder that keeps restarting keeps changing the catalog, and may never finish a flush.
        boolean restarted =
            watched != null
                && watched.holder().equals(lease.holder())
                && watched.epoch() < lease.epoch();
        watched = lease;
        if (ref.version() != seenVersion) {
          seenVersion = ref.version();
          seenNs = host.nowNs();
        }
        if (vacant || restarted || host.nowNs() - seenNs >= config.timing().lease().toNanos()) {
          watched = null;
          serve(ref);
        }
        lastProblem = "";
      } catch (RuntimeException e) {
        VarveException problem = VarveException.from(e);
        if (!closed && !problem.code().label().equals(lastProblem)) {
          LOG.info("{} stands by: {}", host.name(), problem.getMessage());
        }
        lastProblem = problem.code().label();
        // While storage is out of reach, the active indexer cannot show progress either.
        seenNs = host.nowNs();
      }
      host.await(host.delay(rest));
    }
    return Unit.UNIT;
  }

  /** While the log's disks are full no term can begin, so this needs none. */
  private Unit collectWhileTheCatalogStandsStill() {
    Duration pause =
        Collections.max(
            List.of(
                Collector.inherited(config.timing().grace()),
                config.timing().lease().multipliedBy(3)));
    long seenVersion = 0;
    while (!closed) {
      try {
        RefReader.Ref ref = host.await(refs.peek(Catalog.REF));
        if (ref.version() > 0 && ref.version() == seenVersion) {
          Collector.deleteDeadRuns(host, store, Catalog.decode(ref));
        }
        seenVersion = ref.version();
      } catch (VarveException e) {
        LOG.debug("{} cannot look for dead runs: {}", host.name(), e.getMessage());
      }
      host.await(host.delay(pause));
    }
    return Unit.UNIT;
  }

  /** Tries to take the epoch and, if that works, returns when the term has ended. */
  private void serve(RefReader.Ref seen) {
    IndexerTerm next = new IndexerTerm(host, refs, seen, config.timing().poll());
    elected = false;
    term = next;
    try {
      if (closed) {
        return;
      }
      next.update(catalog -> catalog);
      elected = true;
      LOG.info("{} indexes in epoch {}", host.name(), next.catalog().lease().epoch());
      startDuties(next);
      host.await(next.ended());
      LOG.info("{} no longer indexes", host.name());
    } finally {
      next.end();
      activeFlusher = null;
    }
  }

  private void startDuties(IndexerTerm current) {
    SchemaSnapshot schema =
        current.retry(
            "reading the schema", () -> runner.loadSchema(refs, current.catalog().root()));
    current.repeat(
        "copying the schema",
        () -> {
          schema.follow(current.catalog().root());
          return config.timing().poll();
        });
    IndexScheduler scheduler = new IndexScheduler(host, current, others, config);
    Flusher flusher = new Flusher(host, current, log, runner, scheduler, config);
    activeFlusher = flusher;
    Rebuilder rebuilder = new Rebuilder(host, current, log, store, config, unreachableSinceNs);
    Duration stallLimit = config.timing().lease().multipliedBy(STALL_LEASES);
    current.repeat(
        "renewing the lease",
        () -> {
          // A flush may be waiting for a lost run, and a successor would start that run again.
          if (!flusher.isStuck(stallLimit) || rebuilder.hasWorkedWithin(stallLimit)) {
            current.update(catalog -> catalog);
          } else {
            current.endIfReplaced();
          }
          reachedNs = host.nowNs();
          return beat;
        });
    current.repeat("reading the log", flusher::step);
    Pacer pacer = new Pacer(host, config.limits().mergeBytesPerSecond());
    Compactor<RunRef> runs =
        new Compactor<>(
            host,
            current,
            pacer,
            runner,
            scheduler,
            new Pieces.OfRuns(runner),
            config.runTiers(),
            config.timing().grace());
    Compactor<Stretch> stretches =
        new Compactor<>(
            host,
            current,
            pacer,
            runner,
            scheduler,
            new Pieces.OfStretches(),
            config.logTiers(),
            config.timing().grace());
    current.repeat(
        "planning merges",
        () -> {
          runs.step();
          factsToMerge = runs.sizeToMerge();
          stretches.step();
          return config.timing().poll();
        });
    current.repeat(
        "looking for lost segments",
        () -> {
          rebuilder.step();
          return config.timing().idle();
        });
    Collector collector = new Collector(host, current, log, store, config.timing().grace());
    current.repeat(
        "collecting",
        () -> {
          collector.step();
          return beat;
        });
  }
}
