package dev.varve.index.root;

import dev.varve.index.log.SealedReader;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.read.RunOpener;
import dev.varve.model.Batch;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.LogTail;
import dev.varve.storage.RefReader;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.segment.SegmentClient;
import dev.varve.storage.tail.TailClient;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Reads a database through the catalog, the segments and the log tail.
 *
 * <p>Whatever an old catalog lists may be trimmed or collected at any moment, and the copy of the
 * catalog that answers may lag. So a read that meets {@code GONE} starts again on a newer one.
 */
public final class StoredReader implements StoredDatabase {
  private record Seen(long version, Catalog catalog) {}

  /** How often to ask again for a catalog that is no newer than the one that failed. */
  private static final int PATIENCE = 50;

  private static final Duration PAUSE = Duration.ofMillis(100);

  private static final int REPLAY_BYTES = 2 << 20;

  private final Host host;
  private final LogTail tail;
  private final RefReader refs;
  private final SealedReader sealed;
  private final RunOpener opener;
  private @Nullable Seen seen;
  private @Nullable Opened opened;

  public StoredReader(
      Host host, LogTail tail, RefReader refs, SegmentReader segments, RunConfig config) {
    this.host = host;
    this.tail = tail;
    this.refs = refs;
    sealed = new SealedReader(host, segments);
    opener = new RunOpener(host, segments, config);
  }

  /** Reads from a cluster's storage nodes, as anyone with credentials may. */
  public static StoredReader of(Host host, Cluster cluster, TailClient tail, RunConfig config) {
    return new StoredReader(host, tail, tail, new SegmentClient(host, cluster, tail), config);
  }

  /** Returns the newest catalog that can be found, never one older than before. */
  public CompletableFuture<Catalog> catalog() {
    return refs.peek(Catalog.REF).thenApply(this::note);
  }

  @Override
  public CompletableFuture<Opened> newest() {
    return host.spawn(() -> outlastCollection(host.await(catalog()), this::open));
  }

  @Override
  public CompletableFuture<Batch> log(long afterT, int maxBytes) {
    return host.spawn(() -> outlastCollection(known(), catalog -> log(catalog, afterT, maxBytes)));
  }

  @Override
  public CompletableFuture<Unit> probeLog(long afterT) {
    return host.spawn(() -> outlastCollection(known(), catalog -> probeLog(catalog, afterT)));
  }

  /**
   * Hands over the transactions in ({@code afterT}, {@code lastT}], sealed or not. Blocks. Storage
   * may learn of a commit a moment after a peer does, so it waits a while for one that is missing.
   */
  public void replay(long afterT, long lastT, Consumer<Frame> each) {
    int waits = 0;
    for (long t = afterT; t < lastT; ) {
      List<Frame> frames = host.await(log(t, REPLAY_BYTES)).frames();
      if (frames.isEmpty()) {
        if (waits++ == PATIENCE) {
          throw new VarveException(
              ErrorCode.NOT_READY, "no storage node that answers has transaction " + (t + 1));
        }
        host.await(host.delay(PAUSE));
      }
      for (Frame frame : frames.subList(0, (int) Math.min(frames.size(), lastT - t))) {
        if (frame.t() != ++t) {
          throw VarveException.corrupt("transaction " + frame.t() + " stands in the place of " + t);
        }
        each.accept(frame);
      }
    }
  }

  SealedReader sealed() {
    return sealed;
  }

  private Opened open(Catalog catalog) {
    Root root = catalog.root();
    Opened before = lastOpened();
    if (before != null && before.root().version() >= root.version()) {
      return before;
    }
    boolean sameRuns = before != null && before.root().runs().equals(root.runs());
    return keep(
        new Opened(
            root,
            sameRuns
                ? Objects.requireNonNull(before).runs()
                : host.await(opener.open(root.runs()))));
  }

  private Batch log(Catalog catalog, long afterT, int maxBytes) {
    if (afterT < catalog.log().lastT()) {
      List<Frame> frames = sealed.frames(catalog.log(), afterT, maxBytes);
      return new Batch(frames, catalog.positionAt(frames.getLast()));
    }
    // The root ends at or before afterT, so it can add to the position but cannot skip a frame.
    Batch batch = host.await(tail.read(afterT, maxBytes));
    return new Batch(batch.frames(), catalog.root().indexed().max(batch.end()));
  }

  /** What an old catalog leaves to the tail may since have been sealed. */
  private Unit probeLog(Catalog known, long afterT) {
    Catalog catalog = afterT < known.log().lastT() ? known : host.await(catalog());
    if (afterT < catalog.log().lastT()) {
      sealed.probe(catalog.log(), afterT + 1);
    } else {
      host.await(tail.read(Long.MAX_VALUE, 0));
    }
    return Unit.UNIT;
  }

  <T> T outlastCollection(Catalog first, Function<Catalog, T> read) {
    Catalog catalog = first;
    int stale = 0;
    while (true) {
      try {
        return read.apply(catalog);
      } catch (VarveException e) {
        if (e.code() == ErrorCode.UNAVAILABLE && stale++ == 0) {
          // Keepers forget old deletions, and one that is down denies nothing.
          Catalog newer = host.await(catalog().exceptionally(unused -> first));
          if (!newer.equals(catalog)) {
            catalog = newer;
            continue;
          }
        }
        if (e.code() != ErrorCode.GONE) {
          throw e;
        }
        if (stale++ == PATIENCE) {
          throw new VarveException(
              ErrorCode.UNAVAILABLE,
              "no catalog could be found that is new enough: " + e.getMessage(),
              e);
        }
        if (stale > 1) {
          host.await(host.delay(PAUSE));
        }
        catalog = host.await(catalog());
      }
    }
  }

  private Catalog known() {
    Seen last = lastSeen();
    return last == null ? host.await(catalog()) : last.catalog();
  }

  private synchronized Catalog note(RefReader.Ref ref) {
    if (seen == null || ref.version() > seen.version()) {
      Catalog catalog = Catalog.decode(ref);
      if (!host.network().era().admits(catalog.root().database().era())) {
        throw new VarveException(
            ErrorCode.NOT_READY,
            "a recovery is not finished: if \"varve recover\" has ended, run it again");
      }
      seen = new Seen(ref.version(), catalog);
    }
    return seen.catalog();
  }

  private synchronized Opened keep(Opened candidate) {
    if (opened == null || candidate.root().version() > opened.root().version()) {
      opened = candidate;
    }
    return opened;
  }

  private synchronized @Nullable Seen lastSeen() {
    return seen;
  }

  private synchronized @Nullable Opened lastOpened() {
    return opened;
  }
}
