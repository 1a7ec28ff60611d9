package dev.varve.indexer;

import dev.varve.index.log.LogBlock;
import dev.varve.index.log.SealedLog;
import dev.varve.index.log.SealedReader;
import dev.varve.index.log.Stretch;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.VarveException;
import dev.varve.model.merkle.Frontier;
import dev.varve.runtime.Host;
import dev.varve.storage.LogTail;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentStore;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * Reads sealed transactions from wherever a copy is left: the sealed log, the tail if it has not
 * been trimmed, or stretches that were merged away and have not been deleted. For one thread.
 */
final class Remains {
  private final Host host;
  private final LogTail tail;
  private final SegmentStore store;
  private final SealedReader sealed;
  private final SealedLog log;
  private final int readBytes;

  /** The jobs of stretches that storage holds, the one that was last of use first. */
  private final List<SegmentId.Job> jobs = new ArrayList<>();

  Remains(Host host, LogTail tail, SegmentStore store, SealedLog log, int readBytes) {
    this.host = host;
    this.tail = tail;
    this.store = store;
    this.sealed = new SealedReader(host, store);
    this.log = log;
    this.readBytes = readBytes;
  }

  /** Hands over the transactions in ({@code afterT}, {@code lastT}], unchecked. */
  void replay(long afterT, long lastT, Consumer<Frame> each) {
    for (long t = afterT; t < lastT; ) {
      for (Frame frame : after(t)) {
        if (frame.t() > t && t < lastT) {
          each.accept(frame);
          t++;
        }
      }
    }
  }

  /** Returns the tree before a stretch, from the end of the one before it. */
  Frontier treeBefore(Stretch stretch) {
    if (stretch.afterT() == 0) {
      return Frontier.EMPTY;
    }
    LogBlock last = sealed.blockHolding(log, stretch.afterT());
    return last.before().plus(last.frames());
  }

  /** Throws unless a tree leads to the next one that is on record, in a stretch or the catalog. */
  void checkTreeAfter(Stretch stretch, Frontier after) {
    Frontier tree = after;
    for (Stretch later : log.stretches()) {
      if (later.afterT() >= stretch.lastT()) {
        Optional<Frontier> recorded = ifReadable(() -> sealed.treeBefore(later));
        if (recorded.isPresent()) {
          checkSame(tree, recorded.get());
          return;
        }
        Frontier[] growing = {tree};
        replay(
            later.afterT(), later.lastT(), frame -> growing[0] = growing[0].plus(List.of(frame)));
        tree = growing[0];
      }
    }
    checkSame(tree, log.tree());
  }

  private static void checkSame(Frontier found, Frontier recorded) {
    if (!found.equals(recorded)) {
      throw VarveException.corrupt(
          "what is left of the log up to " + recorded.size() + " does not match its Merkle tree");
    }
  }

  /** Returns consecutive transactions that include the one after t. */
  private List<Frame> after(long t) {
    return ifReadable(() -> host.await(tail.read(t, readBytes)).frames())
        .filter(frames -> !frames.isEmpty())
        .or(() -> ifReadable(() -> sealed.frames(log, t, readBytes)))
        .or(() -> salvage(t + 1))
        .orElseThrow(() ->
            new VarveException(
                ErrorCode.UNAVAILABLE, "no copy of transaction " + (t + 1) + " can be found"));
  }

  private Optional<List<Frame>> salvage(long t) {
    if (jobs.isEmpty()) {
      host.await(store.jobs()).stream()
          .filter(job -> IndexerTerm.Kind.of(job) == IndexerTerm.Kind.STRETCH)
          .forEach(jobs::add);
      log.stretches().stream()
          .filter(stretch -> t <= stretch.afterT() || t > stretch.lastT())
          .forEach(stretch -> jobs.remove(stretch.job()));
    }
    for (int i = 0; i < jobs.size(); i++) {
      Optional<LogBlock> block = sealed.salvage(jobs.get(i), t);
      if (block.isPresent()) {
        jobs.addFirst(jobs.remove(i));
        return block.map(LogBlock::frames);
      }
    }
    return Optional.empty();
  }

  private static <T> Optional<T> ifReadable(Supplier<T> read) {
    try {
      return Optional.of(read.get());
    } catch (VarveException e) {
      if (!Losses.isUnreadable(e)) {
        throw e;
      }
      return Optional.empty();
    }
  }
}
