package dev.varve.index.log;

import dev.varve.model.Frame;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Frontier;
import dev.varve.runtime.Host;
import dev.varve.storage.Block;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Reads the sealed log. Thread-safe. Its methods block, and fail with {@code GONE} if a stretch has
 * been merged away and collected: go on from a newer catalog.
 */
public final class SealedReader {
  private static final int REPLAY_BYTES = 2 << 20;

  private final Host host;
  private final SegmentReader segments;

  public SealedReader(Host host, SegmentReader segments) {
    this.host = host;
    this.segments = segments;
  }

  /**
   * Returns some transactions after t.
   *
   * @param maxBytes a soft limit: one transaction is returned whatever its size
   */
  public List<Frame> frames(SealedLog log, long afterT, int maxBytes) {
    List<Frame> frames = new ArrayList<>();
    long bytes = 0;
    // Frames shrink to about half, so this fetches about as much as is wanted.
    for (Block block : fetch(log.holding(afterT + 1), afterT + 1, maxBytes / 2)) {
      for (Frame frame : decode(block, afterT + 1 + frames.size()).frames()) {
        if (frame.t() > afterT) {
          bytes += frame.bytes().length;
          if (bytes > maxBytes && !frames.isEmpty()) {
            return frames;
          }
          frames.add(frame);
        }
      }
    }
    return frames;
  }

  /** Returns once a keeper of the segment that holds t has answered a read of no block. */
  public void probe(SealedLog log, long t) {
    byte[] beyond = LogBlock.key(Long.MAX_VALUE);
    var unused = read(new BlockRequest(partHolding(log.holding(t), t), beyond, beyond, 0, 1));
  }

  /** Returns the tree of every transaction before a stretch, as the stretch records it. */
  public Frontier treeBefore(Stretch stretch) {
    long t = stretch.afterT() + 1;
    return decode(fetch(stretch, t, 1).getFirst(), t).before();
  }

  /**
   * Hands over every frame of some neighbouring stretches, checking that each block continues the
   * tree. It reads every block in turn and holds the keys and the directory against them, so a seek
   * can lead to no block but those that it has seen.
   *
   * @return the tree after the last frame. Only by comparing it is the last block checked
   */
  public Frontier replay(List<Stretch> stretches, Frontier before, Consumer<Frame> each) {
    Frontier tree = before;
    for (Stretch stretch : stretches) {
      List<Block> directory =
          stretch.parts() == 1 ? List.of() : readFrom(stretch.directory(), 0).blocks();
      check(stretch.parts() == 1 || directory.size() == stretch.parts(), stretch, "its directory");
      for (int part = 0; part < stretch.parts(); part++) {
        long afterT = tree.size();
        tree = replay(stretch, part, tree, each);
        check(
            stretch.parts() == 1 || spans(directory.get(part), afterT, tree.size()),
            stretch,
            "its directory");
      }
      check(tree.size() == stretch.lastT(), stretch, "its last transaction");
    }
    return tree;
  }

  private Frontier replay(Stretch stretch, int part, Frontier before, Consumer<Frame> each) {
    Frontier tree = before;
    BlockRequest.Reply reply;
    int number = 0;
    do {
      reply = readFrom(Stretch.part(stretch.job(), part), number);
      for (Block stored : reply.blocks()) {
        LogBlock block = decode(stored, tree.size() + 1);
        if (!block.before().equals(tree)) {
          throw VarveException.corrupt(
              "the sealed transactions up to " + tree.size() + " do not match their Merkle tree");
        }
        check(spans(stored, tree.size(), block.lastT()), stretch, "a block's keys");
        block.frames().forEach(each);
        tree = tree.plus(block.frames());
        number++;
      }
    } while (reply.more());
    return tree;
  }

  private static boolean spans(Block block, long afterT, long lastT) {
    return Arrays.equals(block.firstKey(), LogBlock.key(afterT + 1))
        && Arrays.equals(block.lastKey(), LogBlock.key(lastT));
  }

  private static void check(boolean agrees, Stretch stretch, String what) {
    if (!agrees) {
      throw VarveException.corrupt("the blocks of " + stretch + " disagree with " + what);
    }
  }

  /** Reads blocks from a number on, as far as any seek could. */
  private BlockRequest.Reply readFrom(SegmentId segment, int number) {
    return read(
        new BlockRequest(segment, new byte[0], LogBlock.key(Long.MAX_VALUE), number, REPLAY_BYTES));
  }

  public LogBlock blockHolding(SealedLog log, long t) {
    return decode(fetch(log.holding(t), t, 1).getFirst(), t);
  }

  /**
   * Looks for the block that holds t in whatever is left of a job's stretch, with no need of its
   * directory or of a catalog that lists it. The search ends at the first part that is missing.
   */
  public Optional<LogBlock> salvage(SegmentId.Job job, long t) {
    byte[] key = LogBlock.key(t);
    try {
      for (int part = 0; ; part++) {
        BlockRequest request = new BlockRequest(Stretch.part(job, part), key, key, 0, 1);
        List<Block> blocks = read(request).blocks();
        if (!blocks.isEmpty()) {
          return Optional.of(decode(blocks.getFirst(), t));
        }
      }
    } catch (VarveException unreadable) {
      return Optional.empty();
    }
  }

  private BlockRequest.Reply read(BlockRequest request) {
    return host.await(segments.read(List.of(request), SegmentReader.Priority.SCAN)).getFirst();
  }

  /** Returns the block that holds t, and perhaps some that follow it. */
  private List<Block> fetch(Stretch stretch, long t, int maxBytes) {
    return fetch(partHolding(stretch, t), t, maxBytes);
  }

  private SegmentId partHolding(Stretch stretch, long t) {
    int part = stretch.parts() == 1 ? 0 : fetch(stretch.directory(), t, 1).getFirst().number();
    return Stretch.part(stretch.job(), part);
  }

  private List<Block> fetch(SegmentId segment, long t, int maxBytes) {
    BlockRequest request =
        new BlockRequest(segment, LogBlock.key(t), LogBlock.key(Long.MAX_VALUE), 0, maxBytes);
    List<Block> blocks = read(request).blocks();
    if (blocks.isEmpty()) {
      throw VarveException.corrupt(segment + " ends before transaction " + t);
    }
    return blocks;
  }

  private static LogBlock decode(Block stored, long expectedT) {
    LogBlock block = LogBlock.decode(stored);
    if (expectedT <= block.before().size() || expectedT > block.lastT()) {
      throw VarveException.corrupt("the sealed log lacks transaction " + expectedT);
    }
    return block;
  }
}
