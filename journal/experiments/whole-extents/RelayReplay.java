package dev.varve.bench.replay;

import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunOpener;
import dev.varve.index.run.Runs;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.ClaimsSchema;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.storage.SegmentReader;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;

/**
 * Counts what one relay asks of 38 storage nodes for whole claims: a number, its family and its
 * parties. Takes a file for the recording, which is made if it is missing. Compile it against
 * varve.jar and bench.jar of 16eb68c, or of its grandparent for the figures before.
 */
public final class RelayReplay {
  private static final int READS_PER_SECOND = 1000;
  private static long rounds, messages, bytes, bulkMessages, bulkBytes;

  public static void main(String[] args) throws Exception {
    Path file = Path.of(args[0]);
    if (!Files.exists(file)) {
      Recording.make(Shape.scaled(2, 620, 680)).save(file);
    }
    Recording recording = Recording.load(file);
    Shape shape = recording.shape();
    StandardLoad load = shape.load();
    InlineHost host = new InlineHost();
    SegmentReader counting = (batch, priority) -> recording.storage().read(batch, priority).thenApply(replies -> {
      long size = replies.stream().flatMap(r -> r.blocks().stream()).mapToLong(b -> b.payload().length).sum();
      long nodes = batch.stream().map(r -> new Dice(r.segment().shard()).index(38)).distinct().count();
      if (priority == SegmentReader.Priority.SHORT) {
        rounds++;
        messages += nodes;
        bytes += size;
      } else {
        bulkMessages += nodes;
        bulkBytes += size;
      }
      return replies;
    });
    RunOpener opener = new RunOpener(host, counting, RunConfig.defaults().withCaches(1536L << 20, 192 << 20));
    Dice dice = new Dice(1);
    for (int first = shape.joiningFlush(); first + 10 <= shape.lastFlush(); first += 10) {
      long[] byRounds = new long[4];
      long reads = 0;
      messages = bytes = bulkMessages = bulkBytes = 0;
      long cpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
      for (int flush = first; flush < first + 10; flush++) {
        host.setTime(flush * 3_000_000_000L);
        Runs runs = opener.open(recording.root(flush)).join();
        long t = runs.indexedT();
        int parties = runs.schema().attribute(new dev.varve.model.Keyword(ClaimsSchema.PARTIES)).id();
        int number = runs.schema().attribute(new dev.varve.model.Keyword("claim/number")).id();
        for (int i = 0; i < 3 * READS_PER_SECOND; i++, reads++) {
          rounds = 0;
          Object value = load.readers().claim(dice, load.past().ticksAt(t)).number();
          long e = fetch(runs, List.of(Scan.value(number, value))).getLast().e();
          List<Scan> shared = new ArrayList<>();
          for (Datom datom : fetch(runs, List.of(Scan.family(Ids.family(e))))) {
            if (datom.a() == parties) {
              shared.add(Scan.family(Ids.family((Long) datom.v())));
            }
          }
          fetch(runs, shared);
          byRounds[(int) Math.min(3, rounds)]++;
        }
      }
      cpuNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - cpuNs;
      System.out.printf(
          "%3d s: rounds 0/1/2/3 %.1f/%.1f/%.2f/%.2f%%, %.2f messages, %.1f KB, bulk %.3f messages, %.1f KB, %d us, whole %.0f MB, %d runs%n",
          3 * (first + 10 - shape.joiningFlush()), 100.0 * byRounds[0] / reads, 100.0 * byRounds[1] / reads,
          100.0 * byRounds[2] / reads, 100.0 * byRounds[3] / reads, (double) messages / reads, bytes / 1e3 / reads,
          (double) bulkMessages / reads, bulkBytes / 1e3 / reads, cpuNs / 1000 / reads,
          host.metrics().values().getOrDefault("run_whole_extent_bytes", 0.0) / 1e6, recording.root(first).size());
    }
  }

  private static List<Datom> fetch(Runs runs, List<Scan> scans) {
    List<Runs.Read> reads = scans.stream().map(scan -> new Runs.Read(scan, 0, runs.indexedT(), false)).toList();
    return runs.fetch(reads, 1 << 15).join().getFirst().datoms();
  }
}
