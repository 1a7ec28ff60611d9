package dev.varve.indexer;

import dev.varve.index.log.SealedReader;
import dev.varve.index.log.Stretch;
import dev.varve.index.log.StretchWriter;
import dev.varve.index.root.Catalog;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.read.RunOpener;
import dev.varve.index.run.write.RunWriter;
import dev.varve.model.Frame;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Frontier;
import dev.varve.runtime.Host;
import dev.varve.storage.LogTail;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Makes lost runs and stretches again from what is left of the log, and publishes each in the place
 * of the old one, as a merge would. A run must have the count and digest that the catalog records,
 * and a stretch must fit the Merkle tree. For one thread.
 */
final class Rebuilder {
  private static final Logger LOG = LoggerFactory.getLogger(Rebuilder.class);

  private final Host host;
  private final IndexerTerm term;
  private final LogTail tail;
  private final SegmentStore store;
  private final IndexerConfig config;
  private final RunWriter writer;
  private final RunOpener opener;
  private final Losses losses;
  private final LongAdder rebuiltCount;
  private final AtomicInteger lostCount = new AtomicInteger();
  private final List<SegmentId.Job> jobs = new ArrayList<>();
  private volatile @Nullable Long workedNs;

  Rebuilder(
      Host host,
      IndexerTerm term,
      LogTail tail,
      SegmentStore store,
      IndexerConfig config,
      Map<SegmentId.Job, Long> unreachableSinceNs) {
    this.host = host;
    this.term = term;
    this.tail = tail;
    this.store = store;
    this.config = config;
    writer = new RunWriter(host, store, config.runs());
    opener = new RunOpener(host, store, config.runs());
    losses = new Losses(host, store, opener, config.timing().grace(), unreachableSinceNs);
    rebuiltCount = host.metrics().counter("indexer_rebuilt", "Lost runs and stretches made again");
    host.metrics()
        .gauge(
            "indexer_lost",
            "Runs and stretches that have a segment with no copy left",
            () -> term.ended().isDone() ? 0 : lostCount.get());
  }

  /** Tells whether a rebuild has made progress lately. Thread-safe. */
  boolean hasWorkedWithin(Duration time) {
    Long lastNs = workedNs;
    return lastNs != null && host.nowNs() - lastNs < time.toNanos();
  }

  /**
   * Goes oldest first, since a stretch starts from the tree before it and a run from the schema.
   */
  void step() {
    Catalog catalog = term.catalog();
    Set<SegmentId.Job> lost = losses.find(catalog);
    lostCount.set(lost.size());
    for (Stretch stretch : catalog.log().stretches()) {
      if (lost.contains(stretch.job())) {
        attempt(stretch, term.catalog().log().stretches(), () -> rebuild(stretch));
      }
    }
    for (RunRef run : catalog.root().runs()) {
      if (lost.contains(run.job())) {
        attempt(run, term.catalog().root().runs(), () -> rebuild(run));
      }
    }
  }

  /** One piece that cannot be had must not keep the others from being made. */
  private <T> void attempt(T piece, List<T> listed, Runnable rebuild) {
    try {
      if (listed.contains(piece)) {
        LOG.warn("{}: {} has no copy left, and is being made again", host.name(), piece);
        rebuild.run();
        rebuiltCount.increment();
      }
      lostCount.decrementAndGet();
    } catch (VarveException e) {
      term.checkNotEnded();
      LOG.error("{}: {} cannot be made again now: {}", host.name(), piece, e.getMessage());
    } finally {
      jobs.forEach(term::finish);
      jobs.clear();
    }
  }

  private void rebuild(Stretch lost) {
    Remains remains = remains();
    Frontier before = remains.treeBefore(lost);
    StretchWriter out =
        new StretchWriter(
            host, store, config.stretches(), this::worked, begin(IndexerTerm.Kind.STRETCH), before);
    remains.replay(lost.afterT(), lost.lastT(), out::add);
    Stretch made = out.finish();
    remains.checkTreeAfter(
        lost, new SealedReader(host, store).replay(List.of(made), before, _ -> worked(0)));
    term.update(catalog -> catalog.merged(List.of(lost), made));
  }

  private void rebuild(RunRef lost) {
    List<RunRef> listed = term.catalog().root().runs();
    List<RunRef> earlier = listed.stream().filter(run -> run.lastT() <= lost.afterT()).toList();
    Flushes flushes = new Flushes(host.await(opener.open(earlier)).schema());
    remains().replay(lost.afterT(), lost.lastT(), flushes::add);
    RunRef made = flushes.merged();
    if (made.datoms() != lost.datoms() || made.digest() != lost.digest()) {
      throw VarveException.corrupt("the log gives " + made + ", with other facts");
    }
    term.update(catalog -> catalog.merged(List.of(lost), made));
  }

  private Remains remains() {
    return new Remains(host, tail, store, term.catalog().log(), config.limits().readBytes());
  }

  private SegmentId.Job begin(IndexerTerm.Kind kind) {
    jobs.add(term.begin(kind));
    return jobs.getLast();
  }

  private void worked(long unusedBytes) {
    term.checkNotEnded();
    workedNs = host.nowNs();
  }

  /**
   * Writes frames as unpublished runs of a flush's size, and merges those a few at a time. Both
   * bound the memory taken.
   */
  private final class Flushes {
    private final int fanIn =
        config.runTiers().widened(config.runTiers().fanIn() * config.runTiers().fanIn());
    private final List<RunRef> runs = new ArrayList<>();
    private final List<Frame> frames = new ArrayList<>();
    private long bytes;
    private long facts;
    private long flushed;
    private Schema schema;

    Flushes(Schema before) {
      schema = before;
    }

    void add(Frame frame) {
      schema = Flusher.shapesSchema(frame) ? schema.with(frame.datoms()) : schema;
      frames.add(frame);
      bytes += frame.bytes().length;
      facts += frame.datomCount();
      if (Flusher.fillsFlush(config, bytes, facts)) {
        flush();
      }
    }

    RunRef merged() {
      if (!frames.isEmpty()) {
        flush();
      }
      while (runs.size() > 1) {
        mergeNewest();
      }
      return runs.getFirst();
    }

    private void flush() {
      runs.add(writer.write(begin(IndexerTerm.Kind.RUN), frames, schema));
      worked(bytes);
      frames.clear();
      bytes = 0;
      facts = 0;
      for (long made = ++flushed; made % fanIn == 0; made /= fanIn) {
        mergeNewest();
      }
    }

    private void mergeNewest() {
      List<RunRef> newest = runs.subList(Math.max(0, runs.size() - fanIn), runs.size());
      RunRef merged =
          writer.merge(
              begin(IndexerTerm.Kind.RUN),
              List.copyOf(newest),
              schema,
              TaskRunner.hurried(Rebuilder.this::worked));
      for (RunRef piece : newest) {
        jobs.remove(piece.job());
        term.finish(piece.job());
      }
      newest.clear();
      runs.add(merged);
    }
  }
}
