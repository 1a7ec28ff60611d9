package dev.varve.audit;

import dev.varve.index.refusal.KeyTable;
import dev.varve.index.refusal.RefusalJobs;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.storage.SegmentId;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a backup's store holds past a manifest. A backup that is running or was interrupted leaves
 * that, and so does the loss of later manifests.
 *
 * <p>A writer stores the log in order, so only a loss can leave a gap.
 *
 * @param chain the manifest's log, and all that follows it
 * @param refusals the tables of refused keys that came with it
 * @param gap says what cannot be used, if there is a sign of still later log
 */
record UnlistedLog(LogChain chain, List<KeyTable> refusals, @Nullable String gap) {
  /**
   * Has an empty file, PARENT-T, for each fork. After a recovery, the log past T is no longer the
   * parent's, though it may continue the parent's tree.
   */
  static final String FORKS = "forks";

  /** Comes before any of a recovered database's log is stored. */
  static void markForks(ObjectStore store, DatabaseInfo database) {
    if (database.era() > 0) {
      database
          .forks()
          .forEach(
              fork -> store.putIfAbsent(FORKS + "/" + fork.parent() + "-" + fork.t(), new byte[0]));
    }
  }

  /**
   * Throws if a database has lost some of what follows its parent's manifest. A manifest of its own
   * would make that log pass for its own. Blocks.
   */
  static void requireNoneOfAParent(
      BackupContents listed, DatabaseInfo database, Host host, BackupPieces pieces) {
    DatabaseInfo.Fork fork = database.forkFrom(listed.catalog().root().database().id());
    if (fork == null || hasForked(listed, pieces.store)) {
      return;
    }
    long seenT = after(listed, host, pieces).chain.lastSeenT();
    if (seenT > Math.max(fork.t(), listed.end().t())) {
      throw VarveException.invalid(
          "that backup has transactions up to %d, and a recovery has lost those after %d. It stays: back up to a new place"
              .formatted(seenT, fork.t()));
    }
  }

  /** Blocks. */
  static UnlistedLog after(BackupContents listed, Host host, BackupPieces pieces) {
    ObjectStore store = pieces.store;
    LogChain chain = listed.chain(host, pieces);
    Set<SegmentId> unlisted = new LinkedHashSet<>(pieces.list());
    Set<SegmentId.Job> earlier = listed.jobs();
    unlisted.removeIf(id -> earlier.contains(id.job()));
    if (unlisted.stream().anyMatch(id -> LogChain.holdsLog(id.job()))) {
      earlier.addAll(jobsUpTo(listed.end().t(), store));
      unlisted.removeIf(id -> earlier.contains(id.job()));
    }
    chain.survey(unlisted);
    long seenT = chain.lastSeenT();
    if (seenT > listed.end().t() && hasForked(listed, store)) {
      return new UnlistedLog(
          chain, List.of(), gap(chain, "log from after a recovery, whose manifest it lacks"));
    }
    chain.followSegments();
    List<String> damage = List.of();
    if (seenT > chain.end().t() || !chain.damage().isEmpty()) {
      // A listing is no snapshot, but the next has all that was stored before what this one found.
      Set<SegmentId> now = new LinkedHashSet<>(pieces.list());
      chain.survey(
          now.stream()
              .filter(id -> !unlisted.contains(id) && !earlier.contains(id.job()))
              .toList());
      chain.followSegments();
      damage = now.stream().flatMap(id -> Stream.ofNullable(chain.damage().get(id))).toList();
    }
    return new UnlistedLog(
        chain,
        chain.end().t() > listed.end().t() ? wholeTables(unlisted) : List.of(),
        seenT > chain.end().t()
            ? gap(chain, "log up to t = " + seenT + " that does not follow on")
            : damage.isEmpty()
                ? null
                : gap(chain, "log that may be later: " + String.join(", ", damage)));
  }

  /** Returns the tables of refused keys that have all their parts among these. */
  static List<KeyTable> wholeTables(Set<SegmentId> ids) {
    return ids.stream()
        .map(SegmentId::job)
        .filter(RefusalJobs::isKeyTable)
        .distinct()
        .map(KeyTable::found)
        .filter(table -> ids.containsAll(table.segments()))
        .toList();
  }

  private static String gap(LogChain chain, String what) {
    return "the backup's log ends at t = %d, and yet its store has %s"
        .formatted(chain.end().t(), what);
  }

  private static boolean hasForked(BackupContents listed, ObjectStore store) {
    String parent = listed.catalog().root().database().id().toString();
    return store.list(FORKS).stream().anyMatch(name -> name.startsWith(parent));
  }

  /** The pieces that older manifests name may be thousands, and need not be read. */
  private static Set<SegmentId.Job> jobsUpTo(long t, ObjectStore store) {
    Set<SegmentId.Job> jobs = new HashSet<>();
    for (long generation : BackupManifest.generations(store)) {
      BackupContents older = BackupManifest.contentsIfSound(store, generation);
      if (older != null && older.end().t() <= t) {
        jobs.addAll(older.jobs());
      }
    }
    return jobs;
  }
}
