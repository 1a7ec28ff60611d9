package dev.varve.audit.backup;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.varve.audit.Turns;
import dev.varve.audit.source.AccessCopies;
import dev.varve.audit.source.BackedUpAccess;
import dev.varve.audit.source.BackupContents;
import dev.varve.audit.source.BackupManifest;
import dev.varve.audit.source.BackupPieces;
import dev.varve.audit.source.BackupSource;
import dev.varve.audit.source.BackupTail;
import dev.varve.audit.source.DatabaseSource;
import dev.varve.audit.source.SalvagedSource;
import dev.varve.audit.source.UnlistedLog;
import dev.varve.audit.store.ObjectStore;
import dev.varve.audit.verify.Findings;
import dev.varve.audit.verify.Verifier;
import dev.varve.index.log.SealedReader;
import dev.varve.index.log.StretchWriter;
import dev.varve.index.refusal.KeyTable;
import dev.varve.index.refusal.RefusalRefs;
import dev.varve.index.root.Catalog;
import dev.varve.index.root.TreeReader;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.write.RunWriter;
import dev.varve.model.Batch;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.Frontier;
import dev.varve.model.merkle.Hash;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.segments.SegmentFolder;
import dev.varve.storage.Block;
import dev.varve.storage.RefReader;
import dev.varve.storage.SegmentId;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.access.Seal;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Brings a backup up to date. It adds pieces, checks them, and only then adds the manifest that
 * names them, so a crash at any point leaves a whole backup. Its methods block. One thread may
 * {@link #update} while another {@link #shipLog ships the log}. They take turns only to publish.
 */
public final class Backup {
  private static final int SHIPPED_BYTES = 32 << 20;
  private static final int READ_BYTES = 4 << 20;
  private static final Set<String> OWN_FILES =
      Set.of(
          BackupManifest.OLD_FILE + ".tmp", BackupPieces.FOLDER, UnlistedLog.FORKS, "lost+found");

  /**
   * What a backup holds, and what it cost.
   *
   * @param database the identity that its transaction numbers go with
   * @param segments those of the catalog
   * @param copied those among them that it did not have yet
   * @param replaced the damage that it found in earlier copies, which it has made again
   */
  public record Result(
      UUID database,
      Position end,
      int segments,
      int copied,
      long copiedBytes,
      List<String> replaced) {
    /** Returns a sentence, but for its subject. */
    public String summary() {
      return "holds database %s up to t = %d. Copied %d of its %d segments, %,d bytes"
          .formatted(database, end.t(), copied, segments, copiedBytes);
    }
  }

  /**
   * Where the backup ends after some log was added.
   *
   * @param full whether it had all that one may carry, so that more is waiting
   */
  record Shipment(Position end, boolean full) {}

  private final DatabaseSource source;

  /** The same database, for reads that must not wait behind a large copy. */
  private final DatabaseSource urgent;

  private final Host host;
  private final DatabaseInfo database;
  private final BackupPieces pieces;
  private final PieceSweeper sweeper;
  private final Turns turns;
  private final AtomicLong ownJobs;
  private final StretchWriter.Sizes sizes;
  private final @Nullable X509Certificate authority;

  /** Inherited tables of refused keys that can no longer be read. */
  private final Set<KeyTable> lostTables = ConcurrentHashMap.newKeySet();

  // These three are used in turns.
  private final AccessCopies revocations;
  private final ManifestWriter manifests;
  private @Nullable BackupTail published;

  /** Becomes the one writer of a place that is empty, or has a backup of the same database. */
  public Backup(DatabaseSource source, ObjectStore target) {
    this(source, target, StretchWriter.Sizes.defaults(), null);
  }

  /**
   * Takes the sizes of its own stretches of the log, and the cluster's authority, if it has one.
   */
  public Backup(
      DatabaseSource source,
      ObjectStore target,
      StretchWriter.Sizes sizes,
      @Nullable X509Certificate authority) {
    this.authority = authority;
    this.sizes = sizes;
    this.database = source.catalog().root().database();
    checkTarget(target);
    this.source = source;
    this.urgent = source.withOwnRate();
    this.host = source.host;
    this.pieces = new BackupPieces(host, target, database);
    this.sweeper = new PieceSweeper(source, pieces);
    this.turns = new Turns(host, "manifests");
    this.manifests = new ManifestWriter(source, target, database);
    // Numbers that came from the store could be given twice, once files are late or lost.
    this.ownJobs = new AtomicLong(host.secrets().nextLong() >>> 2);
    BackupContents found = manifests.contents();
    this.published = found == null ? null : new BackupTail(found);
    this.revocations = AccessCopies.in(target, database.stored().id(), found);
    if (target.isLocked()) {
      pieces.deleteDrafts();
    }
  }

  /**
   * Copies everything that was acknowledged before this call.
   *
   * @param target empty, or an earlier backup of the same database
   */
  public static Result run(DatabaseSource source, ObjectStore target, Consumer<String> progress) {
    return run(source, target, null, progress);
  }

  /** The same for a cluster that has an authority, by which its admins' signatures are checked. */
  public static Result run(
      DatabaseSource source,
      ObjectStore target,
      @Nullable X509Certificate authority,
      Consumer<String> progress) {
    return new Backup(source, target, StretchWriter.Sizes.defaults(), authority).update(progress);
  }

  /**
   * Throws if a directory that is about to get a new database has the names of a backup's files.
   */
  public static void checkNotIn(String directory, Predicate<String> has) {
    if (hasManifest(has) && has.test(BackupPieces.FOLDER)) {
      throw VarveException.invalid(
          directory + " holds a backup, which must be restored into another directory");
    }
  }

  /** Tells whether a backup failed because another has taken its place. */
  public static boolean wasTakenOver(VarveException failure) {
    return failure.getMessage().equals(ManifestWriter.TAKEN_OVER);
  }

  /** Throws unless a place is empty, or holds a backup or the start of one. */
  public static void checkTarget(ObjectStore target) {
    List<String> names = target.list("");
    List<String> others = names.stream().filter(name -> !OWN_FILES.contains(name)).toList();
    boolean isBackup =
        names.contains(BackupManifest.OLD_FILE)
            || names.contains(BackupManifest.COPIES)
            || names.contains(BackupManifest.OLD_COPY)
            || others.equals(List.of(BackupManifest.FOLDER))
            || !BackupManifest.generations(target).isEmpty();
    if (!isBackup && !others.isEmpty()) {
      throw VarveException.invalid(
          "that place is neither empty nor a backup: it holds \"" + others.getFirst() + "\"");
    }
  }

  private static boolean hasManifest(Predicate<String> has) {
    return has.test(BackupManifest.FOLDER)
        || has.test(BackupManifest.COPIES)
        || has.test(BackupManifest.OLD_COPY)
        || has.test(BackupManifest.OLD_FILE);
  }

  /** Moves the backup to the newest catalog, and past all that has been acknowledged. */
  public Result update(Consumer<String> progress) {
    BackupContents previous = inTurn(this::held).orElse(null);
    Position goal = source.acknowledged();
    if (previous != null) {
      UnlistedLog.requireNoneLost(previous, database, host, pieces);
    }
    if (previous != null && goal.t() > previous.end().t()) {
      // Another history's later log would stay in the store, and look like the trace of a loss.
      requireSameHistory(
          rootOf(source, previous.end().t()).equals(previous.log().tree().root()), previous);
    }
    PieceCopier copier = new PieceCopier(source, pieces, previous, progress);
    if (previous != null) {
      inherited(previous).forEach(table -> checkInherited(table, copier.findings));
      inTurn(() -> {
        revocations.recheck(previous);
        return Unit.UNIT;
      });
    }
    Set<SegmentId.Job> checked = previous == null ? Set.of() : previous.jobs();
    BackupTail draft = plusLog(source.outlastCollection(_ -> copy(copier, checked, goal)), goal);
    BackupSource made = new BackupSource(host, draft.contents(), pieces);
    check(made, previous, copier.copied, progress);
    Position end = overtake(draft);
    Catalog catalog = draft.contents().catalog();
    List<SegmentId> all = made.segmentsOf(catalog);
    return new Result(
        catalog.root().database().id(),
        end,
        all.size(),
        (int) all.stream().filter(copier.copied::contains).count(),
        copier.copiedBytes.get(),
        copier.findings.problems());
  }

  /**
   * Adds the newest transactions. Returns nothing if that takes an {@link #update} first: there is
   * no backup yet, or it is from before a recovery.
   */
  public Optional<Shipment> shipLog() {
    requireNoRecovery(source.catalog());
    return inTurn(() ->
        Optional.ofNullable(published)
            .filter(tail -> tail.contents().catalog().root().database().equals(database))
            .map(this::ship));
  }

  private void requireNoRecovery(Catalog catalog) {
    if (!catalog.root().database().equals(database)) {
      throw new VarveException(ErrorCode.FENCED, "the log has been recovered");
    }
  }

  private Optional<BackupContents> held() {
    return Optional.ofNullable(published).map(BackupTail::contents);
  }

  private <T> T inTurn(Callable<T> step) {
    return host.await(turns.take(step));
  }

  private Position publish(BackupTail tail) {
    if (tail.contents().end().live() && held().filter(old -> !old.end().live()).isPresent()) {
      UnlistedLog.markLive(tail.contents(), pieces.store);
    }
    manifests.publish(tail.contents());
    published = tail;
    revocations.keepOnlyThatOf(tail.contents());
    return tail.contents().end();
  }

  /**
   * Deletes what nothing needs, since it may fill the disk, and then copies the newest catalog.
   *
   * <p>The order keeps this safe even if the process stalls and is replaced. A piece goes only if
   * it was listed before a catalog that lacks it was read, and this writer was still the only one
   * after that. So the catalogs that a successor reads lack it too.
   */
  private BackupTail copy(PieceCopier copier, Set<SegmentId.Job> checked, Position goal) {
    BackupPieces.Listing listed = pieces.listing();
    Set<SegmentId> present = listed.ownOr(id -> checked.contains(id.job()));
    Catalog catalog =
        source.catalogToCopy((id, blocks) -> {
          present.add(id);
          return pieces.put(id, blocks);
        });
    requireNoRecovery(catalog);
    RefusalRefs.Snapshot refused = source.refusals();
    // A shipment that is under way may have put pieces, and has yet to name them.
    long heldT = inTurn(this::held).map(held -> held.end().t()).orElse(Long.MAX_VALUE);
    Set<SegmentId.Job> needed = DatabaseSource.jobs(catalog);
    refused.tables().forEach(table -> needed.add(table.job()));
    sweeper.sweep(listed.readable(), needed, manifests.expire());

    if (Math.max(goal.t(), catalog.log().lastT()) > heldT) {
      inTurn(() ->
          publishRefs(
              Objects.requireNonNull(published), goal.live() || catalog.root().indexed().live()));
    }
    // New log is stored in order, so that an interruption leaves no gap.
    List<SegmentId> newLog =
        catalog.log().stretches().stream()
            .filter(stretch -> stretch.lastT() > heldT)
            .flatMap(stretch -> stretch.segments().stream())
            .toList();
    copier.copy(newLog, present, checked, 1);
    present.addAll(newLog);
    List<SegmentId> wanted = new ArrayList<>(segmentsOf(refused.tables()));
    wanted.addAll(source.segmentsOf(catalog));
    copier.copy(wanted, present, checked, DatabaseSource.AT_ONCE);
    return new BackupTail(BackupContents.of(catalog))
        .withRef(BackupContents.PREFIXED, new byte[0])
        .withRef(PieceCopier.CURSOR, copier.cursor())
        .plusRefusals(source, pieces, refused);
  }

  private static List<SegmentId> segmentsOf(List<KeyTable> tables) {
    return tables.stream()
        .sorted(Comparator.comparingLong(KeyTable::keys))
        .flatMap(table -> table.segments().stream())
        .toList();
  }

  private BackupTail plusLog(BackupTail tail, Position goal) {
    long afterT = tail.contents().end().t();
    return tail.plusLog(
        this::ownStretch, goal, each -> source.stored.replay(afterT, goal.t(), each));
  }

  /** Reads from the backup's last transaction on, which shows that the history is the same. */
  private Shipment ship(BackupTail tail) {
    BackupContents held = tail.contents();
    Position end = held.end();
    if (end.t() > 0) {
      Frame last = new SealedReader(host, pieces).frames(held.log(), end.t() - 1, 1).getFirst();
      urgent.stored.replay(
          last.t() - 1,
          last.t(),
          frame -> requireSameHistory(Arrays.equals(frame.bytes(), last.bytes()), held));
    }
    List<Frame> frames = new ArrayList<>();
    long bytes = 0;
    long startMicros = host.wallMicros();
    for (boolean more = true; more; ) {
      Batch batch = host.await(urgent.stored.log(end.t(), READ_BYTES));
      if (batch.afterT() != end.t()) {
        break; // That copy of the log lags.
      }
      frames.addAll(batch.frames());
      bytes += batch.size();
      end = end.max(batch.end());
      more =
          !batch.frames().isEmpty() && bytes < SHIPPED_BYTES && end.settledMicros() < startMicros;
    }
    BackupTail current = frames.isEmpty() ? plusRefs(tail) : publishRefs(tail, end.live());
    return new Shipment(
        publish(current.plusLog(this::ownStretch, end, frames::forEach)), bytes >= SHIPPED_BYTES);
  }

  /**
   * Log counts as soon as it is stored, so the refusals, revocations and end of an import before it
   * go first.
   */
  private BackupTail publishRefs(BackupTail tail, boolean live) {
    BackupContents before = tail.contents();
    if (!before.catalog().root().database().equals(database)) {
      return tail; // An ancestor's manifest is followed by none of this one's log.
    }
    Position end = new Position(before.end().t(), before.end().settledMicros(), live);
    BackupTail current = plusRefs(tail.plusLog(this::ownStretch, end, _ -> {}));
    BackupContents after = current.contents();
    if (!after.refusals().equals(before.refusals())
        || !after.end().equals(before.end())
        || after.unreadRefusals().isPresent() != before.unreadRefusals().isPresent()
        || !BackedUpAccess.of(after::ref).equals(BackedUpAccess.of(before::ref))) {
      publish(current);
    }
    return current;
  }

  /** Adds the refusals and revocations that the cluster has by now. */
  private BackupTail plusRefs(BackupTail tail) {
    Map<KeyTable, String> unread = new ConcurrentHashMap<>();
    RefusalRefs.Snapshot refused =
        urgent.outlastCollection(_ -> {
          unread.clear();
          RefusalRefs.Snapshot found = urgent.refusals();
          found.tables().stream()
              .filter(table -> !tail.contents().refusals().contains(table))
              .forEach(table -> copyTable(table, why -> unread.put(table, why)));
          return new RefusalRefs.Snapshot(
              found.journal(),
              found.tables().stream().filter(table -> !unread.containsKey(table)).toList());
        });
    RefReader.Ref list = urgent.newest(AccessList.REF);
    BackedUpAccess now =
        BackedUpAccess.of(
                accepted(AccessList.of(list).merge(urgent.remembered(list.version()))),
                urgent.newest(AccessList.REPLACEMENTS_REF))
            .merge(urgent.rememberedNames());
    return revocations.save(
        held().map(held -> BackedUpAccess.of(held::ref).merge(now)).orElse(now),
        plusInherited(
                list.version() == 0
                    ? tail
                    : tail.withRef(BackupContents.TELLS_OF_RIGHTS, new byte[0]))
            .plusRefusals(source, pieces, refused)
            .withRef(
                BackupContents.UNREAD_REFUSALS, String.join("; ", unread.values()).getBytes(UTF_8)),
        host.secrets());
  }

  /**
   * Leaves out the readmissions that nodes refuse for want of a signature, since a restore signs
   * all.
   */
  private AccessList accepted(AccessList list) {
    if (authority == null
        || !Seal.isRequired(authority, list)
        || list.tokens().stream().noneMatch(BackedUpAccess.READMISSION)) {
      return list;
    }
    Set<String> signed =
        Set.copyOf(
            Seal.linesIn(urgent.newest(Seal.REF), database.stored().id(), authority, list::revokes)
                .orElse(List.of()));
    return list.withTokens(line -> signed.contains(line) || !BackedUpAccess.READMISSION.test(line));
  }

  /** A table that the cluster cannot read must not keep acknowledged transactions from a backup. */
  private void copyTable(KeyTable table, Consumer<String> unread) {
    urgent.forEach(
        table.segments(),
        DatabaseSource.AT_ONCE,
        id -> {
          List<Block> blocks;
          try {
            blocks = urgent.reading(id.job(), () -> urgent.readAll(id));
          } catch (VarveException e) {
            if (e.code() == ErrorCode.GONE) {
              throw e;
            }
            unread.accept(e.getMessage());
            return;
          }
          host.await(pieces.put(id, blocks));
        });
  }

  private BackupTail plusInherited(BackupTail tail) {
    return held().map(held -> tail.inheriting(inherited(held))).orElse(tail);
  }

  /** A salvaged or recovered cluster may have forgotten refusals, so the backup keeps its own. */
  private List<KeyTable> inherited(BackupContents held) {
    boolean mayForget =
        source instanceof SalvagedSource || !held.catalog().root().database().equals(database);
    return (mayForget ? held.refusals() : held.inherited())
        .stream().filter(table -> !lostTables.contains(table)).toList();
  }

  /** Nothing could mend such a table, and it would stop every restore. */
  private void checkInherited(KeyTable table, Findings findings) {
    for (SegmentId id : table.segments()) {
      if (!pieces.isSound(id)) {
        lostTables.add(table);
        findings.add(
            SegmentFolder.fileName(id)
                + " is missing or damaged. Of its refused keys, only those that the cluster has are kept");
      }
    }
  }

  /** Publishes a draft, with all that has been shipped meanwhile. */
  private Position overtake(BackupTail draft) {
    Optional<Position> end = Optional.empty();
    while (end.isEmpty()) {
      BackupContents held = inTurn(this::held).orElse(null);
      BackupTail level = held == null ? draft : levelWith(draft, held);
      long comparedT = held == null ? 0 : held.end().t();
      end = inTurn(() -> plusShipped(level, comparedT).map(tail -> publish(plusRefs(tail))));
    }
    return end.get();
  }

  private BackupTail levelWith(BackupTail draft, BackupContents held) {
    BackupTail level = plusLog(draft, held.end());
    BackupContents made = level.contents();
    Hash root =
        made.end().t() == held.end().t()
            ? made.log().tree().root()
            : rootOf(new BackupSource(host, made, pieces), held.end().t());
    requireSameHistory(root.equals(held.log().tree().root()), held);
    return level;
  }

  /** Returns nothing if shipping has gone on from a transaction at which the draft does not end. */
  private Optional<BackupTail> plusShipped(BackupTail draft, long comparedT) {
    if (published == null) {
      return Optional.of(draft);
    }
    BackupContents shipped = published.contents();
    return shipped.end().t() == comparedT || draft.contents().end().t() == comparedT
        ? Optional.of(draft.plusStretchesOf(shipped))
        : Optional.empty();
  }

  private Hash rootOf(DatabaseSource database, long t) {
    return new TreeReader(host, database.stored).root(t);
  }

  private static void requireSameHistory(boolean same, BackupContents held) {
    if (!same) {
      throw VarveException.corrupt(
          "the log contradicts the earlier backup at t = " + held.end().t() + ", which stays");
    }
  }

  private StretchWriter ownStretch(Frontier before) {
    SegmentId.Job job = new SegmentId.Job(0, ownJobs.getAndIncrement());
    return new StretchWriter(host, pieces::put, sizes, RunWriter.Throttle.NONE, job, before);
  }

  /** The new backup must be sound, and must start with the history of the one that it replaces. */
  private static void check(
      BackupSource made,
      @Nullable BackupContents previous,
      Set<SegmentId> copied,
      Consumer<String> progress) {
    List<Checkpoint> kept = new ArrayList<>();
    Set<SegmentId.Job> trusted = new HashSet<>();
    if (previous != null) {
      Frontier tree = previous.log().tree();
      UUID database = previous.catalog().root().database().stored().id();
      kept.add(new Checkpoint(Checkpoint.origin(database), tree.size(), tree.root(), List.of()));
      trusted.addAll(previous.jobs());
      copied.forEach(id -> trusted.remove(id.job()));
      // A cluster that was rolled back with its disks uses old names for new contents. A run's
      // digest tells them apart, and checking a run checks the log beneath it.
      Set<RunRef> checked = Set.copyOf(previous.catalog().root().runs());
      made.catalog().root().runs().stream()
          .filter(run -> !checked.contains(run))
          .forEach(run -> trusted.remove(run.job()));
    }
    List<String> problems = Verifier.verifyNew(made, kept, trusted, progress).problems();
    if (!problems.isEmpty()) {
      throw VarveException.corrupt(
          "what was copied is not sound%s:%n  %s"
              .formatted(
                  previous == null
                      ? ""
                      : ", or contradicts the earlier backup at t = "
                          + previous.end().t()
                          + ", which stays",
                  String.join("\n  ", problems)));
    }
  }
}
