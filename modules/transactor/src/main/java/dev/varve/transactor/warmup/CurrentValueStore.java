package dev.varve.transactor.warmup;

import dev.varve.index.root.StoredDatabase;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Contents;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.transactor.pipeline.TransactorConfig;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.cache.CurrentValueFile;
import dev.varve.tx.cache.Replay;
import dev.varve.tx.cache.Save;
import java.io.EOFException;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a transactor's {@link CurrentValueCache} in a file, and fills an empty one from that file
 * or from another transactor's. Thread-safe. Its methods block, and log what they cannot do.
 */
public final class CurrentValueStore {
  private static final Logger LOG = LoggerFactory.getLogger(CurrentValueStore.class);

  /** Some bytes of a chunk, or with no chunk of the index. */
  record Part(@Nullable String chunk, long position, int length) {}

  /**
   * Reads from the files. An index that is replaced between two reads fails its checksums, and a
   * chunk that is gone gives no bytes.
   */
  static final Rpc<Part, byte[]> READ =
      Rpc.restricted("tx.present.part", Part.class, byte[].class, Role.TRANSACTOR);

  /** Replaying more than this takes about as long as loading from storage. */
  private static final long MOST_REPLAYED = 4_000_000;

  /** A save lists every family, and each transaction pays for listing so many. */
  private static final int FAMILIES_PER_TRANSACTION = 32;

  private static final int COPIED_AT_ONCE = 1 << 20;
  private static final int LOG_READ_BYTES = 2 << 20;
  private static final int SHORT_BACKLOG = 256;
  private static final Duration POLL = Duration.ofMillis(10);
  private static final Duration AFTER_FAILURE = Duration.ofMillis(250);
  private static final Duration PROMPT = Duration.ofSeconds(5);

  /** A sound file is worth waiting for as long as doing without it would take. */
  private static final Duration PATIENCE = Duration.ofMinutes(2);

  private final Host host;
  private final Cluster cluster;

  /** Keeps out a file from before a recovery, which may hold what was given up. */
  private final UUID database;

  private final StoredDatabase stored;
  private final long leastUnsaved;

  /** The transaction from which the file is due to be written again. */
  private volatile long dueT;

  private volatile boolean saving;

  /** The first save hurries: there may be no file, or the process may be one that keeps dying. */
  private volatile boolean hasSaved;

  /** The present that a usable file is being read into. */
  private volatile @Nullable CurrentValueCache restoring;

  public CurrentValueStore(
      Host host, Cluster cluster, StoredDatabase stored, TransactorConfig config) {
    this.host = host;
    this.cluster = cluster;
    this.database = host.network().era().variantOf(cluster.database());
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
  void saveIfDue(CurrentValueCache present, LongSupplier committedT, BooleanSupplier mayGoOn) {
    if (!isDue(present) || !startSaving()) {
      return;
    }
    long startNs = host.nowNs();
    try (CurrentValueFolder.Draft draft = folder().draft(() -> require(mayGoOn), !hasSaved)) {
      Save save = Save.write(present, database, host.random(), draft);
      for (long sinceNs = host.nowNs(); committedT.getAsLong() < save.lastT(); ) {
        pause(sinceNs, mayGoOn);
      }
      draft.publish();
      hasSaved = true;
      folder().keepOnly(save.keep(folder().source()), () -> require(mayGoOn));
      dueAfter(save.startT(), present);
      LOG.debug("{} saved {} bytes in {} ms", host.name(), save.bytes(), msSince(startNs));
    } catch (IOException e) {
      if (mayGoOn.getAsBoolean()) {
        LOG.warn("{} cannot save its current values: {}", host.name(), e.toString());
        dueAfter(present.latest().t(), present);
      }
    } finally {
      saving = false;
    }
  }

  boolean isDue(CurrentValueCache present) {
    return hasDisk() && present.latest().t() >= dueT && present.hasFollowed();
  }

  public boolean isSaving() {
    return saving;
  }

  /** Tells whether a present is within seconds of being warm. */
  public boolean isRestoring(CurrentValueCache present) {
    return restoring == present;
  }

  /** Fills a present from this transactor's own file, and tells whether it could. */
  boolean restoreOwn(CurrentValueCache present, BooleanSupplier mayGoOn) {
    dueT = 0;
    if (!hasDisk()) {
      return false;
    }
    try {
      for (long sinceNs = host.nowNs(); saving; ) {
        pause(sinceNs, mayGoOn);
      }
      Replay restored = restore(present, folder().source(), mayGoOn);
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
  boolean restoreOthers(CurrentValueCache present, BooleanSupplier mayGoOn) {
    for (Cluster.Node other : cluster.nodes(Role.TRANSACTOR)) {
      if (!other.name().equals(host.name())) {
        try {
          restore(present, new Remote(other, present, mayGoOn), mayGoOn);
          return true;
        } catch (IOException | VarveException e) {
          LOG.debug("{} has no current values to copy: {}", other.name(), e.getMessage());
        }
      }
    }
    return false;
  }

  private Replay restore(
      CurrentValueCache present, CurrentValueFile.Source source, BooleanSupplier mayGoOn)
      throws IOException {
    try (CurrentValueCache.Backlog backlog = present.backlog()) {
      long startNs = host.nowNs();
      restoring = source.isOwn() ? present : null;
      Replay replay =
          CurrentValueFile.read(present, database, backlog.afterT() - MOST_REPLAYED, source);
      if (replay == null) {
        throw new IOException("it is too old");
      }
      long readMs = msSince(startNs);
      replayLog(replay, backlog.afterT(), mayGoOn);
      long replayMs = msSince(startNs) - readMs;
      present.hintFirstMembers(replay);
      LOG.info(
          "{} read the file in {} ms, replayed {} transactions in {} ms, and hinted in {} ms",
          host.name(),
          readMs,
          backlog.afterT() - replay.afterT(),
          replayMs,
          msSince(startNs) - readMs - replayMs);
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

  /** Gives nothing if storage fails, which says nothing against the file. */
  private CompletableFuture<List<Frame>> log(long afterT, long lastT) {
    return afterT >= lastT
        ? CompletableFuture.completedFuture(List.of())
        : stored
            .log(afterT, LOG_READ_BYTES)
            .thenApply(batch ->
                batch.frames().subList(0, (int) Math.min(batch.frames().size(), lastT - afterT)))
            .exceptionallyCompose(failure -> {
              LOG.debug("{} waits for the log: {}", host.name(), failure.getMessage());
              return host.delay(AFTER_FAILURE).thenApply(_ -> List.of());
            });
  }

  /** The files of another transactor. */
  private final class Remote implements CurrentValueFile.Source {
    private final Cluster.Node node;
    private final CurrentValueCache present;
    private final BooleanSupplier mayGoOn;

    Remote(Cluster.Node node, CurrentValueCache present, BooleanSupplier mayGoOn) {
      this.node = node;
      this.present = present;
      this.mayGoOn = mayGoOn;
    }

    @Override
    public byte[] index(long position, int length) throws IOException {
      byte[] bytes = host.await(fetch(new Part(null, position, length)));
      restoring = present;
      return bytes;
    }

    @Override
    public Contents chunk(String name, int bytes) throws IOException {
      byte[] whole = new byte[bytes];
      for (int at = 0; at < bytes; at += COPIED_AT_ONCE) {
        byte[] part = host.await(fetch(new Part(name, at, Math.min(COPIED_AT_ONCE, bytes - at))));
        if (part.length == 0) {
          return Contents.NONE;
        }
        System.arraycopy(part, 0, whole, at, part.length);
      }
      return Contents.of(whole);
    }

    @Override
    public boolean isOwn() {
      return false;
    }

    private CompletableFuture<byte[]> fetch(Part part) throws IOException {
      require(mayGoOn);
      return host.network().call(node.address(), READ, part, PROMPT);
    }
  }

  private byte[] read(Part part) {
    try {
      return folder().read(part.chunk(), part.position(), part.length());
    } catch (IOException e) {
      if ((e instanceof NoSuchFileException || e instanceof EOFException) && part.chunk() != null) {
        return new byte[0];
      }
      throw new VarveException(ErrorCode.UNAVAILABLE, "its file cannot be read: " + e);
    }
  }

  private CurrentValueFolder folder() {
    return new CurrentValueFolder(host);
  }

  private void dueAfter(long t, CurrentValueCache present) {
    dueT = t + Math.max(leastUnsaved, present.familyCount() / FAMILIES_PER_TRANSACTION);
  }

  private long msSince(long startNs) {
    return (host.nowNs() - startNs) / 1_000_000;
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
    long waitedNs = host.nowNs() - sinceNs;
    if (waitedNs > PATIENCE.toNanos()) {
      throw new IOException("the log could not be read as far as the file");
    }
    if (waitedNs > PROMPT.toNanos()) {
      restoring = null;
    }
    host.await(host.delay(POLL));
  }

  private static void require(BooleanSupplier mayGoOn) throws IOException {
    if (!mayGoOn.getAsBoolean()) {
      throw new IOException("it is no longer needed");
    }
  }
}
