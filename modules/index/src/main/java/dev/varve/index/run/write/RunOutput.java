package dev.varve.index.run.write;

import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.format.Extent;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.Manifest;
import dev.varve.index.run.read.BlockFetcher;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentStore;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;

/**
 * The segments of a run that is being written. Thread-safe.
 *
 * <p>Small extents are held back and share segment 0 with the manifest, so a flush is one file or
 * little more. That segment is stored last: a run that can be opened is whole.
 */
public final class RunOutput {

  /** The extents of one writer may share a key, so its own count settles their order. */
  record Piece(List<Block> blocks, long rows, long shard, int sequence) {}

  private record Place(byte[] firstKey, int sequence) {
    static final Comparator<Place> ORDER =
        Comparator.comparing(Place::firstKey, Key::compare).thenComparingInt(Place::sequence);

    Place(Piece piece) {
      this(piece.blocks().getFirst().firstKey(), piece.sequence());
    }
  }

  final Host host;
  final RunConfig config;

  /** How much EAVT a shard needs to get a segment of its own, on its own keepers. */
  final int leastShardBytes;

  private final SegmentStore store;
  private final BlockFetcher fetcher;
  private final ReadBack readBack = new ReadBack();
  private final SegmentId.Job job;
  private final RunWriter.Throttle throttle;
  private final boolean small;
  private final Map<Place, Extent> extents = new TreeMap<>(Place.ORDER);
  private final Map<Place, Piece> held = new TreeMap<>(Place.ORDER);
  private final List<Block> shared = new ArrayList<>();
  private final AtomicLong storedBytes = new AtomicLong();
  private long heldBytes;
  private int parts;

  public RunOutput(
      Host host,
      SegmentStore store,
      RunConfig config,
      SegmentId.Job job,
      long datoms,
      RunWriter.Throttle throttle) {
    this.host = host;
    this.store = store;
    this.fetcher = new BlockFetcher(host, store, 0);
    this.config = config;
    this.job = job;
    this.throttle = throttle;
    this.small = datoms <= config.segmentBytes() / 8;
    // A large run lasts, so it is worth many small files to keep a family's blocks together.
    boolean large = datoms >= 2L * config.segmentBytes();
    this.leastShardBytes = Math.ceilDiv(config.smallSegmentBytes(), large ? 16 : 1);
  }

  /** May block. */
  void pace(int bytes) {
    throttle.pass(bytes);
  }

  /** Stores an extent, whose blocks are numbered from 0. */
  CompletableFuture<Unit> store(Piece piece) {
    List<Block> blocks = piece.blocks();
    long shard = piece.shard();
    long bytes = blocks.stream().mapToLong(Block::bytes).sum();
    readBack.expect(blocks);
    SegmentId id;
    synchronized (this) {
      if ((small || (shard == RunConfig.ANYWHERE && bytes < config.smallSegmentBytes()))
          && heldBytes + bytes <= config.segmentBytes()) {
        held.put(new Place(piece), piece);
        heldBytes += bytes;
        return Unit.done();
      }
      parts++;
      id =
          shard == RunConfig.ANYWHERE
              ? Manifest.scattered(job, parts)
              : new SegmentId(job, parts, shard);
      extents.put(new Place(piece), extent(id, 0, piece));
    }
    storedBytes.addAndGet(bytes);
    return store.put(id, blocks);
  }

  /** Lays out segment 0, once every extent has been stored, and returns the run's directory. */
  public List<Extent> directory() {
    for (Piece next : held.values()) {
      extents.put(new Place(next), extent(Manifest.scattered(job, 0), shared.size(), next));
      for (Block block : next.blocks()) {
        shared.add(new Block(shared.size(), block.firstKey(), block.lastKey(), block.payload()));
      }
    }
    return List.copyOf(extents.values());
  }

  /** Stores the manifest, and reads the run back. */
  public RunRef finish(Manifest manifest) {
    shared.addAll(manifest.toBlocks(shared.size()));
    host.await(store.put(Manifest.scattered(job, 0), shared));
    long bytes = storedBytes.get() + shared.stream().mapToLong(Block::bytes).sum();
    RunRef run =
        new RunRef(
            job, manifest.afterT(), manifest.lastT(), manifest.datoms(), manifest.digest(), bytes);
    readBack.check(fetcher, run, manifest, throttle);
    return run;
  }

  private static Extent extent(SegmentId id, int firstBlock, Piece piece) {
    List<Block> blocks = piece.blocks();
    byte[] first = blocks.getFirst().firstKey();
    byte[] last = blocks.getLast().lastKey();
    return new Extent(id.part(), id.shard(), firstBlock, blocks.size(), first, last, piece.rows());
  }
}
