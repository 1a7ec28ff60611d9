package dev.varve.index.run.write;

import dev.varve.index.run.DatomDigest;
import dev.varve.index.run.ParallelTasks;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.format.Layout;
import dev.varve.index.run.read.BlockFetcher;
import dev.varve.index.run.read.OpenRun;
import dev.varve.index.run.read.RunInput;
import dev.varve.model.Frame;
import dev.varve.model.Schema;
import dev.varve.runtime.Host;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;

/**
 * Writes runs, from the log or from other runs. Thread-safe. Its methods block.
 *
 * <p>Before it stores a run's manifest, it checks that the blocks, decoded again, have the count
 * and digest of the input, and that all four orders agree. Then it reads the run back. A job that
 * failed is not to be used again.
 */
public final class RunWriter {
  /** Frames are sorted in chunks between these sizes, which keeps a sort in a core's caches. */
  private static final int LEAST_CHUNK_BYTES = 512 << 10;

  private static final int MOST_CHUNK_BYTES = 2 << 20;

  /**
   * So large a flush comes of an import or a backlog, and is soon merged. Compressing it would be a
   * fifth of its cost. See journal/import-rate.md.
   */
  private static final int LEAST_UNCOMPRESSED = 1 << 20;

  public final FullTextFlags fullText = new FullTextFlags();

  private final Host host;
  private final SegmentStore store;
  private final RunConfig config;
  private final BlockFetcher fetcher;
  private final MergeMemory memory;

  /** Apart from that of merges, since a flush must not wait for one that is throttled. */
  private final MergeMemory flushMemory;

  /** Paces a merge. Its workers call it concurrently. */
  public interface Throttle {
    Throttle NONE = unused -> {};

    /**
     * Hears of bytes that are stored or read back. May block to slow the merge, or throw to end it.
     */
    void pass(long bytes);

    /** Returns how many cores the merge may use. */
    default int share(int cores) {
      return Math.ceilDiv(cores, 2);
    }
  }

  public RunWriter(Host host, SegmentStore store, RunConfig config) {
    this.host = host;
    this.store = store;
    this.config = config;
    this.memory = new MergeMemory(host);
    this.flushMemory = new MergeMemory(host);
    this.fetcher = new BlockFetcher(host, store, 0);
  }

  /**
   * Writes the run of some consecutive transactions, at least one. Needs about 50 bytes a datom and
   * a second copy of the frames.
   */
  public RunRef write(SegmentId.Job job, List<Frame> frames, Schema schemaAfter) {
    frames.forEach(fullText::see);
    Layout layout = Layout.of(schemaAfter);
    AtomicLong digest = new AtomicLong();
    List<Supplier<SortedRows>> sorts = new ArrayList<>();
    for (List<Frame> chunk : chunks(frames)) {
      sorts.add(() -> {
        digest.addAndGet(chunk.stream().mapToLong(DatomDigest::of).sum());
        return SortedRows.of(chunk, layout);
      });
    }
    List<SortedRows> sorted = ParallelTasks.run(host, host.cores(), sorts);
    Map<Integer, Long> counts = new TreeMap<>();
    sorted.forEach(chunk -> chunk.countInto(counts));
    RunBuilder.Span span =
        new RunBuilder.Span(
            frames.getFirst().t() - 1,
            frames.getLast().t(),
            frames.stream().mapToLong(Frame::datomCount).sum(),
            digest.get(),
            frames.getFirst().instantMicros(),
            frames.getLast().instantMicros());
    RunOutput output = new RunOutput(host, store, config, job, span.datoms(), Throttle.NONE);
    return new RunBuilder(
            output, schemaAfter, sorted, counts, flushMemory, span.datoms() < LEAST_UNCOMPRESSED)
        .build(job, span, fullText.among(counts.keySet(), schemaAfter, List.of()), host.cores());
  }

  private List<List<Frame>> chunks(List<Frame> frames) {
    long total = frames.stream().mapToLong(frame -> frame.bytes().length).sum();
    long least = Math.min(LEAST_CHUNK_BYTES, config.segmentBytes());
    long limit = Math.clamp(total / host.cores() + 1, least, MOST_CHUNK_BYTES);
    List<List<Frame>> chunks = new ArrayList<>();
    long bytes = limit;
    long t = frames.getFirst().t();
    for (Frame frame : frames) {
      if (frame.t() != t++) {
        throw new IllegalArgumentException(frame + " stands where t = " + (t - 1) + " belongs");
      }
      if (bytes >= limit) {
        chunks.add(new ArrayList<>());
        bytes = 0;
      }
      chunks.getLast().add(frame);
      bytes += frame.bytes().length;
    }
    return chunks;
  }

  /**
   * Writes the run that holds what some neighbouring runs do, given oldest first. It streams them.
   * Its AVET follows the schema, which must be as new as the runs or newer, so merging a single run
   * indexes an attribute that it was written without.
   */
  public RunRef merge(
      SegmentId.Job job, List<RunRef> neighbours, Schema schema, Throttle throttle) {
    RunRef.checkTiling(neighbours.getFirst().afterT(), neighbours);
    List<OpenRun> runs =
        neighbours.stream().map(run -> OpenRun.open(fetcher, run)).toList().stream()
            .map(host::await)
            .toList();
    Map<Integer, Long> counts = new TreeMap<>();
    for (OpenRun run : runs) {
      fullText.see(run);
      run.attributes().forEach(stats -> counts.merge(stats.a(), stats.datoms(), Long::sum));
    }
    List<RunInput> sources = new ArrayList<>(runs);
    sources.add(new Backfill(runs, schema, config));
    RunBuilder.Span span =
        new RunBuilder.Span(
            neighbours.getFirst().afterT(),
            neighbours.getLast().lastT(),
            neighbours.stream().mapToLong(RunRef::datoms).sum(),
            neighbours.stream().mapToLong(RunRef::digest).sum(),
            runs.getFirst().firstInstantMicros,
            runs.getLast().lastInstantMicros);
    RunOutput output = new RunOutput(host, store, config, job, span.datoms(), throttle);
    return new RunBuilder(output, schema, sources, counts, memory, true)
        .build(
            job, span, fullText.among(counts.keySet(), schema, runs), throttle.share(host.cores()));
  }
}
