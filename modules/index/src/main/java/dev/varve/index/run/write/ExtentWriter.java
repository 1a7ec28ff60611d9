package dev.varve.index.run.write;

import dev.varve.index.run.RunConfig;
import dev.varve.index.run.format.PageSink;
import dev.varve.runtime.Unit;
import dev.varve.storage.Block;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gathers one section's blocks into extents, with one being stored while the next fills. */
public final class ExtentWriter implements PageSink {
  private final RunOutput output;
  private List<Block> blocks = new ArrayList<>();
  private long bytes;
  private long rows;
  private int sequence;
  private long shard = RunConfig.ANYWHERE;
  private long shardBytes;
  private CompletableFuture<Unit> storing = Unit.done();

  public ExtentWriter(RunOutput output) {
    this.output = output;
  }

  /**
   * Says that the blocks to come belong on a shard. Shards that have too little for a segment of
   * their own share one, which goes to the last of them if that one fills half of it.
   */
  void enter(long nextShard) {
    if (endsAtShard()) {
      cut();
    }
    shard = nextShard;
    shardBytes = 0;
  }

  /** Tells whether entering another shard now would start another extent. */
  boolean endsAtShard() {
    return Math.max(bytes, shardBytes) >= output.leastShardBytes;
  }

  @Override
  public void add(byte[] firstKey, byte[] lastKey, byte[] payload, int rowCount) {
    if (bytes >= output.config.segmentBytes()) {
      cut();
    }
    if (!blocks.isEmpty()) {
      Block before = blocks.removeLast();
      blocks.add(new Block(before.number(), before.firstKey(), firstKey, before.payload()));
    }
    blocks.add(new Block(blocks.size(), firstKey, lastKey, payload));
    int size = blocks.getLast().bytes();
    bytes += size;
    shardBytes += size;
    rows += rowCount;
    output.pace(size);
  }

  /** Returns once everything is stored. */
  @Override
  public void finish() {
    cut();
    output.host.await(storing);
  }

  private void cut() {
    if (!blocks.isEmpty()) {
      output.host.await(storing);
      long home = shardBytes * 2 >= bytes ? shard : RunConfig.ANYWHERE;
      storing = output.store(new RunOutput.Piece(blocks, rows, home, sequence++));
      blocks = new ArrayList<>();
      bytes = 0;
      rows = 0;
    }
  }
}
