package dev.varve.audit.restore;

import dev.varve.audit.source.BackupContents;
import dev.varve.audit.source.BackupSource;
import dev.varve.audit.verify.Findings;
import dev.varve.audit.verify.JoinCheck;
import dev.varve.audit.verify.Verifier;
import dev.varve.index.refusal.KeyTable;
import dev.varve.index.refusal.RefusalRefs;
import dev.varve.index.refusal.RefusedKey;
import dev.varve.index.root.Catalog;
import dev.varve.index.root.Root;
import dev.varve.model.Batch;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.IdRanges;
import dev.varve.model.Instants;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.segments.KeeperAdmin;
import dev.varve.storage.Block;
import dev.varve.storage.LogWriter;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentStore;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.segment.SegmentClient;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Fills a new cluster's storage from a backup: the segments, the log, and last the catalog. Until
 * that exists no other node starts work, so an interrupted restore shows nothing and can be run
 * again.
 */
public final class Restore {
  private static final int FEWEST_PUTS_AT_ONCE = 8;
  private static final int APPEND_BYTES = 1 << 20;
  private static final Duration PATIENCE = Duration.ofMinutes(2);
  private static final Duration PAUSE = Duration.ofMillis(100);

  private final BackupSource backup;
  private final RestorePoint point;
  private final DatabaseInfo parent;

  /** Of the whole backup, since ids that were given past the point must not be given again. */
  private final Inheritance inheritance;

  private final LaterRights rights;
  private boolean clockAccepted;
  private BooleanSupplier parentHasStoodStill = () -> false;

  private Restore(RestorePoint point) {
    this.rights = new LaterRights(point.end.t());
    this.backup = point.backup;
    this.point = point;
    this.parent = backup.catalog().root().database();
    this.inheritance = new Inheritance(parent);
  }

  /**
   * Checks a whole backup, which is the only way to get to restore it.
   *
   * @throws VarveException corrupt, naming all the damage
   */
  public static Restore checked(RestorePoint point, Consumer<String> progress) {
    Restore restore = new Restore(point);
    List<String> problems =
        new ArrayList<>(
            Verifier.verify(point.backup, List.of(), restore::see, progress).problems());
    // Either copy of the manifest will do.
    problems.removeAll(point.backup.disagreements());
    point
        .backup
        .disagreements()
        .forEach(damage ->
            progress.accept(
                (point.backup.losses().contains(damage)
                        ? "Going on, though "
                        : "The backup has all that is needed, though ")
                    + damage));
    if (!problems.isEmpty()) {
      throw VarveException.corrupt(
          "the backup is damaged, and nothing was restored:\n  " + String.join("\n  ", problems));
    }
    String join = JoinCheck.find(point.backup).orElse(null);
    if (join != null && !point.isNamed) {
      throw VarveException.corrupt(join + ". Nothing was restored");
    } else if (join != null) {
      progress.accept("Going on, though " + join);
    }
    return restore;
  }

  private void see(Frame frame) {
    inheritance.see(frame);
    rights.see(frame);
  }

  /** Tells whether rights had been enabled by the backup's end. */
  public boolean hadRights() {
    return rights.wereEverEnabled();
  }

  /** Returns the changes of the policy and the withholdings that it undoes, as operations. */
  public List<String> undoneRights() {
    return rights.undone(t -> backup.host.await(backup.stored.log(t - 1, 1)).frames().getFirst());
  }

  /** Returns the renames of attributes that it undoes under a policy, as transactions in order. */
  public List<String> undoneRenames() {
    return rights.renames();
  }

  /** Returns what else an operator must do before the undone rights can be saved. */
  public List<String> stepsBeforeRights() {
    return rights.stepsBefore();
  }

  /** Tells whether log that it could not read may have changed rights too. */
  public boolean mayUndoMoreRights() {
    boolean neverHadAny =
        !hadRights()
            && backup.contents.refs().containsKey(BackupContents.TELLS_OF_RIGHTS)
            && !backup.access().list().tokens().contains(AccessList.RIGHTS_REQUIRED);
    return !neverHadAny && backup.gap().isPresent();
  }

  /** Has it believe clocks that are behind the backup's end, as when the parent's were fast. */
  public void acceptClock() {
    clockAccepted = true;
  }

  /**
   * Has it lose no dates if the parent is known to have taken no write since the backup's end. That
   * is asked once those dates have passed, and may throw to end the restore.
   */
  public void keepDatesIf(BooleanSupplier parentHasStoodStill) {
    this.parentHasStoodStill = parentHasStoodStill;
  }

  /** Tells whether the database comes back importing. */
  public boolean isImporting() {
    return !point.end.live();
  }

  /** Takes a host with an operator's credentials, and returns the new database's identity. */
  public DatabaseInfo into(Host admin, Cluster cluster, Consumer<String> progress) {
    return into(admin, cluster, false, progress);
  }

  /**
   * As that.
   *
   * @param isNew whether this process drew the cluster's identity. Only then does the database
   *     share it
   */
  public DatabaseInfo into(Host admin, Cluster cluster, boolean isNew, Consumer<String> progress) {
    if (parent.id().equals(cluster.database())
        || parent.lineage().stream().anyMatch(step -> step.parent().equals(cluster.database()))) {
      throw VarveException.invalid("a restore needs a cluster with a new identity");
    }
    QuorumClient quorum = new QuorumClient(admin, cluster, LogConfig.defaults());
    patiently(admin, () -> admin.await(quorum.found()));
    RefReader.Ref existing = patiently(admin, () -> admin.await(quorum.refs().read(Catalog.REF)));
    if (existing.version() > 0) {
      DatabaseInfo made = finishedEarlier(Catalog.decode(existing).root().database());
      if (!point.isNamed) {
        patiently(admin, () -> requireRefusals(admin, cluster, quorum.refs()));
      }
      return made;
    }
    Position reached = backup.reached();
    if (!clockAccepted && reached.isAfter(point.end)) {
      awaitBackupsEnd(admin, quorum, Instants.ofMicros(reached.settledMicros()));
    }
    if (cluster.hasZones()) {
      patiently(admin, new KeeperAdmin(admin, cluster, quorum.refs())::applyZones);
    }
    Catalog catalog =
        putSegments(admin, new SegmentClient(admin, cluster, quorum.refs()), progress);
    long restoredMicros = patiently(admin, () -> fillLog(admin, quorum, catalog.log().lastT()));
    Position known =
        parentHasStoodStill.getAsBoolean() && point.end.live()
            ? new Position(point.end.t(), restoredMicros, true)
            : point.end;
    DatabaseInfo shared = point.parent().restoredAs(cluster.database(), known, restoredMicros);
    DatabaseInfo database = isNew ? shared : shared.drawn(admin.secrets());
    set(admin, quorum.refs(), IdRanges.REF, inheritance.ranges(admin.random()).encode());
    listRefusals(admin, quorum.refs());
    Root root = catalog.root();
    // The epoch carries on, so that no new job takes the name of a restored one.
    Catalog restored =
        new Catalog(
            new Root(database, root.version(), root.indexed(), root.runs()),
            catalog.log(),
            catalog.liveT(),
            catalog.lease(),
            catalog.tombstones());
    return patiently(admin, () -> admin.await(restored.create(quorum.refs())));
  }

  /**
   * The lost dates end at the present, and must take in all that the parent is known to have had.
   */
  private static void awaitBackupsEnd(Host admin, QuorumClient quorum, Instant end) {
    Duration behind =
        Duration.between(
            Instants.ofMicros(patiently(admin, () -> presentMicros(admin, quorum))), end);
    if (behind.compareTo(LogConfig.defaults().maxClockLead()) > 0) {
      throw VarveException.invalid(
          "the backup goes on to %s, which no clock here has reached: set the clocks, and run this again. If they are right, give --accept-clock"
              .formatted(Instants.format(end)));
    }
    if (behind.isPositive()) {
      admin.await(admin.delay(behind));
    }
  }

  private void listRefusals(Host admin, Refs refs) {
    var tables = new RefusalRefs.Tables(0, refs.recoveries(), backup.refusalTables());
    set(admin, refs, RefusalRefs.TABLES.name(), RefusalRefs.TABLES.encode(0, tables));
  }

  private static void set(Host admin, Refs refs, String name, byte[] value) {
    patiently(
        admin,
        () -> {
          long version = admin.await(refs.read(name)).version();
          return requireWritten(admin.await(refs.compareAndSet(name, version, value)));
        });
  }

  private static Unit requireWritten(boolean written) {
    if (!written) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "another restore is writing to this cluster");
    }
    return Unit.UNIT;
  }

  private DatabaseInfo finishedEarlier(DatabaseInfo found) {
    DatabaseInfo.Fork fork = found.forkFrom(parent.id());
    if (fork == null) {
      throw VarveException.invalid("storage already holds the database " + found.id());
    }
    if (fork.t() != point.end.t()) {
      throw endedEarlierAt(fork.t());
    }
    return found;
  }

  /** Once the catalog exists, the list of refused keys is the new writer's to change. */
  private Unit requireRefusals(Host admin, Cluster cluster, Refs refs) {
    RefusalRefs.Slot<RefusalRefs.Tables> slot = RefusalRefs.TABLES;
    List<KeyTable> listed = slot.decode(admin.await(refs.read(slot.name()))).keys();
    SegmentStore store = new SegmentClient(admin, cluster, refs);
    for (KeyTable table : backup.refusalTables()) {
      for (int part = 0; part < table.parts() && !listed.contains(table); part++) {
        var levels =
            table.gather(part, listed, admin, store).stream()
                .collect(Collectors.toMap(RefusedKey::name, RefusedKey::level, Math::max));
        if (table.gather(part, List.of(table), backup.host, backup.segments).stream()
            .anyMatch(key -> levels.getOrDefault(key.name(), Long.MIN_VALUE) < key.level())) {
          throw VarveException.invalid(
              "an earlier try made the database without some refused keys that the backup has by now: restore into a new directory, or do without them with --as-of "
                  + point.end.t());
        }
      }
    }
    return Unit.UNIT;
  }

  private VarveException endedEarlierAt(long t) {
    return VarveException.invalid(
        "an earlier try has got to t = %1$d, and cannot now end at t = %2$d: restore into a new directory, or give --as-of %1$d"
            .formatted(t, point.end.t()));
  }

  /** Returns the catalog that lists them. */
  private Catalog putSegments(Host admin, SegmentStore store, Consumer<String> progress) {
    List<SegmentId> ids = new ArrayList<>();
    point.runs().forEach(run -> ids.addAll(backup.segmentsOf(run)));
    point.stretches().forEach(stretch -> ids.addAll(stretch.segments()));
    backup.refusalTables().forEach(table -> ids.addAll(table.segments()));
    LongConsumer done = new Findings(admin, progress).stage("Restoring", ids.size(), "segments");
    backup.forEach(
        ids,
        Math.max(FEWEST_PUTS_AT_ONCE, admin.cores()),
        id -> {
          List<Block> blocks = backup.readAll(id);
          patiently(admin, () -> admin.await(store.put(id, blocks)));
          done.accept(1);
        });
    Catalog catalog =
        point.catalog((id, blocks) -> {
          ids.add(id);
          patiently(admin, () -> admin.await(store.put(id, blocks)));
          return Unit.done();
        });
    patiently(
        admin,
        () -> {
          if (!admin.await(store.fullyCopied(ids))) {
            throw new VarveException(
                ErrorCode.UNAVAILABLE, "some segments lack a copy: is every storage node up?");
          }
          return Unit.UNIT;
        });
    return catalog;
  }

  /**
   * Starts the log where the sealed one ends, and appends the rest.
   *
   * @return the last date that was lost
   */
  private long fillLog(Host admin, QuorumClient quorum, long sealedT) {
    Position end = point.end;
    Frame lastSealed = sealedT == 0 ? null : read(sealedT - 1, 1).frames().getFirst();
    try (LogWriter writer = admin.await(quorum.restoreLog(lastSealed))) {
      Position reached = writer.start();
      if (reached.t() > end.t()) {
        throw endedEarlierAt(reached.t());
      }
      for (long t = Math.max(reached.t(), sealedT); t < end.t(); ) {
        Batch batch = read(t, APPEND_BYTES);
        if (batch.frames().getFirst().instantMicros() <= reached.settledMicros()) {
          throw endedEarlierAt(reached.t());
        }
        admin.await(writer.append(batch));
        t = batch.end().t();
      }
      long restoredMicros = settlePresent(admin, quorum, writer, reached.max(end));
      admin.await(quorum.log().trim(sealedT));
      return restoredMicros;
    }
  }

  /**
   * Appends a watermark at the present, which keeps later transactions out of the dates that were
   * lost. An import may go on in them, so for one it stays at the end.
   *
   * @return the last of those dates
   */
  static long settlePresent(Host admin, QuorumClient quorum, LogWriter writer, Position end) {
    long nowMicros = presentMicros(admin, quorum);
    Position last = end.live() ? end.max(new Position(0, nowMicros, true)) : end;
    admin.await(writer.append(Batch.watermark(last)));
    admin.await(writer.confirm());
    return Math.max(last.settledMicros(), nowMicros);
  }

  /**
   * Returns the later of this clock and the cluster's. It has to be a date that the log accepts,
   * since even an import settles it when it goes live.
   */
  private static long presentMicros(Host admin, QuorumClient quorum) {
    long own = admin.wallMicros();
    long cluster = admin.await(quorum.clockMicros());
    long leadMs = LogConfig.defaults().maxClockLead().toMillis();
    if (own - cluster > leadMs * 1000) {
      throw VarveException.invalid(
          "this machine's clock is more than %d ms ahead of storage's: set the clocks, and run this again. If they have just been set, run \"varve accept-clock\" first"
              .formatted(leadMs));
    }
    return Math.max(own, cluster);
  }

  private Batch read(long afterT, int maxBytes) {
    Batch batch = backup.host.await(backup.stored.log(afterT, maxBytes));
    return batch.end().t() < point.end.t()
        ? batch
        : new Batch(batch.frames().subList(0, (int) (point.end.t() - afterT)), point.end);
  }

  /** Storage may still be starting. Every step can be repeated. */
  private static <T> T patiently(Host host, Supplier<T> step) {
    long deadlineNs = host.nowNs() + PATIENCE.toNanos();
    while (true) {
      try {
        return step.get();
      } catch (VarveException e) {
        boolean passing =
            e.code() == ErrorCode.UNAVAILABLE
                || e.code() == ErrorCode.UNKNOWN_OUTCOME
                || e.code() == ErrorCode.OVERLOADED;
        if (!passing || host.nowNs() - deadlineNs > 0) {
          throw e;
        }
        host.await(host.delay(PAUSE));
      }
    }
  }
}
