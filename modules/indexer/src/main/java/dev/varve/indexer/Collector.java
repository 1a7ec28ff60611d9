package dev.varve.indexer;

import dev.varve.index.log.SealedLog;
import dev.varve.index.log.Stretch;
import dev.varve.index.root.Catalog;
import dev.varve.index.root.Tombstones;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.storage.LogStore;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.LongAdder;
import java.util.stream.Stream;

/**
 * Trims the log tail and deletes dead jobs. For one thread.
 *
 * <p>Neither step drops a copy of a transaction until the stretch that now holds it has all its
 * copies, or two if waiting for a keeper would fill the other disks, and keepers have read them.
 * Trimming asks that only of the stretches that take over from the tail, so an old one whose keeper
 * is down holds nothing up.
 *
 * <p>The grace period is only a kindness to readers, who can also go on from a newer root, so it is
 * kept in memory. Jobs that are dead when a term begins get only a little of it: a whole one for
 * each term would let them fill the disks while indexers keep failing.
 */
final class Collector {
  private static final int SWEEPS_PER_GRACE = 8;
  private static final int INHERITED_SHARE = 30;

  /** When a dead job may go, and where the sealed log ended when it was first seen dead. */
  private record Death(long dueNs, long sealedT) {}

  private final Host host;
  private final IndexerTerm term;
  private final LogStore log;
  private final SegmentStore store;
  private final Duration grace;
  private final LongAdder collected;
  private final Set<Stretch> copied = new HashSet<>();
  private final Set<Stretch> checked = new HashSet<>();
  private final Map<SegmentId.Job, Death> deaths = new LinkedHashMap<>();
  private long trimmedT;
  private long nextSweepNs;
  private boolean swept;

  Collector(Host host, IndexerTerm term, LogStore log, SegmentStore store, Duration grace) {
    this.host = host;
    this.term = term;
    this.log = log;
    this.store = store;
    this.grace = grace;
    collected = host.metrics().counter("indexer_collected_jobs", "Dead jobs deleted");
    nextSweepNs = host.nowNs();
  }

  void step() {
    Catalog catalog = term.catalog();
    delete(term.takeAbandoned(catalog));
    checked.retainAll(new HashSet<>(catalog.log().stretches()));
    copied.retainAll(new HashSet<>(catalog.log().stretches()));
    if (host.nowNs() - nextSweepNs >= 0) {
      long graceNs = swept ? grace.toNanos() : inherited(grace).toNanos();
      long nowNs = host.nowNs();
      nextSweepNs = nowNs + Math.min(graceNs, grace.toNanos() / SWEEPS_PER_GRACE);
      sweep(catalog, nowNs, graceNs);
      swept = true;
    }
    if (catalog.log().lastT() > trimmedT) {
      trim(catalog.log());
    }
  }

  private void trim(SealedLog sealed) {
    List<Stretch> takingOver =
        sealed.stretches().reversed().stream().takeWhile(this::endsInTail).toList().reversed();
    long copiedT = copiedT(takingOver, sealed.lastT());
    store.standInFor(uncopied(takingOver));
    if (copiedT <= trimmedT
        || !areSound(takingOver.stream().filter(stretch -> stretch.afterT() < copiedT))) {
      return;
    }
    long t = Math.min(copiedT, term.peek().log().lastT());
    if (t > trimmedT) {
      host.await(log.trim(t));
      trimmedT = t;
    }
  }

  /** An earlier term may have trimmed further than this one knows. */
  private boolean endsInTail(Stretch stretch) {
    if (trimmedT > 0) {
      return stretch.lastT() > trimmedT;
    }
    return host.await(
        log.read(stretch.lastT() - 1, 1)
            .handle((_, e) -> e == null || VarveException.from(e).code() != ErrorCode.GONE));
  }

  /** Has keepers read the stretches that they have not read for this term. */
  private boolean areSound(Stream<Stretch> stretches) {
    for (Stretch stretch : stretches.filter(other -> !checked.contains(other)).toList()) {
      if (!host.await(store.checkCopies(stretch.segments()))) {
        return false;
      }
      checked.add(stretch);
    }
    return true;
  }

  /**
   * Returns the t up to which these stretches have all the copies that they can be given.
   *
   * @param lastT the answer if all of them have
   */
  private long copiedT(List<Stretch> stretches, long lastT) {
    for (Stretch stretch : stretches) {
      if (!copied.contains(stretch) && !host.await(store.fullyCopied(stretch.segments()))) {
        return host.await(store.mustDoWithTwoCopies(uncopied(stretches)))
            ? lastT
            : stretch.afterT();
      }
      copied.add(stretch);
    }
    return lastT;
  }

  private List<SegmentId> uncopied(List<Stretch> stretches) {
    return stretches.stream()
        .filter(stretch -> !copied.contains(stretch))
        .flatMap(stretch -> stretch.segments().stream())
        .toList();
  }

  private void sweep(Catalog catalog, long nowNs, long graceNs) {
    long copiedT = copiedT(catalog.log().stretches(), catalog.log().lastT());
    List<SegmentId.Job> dead = catalog.dead(host.await(store.jobs()));
    deaths.keySet().retainAll(new HashSet<>(dead));
    List<SegmentId.Job> runs = new ArrayList<>();
    List<SegmentId.Job> stretches = new ArrayList<>();
    for (SegmentId.Job job : dead) {
      Death death =
          deaths.computeIfAbsent(job, _ -> new Death(nowNs + graceNs, catalog.log().lastT()));
      if (nowNs - death.dueNs() < 0) {
        continue;
      }
      if (IndexerTerm.Kind.of(job) == IndexerTerm.Kind.RUN) {
        runs.add(job);
      } else if (copiedT >= death.sealedT()) {
        stretches.add(job);
      }
    }
    delete(runs);
    if (stretches.isEmpty()) {
      return;
    }
    // The catalog does not say what took a stretch's place, but that job began after it.
    SegmentId.Job oldest = Collections.min(stretches, Tombstones.AGE);
    if (areSound(
        catalog.log().stretches().stream()
            .filter(s -> Tombstones.AGE.compare(s.job(), oldest) > 0))) {
      delete(term.peek().dead(stretches));
    }
  }

  /**
   * Deletes the dead runs of a catalog that nobody can change, which takes no term. They may be
   * what fills the log's disks.
   */
  static void deleteDeadRuns(Host host, SegmentStore store, Catalog catalog) {
    List<SegmentId.Job> dead =
        catalog.dead(host.await(store.jobs())).stream()
            .filter(job -> IndexerTerm.Kind.of(job) == IndexerTerm.Kind.RUN)
            .toList();
    if (!dead.isEmpty()) {
      host.await(store.delete(dead));
    }
  }

  /** Returns the grace of jobs that were dead before an indexer looked. */
  static Duration inherited(Duration grace) {
    return grace.dividedBy(INHERITED_SHARE);
  }

  private void delete(List<SegmentId.Job> due) {
    if (!due.isEmpty()) {
      host.await(store.delete(due));
      collected.add(due.size());
    }
  }
}
