package dev.varve.audit;

import dev.varve.index.log.SealedLog;
import dev.varve.index.log.StretchWriter;
import dev.varve.index.refusal.KeyTable;
import dev.varve.index.refusal.RefusalRefs;
import dev.varve.index.refusal.RefusedKey;
import dev.varve.index.root.Catalog;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.write.RunWriter;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Checkpoint;
import dev.varve.model.merkle.Frontier;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.segments.SegmentFolder;
import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Brings a backup up to date. It adds files, checks them, replaces the manifest, and only then
 * deletes what the old one alone needed, so a crash at any point leaves a whole backup.
 */
public final class Backup {
  private static final int COPIES_AT_ONCE = 8;
  private static final Set<String> OWN_FILES =
      Set.of(
          BackupManifest.FILE, BackupManifest.FILE + ".tmp", BackupManifest.PIECES, "lost+found");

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
      List<String> replaced) {}

  private final DatabaseSource source;
  private final SegmentFolder folder;
  private final Findings findings;
  private final Set<SegmentId> sound = ConcurrentHashMap.newKeySet();
  private final Set<SegmentId> copied = ConcurrentHashMap.newKeySet();
  private final AtomicLong copiedBytes = new AtomicLong();
  private final List<KeyTable> refusals = new ArrayList<>();

  private Backup(DatabaseSource source, SegmentFolder folder, Findings findings) {
    this.source = source;
    this.folder = folder;
    this.findings = findings;
  }

  /**
   * Copies everything that was acknowledged before this call.
   *
   * @param target empty, or an earlier backup of the same database. Nobody else may write to it
   */
  public static Result run(DatabaseSource source, Disk target, Consumer<String> progress)
      throws IOException {
    UUID database = source.catalog().root().database().stored().id();
    BackupManifest previous = previous(target, database);
    Position goal = source.acknowledged();
    Host host = source.host;
    SegmentFolder folder = new SegmentFolder(target, BackupManifest.PIECES, database);
    Backup backup = new Backup(source, folder, new Findings(host, progress));
    Set<SegmentId.Job> earlier = previous == null ? Set.of() : BackupSource.jobs(previous);
    Catalog catalog = source.outlastCollection(newest -> backup.copy(newest, earlier));
    BackupManifest manifest =
        backup.sealTail(catalog, goal, previous == null ? 1 : previous.generation() + 1);
    BackupSource made = new BackupSource(host, manifest, folder);
    backup.check(made, previous, progress);
    manifest.write(target);
    backup.keepOnly(BackupSource.jobs(manifest));
    List<SegmentId> all = made.segmentsOf(catalog);
    return new Result(
        catalog.root().database().id(),
        manifest.end(),
        all.size(),
        (int) all.stream().filter(backup.copied::contains).count(),
        backup.copiedBytes.get(),
        backup.findings.problems());
  }

  /**
   * Throws if a directory that is about to get a new database has the names of a backup's files.
   */
  public static void checkNotIn(String directory, Predicate<String> has) {
    if (has.test(BackupManifest.FILE) && has.test(BackupManifest.PIECES)) {
      throw VarveException.invalid(
          directory + " holds a backup, which must be restored into another directory");
    }
  }

  /** Throws unless a directory is empty, or holds a backup or the start of one. */
  public static void checkTarget(Disk target) throws IOException {
    List<String> names = target.list("");
    List<String> others = names.stream().filter(name -> !OWN_FILES.contains(name)).toList();
    if (!names.contains(BackupManifest.FILE) && !others.isEmpty()) {
      throw VarveException.invalid(
          "the directory is neither empty nor a backup: it holds \"" + others.getFirst() + "\"");
    }
  }

  private static @Nullable BackupManifest previous(Disk target, UUID database) throws IOException {
    checkTarget(target);
    BackupManifest previous;
    try {
      previous = BackupManifest.read(target);
    } catch (VarveException e) {
      throw e.code() != ErrorCode.CORRUPT
          ? e
          : VarveException.corrupt(
              e.getMessage()
                  + ", so the log cannot be compared with the earlier backup's. Use a new directory,"
                  + " or delete that file to keep the sound pieces");
    }
    if (previous != null && !previous.database().equals(database)) {
      throw VarveException.invalid(
          "the directory holds a backup of database "
              + previous.database()
              + ", and this is "
              + database
              + ": use another");
    }
    return previous;
  }

  private void keepOnly(Set<SegmentId.Job> needed) {
    List<SegmentId.Job> held = source.host.await(folder.jobs());
    source.host.await(folder.delete(held.stream().filter(job -> !needed.contains(job)).toList()));
    sound.removeIf(id -> !needed.contains(id.job()));
  }

  /** What failed attempts left goes first, unless it is of use, since it may fill the disk. */
  private Catalog copy(Catalog catalog, Set<SegmentId.Job> earlier) {
    Set<SegmentId.Job> needed = DatabaseSource.jobs(catalog);
    needed.addAll(earlier);
    RefusalRefs.Snapshot refused = source.refusals();
    refused.tables().forEach(table -> needed.add(table.job()));
    keepOnly(needed);
    List<SegmentId> left =
        Stream.concat(
                refused.tables().stream()
                    .sorted(Comparator.comparingLong(KeyTable::keys))
                    .flatMap(table -> table.segments().stream()),
                source.segmentsOf(catalog).stream())
            .filter(id -> !sound.contains(id))
            .toList();
    LongConsumer done = findings.stage("Copying or rereading", left.size(), "segments");
    source.forEach(
        left,
        COPIES_AT_ONCE,
        id -> {
          List<SegmentFolder.Copy> had = folder.inspect(List.of(id));
          if (had.isEmpty() || had.getFirst().hash() == null) {
            had.forEach(damaged -> findings.add(damaged.damage()));
            List<Block> blocks = source.reading(id.job(), () -> source.readAll(id));
            source.host.await(folder.put(id, blocks));
            copied.add(id);
            copiedBytes.addAndGet(DatabaseSource.bytes(blocks));
          }
          sound.add(id);
          done.accept(1);
        });
    refusals.addAll(refused.tables());
    sealRefusals(refused.journal());
    return catalog;
  }

  /** Puts the refused keys that are only in refs into a table of the backup's own. */
  private void sealRefusals(List<RefusedKey> keys) {
    if (!keys.isEmpty()) {
      KeyTable table = KeyTable.plan(source.host.secrets(), keys.size(), KeyTable.KEYS_PER_PART);
      table
          .segments()
          .forEach(id -> source.host.await(folder.put(id, table.encode(id.part(), keys))));
      refusals.add(table);
    }
  }

  /** Seals what the catalog lacks into the backup, so that it need not wait for an indexer. */
  private BackupManifest sealTail(Catalog catalog, Position goal, long generation) {
    SealedLog log = catalog.log();
    if (goal.t() > log.lastT()) {
      StretchWriter out =
          new StretchWriter(
              source.host,
              folder,
              StretchWriter.Sizes.defaults(),
              RunWriter.Throttle.NONE,
              new SegmentId.Job(0, generation),
              log.tree());
      Frontier[] tree = {log.tree()};
      source.stored.replay(
          log.lastT(),
          goal.t(),
          frame -> {
            out.add(frame);
            tree[0] = tree[0].plus(List.of(frame));
          });
      log =
          new SealedLog(
              Stream.concat(log.stretches().stream(), Stream.of(out.finish())).toList(), tree[0]);
    }
    return new BackupManifest(
        generation, catalog.encode(), log, catalog.root().indexed().max(goal), refusals);
  }

  /** The new backup must be sound, and must start with the history of the one that it replaces. */
  private void check(
      BackupSource made, @Nullable BackupManifest previous, Consumer<String> progress) {
    List<Checkpoint> kept = new ArrayList<>();
    Set<SegmentId.Job> trusted = new HashSet<>();
    if (previous != null) {
      Frontier tree = previous.log().tree();
      kept.add(
          new Checkpoint(
              Checkpoint.origin(previous.database()), tree.size(), tree.root(), List.of()));
      trusted.addAll(BackupSource.jobs(previous));
      copied.forEach(id -> trusted.remove(id.job()));
      // A cluster that was rolled back with its disks uses old names for new contents. A run's
      // digest tells them apart, and checking a run checks the log beneath it.
      Set<RunRef> checked = Set.copyOf(Catalog.decode(previous.catalogRef()).root().runs());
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
