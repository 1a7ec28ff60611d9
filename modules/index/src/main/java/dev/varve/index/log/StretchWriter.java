package dev.varve.index.log;

import dev.varve.index.run.write.RunWriter;
import dev.varve.model.Frame;
import dev.varve.model.merkle.Frontier;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.Block;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentStore;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Writes one stretch, a segment at a time. For one thread, which it blocks. */
public final class StretchWriter {
  /**
   * The sizes that a stretch is cut into.
   *
   * @param blockBytes the frames in a block, before compression
   * @param segmentBytes the size at which a segment is closed
   */
  public record Sizes(int blockBytes, int segmentBytes) {
    public static Sizes defaults() {
      return new Sizes(128 << 10, 4 << 20);
    }
  }

  /** Takes the segments, as {@link SegmentStore#put} does. */
  public interface Output {
    CompletableFuture<Unit> put(SegmentId id, List<Block> blocks);
  }

  private final Host host;
  private final Output store;
  private final Sizes sizes;
  private final RunWriter.Throttle throttle;
  private final SegmentId.Job job;
  private final long afterT;
  private final List<Frame> frames = new ArrayList<>();
  private final List<Block> blocks = new ArrayList<>();
  private final List<Block> directory = new ArrayList<>();
  private Frontier tree;
  private long frameBytes;
  private long blockBytes;
  private long segmentBytes;
  private CompletableFuture<Unit> storing = Unit.done();

  /** Starts the stretch that follows a tree. */
  public StretchWriter(
      Host host,
      SegmentStore store,
      Sizes sizes,
      RunWriter.Throttle throttle,
      SegmentId.Job job,
      Frontier before) {
    this(host, (Output) store::put, sizes, throttle, job, before);
  }

  /** Starts one whose segments go somewhere other than a cluster's storage. */
  public StretchWriter(
      Host host,
      Output store,
      Sizes sizes,
      RunWriter.Throttle throttle,
      SegmentId.Job job,
      Frontier before) {
    this.host = host;
    this.store = store;
    this.sizes = sizes;
    this.throttle = throttle;
    this.job = job;
    afterT = before.size();
    tree = before;
  }

  public void add(Frame frame) {
    frames.add(frame);
    blockBytes += frame.bytes().length;
    if (blockBytes >= sizes.blockBytes()) {
      closeBlock();
    }
    if (segmentBytes >= sizes.segmentBytes()) {
      closeSegment();
    }
  }

  /** Returns once every segment is stored. At least one frame must have been added. */
  public Stretch finish() {
    if (!frames.isEmpty()) {
      closeBlock();
    }
    if (!blocks.isEmpty()) {
      closeSegment();
    }
    Stretch stretch = new Stretch(job, afterT, tree.size(), frameBytes, directory.size());
    if (stretch.parts() > 1) {
      host.await(store.put(stretch.directory(), directory));
    }
    host.await(storing);
    return stretch;
  }

  /** Returns the tree after the last frame, once the stretch is finished. */
  public Frontier tree() {
    return tree;
  }

  private void closeBlock() {
    Block block = new LogBlock(tree, frames).encode(blocks.size());
    blocks.add(block);
    segmentBytes += block.payload().length;
    tree = tree.plus(frames);
    frameBytes += blockBytes;
    frames.clear();
    blockBytes = 0;
  }

  private void closeSegment() {
    throttle.pass(segmentBytes);
    host.await(storing);
    int part = directory.size();
    storing = store.put(Stretch.part(job, part), List.copyOf(blocks));
    byte[] firstKey = blocks.getFirst().firstKey();
    directory.add(
        new Block(part, firstKey, blocks.getLast().lastKey(), LogBlock.header().toArray()));
    blocks.clear();
    segmentBytes = 0;
  }
}
