package dev.varve.bench.replay;

import dev.varve.bench.replay.Traffic.Cause;
import dev.varve.bench.replay.Traffic.Count;
import dev.varve.index.run.SharedBlocks;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;

/**
 * One machine's peers, from a cold start. Sizes are in MiB for each peer, the shared cache's too.
 * The first minute and the fifth are counted.
 *
 * <pre>
 * SharedBench RECORDING PEERS:FAMILIES:BLOCKS:SHARED[:datalog]...
 * </pre>
 */
public final class SharedBench {
  public static void main(String[] args) throws Exception {
    Recording recording = Recording.load(Path.of(args[0]));
    Shape shape = recording.shape();
    int start = shape.joiningFlush() * Shape.FLUSH_SECONDS;
    for (String arg : List.of(args).subList(1, args.length)) {
      int[] n = Stream.of(arg.split(":")).limit(4).mapToInt(Integer::parseInt).toArray();
      System.setProperty("keepAllBlocks", String.valueOf(n[1] == 0));
      SharedBlocks shared = new SharedBlocks(shape.share((long) n[0] * n[3] << 20));
      Roots roots = (host, config, metered) -> Roots.of(recording)
          .reader(host, config, storage -> n[3] == 0 ? metered.apply(storage) : shared.before(metered.apply(storage)));
      Setup setup = Setup.defaults(shape, arg.endsWith("datalog"))
          .withCaches(shape.share((long) n[1] << 20), shape.share((long) n[2] << 20));
      Replay replay = new Replay(shape, recording::frame, roots, setup, n[0]);
      for (int from : new int[] {start, start + 240}) {
        replay.play(from);
        shared.calls.reset();
        shared.bytes.reset();
        Traffic all = replay.until(from + 60).between(from, from + 60);
        Traffic claims = all.of(Cause.CLAIM);
        double reads = all.total(Count.READS);
        System.out.printf("%s from %d s, any read: %.2f messages, %.2f requests, %.1f KB; %.2f calls and %.1f KB to the shared cache"
                + " (%d MiB held); a claim: %.2f rounds, %.1f%% none, %.1f%% two or more, %.0f us%n",
            arg, from - start, all.perRead(Count.MESSAGES), all.perRead(Count.REQUESTS), all.perRead(Count.BYTES) / 1e3,
            shared.calls.sum() / reads, shared.bytes.sum() / reads / 1e3, shared.heldBytes() >> 20,
            claims.perRead(Count.ROUNDS), 100 * claims.perRead(Count.HITS), 100 * claims.perRead(Count.SLOW_READS),
            claims.perRead(Count.CPU_NS) / 1e3);
      }
    }
    System.exit(0);
  }
}
