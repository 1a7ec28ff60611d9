package dev.varve.indexer;

import dev.varve.index.log.SealedLog;
import dev.varve.index.log.SealedReader;
import dev.varve.index.log.Stretch;
import dev.varve.index.log.StretchWriter;
import dev.varve.index.root.Root;
import dev.varve.index.run.DatomDigest;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunOpener;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.RunWriter;
import dev.varve.model.Frame;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Frontier;
import dev.varve.runtime.Host;
import dev.varve.storage.BlockRequest;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import dev.varve.storage.SegmentStore;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Writes runs and stretches, and reads each back from storage to check it against what went in.
 * Thread-safe. Its methods block.
 */
final class Workshop {
  private final Host host;
  private final SegmentStore store;
  private final StretchWriter.Sizes sizes;
  private final RunConfig runConfig;
  private final RunWriter writer;
  private final RunOpener opener;
  private final SealedReader sealed;

  /** For each run, the t of a schema whose indexes it is known to have. */
  private final Map<RunRef, Long> complete = new ConcurrentHashMap<>();

  Workshop(Host host, SegmentStore store, IndexerConfig config) {
    this.host = host;
    this.store = store;
    sizes = config.stretches();
    runConfig = config.runs();
    writer = new RunWriter(host, store, config.runs());
    opener = new RunOpener(host, store, config.runs());
    sealed = new SealedReader(host, store);
  }

  Schema schema(Root root) {
    return host.await(opener.open(root.runs())).schema();
  }

  /** Returns a run that lacks an index which the root's schema asks for, and could be given it. */
  Optional<RunRef> lackingAnIndex(Root root) {
    Schema schema = schema(root);
    complete.keySet().retainAll(root.runs());
    for (RunRef run : root.runs()) {
      if (complete.getOrDefault(run, -1L) != schema.t()
          && host.await(opener.needsIndexing(run, schema))) {
        return Optional.of(run);
      }
      complete.put(run, schema.t());
    }
    return Optional.empty();
  }

  RunRef index(SegmentId.Job job, List<Frame> frames, Schema schemaAfter) {
    return checked(
        writer.write(job, frames, schemaAfter),
        frames.stream().mapToLong(Frame::datomCount).sum(),
        frames.stream().mapToLong(DatomDigest::of).sum(),
        opener);
  }

  RunRef mergeRuns(SegmentId.Job job, List<RunRef> runs, Root root, RunWriter.Throttle throttle) {
    return checked(
        writer.merge(job, runs, schema(root), throttle),
        runs.stream().mapToLong(RunRef::datoms).sum(),
        runs.stream().mapToLong(RunRef::digest).sum(),
        new RunOpener(host, paced(throttle), runConfig));
  }

  private static RunRef checked(RunRef run, long datoms, long digest, RunOpener reader) {
    if (run.datoms() != datoms || run.digest() != digest) {
      throw VarveException.corrupt(
          run + " should hold the log's " + datoms + " datoms, with digest " + digest);
    }
    reader.verify(run);
    return run;
  }

  Stretch seal(SegmentId.Job job, List<Frame> frames, Frontier before, Frontier after) {
    StretchWriter out = new StretchWriter(host, store, sizes, RunWriter.Throttle.NONE, job, before);
    frames.forEach(out::add);
    return checked(out.finish(), before, after, sealed);
  }

  Stretch mergeStretches(
      SegmentId.Job job, List<Stretch> stretches, SealedLog log, RunWriter.Throttle throttle) {
    Frontier before = sealed.treeBefore(stretches.getFirst());
    int next = log.stretches().indexOf(stretches.getLast()) + 1;
    Frontier after =
        next == log.stretches().size() ? log.tree() : sealed.treeBefore(log.stretches().get(next));
    StretchWriter out = new StretchWriter(host, store, sizes, throttle, job, before);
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
