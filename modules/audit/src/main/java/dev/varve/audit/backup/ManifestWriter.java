package dev.varve.audit.backup;

import dev.varve.audit.source.BackupContents;
import dev.varve.audit.source.BackupManifest;
import dev.varve.audit.source.DatabaseSource;
import dev.varve.audit.store.ObjectStore;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.storage.SegmentId;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The right to add manifests to a backup. Its methods block. One thread may {@link #publish} while
 * another lets old ones {@link #expire}.
 *
 * <p>Each manifest takes the next generation by put-if-absent. Where there is no lock, a writer
 * begins by repeating the newest under its own name. That takes the generation which the writer
 * before would need next, and so fences it.
 */
public final class ManifestWriter {
  /**
   * What the manifests need.
   *
   * @param expired the jobs of those that have just been deleted
   * @param oldestT where the oldest that is left ends, or {@link Long#MAX_VALUE} if none is
   *     finished
   */
  record Use(Set<SegmentId.Job> jobs, Set<SegmentId.Job> expired, long oldestT) {}

  /** How long a restore may go on reading what a newer manifest has dropped. */
  public static final Duration GRACE = Duration.ofHours(6);

  static final String TAKEN_OVER =
      "another backup has begun to write to the same place, so this one stops";

  /** A listing is no snapshot. So many of the newest stay, so that it cannot miss them all. */
  private static final int ALWAYS_KEPT = 3;

  private final DatabaseSource source;
  private final ObjectStore store;
  private final DatabaseInfo owner;
  private final UUID database;
  private final long self;

  /** The newest generation that it found. Earlier ones are read late, since they may be many. */
  private long inherited;

  /** The generation of the only copy, or 0 if there may be others. */
  private long copied;

  /** The manifests in the store that have been read or written, by generation. */
  private final NavigableMap<Long, BackupManifest> kept = new ConcurrentSkipListMap<>();

  /** How far the database's time, which dates the manifests, is ahead of this host's timer. */
  private volatile long leadMicros;

  ManifestWriter(DatabaseSource source, ObjectStore store, DatabaseInfo owner) {
    this.source = source;
    this.store = store;
    this.owner = owner;
    this.database = owner.stored().id();
    this.self = source.host.secrets().nextLong();
    askTime();
    do {
      readNewest();
    } while (!store.isLocked() && !append(contents()));
    boolean overwrites = !store.isLocked() && kept.lastEntry().getValue().write(store);
    confirm();
    if (overwrites) {
      throw VarveException.invalid(
          "this store ignores If-None-Match, so it could not keep two backups from mixing");
    }
  }

  private void askTime() {
    leadMicros = source.clockMicros() - source.host.nowNs() / 1000;
  }

  private long nowMicros() {
    return source.host.nowNs() / 1000 + leadMicros;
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
    if (newest != null) {
      requireOwn(newest);
    }
    kept.clear();
    if (newest != null) {
      keep(newest);
      inherited = newest.generation();
    }
  }

  /** Databases that were made from one image of a directory share their cluster's identity. */
  private void requireOwn(BackupManifest newest) {
    BackupContents held = newest.contents();
    UUID found = held == null ? newest.database() : held.catalog().root().database().id();
    if (!newest.database().equals(database)
        || (held != null && !found.equals(owner.id()) && owner.forkFrom(found) == null)) {
      throw VarveException.invalid(
          "that place holds a backup of database %s, and this is %s: use another"
              .formatted(found, owner.id()));
    }
  }

  private void readOlder(long generation) {
    if (generation >= inherited || kept.containsKey(generation)) {
      return;
    }
    try {
      BackupManifest older = BackupManifest.read(store, generation);
      if (older != null) {
        keep(older);
      }
    } catch (VarveException e) {
      if (e.code() != ErrorCode.CORRUPT) {
        throw e;
      }
      store.delete(BackupManifest.name(generation));
    }
  }

  long generation() {
    return kept.isEmpty() ? 0 : kept.lastKey();
  }

  /** Returns what the backup holds, or null if none has finished. */
  @Nullable BackupContents contents() {
    return kept.isEmpty() ? null : kept.lastEntry().getValue().contents();
  }

  /** Makes this what the backup holds, or fails with {@code FENCED}. */
  void publish(BackupContents contents) {
    while (!append(contents)) {
      adoptNext();
    }

    confirm();
    replaceCopy();
    List<BackupManifest> old =
        kept.reversed().values().stream().skip(ALWAYS_KEPT - 1).limit(2).toList();
    if (old.size() == 2 && old.getFirst().jobs().containsAll(old.getLast().jobs())) {
      drop(old.getLast().generation());
    }
  }

  /**
   * Deletes the manifests that were replaced long ago, and returns what the rest need. Fails unless
   * this was still the only writer at some moment during the call.
   */
  Use expire() {
    // It may be one whose put seemed to fail.
    BackupManifest newest = BackupManifest.newest(store);
    if (!store.isLocked() && (newest == null || newest.writer() != self)) {
      throw fenced();
    }
    BackupManifest.generations(store).forEach(this::readOlder);
    askTime();
    long nowMicros = nowMicros();
    long expiredMicros = nowMicros - GRACE.toNanos() / 1000;
    List<BackupManifest> all = List.copyOf(kept.values());
    Set<SegmentId.Job> expired = new HashSet<>();
    // A date in the future says nothing of a manifest's age.
    long oldestNeeded =
        all.stream()
            .skip(1)
            .filter(one -> one.writtenMicros() <= nowMicros)
            .takeWhile(one -> one.writtenMicros() < expiredMicros)
            .mapToLong(BackupManifest::generation)
            .max()
            .orElse(0);
    for (BackupManifest old : all) {
      if (old.generation() < oldestNeeded) {
        drop(old.generation());
        expired.addAll(old.jobs());
      }
    }
    List<BackupContents> left =
        Stream.concat(Stream.ofNullable(newest), kept.values().stream())
            .flatMap(manifest -> Stream.ofNullable(manifest.contents()))
            .toList();
    return new Use(
        left.stream().flatMap(contents -> contents.jobs().stream()).collect(Collectors.toSet()),
        expired,
        left.stream().mapToLong(contents -> contents.end().t()).min().orElse(Long.MAX_VALUE));
  }

  /** Each copy has a name of its own, so a put that arrives late cannot undo a newer one. */
  private void replaceCopy() {
    long generation = generation();
    kept.lastEntry().getValue().writeCopy(store);
    List<Long> copies = List.of(copied);
    if (copied == 0) {
      // An older release would take these for the newest backup.
      drop(0);
      store.delete(BackupManifest.OLD_COPY);
      copies = BackupManifest.generations(store, BackupManifest.COPIES);
    }
    copied = 0;
    copies.stream()
        .filter(other -> other < generation)
        .forEach(older -> store.delete(BackupManifest.name(BackupManifest.COPIES, older)));
    copied = generation;
  }

  private boolean append(@Nullable BackupContents contents) {
    BackupManifest next =
        new BackupManifest(generation() + 1, database, self, nowMicros(), contents);
    if (!next.write(store)) {
      return false;
    }
    keep(next);
    return true;
  }

  private void keep(BackupManifest manifest) {
    kept.put(manifest.generation(), manifest);
  }

  private void drop(long generation) {
    store.delete(BackupManifest.name(generation));
    kept.remove(generation);
  }

  private static VarveException fenced() {
    return new VarveException(ErrorCode.FENCED, TAKEN_OVER);
  }

  /** After a long pause, a generation may have been free only because it was deleted. */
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
      throw fenced();
    }
    keep(found);
  }
}
