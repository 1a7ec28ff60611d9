package dev.varve.transactor;

import dev.varve.index.root.StoredDatabase;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.tx.present.Present;
import dev.varve.tx.present.PresentFile;
import dev.varve.tx.present.Replay;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a transactor's {@link Present} in a file, and fills an empty one from that file or from
 * another transactor's. Thread-safe. Its methods block, and log what they cannot do.
 */
final class PresentStore {
  private static final Logger LOG = LoggerFactory.getLogger(PresentStore.class);

  record Part(long position, int length) {}

  /** Reads from the file. A file that is replaced between two reads fails its checksums. */
  static final Rpc<Part, byte[]> READ =
      Rpc.restricted("tx.present", Part.class, byte[].class, Role.TRANSACTOR);

  private static final String FILE = "present";

  /** Replaying more than this takes about as long as loading from storage. */
  private static final long MOST_REPLAYED = 4_000_000;

  /** Replaying so many takes two or three seconds. */
  private static final long MOST_UNSAVED = 500_000;

  /** How many bytes of the file each transaction pays for. */
  private static final int BYTES_PER_TRANSACTION = 2048;

  /** A sync of everything at once would hold up any log on the same disk. */
  private static final int SYNC_BYTES = 8 << 20;

  private static final int LOG_READ_BYTES = 2 << 20;
  private static final int SHORT_BACKLOG = 256;
  private static final Duration POLL = Duration.ofMillis(10);
  private static final Duration PATIENCE = Duration.ofSeconds(5);

  private final Host host;
  private final Cluster cluster;
  private final StoredDatabase stored;
  private final long leastUnsaved;

  /** The transaction from which the file is due to be written again. */
  private volatile long dueT;

  private volatile boolean saving;

  /** The present that a usable file is being read into. */
  private volatile @Nullable Present restoring;

  PresentStore(Host host, Cluster cluster, StoredDatabase stored, TransactorConfig config) {
    this.host = host;
    this.cluster = cluster;
    this.stored = stored;
    this.leastUnsaved = config.saveAfter();
    if (hasDisk()) {
      host.network().serve(READ, (_, part) -> host.spawnHeavy("present-read", () -> read(part)));
    }
  }

  /**
   * Writes the file if enough has changed.
   *
   * @param committedT how far this very present's transactions have committed
   */
  void saveIfDue(Present present, LongSupplier committedT, BooleanSupplier mayGoOn) {
    if (!hasDisk() || present.latest().t() < dueT || !present.hasFollowed() || !startSaving()) {
      return;
    }
    long startNs = host.nowNs();
    try {
      PresentFile.Extent saved = write(present, mayGoOn);
      for (long sinceNs = host.nowNs(); committedT.getAsLong() < saved.lastT(); ) {
        pause(sinceNs, mayGoOn);
      }
      host.disk().rename(FILE + ".tmp", FILE);
      dueAfter(saved.startT(), present);
      LOG.debug("{} saved {} in {} ms", host.name(), saved, (host.nowNs() - startNs) / 1_000_000);
    } catch (IOException e) {
      if (mayGoOn.getAsBoolean()) {
        LOG.warn("{} cannot save its current values: {}", host.name(), e.toString());
        dueAfter(present.latest().t(), present);
      }
    } finally {
      saving = false;
    }
  }

  boolean isSaving() {
    return saving;
  }

  /** Tells whether a present is within seconds of being warm. */
  boolean isRestoring(Present present) {
    return restoring == present;
  }

  /** Fills a present from this transactor's own file, and tells whether it could. */
  boolean restoreOwn(Present present, BooleanSupplier mayGoOn) {
    dueT = 0;
    if (!hasDisk()) {
      return false;
    }
    try (Disk.OpenFile file = host.disk().open(FILE)) {
      Replay restored = restore(present, file::read, mayGoOn);
      dueAfter(restored.afterT(), present);
      return true;
    } catch (NoSuchFileException _) {
      return false;
    } catch (IOException | VarveException e) {
      LOG.info("{} cannot use its file of current values: {}", host.name(), e.getMessage());
      return false;
    }
  }

  /** Fills a present from the file of any other transactor, and tells whether it could. */
  boolean restoreOthers(Present present, BooleanSupplier mayGoOn) {
    for (Cluster.Node other : cluster.nodes(Role.TRANSACTOR)) {
      if (!other.name().equals(host.name())) {
        try {
          restore(present, (position, length) -> fetch(other, new Part(position, length)), mayGoOn);
          return true;
        } catch (IOException | VarveException e) {
          LOG.debug("{} has no current values to copy: {}", other.name(), e.getMessage());
        }
      }
    }
    return false;
  }

  private Replay restore(Present present, PresentFile.Source source, BooleanSupplier mayGoOn)
      throws IOException {
    try (Present.Backlog backlog = present.backlog()) {
      Replay replay =
          PresentFile.read(
              present,
              cluster.database(),
              backlog.afterT() - MOST_REPLAYED,
              (position, length) -> {
                require(mayGoOn);
                byte[] bytes = source.read(position, length);
                restoring = present;
                return bytes;
              });
      if (replay == null) {
        throw new IOException("it is too old");
      }
      replayLog(replay, backlog.afterT(), mayGoOn);
      present.hintFirstMembers(replay);
      long sinceNs = host.nowNs();
      while (true) {
        List<Frame> frames = backlog.take();
        frames.forEach(replay::apply);
        if (replay.isLevel() && frames.size() < SHORT_BACKLOG) {
          backlog.install(replay);
          return replay;
        }
        if (frames.isEmpty()) {
          pause(sinceNs, mayGoOn);
        } else {
          sinceNs = host.nowNs();
        }
      }
    } finally {
      restoring = null;
    }
  }

  /** Fetches each stretch while the one before is applied. */
  private void replayLog(Replay replay, long lastT, BooleanSupplier mayGoOn) throws IOException {
    long t = replay.afterT();
    long sinceNs = host.nowNs();
    for (CompletableFuture<List<Frame>> next = log(t, lastT); t < lastT; require(mayGoOn)) {
      List<Frame> frames = host.await(next);
      if (frames.isEmpty()) {
        pause(sinceNs, mayGoOn);
      } else {
        t = frames.getLast().t();
        sinceNs = host.nowNs();
      }
      next = log(t, lastT);
      frames.forEach(replay::apply);
    }
  }

  private CompletableFuture<List<Frame>> log(long afterT, long lastT) {
    return afterT >= lastT
        ? CompletableFuture.completedFuture(List.of())
        : stored
            .log(afterT, LOG_READ_BYTES)
            .thenApply(batch ->
                batch.frames().subList(0, (int) Math.min(batch.frames().size(), lastT - afterT)));
  }

  private PresentFile.Extent write(Present present, BooleanSupplier mayGoOn) throws IOException {
    try (Disk.OpenFile file = host.disk().create(FILE + ".tmp")) {
      long[] written = {0};
      PresentFile.Extent extent =
          PresentFile.write(
              present,
              cluster.database(),
              host.random().nextLong(),
              bytes -> {
                require(mayGoOn);
                long before = written[0];
                file.write(before, bytes, 0, bytes.length);
                written[0] += bytes.length;
                if (written[0] / SYNC_BYTES > before / SYNC_BYTES) {
                  file.sync();
                }
              });
      file.sync();
      return extent;
    }
  }

  private byte[] fetch(Cluster.Node from, Part part) {
    return host.await(host.network().call(from.address(), READ, part, PATIENCE));
  }

  private byte[] read(Part part) {
    try (Disk.OpenFile file = host.disk().open(FILE)) {
      return file.read(part.position(), part.length());
    } catch (IOException e) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "its file cannot be read: " + e);
    }
  }

  private void dueAfter(long t, Present present) {
    dueT =
        t + Math.max(leastUnsaved, Math.min(present.bytes() / BYTES_PER_TRANSACTION, MOST_UNSAVED));
  }

  /** The present of a term that has just ended may still be being written. */
  private synchronized boolean startSaving() {
    boolean free = !saving;
    saving = true;
    return free;
  }

  private boolean hasDisk() {
    return leastUnsaved > 0;
  }

  private void pause(long sinceNs, BooleanSupplier mayGoOn) throws IOException {
    require(mayGoOn);
    if (host.nowNs() - sinceNs > PATIENCE.toNanos()) {
      throw new IOException("the log has not got as far as the file");
    }
    host.await(host.delay(POLL));
  }

  private static void require(BooleanSupplier mayGoOn) throws IOException {
    if (!mayGoOn.getAsBoolean()) {
      throw new IOException("it is no longer needed");
    }
  }
}
