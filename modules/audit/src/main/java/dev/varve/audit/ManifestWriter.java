package dev.varve.audit;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.storage.SegmentId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The right to add manifests to a backup. For one thread at a time, which it blocks.
 *
 * <p>Each manifest takes the next generation by put-if-absent. Where there is no lock, a writer
 * begins by repeating the newest under its own name. That takes the generation which the writer
 * before would need next, and so fences it.
 */
final class ManifestWriter {
  /** How long a restore may go on reading what a newer manifest has dropped. */
  static final Duration GRACE = Duration.ofHours(6);

  /** A listing is no snapshot. So many of the newest stay, so that it cannot miss them all. */
  private static final int ALWAYS_KEPT = 3;

  private final Host host;
  private final ObjectStore store;
  private final UUID database;
  private final long self;

  /** The manifests in the store, oldest first. */
  private final List<BackupManifest> kept = new ArrayList<>();

  ManifestWriter(Host host, ObjectStore store, UUID database) {
    this.host = host;
    this.store = store;
    this.database = database;
    this.self = host.secrets().nextLong();
    do {
      readNewest();
    } while (!store.isLocked() && !append(contents()));
    if (!store.isLocked() && kept.getLast().write(store)) {
      throw VarveException.invalid(
          "this store ignores If-None-Match, so it could not keep two backups from mixing");
    }
    long newest = generation();
    Stream.concat(BackupManifest.generations(store).reversed().stream(), Stream.of(0L))
        .filter(generation -> generation < newest)
        .forEach(this::readOlder);
  }

  private void readNewest() {
    BackupManifest newest;
    try {
      newest = BackupManifest.newest(store);
    } catch (VarveException e) {
      throw e.code() != ErrorCode.CORRUPT
          ? e
          : VarveException.corrupt(
              e.getMessage()
                  + ", so the log cannot be compared with the earlier backup's. Back up to a new"
                  + " place, or delete that file to keep the sound pieces");
    }
    if (newest != null && !newest.database().equals(database)) {
      throw VarveException.invalid(
          "that place holds a backup of database %s, and this is %s: use another"
              .formatted(newest.database(), database));
    }
    kept.clear();
    if (newest != null) {
      kept.add(newest);
    }
  }

  private void readOlder(long generation) {
    if (generation >= kept.getFirst().generation()) {
      return;
    }
    try {
      BackupManifest older = BackupManifest.read(store, generation);
      if (older != null) {
        kept.addFirst(older);
      }
    } catch (VarveException e) {
      if (e.code() != ErrorCode.CORRUPT) {
        throw e;
      }
      store.delete(BackupManifest.name(generation));
    }
  }

  long generation() {
    return kept.isEmpty() ? 0 : kept.getLast().generation();
  }

  /** Returns what the backup holds, or null if none has finished. */
  @Nullable BackupContents contents() {
    return kept.isEmpty() ? null : kept.getLast().contents();
  }

  /** Makes this what the backup holds, or fails with {@code FENCED}. */
  void publish(BackupContents contents) {
    while (!append(contents)) {
      adoptNext();
    }
    // After a long pause, the generation may have been free only because it was deleted.
    confirm();
    if (kept.getFirst().generation() == 0) {
      // An older release would take it for the newest backup.
      drop(0);
    }
    int old = kept.size() - 1 - ALWAYS_KEPT;
    if (old >= 0 && kept.get(old + 1).jobs().containsAll(kept.get(old).jobs())) {
      drop(old);
    }
  }

  /** Deletes the manifests that were replaced long ago, and returns the jobs that the rest name. */
  Set<SegmentId.Job> jobsInUse() {
    confirm();
    long expiredMicros = host.wallMicros() - GRACE.toNanos() / 1000;
    while (kept.size() > 1 && kept.get(1).writtenMicros() < expiredMicros) {
      drop(0);
    }
    Set<SegmentId.Job> jobs = new HashSet<>();
    kept.forEach(manifest -> jobs.addAll(manifest.jobs()));
    return jobs;
  }

  private boolean append(@Nullable BackupContents contents) {
    BackupManifest next =
        new BackupManifest(generation() + 1, database, self, host.wallMicros(), contents);
    return next.write(store) && kept.add(next);
  }

  private void drop(int index) {
    store.delete(BackupManifest.name(kept.get(index).generation()));
    kept.remove(index);
  }

  private void confirm() {
    List<Long> found = BackupManifest.generations(store);
    while (!found.isEmpty() && found.getLast() > generation()) {
      adoptNext();
    }
  }

  /** The next generation is taken: by an attempt whose reply was lost, or else by a rival. */
  private void adoptNext() {
    BackupManifest found = BackupManifest.read(store, generation() + 1);
    if (found == null || found.writer() != self) {
      throw new VarveException(
          ErrorCode.FENCED,
          "another backup has begun to write to the same place, so this one stops");
    }
    kept.add(found);
  }
}
