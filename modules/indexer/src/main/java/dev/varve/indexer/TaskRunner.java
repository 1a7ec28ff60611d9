package dev.varve.indexer;

import dev.varve.index.log.SealedLog;
import dev.varve.index.log.SealedReader;
import dev.varve.index.log.Stretch;
import dev.varve.index.log.StretchWriter;
import dev.varve.index.root.Root;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.read.OpenRun;
import dev.varve.index.run.read.RunOpener;
import dev.varve.index.run.write.RunWriter;
import dev.varve.model.BuiltIns;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Frontier;
import dev.varve.runtime.Host;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.LogTail;
import dev.varve.storage.Refs;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.SegmentStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Writes runs and stretches, and reads each back from storage to check it against what went in.
 * Thread-safe. Its methods block.
 */
final class TaskRunner {
  /** How often to ask again for transactions that a lagging copy of the log lacks. */
  private static final int READ_ATTEMPTS = 20;

  private static final int HURRIED_CORES = 8;

  private final Host host;
  private final LogTail tail;
  private final IndexerConfig config;
  private final SegmentStore store;
  private final RunWriter writer;
  private final RunOpener opener;
  private final SealedReader sealed;

  /** For each run, the version of the schema whose indexes it is known to have. */
  private final Map<RunRef, Long> complete = new ConcurrentHashMap<>();

  TaskRunner(Host host, LogTail tail, SegmentStore store, IndexerConfig config) {
    this.tail = tail;
    this.config = config;
    this.host = host;
    this.store = store;
    writer = new RunWriter(host, store, config.runs());
    opener = new RunOpener(host, store, config.runs());
    sealed = new SealedReader(host, store);
  }

  Task.Made make(Task task, RunWriter.Throttle throttle) {
    return switch (task) {
      case Task.Flush flush -> flush(flush, read(flush), schema(flush.indexed()));
      case Task.MergeRuns merge -> {
        Schema schema = schema(merge.indexed());
        RunRef run = writer.merge(merge.job(), merge.neighbours(), schema, throttle);
        yield new Task.Made(List.of(run), List.of());
      }
      case Task.MergeStretches merge ->
          new Task.Made(List.of(), List.of(mergeStretches(merge, throttle)));
    };
  }

  /** Returns a throttle that only watches, and lets a merge have all of a small machine. */
  static RunWriter.Throttle hurried(RunWriter.Throttle watcher) {
    return new RunWriter.Throttle() {
      @Override
      public void pass(long bytes) {
        watcher.pass(bytes);
      }

      @Override
      public int share(int cores) {
        return Math.max(watcher.share(cores), Math.min(cores, HURRIED_CORES));
      }
    };
  }

  Task.Made flush(Task.Flush task, List<Frame> frames, Schema schemaAfter) {
    CompletableFuture<Stretch> sealing =
        host.spawnHeavy("seal", () -> seal(task.logJob(), frames, task.before(), task.after()));
    RunRef run = writer.write(task.job(), frames, schemaAfter);
    return new Task.Made(List.of(run), List.of(host.await(sealing)));
  }

  /** Sealing checks these frames against the tree. */
  private List<Frame> read(Task.Flush task) {
    List<Frame> frames = new ArrayList<>();
    long t = task.before().size();
    for (int attempts = 0; t < task.after().size(); ) {
      List<Frame> more = host.await(tail.read(t, config.limits().readBytes())).frames();
      if (more.isEmpty()) {
        if (++attempts == READ_ATTEMPTS) {
          throw new VarveException(ErrorCode.UNAVAILABLE, "the log's tail ends at t = " + t);
        }
        host.await(host.delay(config.timing().poll()));
      }
      frames.addAll(more.subList(0, (int) Math.min(more.size(), task.after().size() - t)));
      t = task.before().size() + frames.size();
    }
    return frames;
  }

  Schema schema(List<RunRef> indexed) {
    return host.await(learnSchema(indexed));
  }

  /** Reads what the runs that are new here say of the schema. It alone does not block. */
  CompletableFuture<Schema> learnSchema(List<RunRef> indexed) {
    return opener.schema(indexed, this::learnFullText);
  }

  /** A flag that cannot be read now is met again in the search for runs that lack an index. */
  private CompletableFuture<OpenRun> learnFullText(OpenRun run) {
    if (run.stats(BuiltIns.FULLTEXT) == null) {
      return CompletableFuture.completedFuture(run);
    }
    return host.spawn(
            () -> {
              writer.fullText.see(run);
              return run;
            })
        .exceptionally(_ -> run);
  }

  /** Learns the schema from its copy in refs, which spares it the runs that the copy covers. */
  SchemaSnapshot loadSchema(Refs refs, Root root) {
    return new SchemaSnapshot(host, refs, opener, root.database().id());
  }

  /** Returns a run that lacks an index which the root's schema asks for, and could be given it. */
  Optional<RunRef> lackingAnIndex(Root root) {
    Schema schema = schema(root.runs());
    complete.keySet().retainAll(root.runs());
    // The newest run has the last word on which attributes get a full-text index.
    for (RunRef run : root.runs().reversed()) {
      long version = schema.t() + writer.fullText.version();
      if (complete.getOrDefault(run, -1L) != version) {
        OpenRun open = opener.openOne(run);
        writer.fullText.see(open);
        if (RunOpener.needsIndexing(open, schema) || writer.fullText.isLackedBy(open, schema)) {
          return Optional.of(run);
        }
      }
      complete.put(run, version);
    }
    return Optional.empty();
  }

  private Stretch seal(SegmentId.Job job, List<Frame> frames, Frontier before, Frontier after) {
    StretchWriter out =
        new StretchWriter(host, store, config.stretches(), RunWriter.Throttle.NONE, job, before);
    frames.forEach(out::add);
    return checked(out.finish(), before, after, sealed);
  }

  private Stretch mergeStretches(Task.MergeStretches task, RunWriter.Throttle throttle) {
    List<Stretch> stretches = task.neighbours();
    SealedLog log = task.log();
    Frontier before = sealed.treeBefore(stretches.getFirst());
    int next = log.stretches().indexOf(stretches.getLast()) + 1;
    Frontier after =
        next == log.stretches().size() ? log.tree() : sealed.treeBefore(log.stretches().get(next));
    StretchWriter out =
        new StretchWriter(host, store, config.stretches(), throttle, task.job(), before);
    sealed.replay(stretches, before, out::add);
    return checked(out.finish(), before, after, new SealedReader(host, paced(throttle)));
  }

  /** Returns a reader that keeps to a merge's pace, so that checking it causes no burst either. */
  private SegmentReader paced(RunWriter.Throttle throttle) {
    return (requests, priority) ->
        host.spawn(() -> {
          List<BlockRequest.Reply> replies = host.await(store.read(requests, priority));
          throttle.pass(
              replies.stream()
                  .flatMap(reply -> reply.blocks().stream())
                  .mapToLong(block -> block.payload().length)
                  .sum());
          return replies;
        });
  }

  private static Stretch checked(
      Stretch stretch, Frontier before, Frontier after, SealedReader reader) {
    if (!reader.replay(List.of(stretch), before, _ -> {}).equals(after)) {
      throw VarveException.corrupt(stretch + " does not match the log's Merkle tree");
    }
    return stretch;
  }
}
