package dev.varve.bench.replay;

import dev.varve.bench.replay.Traffic.Cause;
import dev.varve.bench.replay.Traffic.Count;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunOpener;
import dev.varve.index.run.RunRef;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.Schema;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/**
 * Indexes one log, a tenth of the standard load, in several ways while a peer reads it. It stops one
 * flush short of 864, which at full size is about a final run.
 *
 * <pre>
 * Sweep FAN_IN:BLOCK_BYTES...
 * </pre>
 */
public final class Sweep {
  static final Shape SHAPE = Shape.scaled(10, 100, 864);
  static final int COUNTED_FLUSH = 200;

  public static void main(String[] args) {
    Recording log = Recording.make(Shape.scaled(10, 0, 864));
    Schema schema =
        new RunOpener(new InlineHost(), log.storage(), RunConfig.defaults()).open(log.roots().getLast()).join().schema();
    log.storage().delete(log.storage().jobs().join());
    Stream.of(args).parallel().forEach(arg ->
        System.out.println(run(log, schema, Integer.parseInt(arg.split(":")[0]), Integer.parseInt(arg.split(":")[1]))));
    System.exit(0);
  }

  static String run(Recording log, Schema schema, int fanIn, int blockBytes) {
    MemorySegments storage = new MemorySegments();
    RunConfig config = RunConfig.defaults().withSizes(blockBytes, RunConfig.defaults().segmentBytes() / 10);
    Indexing indexing = new Indexing(new InlineHost(), storage, config, fanIn);
    Recording growing = new Recording(SHAPE, new ArrayList<>(), log.frames(), storage);
    Replay replay = null;
    long cpuNs = 0;
    double runs = 0;
    double stored = 0;
    int counted = SHAPE.lastFlush() - 1 - COUNTED_FLUSH;
    for (int flush = 1; flush < SHAPE.lastFlush(); flush++) {
      int second = flush * Shape.FLUSH_SECONDS;
      long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      List<RunRef> root =
          indexing.flush(log.frames().subList((int) SHAPE.tAt(second - Shape.FLUSH_SECONDS), (int) SHAPE.tAt(second)), schema);
      cpuNs += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
      if (flush >= SHAPE.joiningFlush()) {
        growing.roots().add(root);
        replay = replay != null ? replay : new Replay(growing, Setup.defaults(SHAPE, true), 1);
        replay.play(second + 2);
      }
      if (flush > COUNTED_FLUSH) {
        runs += root.size() / (double) counted;
        stored += root.stream().mapToDouble(RunRef::bytes).sum() / datoms(root) / counted;
      }
      indexing.collect();
    }
    double datoms = datoms(growing.roots().getLast());
    Traffic all = replay.traffic().between(COUNTED_FLUSH * Shape.FLUSH_SECONDS, Integer.MAX_VALUE);
    Traffic claims = all.of(Cause.CLAIM);
    return ("fan-in %d, blocks of %d: %.1f runs, stored %.2f and written %.1f bytes a datom, %.1f us a datom;"
            + " a claim: %.2f rounds, %.2f messages, %.2f requests, %.2f KB, %.0f us;"
            + " any read: %.2f messages, %.2f requests, %.1f KB, %.0f us")
        .formatted(fanIn, blockBytes, runs, stored, storage.bytesWritten() / datoms, cpuNs / 1e3 / datoms,
            claims.perRead(Count.ROUNDS), claims.perRead(Count.MESSAGES), claims.perRead(Count.REQUESTS),
            claims.perRead(Count.BYTES) / 1e3, claims.perRead(Count.CPU_NS) / 1e3,
            all.perRead(Count.MESSAGES), all.perRead(Count.REQUESTS), all.perRead(Count.BYTES) / 1e3, all.perRead(Count.CPU_NS) / 1e3);
  }

  static double datoms(List<RunRef> root) {
    return root.stream().mapToLong(RunRef::datoms).sum();
  }
}
