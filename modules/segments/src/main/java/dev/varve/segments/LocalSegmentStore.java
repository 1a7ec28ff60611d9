package dev.varve.segments;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Unit;
import dev.varve.storage.RefReader;
import dev.varve.storage.SegmentId;
import dev.varve.storage.fitness.DiskProbe;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.segment.SegmentProtocol;
import dev.varve.storage.segment.SegmentProtocol.Holding;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The segments on this node's disk, one file each, and the keeper list that it acts on.
 *
 * <p>A segment is listed only once its file and the directory are synced. Listing, unlisting and
 * adopting a keeper list all happen on one loop. So a node that reports a list has finished every
 * drop that it decided under an older one, and takes no segment after it has seen itself draining.
 */
final class LocalSegmentStore implements AutoCloseable {
  static final String DIRECTORY = "segments";

  private static final Logger LOG = LoggerFactory.getLogger(LocalSegmentStore.class);
  private static final long MIB = 1 << 20;
  private static final long MOST_RESERVE_BYTES = 256 * MIB;
  private static final int WRITE_THREADS = 8;
  private static final Pattern NAME =
      Pattern.compile(
          "(\\p{XDigit}{1,16})-(\\p{XDigit}{1,16})-(\\p{XDigit}{1,8})-(\\p{XDigit}{1,16})\\.seg");
  private static final Comparator<SegmentId> ORDER =
      Comparator.comparingLong((SegmentId id) -> id.job().epoch())
          .thenComparingLong(id -> id.job().number())
          .thenComparingInt(SegmentId::part)
          .thenComparingLong(SegmentId::shard);

  /** How long a failed write counts against this node's health, if no later one succeeds. */
  private static final Duration FAILURE_LASTS = Duration.ofMinutes(1);

  private record Failure(String cause, int bytes, long atNs) {}

  private record Staged(SegmentId id, String path, int bytes, CompletableFuture<Unit> done) {}

  final OpenSegments open;
  private final Host host;
  private final Disk disk;
  private final DiskProbe probe;
  private final Loop loop;
  private final DiskThreads writers;
  private final DeletedJobs deleted;
  private final NavigableSet<SegmentId> listed = new ConcurrentSkipListSet<>(ORDER);
  private final Set<SegmentId> damaged = ConcurrentHashMap.newKeySet();
  private final Queue<Staged> staged = new ConcurrentLinkedQueue<>();
  private final AtomicLong temporaries = new AtomicLong();
  private final LongAdder directorySyncs;
  private final LongAdder diskFailures;
  private volatile @Nullable Failure lastFailure;

  /** As that, but it outlasts a success, since a small segment may fit where it did not. */
  private volatile @Nullable Failure lastMisfit;

  private volatile @Nullable Keepers keepers;
  private volatile Consumer<SegmentId> onArrival = _ -> {};
  private volatile Runnable onNewKeepers = () -> {};

  LocalSegmentStore(Host host, UUID database, SegmentConfig config) {
    this.host = host;
    this.disk = host.disk();
    this.probe = DiskProbe.of(host);
    this.loop = host.newLoop("segment-shelf");
    this.writers = new DiskThreads(host, "segment-write", WRITE_THREADS);
    this.deleted = new DeletedJobs(disk, database);
    this.open = new OpenSegments(host, database, config, listed::contains);
    Metrics metrics = host.metrics();
    directorySyncs = metrics.counter("segment_directory_syncs", "Syncs that listed new segments");
    metrics.gauge("segments_held", "Segments on this node", listed::size);
    metrics.gauge("segments_damaged", "Segments that wait to be mended", damaged::size);
    diskFailures = metrics.counter("segment_disk_failures", "Segments that the disk refused");
    metrics.watch(this::trouble);
  }

  private @Nullable String trouble() {
    Failure failure = ifRecent(lastFailure);
    return failure == null ? probe.trouble() : "its disk refuses segments: " + failure.cause();
  }

  private @Nullable Failure ifRecent(@Nullable Failure failure) {
    return failure == null || host.nowNs() - failure.atNs() > FAILURE_LASTS.toNanos()
        ? null
        : failure;
  }

  /** Answers {@link SegmentProtocol#ROOM}. Blocks. */
  Disk.Room room() throws IOException {
    requireAnsweringDisk();
    Disk.Room room = disk.room();
    Failure misfit = ifRecent(lastMisfit);
    Failure failure = ifRecent(lastFailure);
    // Room that has been made since is no sign of a worse fault.
    boolean wasFull =
        failure != null && failure.cause.contains("No space left") && probe.trouble() == null;
    if (room.totalBytes() > 0
        && (wasFull || room.freeBytes() - reserve(room) < (misfit == null ? 1 : misfit.bytes))) {
      return new Disk.Room(room.totalBytes(), 0);
    }
    String trouble = trouble();
    if (trouble != null) {
      throw new VarveException(ErrorCode.UNAVAILABLE, trouble);
    }
    return room;
  }

  /** Whatever is queued for a hung disk holds its memory, and keeps its caller waiting. */
  void requireAnsweringDisk() {
    if (probe.hangs()) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "its disk does not answer");
    }
  }

  /** Names who hears of each segment as it is listed, and of each keeper list as it is adopted. */
  void listen(Consumer<SegmentId> arrivals, Runnable newKeepers) {
    onArrival = arrivals;
    onNewKeepers = newKeepers;
  }

  static String path(SegmentId id) {
    return DIRECTORY + "/" + fileName(id);
  }

  static String fileName(SegmentId id) {
    return Long.toHexString(id.job().epoch())
        + "-"
        + Long.toHexString(id.job().number())
        + "-"
        + Integer.toHexString(id.part())
        + "-"
        + Long.toHexString(id.shard())
        + ".seg";
  }

  /** Lists what is on the disk. The segments are opened afterwards, in the background. */
  CompletableFuture<Unit> load() {
    return onLoop(() -> {
      deleted.load();
      List<String> names = disk.list(DIRECTORY);
      if (!names.isEmpty()) {
        disk.syncDirectory(DIRECTORY); // A crash may have come between a rename and its sync.
      }
      for (String name : names) {
        SegmentId id = parse(name);
        if (id != null && !deleted.contains(id.job())) {
          listed.add(id);
        } else if (id != null || name.endsWith(".tmp")) {
          unlink(DIRECTORY + "/" + name);
        }
      }
      openAhead(List.copyOf(listed));
      return Unit.UNIT;
    });
  }

  /** Spares the first read of each segment its waits for the file and the head. */
  private void openAhead(List<SegmentId> ids) {
    writers.submit(
        false,
        () -> {
          for (SegmentId id : ids) {
            try {
              if (!open.hasRoom()) {
                return;
              }
              open.open(id).close();
            } catch (IOException | VarveException e) {
              LOG.debug("{} is left for a read or the scrub to judge: {}", id, e.toString());
            }
          }
        });
  }

  static @Nullable SegmentId parse(String name) {
    Matcher parts = NAME.matcher(name);
    if (!parts.matches()) {
      return null;
    }
    return new SegmentId(
        new SegmentId.Job(
            Long.parseUnsignedLong(parts.group(1), 16), Long.parseUnsignedLong(parts.group(2), 16)),
        Integer.parseUnsignedInt(parts.group(3), 16),
        Long.parseUnsignedLong(parts.group(4), 16));
  }

  /** Returns the keeper list, or null until a quorum has confirmed one since this node started. */
  @Nullable Keepers keepers() {
    return keepers;
  }

  long keepersVersion() {
    Keepers known = keepers;
    return known == null ? SegmentProtocol.UNKNOWN_VERSION : known.version();
  }

  /** Acts on a list from now on if it is newer, and tells whether it was. */
  CompletableFuture<Boolean> adopt(Keepers next) {
    return onLoop(() -> {
      boolean newer = next.version() > keepersVersion();
      if (newer) {
        if (deleted.remember(next.toRef())) {
          deleted.save();
        }
        keepers = next;
        onNewKeepers.run();
      }
      return newer;
    });
  }

  /** Returns the last list that this node acted on, in this life or an earlier one. */
  RefReader.Ref rememberedKeepers() {
    return deleted.keepers();
  }

  /** Returns the latest era that this node has heard of. */
  long era() {
    return deleted.era();
  }

  CompletableFuture<Unit> enter(long era, long generation) {
    if (!deleted.isNews(era, generation)) {
      return Unit.done();
    }
    return onLoop(() -> {
      if (deleted.enter(era, generation)) {
        deleted.save();
      }
      return Unit.UNIT;
    });
  }

  /** Tells whether a segment was deleted only before a recovery or a change of the log group. */
  boolean doubts(SegmentId id) {
    return deleted.isDoubted(id.job());
  }

  /** Takes these segments again, if it {@link #doubts} their deletion. Blocks. */
  void readmit(List<SegmentId> ids) {
    if (ids.stream().anyMatch(this::doubts)) {
      host.await(
          onLoop(() -> {
            ids.forEach(id -> deleted.withdraw(id.job()));
            deleted.save();
            return Unit.UNIT;
          }));
    }
  }

  boolean takesSegments() {
    Keepers known = keepers;
    return known != null && known.named(host.name()).filter(me -> !me.draining()).isPresent();
  }

  /** Returns a live view of what is listed. */
  NavigableSet<SegmentId> segments() {
    return Collections.unmodifiableNavigableSet(listed);
  }

  /** Tells whether there is a copy, even a damaged one. */
  boolean has(SegmentId id) {
    return listed.contains(id);
  }

  Holding holding(SegmentId id) {
    if (listed.contains(id)) {
      return damaged.contains(id) ? Holding.LACKING : Holding.SOUND;
    }
    return deleted.contains(id.job()) ? Holding.DELETED : Holding.LACKING;
  }

  /** Stops counting a copy as sound. It stays, since its other blocks may be the only good ones. */
  boolean markDamaged(SegmentId id) {
    open.forget(id);
    boolean fresh = damaged.add(id);
    if (!listed.contains(id)) {
      damaged.remove(id);
      return false;
    }
    return fresh;
  }

  /** Returns the listed segments whose files are no longer on the disk. */
  CompletableFuture<List<SegmentId>> vanished() {
    return onLoop(() -> {
      Set<String> names = new HashSet<>(disk.list(DIRECTORY));
      return listed.stream().filter(id -> !names.contains(fileName(id))).toList();
    });
  }

  List<SegmentId> damaged() {
    return damaged.stream().sorted(ORDER).toList();
  }

  /**
   * Stores a file durably, replacing any copy.
   *
   * @param check runs first, on a thread that may block, and says whether the file is needed
   */
  CompletableFuture<Unit> store(SegmentId id, byte[] file, BooleanSupplier check) {
    CompletableFuture<Unit> done = new CompletableFuture<>();
    writers.submit(
        true,
        () -> {
          String temporary = DIRECTORY + "/" + temporaries.incrementAndGet() + ".tmp";
          try {
            if (!check.getAsBoolean()) {
              done.complete(Unit.UNIT);
              return;
            }
            checkRoom(file.length);
            try (Disk.OpenFile out = disk.create(temporary)) {
              out.write(0, file, 0, file.length);
              out.sync();
            }
            staged.add(new Staged(id, temporary, file.length, done));
            loop.execute(this::commit);
          } catch (IOException | RuntimeException e) {
            refuse(new Staged(id, temporary, file.length, done), e);
          }
        });
    return done;
  }

  /** Without a log that can be written, nothing could be declared dead and deleted. */
  private void checkRoom(int bytes) throws IOException {
    Disk.Room room = disk.room();
    long reserve = reserve(room);
    if (reserve > 0 && room.freeBytes() - bytes < reserve) {
      throw new IOException(
          "No space left on device, but for " + reserve + " bytes kept for the log");
    }
  }

  private static long reserve(Disk.Room room) {
    return Math.min(MOST_RESERVE_BYTES, room.totalBytes() / (20 * MIB) * MIB);
  }

  /** Gives every staged file its name, with one sync of the directory for them all. */
  private void commit() {
    List<Staged> renamed = new ArrayList<>();
    for (int left = staged.size(); left > 0; left--) {
      Staged next = staged.remove();
      try {
        if (deleted.contains(next.id.job())) {
          throw new VarveException(ErrorCode.GONE, next.id + " belongs to a deleted job");
        }
        if (!takesSegments()) {
          throw new VarveException(ErrorCode.UNAVAILABLE, "it does not take segments now");
        }
        disk.rename(next.path, path(next.id));
        open.forget(next.id);
        renamed.add(next);
      } catch (IOException | VarveException e) {
        refuse(next, e);
      }
    }
    if (renamed.isEmpty()) {
      return;
    }
    try {
      disk.syncDirectory(DIRECTORY);
    } catch (IOException e) {
      for (Staged next : renamed) {
        refuse(
            listed.contains(next.id)
                ? next
                : new Staged(next.id, path(next.id), next.bytes, next.done),
            e);
      }
      return;
    }
    directorySyncs.increment();
    lastFailure = null;
    for (Staged next : renamed) {
      listed.add(next.id);
      onArrival.accept(next.id);
      damaged.remove(next.id);
      next.done.complete(Unit.UNIT);
    }
    openAhead(renamed.stream().map(Staged::id).toList());
  }

  private void refuse(Staged file, Exception cause) {
    unlink(file.path);
    if (cause instanceof IOException) {
      LOG.warn("Cannot store {}: {}", file.id, cause.toString());
      diskFailures.increment();
      lastFailure = new Failure(String.valueOf(cause.getMessage()), file.bytes, host.nowNs());
      lastMisfit = lastFailure;
      file.done.completeExceptionally(
          new VarveException(
              ErrorCode.UNAVAILABLE, "its disk refuses the write: " + cause.getMessage(), cause));
    } else {
      file.done.completeExceptionally(cause);
    }
  }

  /**
   * Deletes jobs. Their files go on another thread, since a large run has thousands.
   *
   * @param predates tells whether they were found dead before an era
   */
  CompletableFuture<Unit> delete(List<SegmentId.Job> jobs, LongPredicate predates) {
    return onLoop(
            () -> {
              if (predates.test(era())) {
                throw new VarveException(
                    ErrorCode.FENCED, "a recovery has come since these jobs were found dead");
              }
              boolean changed = deleted.addAll(jobs);
              List<SegmentId> doomed = new ArrayList<>();
              for (SegmentId.Job job : jobs) {
                doomed.addAll(
                    listed.subSet(
                        new SegmentId(job, Integer.MIN_VALUE, Long.MIN_VALUE), true,
                        new SegmentId(job, Integer.MAX_VALUE, Long.MAX_VALUE), true));
              }
              doomed.forEach(this::unlist);
              if (changed) {
                deleted.save();
              }
              return doomed;
            })
        .thenCompose(doomed -> {
          CompletableFuture<Unit> done = new CompletableFuture<>();
          writers.submit(
              false,
              () -> {
                doomed.forEach(id -> unlink(path(id)));
                done.complete(Unit.UNIT);
              });
          return done;
        });
  }

  /** Drops a copy that its owners confirmed under a list, unless that list has been replaced. */
  CompletableFuture<Boolean> drop(SegmentId id, long keepersVersion) {
    return onLoop(() -> {
      if (keepersVersion != keepersVersion()) {
        return false;
      }
      unlist(id);
      unlink(path(id));
      return true;
    });
  }

  /** Makes the drops so far last through a power loss. */
  CompletableFuture<Unit> syncDrops() {
    return onLoop(() -> {
      disk.syncDirectory(DIRECTORY);
      return Unit.UNIT;
    });
  }

  private void unlist(SegmentId id) {
    listed.remove(id);
    open.forget(id);
    damaged.remove(id);
  }

  private void unlink(String path) {
    try {
      disk.delete(path);
    } catch (IOException e) {
      LOG.warn("Cannot delete {} until the next start: {}", path, e.toString());
    }
  }

  private <T> CompletableFuture<T> onLoop(Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    loop.execute(() -> {
      try {
        result.complete(task.call());
      } catch (Exception e) {
        result.completeExceptionally(e);
      }
    });
    return result;
  }

  @Override
  public void close() {
    writers.close();
    loop.close();
    open.close();
  }
}
