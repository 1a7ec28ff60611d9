package dev.varve.quorum.journal;

import dev.varve.model.Batch;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.quorum.protocol.LogRecord;
import dev.varve.quorum.protocol.Mark;
import dev.varve.quorum.protocol.Registers.Value;
import dev.varve.runtime.Disk;
import dev.varve.storage.LogTail;
import dev.varve.storage.RefReader;
import java.io.IOException;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BinaryOperator;

/**
 * What damaged journals still show to have been committed, though a replay would drop it: records
 * beyond a gap, and earlier values of refs. It never changes a disk. Its calls block.
 */
public final class JournalRemains implements LogTail, RefReader {
  /** A record, without its frames. */
  private record Link(
      Disk disk, JournalFormat.Place place, long afterT, long previousHash, Mark mark) {}

  private final Map<Long, Link> byHash = new HashMap<>();

  /** The last mark that each epoch is known to have committed. */
  private final NavigableMap<Long, Mark> commits = new TreeMap<>();

  /** By their last transactions. */
  private final NavigableMap<Long, Link> committed = new TreeMap<>();

  private final Map<String, Value> refs = new HashMap<>();

  /**
   * Takes whether the log was ever recovered, which may have lost what earlier epochs committed.
   */
  JournalRemains(List<Disk> disks, boolean wasRecovered) throws IOException {
    for (Disk disk : disks) {
      scan(disk);
    }
    if (wasRecovered && !commits.isEmpty()) {
      commits.headMap(commits.lastKey()).clear();
    }
    commits.values().forEach(mark -> commitUpTo(mark.hash()));
    for (Link link : byHash.values()) {
      Mark commit = commits.get(link.mark.epoch());
      if (commit != null && link.mark.t() <= commit.t()) {
        commitUpTo(link.mark.hash());
      }
    }
  }

  private void commitUpTo(long hash) {
    Link link = byHash.get(hash);
    while (link != null && committed.putIfAbsent(link.mark.t(), link) == null) {
      link = byHash.get(link.previousHash);
    }
  }

  private void scan(Disk disk) throws IOException {
    Map<Long, Value> values = new HashMap<>();
    Map<String, Value> chosen = new HashMap<>();
    for (long file : JournalFormat.files(disk)) {
      byte[] bytes = Salvage.read(disk, JournalFormat.path(file)).bytes();
      for (JournalFormat.Found found : JournalFormat.scan(file, 0, bytes)) {
        switch (found.entry()) {
          case Entry.Logged(LogRecord record, Mark commit) -> {
            commits.merge(commit.epoch(), commit, Mark::max);
            if (!record.isWatermark() && record.isIntact()) {
              byHash.put(
                  record.mark().hash(),
                  new Link(
                      disk,
                      found.place(),
                      record.after().t(),
                      record.previousHash(),
                      record.mark()));
            }
          }
          case Entry.Stored(Value value) -> values.put(value.id(), value);
          case Entry.State state ->
              state
                  .refs()
                  .forEach((name, ref) ->
                      chosen.compute(
                          name, (unused, old) -> values.getOrDefault(ref.chosenId(), old)));
        }
      }
    }
    chosen.forEach((name, value) ->
        refs.merge(name, value, BinaryOperator.maxBy(Comparator.comparingLong(Value::version))));
  }

  /** Returns the last transaction that is known to be committed, and has a sound record. */
  public long lastT() {
    return committed.isEmpty() ? 0 : committed.lastKey();
  }

  /** Tells whether an import is known to have ended. */
  public boolean isLive() {
    return commits.values().stream().anyMatch(mark -> mark.position().live());
  }

  /** Reads the rest of one record, or fails with {@code GONE}. */
  @Override
  public CompletableFuture<Batch> read(long afterT, int maxBytes) {
    Map.Entry<Long, Link> next = committed.higherEntry(afterT);
    if (next == null || next.getValue().afterT > afterT) {
      return lacks(afterT);
    }
    Link link = next.getValue();
    try {
      List<LogRecord> records =
          LogReader.load(link.disk, new Chain.Span(link.afterT, link.mark, link.place));
      Batch batch = LogReader.batch(records, afterT, maxBytes, link.mark.position());
      // A restore's first record spans the whole sealed log, but holds only its last transaction.
      return batch.afterT() == afterT ? CompletableFuture.completedFuture(batch) : lacks(afterT);
    } catch (IOException e) {
      return CompletableFuture.failedFuture(new VarveException(ErrorCode.GONE, e.toString(), e));
    }
  }

  private static CompletableFuture<Batch> lacks(long afterT) {
    return CompletableFuture.failedFuture(
        new VarveException(ErrorCode.GONE, "no journal has transaction " + (afterT + 1)));
  }

  /** Returns the last committed value that can still be read. */
  @Override
  public CompletableFuture<Ref> peek(String name) {
    return CompletableFuture.completedFuture(refs.getOrDefault(name, Value.ABSENT).toRef());
  }
}
