package dev.varve.indexer;

import dev.varve.index.log.Stretch;
import dev.varve.index.root.Catalog;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.read.RunOpener;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.SegmentStore;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Finds the runs and stretches that have a segment with no copy left. For one thread.
 *
 * <p>A segment that no keeper reports as sound is read whole, since damaged copies can make up one
 * good one. It is lost at once if every keeper denies it, and after a while if some do not answer.
 */
final class Losses {
  private static final byte[] HIGHEST_KEY = {-1};

  private final Host host;
  private final SegmentStore store;
  private final RunOpener opener;
  private final Duration patience;
  private final Map<RunRef, List<SegmentId>> segmentsOfRuns = new HashMap<>();
  private final Map<SegmentId.Job, Long> unreachableSinceNs;

  Losses(
      Host host,
      SegmentStore store,
      RunOpener opener,
      Duration patience,
      Map<SegmentId.Job, Long> unreachableSinceNs) {
    this.unreachableSinceNs = unreachableSinceNs;
    this.host = host;
    this.store = store;
    this.opener = opener;
    this.patience = patience;
  }

  static boolean isUnreadable(VarveException e) {
    return e.code() == ErrorCode.GONE
        || e.code() == ErrorCode.CORRUPT
        || e.code() == ErrorCode.UNAVAILABLE;
  }

  /** Returns the jobs of the catalog that are lost. */
  Set<SegmentId.Job> find(Catalog catalog) {
    Map<SegmentId.Job, VarveException> failures = new LinkedHashMap<>();
    List<SegmentId> all = new ArrayList<>();
    segmentsOfRuns.keySet().retainAll(Set.copyOf(catalog.root().runs()));
    for (RunRef run : catalog.root().runs()) {
      attempt(
          run.job(),
          failures,
          () ->
              all.addAll(segmentsOfRuns.computeIfAbsent(run, r -> host.await(opener.segments(r)))));
    }
    catalog.log().stretches().stream().map(Stretch::segments).forEach(all::addAll);
    for (SegmentId id : host.await(store.unseen(all))) {
      attempt(id.job(), failures, () -> readWhole(id));
    }
    unreachableSinceNs.keySet().retainAll(failures.keySet());
    Set<SegmentId.Job> lost = new LinkedHashSet<>();
    failures.forEach((job, failure) -> {
      long sinceNs = unreachableSinceNs.computeIfAbsent(job, _ -> host.nowNs());
      if (failure.code() != ErrorCode.UNAVAILABLE || host.nowNs() - sinceNs > patience.toNanos()) {
        lost.add(job);
      }
    });
    return lost;
  }

  private static void attempt(
      SegmentId.Job job, Map<SegmentId.Job, VarveException> failures, Runnable read) {
    try {
      if (!failures.containsKey(job)) {
        read.run();
      }
    } catch (VarveException e) {
      if (!isUnreadable(e)) {
        throw e;
      }
      failures.put(job, e);
    }
  }

  /** Every stored key starts with a section's number or the top byte of a t. */
  private void readWhole(SegmentId id) {
    BlockRequest whole = new BlockRequest(id, new byte[0], HIGHEST_KEY, 0, Integer.MAX_VALUE);
    host.await(store.read(List.of(whole), SegmentReader.Priority.SCAN));
  }
}
