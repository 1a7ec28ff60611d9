package dev.varve.audit;

import dev.varve.index.log.SealedReader;
import dev.varve.index.refusal.KeyTable;
import dev.varve.index.refusal.RefusalRefs;
import dev.varve.index.root.Catalog;
import dev.varve.model.Batch;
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
import java.util.List;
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

  /** Opens the newest backup in a store. */
  public static BackupSource of(Host host, ObjectStore store) {
    BackupManifest newest = BackupManifest.newest(store);
    BackupContents contents = newest == null ? null : newest.contents();
    if (newest == null || contents == null) {
      throw VarveException.invalid(
          "this is not a finished backup: nothing in \""
              + BackupManifest.FOLDER
              + "\" says that it is");
    }
    return new BackupSource(host, contents, new BackupPieces(store, newest.database()));
  }

  BackupSource(Host host, BackupContents contents, BackupPieces pieces) {
    super(
        host,
        tail(host, contents, pieces),
        name -> CompletableFuture.completedFuture(contents.ref(name)),
        pieces);
    this.contents = contents;
    this.pieces = pieces;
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
