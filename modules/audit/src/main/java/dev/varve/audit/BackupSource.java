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
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.segments.SegmentFolder;
import dev.varve.storage.Block;
import dev.varve.storage.LogTail;
import dev.varve.storage.SegmentId;
import java.io.IOException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A backup, which is only read. */
public final class BackupSource extends DatabaseSource {
  private record Pieces(SegmentFolder folder, BackupManifest manifest) implements Holder {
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
      Set<SegmentId.Job> jobs = jobs(manifest);
      return folder.list().stream().filter(id -> jobs.contains(id.job())).toList();
    }

    @Override
    public List<SegmentFolder.Copy> inspect(List<SegmentId> ids) {
      return folder.inspect(ids);
    }
  }

  final BackupManifest manifest;
  private final SegmentFolder folder;

  public static BackupSource of(Host host, Disk disk) throws IOException {
    BackupManifest manifest = BackupManifest.read(disk);
    if (manifest == null) {
      throw VarveException.invalid(
          "this is not a finished backup: it has no file \"" + BackupManifest.FILE + "\"");
    }
    return new BackupSource(
        host, manifest, new SegmentFolder(disk, BackupManifest.PIECES, manifest.database()));
  }

  BackupSource(Host host, BackupManifest manifest, SegmentFolder folder) {
    super(
        host,
        tail(host, manifest, folder),
        _ -> CompletableFuture.completedFuture(manifest.catalogRef()),
        folder);
    this.manifest = manifest;
    this.folder = folder;
  }

  private static LogTail tail(Host host, BackupManifest manifest, SegmentFolder folder) {
    SealedReader sealed = new SealedReader(host, folder);
    Position end = manifest.end();
    return (afterT, maxBytes) ->
        host.spawn(() -> {
          if (afterT >= end.t()) {
            return Batch.watermark(end);
          }
          List<Frame> frames = sealed.frames(manifest.log(), afterT, maxBytes);
          Frame last = frames.getLast();
          return new Batch(
              frames,
              last.t() == end.t() ? end : new Position(last.t(), last.instantMicros(), false));
        });
  }

  static Set<SegmentId.Job> jobs(BackupManifest manifest) {
    Set<SegmentId.Job> jobs = jobs(Catalog.decode(manifest.catalogRef()));
    manifest.log().stretches().forEach(stretch -> jobs.add(stretch.job()));
    manifest.refusals().forEach(table -> jobs.add(table.job()));
    return jobs;
  }

  /** Returns text that tells this backup from any other that a restore could mix it up with. */
  public String fingerprint() {
    return Hash.of(manifest.catalog()) + "-" + manifest.log().tree().root();
  }

  @Override
  List<KeyTable> refusalTables() {
    return manifest.refusals();
  }

  @Override
  RefusalRefs.Snapshot refusals() {
    return new RefusalRefs.Snapshot(List.of(), manifest.refusals());
  }

  @Override
  long lastT() {
    return manifest.end().t();
  }

  @Override
  Position acknowledged() {
    return manifest.end();
  }

  @Override
  List<Holder> holders() {
    return List.of(new Pieces(folder, manifest));
  }

  @Override
  int copies() {
    return 1;
  }

  @Override
  List<Block> readAll(SegmentId id) {
    return folder.readAll(id);
  }

  @Override
  @Nullable Frontier recordedTree() {
    return manifest.log().tree();
  }
}
