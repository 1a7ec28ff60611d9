package dev.varve.index.run.write;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.varve.index.run.DatomDigest;
import dev.varve.index.run.ParallelTasks;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.format.Extent;
import dev.varve.index.run.format.Key;
import dev.varve.index.run.format.Manifest;
import dev.varve.index.run.read.BlockFetcher;
import dev.varve.index.run.read.BlockStream;
import dev.varve.index.run.read.OpenRun;
import dev.varve.model.VarveException;
import dev.varve.runtime.Unit;
import dev.varve.storage.Block;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Checks that a reader who opens a new run finds the blocks that were written, and no others. Their
 * rows were checked on the way in, so these are compared as bytes. Thread-safe.
 */
final class ReadBack {
  private final AtomicLong difference = new AtomicLong();

  void expect(List<Block> blocks) {
    difference.addAndGet(blocks.stream().mapToLong(ReadBack::hash).sum());
  }

  /** Blocks. */
  void check(BlockFetcher fetcher, RunRef ref, Manifest manifest, RunWriter.Throttle throttle) {
    Manifest found = fetcher.host.await(Manifest.fetch(fetcher.reader, ref));
    expect(manifest.toBlocks(0));
    found.toBlocks(0).forEach(block -> difference.addAndGet(-hash(block)));
    OpenRun run = new OpenRun(fetcher, ref, found);
    List<Supplier<Unit>> sections = new ArrayList<>();
    for (int section : run.extents.stream().mapToInt(Extent::section).distinct().toArray()) {
      sections.add(() -> {
        BlockStream blocks = run.blocks(section, Key.LOWEST, Key.highest()).bulk();
        for (Block block = blocks.next(); block != null; block = blocks.next()) {
          throttle.pass(block.payload().length);
          difference.addAndGet(-hash(block));
        }
        return Unit.UNIT;
      });
    }
    ParallelTasks.run(fetcher.host, fetcher.host.cores(), sections);
    if (difference.get() != 0) {
      throw VarveException.corrupt(run + " does not read back as it was written");
    }
  }

  private static long hash(Block block) {
    return Hashing.xxh3_64()
        .hashLongLongLongToLong(
            hash(block.firstKey()), hash(block.lastKey()), hash(block.payload()));
  }

  private static long hash(byte[] bytes) {
    return DatomDigest.hash(bytes, 0, bytes.length);
  }
}
