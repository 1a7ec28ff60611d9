package dev.varve.audit;

import dev.varve.index.log.SealedReader;
import dev.varve.index.log.Stretch;
import dev.varve.index.refusal.KeyTable;
import dev.varve.index.refusal.RefusalRefs;
import dev.varve.index.root.Catalog;
import dev.varve.model.Batch;
import dev.varve.model.ByteReader;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Frontier;
import dev.varve.model.merkle.Hash;
import dev.varve.runtime.Host;
import dev.varve.segments.SegmentFolder;
import dev.varve.storage.Block;
import dev.varve.storage.LogTail;
import dev.varve.storage.SegmentId;
import dev.varve.storage.access.AccessList;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A backup, which is only read. */
public final class BackupSource extends DatabaseSource {
  private record Pieces(BackupPieces pieces, BackupContents contents) implements Holder {
    @Override
    public String name() {
      return "the backup";
    }

    @Override
    public List<String> damage() {
      return List.of();
    }

    @Override
    public @Nullable LogTail tail() {
      return null;
    }

    /** What an interrupted backup left behind is no part of this one. */
    @Override
    public List<SegmentId> segments() {
      Set<SegmentId.Job> jobs = contents.jobs();
      return pieces.list().stream().filter(id -> jobs.contains(id.job())).toList();
    }

    @Override
    public List<SegmentFolder.Copy> inspect(List<SegmentId> ids) {
      return pieces.inspectOnce(ids);
    }
  }

  final BackupContents contents;
  private final BackupPieces pieces;
  private final List<String> manifestDamage;

  /** Opens the newest backup in a store. */
  public static BackupSource of(Host host, ObjectStore store) {
    List<String> damage = new ArrayList<>();
    BackupManifest newest = BackupManifest.newest(store, damage::add);
    BackupContents contents = newest == null ? null : newest.contents();
    if (newest == null || contents == null) {
      throw VarveException.invalid(
          "this is not a finished backup: nothing in \""
              + BackupManifest.FOLDER
              + "\" says that it is");
    }
    return new BackupSource(
        host, contents, new BackupPieces(host, store, newest.database()), damage);
  }

  BackupSource(Host host, BackupContents contents, BackupPieces pieces) {
    this(host, contents, pieces, List.of());
  }

  private BackupSource(
      Host host, BackupContents contents, BackupPieces pieces, List<String> manifestDamage) {
    super(
        host,
        tail(host, contents, pieces),
        name -> CompletableFuture.completedFuture(contents.ref(name)),
        pieces);
    this.contents = contents;
    this.pieces = pieces;
    this.manifestDamage = manifestDamage;
  }

  private static LogTail tail(Host host, BackupContents contents, BackupPieces pieces) {
    SealedReader sealed = new SealedReader(host, pieces);
    Position end = contents.end();
    return (afterT, maxBytes) ->
        host.spawn(() -> {
          if (afterT >= end.t()) {
            return Batch.watermark(end);
          }
          List<Frame> frames = sealed.frames(contents.log(), afterT, maxBytes);
          Frame last = frames.getLast();
          return new Batch(
              frames,
              last.t() == end.t() ? end : new Position(last.t(), last.instantMicros(), false));
        });
  }

  /** Returns the identity in the cluster file of the database that was backed up. */
  public UUID database() {
    return contents.catalog().root().database().stored().id();
  }

  /** Returns the tokens and certificates that had been revoked by the backup's end. */
  public AccessList revocations() {
    return AccessList.of(contents.ref(AccessList.REF));
  }

  /** Returns text that tells this backup from any other that a restore could mix it up with. */
  String fingerprint() {
    return Hash.of(contents.ref(Catalog.REF).bytes()) + "-" + contents.log().tree().root();
  }

  /**
   * Returns a warning if the newest manifest has no copy. A first backup that was killed just
   * before its last put looks the same, so this is not counted as damage.
   */
  public static Optional<String> missingCopy(ObjectStore store) {
    if (!BackupManifest.generations(store, BackupManifest.COPIES).isEmpty()
        || store.list("").contains(BackupManifest.OLD_COPY)
        || BackupManifest.generations(store).isEmpty()) {
      return Optional.empty();
    }
    return Optional.of(
        "The backup's folder \""
            + BackupManifest.COPIES
            + "\" has no copy of its newest manifest, so the loss of that might not show. The next backup writes one");
  }

  /**
   * Returns a warning if the store has transactions that the backup does not list. That cannot tell
   * lost manifests from one that was never written.
   */
  public Optional<String> unlistedLog() {
    return pieces.list().stream()
        .map(SegmentId::job)
        .filter(job -> job.epoch() == 0)
        .max(Comparator.comparingLong(SegmentId.Job::number))
        .filter(job -> !contents.jobs().contains(job))
        .flatMap(job -> lastTIn(new Stretch(job, 0, 0, 0, 1).segments().getFirst()))
        .filter(t -> t > lastT())
        .map(t ->
            ("The backup ends at t = %d, and yet its store has log up to t = %d or later. Unless a backup is"
                    + " running or was interrupted there, its newest manifests have been lost")
                .formatted(lastT(), t));
  }

  private Optional<Long> lastTIn(SegmentId part) {
    try {
      return Optional.of(new ByteReader(pieces.readAll(part).getLast().lastKey()).readLong());
    } catch (VarveException e) {
      if (e.code() != ErrorCode.CORRUPT) {
        throw e;
      }
      return Optional.empty();
    }
  }

  /** Of the newest manifest and its copy, one may be missing or damaged. */
  @Override
  List<String> disagreements() {
    return manifestDamage;
  }

  @Override
  List<KeyTable> refusalTables() {
    return contents.refusals();
  }

  @Override
  RefusalRefs.Snapshot refusals() {
    return new RefusalRefs.Snapshot(List.of(), contents.refusals());
  }

  @Override
  long lastT() {
    return contents.end().t();
  }

  @Override
  Position acknowledged() {
    return contents.end();
  }

  @Override
  List<Holder> holders() {
    return List.of(new Pieces(pieces, contents));
  }

  @Override
  int copies() {
    return 1;
  }

  @Override
  List<Block> readAll(SegmentId id) {
    return pieces.readAll(id);
  }

  @Override
  @Nullable Frontier recordedTree() {
    return contents.log().tree();
  }
}
