package dev.varve.audit.source;

import dev.varve.audit.store.ObjectStore;
import dev.varve.index.refusal.KeyTable;
import dev.varve.index.refusal.RefusalJobs;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.storage.SegmentId;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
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
public record UnlistedLog(LogChain chain, List<KeyTable> refusals, @Nullable String gap) {
  /** Before pieces had prefixes, a recovered database left an empty file here: PARENT-T. */
  public static final String FORKS = "forks";

  /**
   * Throws if a database that is new to a backup has lost some of the log there, which may be the
   * only copy. Blocks.
   */
  public static void requireNoneLost(
      BackupContents listed, DatabaseInfo database, Host host, BackupPieces pieces) {
    UUID owner = listed.catalog().root().database().id();
    if (owner.equals(database.id())) {
      return;
    }
    Set<SegmentId.Job> earlier = jobsUpTo(listed.end().t(), pieces.store);
    for (DatabaseInfo.Fork fork : BackupPieces.recoveries(database).toList()) {
      long seenT = lastSeenT(listed, host, pieces.storedBy(fork.parent()), earlier);
      if (seenT > fork.t()) {
        throw VarveException.invalid(
            "that backup has transactions up to %d, and a recovery has lost those after %d. It stays: back up to a new place"
                .formatted(seenT, fork.t()));
      }
      if (fork.parent().equals(owner)) {
        return;
      }
    }
  }

  /** No transaction shows that an import has ended, so an empty file among the pieces does. */
  public static void markLive(BackupContents contents, ObjectStore store) {
    store.putIfAbsent(liveMark(contents), new byte[0]);
  }

  private static String liveMark(BackupContents contents) {
    return BackupPieces.FOLDER + "/" + contents.catalog().root().database().id() + ".live";
  }

  private static long lastSeenT(
      BackupContents listed, Host host, BackupPieces pieces, Set<SegmentId.Job> earlier) {
    LogChain chain = listed.chain(host, pieces);
    chain.survey(pieces.list().stream().filter(id -> !earlier.contains(id.job())).toList());
    return chain.lastSeenT();
  }

  /**
   * Blocks.
   *
   * @param shared further jobs that are known to be of the manifest's history, whoever stored them
   */
  public static UnlistedLog after(
      BackupContents listed, Host host, BackupPieces pieces, Set<SegmentId.Job> shared) {
    ObjectStore store = pieces.store;
    LogChain chain = listed.chain(host, pieces);
    BackupPieces.Listing first = pieces.listing();
    boolean forked = hasForked(listed, store);
    if (forked && !shared.isEmpty()) {
      chain.survey(first.readable().stream().filter(id -> shared.contains(id.job())).toList());
      chain.followSegments();
      return new UnlistedLog(chain, List.of(), null);
    }
    Set<SegmentId> unlisted = ofItsHistory(listed, first, shared);
    Set<SegmentId.Job> earlier = listed.jobs();
    unlisted.removeIf(id -> earlier.contains(id.job()));
    if (unlisted.stream().anyMatch(id -> LogChain.holdsLog(id.job()))) {
      earlier.addAll(jobsUpTo(listed.end().t(), store));
      unlisted.removeIf(id -> earlier.contains(id.job()));
    }
    chain.survey(unlisted);
    long seenT = chain.lastSeenT();
    String ofAChild = "log from after a recovery, whose manifest it lacks";
    if (seenT > listed.end().t() && forked) {
      return new UnlistedLog(chain, List.of(), gap(chain, ofAChild));
    }
    chain.followSegments();
    List<String> damage = List.of();
    if (seenT > chain.end().t() || !chain.damage().isEmpty()) {
      // A listing is no snapshot, but the next has all that was stored before what this one found.
      Set<SegmentId> now = ofItsHistory(listed, pieces.listing(), shared);
      chain.survey(
          now.stream()
              .filter(id -> !unlisted.contains(id) && !earlier.contains(id.job()))
              .toList());
      chain.followSegments();
      damage = now.stream().flatMap(id -> Stream.ofNullable(chain.damage().get(id))).toList();
    }
    if (!listed.end().live() && store.get(liveMark(listed)) != null) {
      chain.settle(Position.start(true));
    }
    String gap = null;
    if (seenT > chain.end().t()) {
      gap = gap(chain, "log up to t = " + seenT + " that does not follow on");
    } else if (!damage.isEmpty()) {
      gap = gap(chain, "log that may be later: " + String.join(", ", damage));
    } else if (first.others().stream()
        .anyMatch(
            id -> lastSeenT(listed, host, pieces.storedBy(id), Set.of()) > listed.end().t())) {
      gap = gap(chain, ofAChild);
    }
    return new UnlistedLog(
        chain, chain.end().t() > listed.end().t() ? wholeTables(unlisted) : List.of(), gap);
  }

  private static Set<SegmentId> ofItsHistory(
      BackupContents listed, BackupPieces.Listing found, Set<SegmentId.Job> shared) {
    boolean prefixed = listed.refs().containsKey(BackupContents.PREFIXED);
    return found.ownOr(
        id -> shared.contains(id.job()) || (!prefixed && found.unprefixed().contains(id)));
  }

  /** Returns the tables of refused keys that have all their parts among these. */
  public static List<KeyTable> wholeTables(Set<SegmentId> ids) {
    return ids.stream()
        .map(SegmentId::job)
        .filter(RefusalJobs::isKeyTable)
        .distinct()
        .map(job -> KeyTable.found(job, KeyTable.KEYS_PER_PART))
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
  public static Set<SegmentId.Job> jobsUpTo(long t, ObjectStore store) {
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
