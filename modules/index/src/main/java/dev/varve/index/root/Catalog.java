package dev.varve.index.root;

import dev.varve.index.log.SealedLog;
import dev.varve.index.log.Stretch;
import dev.varve.index.run.RunRef;
import dev.varve.model.ByteReader;
import dev.varve.model.ByteWriter;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.model.merkle.Frontier;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.SegmentId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import java.util.zip.CRC32C;

/**
 * The one ref that says what segments mean: the root, the sealed log, who may change them, and what
 * may be deleted. It changes only by compare-and-set, so each rule here holds in one atomic step.
 *
 * <pre>
 * catalog = "VCAT" version:u8 (this record, as {@link Codec#of} writes it) crc32c:i32
 * </pre>
 *
 * @param liveT the first t at which the database was seen to be live, or {@link Long#MAX_VALUE}
 */
public record Catalog(Root root, SealedLog log, long liveT, Lease lease, Tombstones tombstones) {
  /**
   * The indexer that may change the catalog.
   *
   * @param epoch 0 until there has been one
   * @param nonce tells apart two indexers that try for the same epoch under the same name
   */
  public record Lease(long epoch, String holder, long nonce) {}

  public static final String REF = "catalog";

  private static final int MAGIC = 0x56434154;
  private static final int VERSION = 1;
  private static final Codec<Catalog> CODEC = Codec.of(Catalog.class);

  public Catalog {
    long t = 0;
    for (RunRef run : root.runs()) {
      if (run.afterT() != t || run.lastT() <= t) {
        throw VarveException.corrupt(run + " cannot follow transaction " + t);
      }
      t = run.lastT();
    }
    if (t != root.indexed().t() || t != log.lastT()) {
      throw VarveException.corrupt(
          "a root at %d has runs up to %d and a sealed log up to %d"
              .formatted(root.indexed().t(), t, log.lastT()));
    }
  }

  /** Makes the empty root. It is safe to call again, and then changes nothing. */
  public static CompletableFuture<DatabaseInfo> create(
      Refs refs, DatabaseInfo database, boolean importing) {
    return empty(database, importing).create(refs);
  }

  /** Returns that of a database which has no transactions. */
  public static Catalog empty(DatabaseInfo database, boolean importing) {
    Root root = new Root(database, 1, Position.start(!importing), List.of());
    return new Catalog(
        root,
        SealedLog.EMPTY,
        importing ? Long.MAX_VALUE : 0,
        new Lease(0, "", 0),
        Tombstones.NONE);
  }

  /** Stores this as a database's first catalog, unless it has one, and returns its identity. */
  public CompletableFuture<DatabaseInfo> create(Refs refs) {
    return refs.compareAndSet(REF, 0, encode())
        .thenCompose(unused -> refs.read(REF))
        .thenApply(ref -> {
          UUID found = decode(ref).root.database().stored().id();
          if (!found.equals(root.database().stored().id())) {
            throw VarveException.invalid("storage already holds the database " + found);
          }
          return decode(ref).root.database();
        });
  }

  /** Fails with {@code NOT_READY} if the ref was never set. */
  public static Catalog decode(RefReader.Ref ref) {
    if (ref.version() == 0) {
      throw new VarveException(ErrorCode.NOT_READY, "the database has not been created yet");
    }
    byte[] bytes = ref.bytes();
    int end = bytes.length - Integer.BYTES;
    ByteReader in = new ByteReader(bytes, 0, end);
    if (in.readInt() != MAGIC
        || new ByteReader(bytes, end, bytes.length).readInt() != checksum(bytes, end)) {
      throw VarveException.corrupt("version " + ref.version() + " of the catalog is damaged");
    }
    int version = in.readByte();
    if (version != VERSION) {
      throw VarveException.corrupt(
          "the catalog has format " + version + ", and this release reads " + VERSION);
    }
    return CODEC.decode(in.readRaw(in.remaining()));
  }

  public byte[] encode() {
    ByteWriter out = new ByteWriter().writeInt(MAGIC).writeByte(VERSION);
    CODEC.write(out, this);
    return out.writeInt(checksum(out.buffer(), out.size())).toArray();
  }

  private static int checksum(byte[] bytes, int length) {
    CRC32C crc = new CRC32C();
    crc.update(bytes, 0, length);
    return (int) crc.getValue();
  }

  /** Raises the epoch. */
  public Catalog takenBy(String holder, long nonce) {
    return new Catalog(root, log, liveT, new Lease(lease.epoch() + 1, holder, nonce), tombstones);
  }

  /** Gives the database another identity. */
  public Catalog forkedAs(DatabaseInfo database) {
    Root forked = new Root(database, root.version() + 1, root.indexed(), root.runs());
    return new Catalog(forked, log, liveT, lease, tombstones);
  }

  public Catalog plus(Tombstones more) {
    return new Catalog(root, log, liveT, lease, tombstones.plus(more));
  }

  /** Adds the run and the stretch of the transactions that follow the root. */
  public Catalog flushed(RunRef run, Stretch stretch, Frontier tree, Position end) {
    checkPublishable(run.job());
    checkPublishable(stretch.job());
    return changed(
        end,
        Stream.concat(root.runs().stream(), Stream.of(run)).toList(),
        new SealedLog(Stream.concat(log.stretches().stream(), Stream.of(stretch)).toList(), tree));
  }

  /** Records a later watermark after the root's last transaction. */
  public Catalog settled(Position end) {
    return changed(end, root.runs(), log);
  }

  /** Puts a run in the place of the neighbours that were merged into it. */
  public Catalog merged(List<RunRef> neighbours, RunRef run) {
    checkPublishable(run.job());
    return changed(root.indexed(), replace(root.runs(), neighbours, run), log);
  }

  /** Puts a stretch in the place of the neighbours that were merged into it. */
  public Catalog merged(List<Stretch> neighbours, Stretch stretch) {
    checkPublishable(stretch.job());
    SealedLog merged = new SealedLog(replace(log.stretches(), neighbours, stretch), log.tree());
    return new Catalog(root, merged, liveT, lease, tombstones);
  }

  /** Returns the jobs among these that are not in this catalog, and can be in no later one. */
  public List<SegmentId.Job> dead(List<SegmentId.Job> jobs) {
    Set<SegmentId.Job> listed = new HashSet<>();
    root.runs().forEach(run -> listed.add(run.job()));
    log.stretches().forEach(stretch -> listed.add(stretch.job()));
    return jobs.stream().filter(job -> tombstones.cover(job) && !listed.contains(job)).toList();
  }

  /** Returns the furthest position known to a reader whose last frame is this sealed one. */
  Position positionAt(Frame frame) {
    return frame.t() == log.lastT()
        ? root.indexed()
        : new Position(frame.t(), frame.instantMicros(), frame.t() >= liveT);
  }

  private Catalog changed(Position end, List<RunRef> runs, SealedLog sealed) {
    Position indexed = root.indexed().max(end);
    return new Catalog(
        new Root(root.database(), root.version() + 1, indexed, runs),
        sealed,
        indexed.live() ? Math.min(liveT, indexed.t()) : liveT,
        lease,
        tombstones);
  }

  private void checkPublishable(SegmentId.Job job) {
    if (job.epoch() != lease.epoch() || tombstones.cover(job)) {
      throw new VarveException(
          ErrorCode.FENCED, job + " is tombstoned, or is not of epoch " + lease.epoch());
    }
  }

  private static <T> List<T> replace(List<T> all, List<T> neighbours, T merged) {
    int from = Collections.indexOfSubList(all, neighbours);
    if (from < 0) {
      throw VarveException.invalid("the catalog no longer lists " + neighbours);
    }
    List<T> replaced = new ArrayList<>(all);
    replaced.subList(from, from + neighbours.size()).clear();
    replaced.add(from, merged);
    return List.copyOf(replaced);
  }
}
