package dev.varve.quorum.journal;

import dev.varve.model.ByteWriter;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.quorum.journal.JournalFormat.Place;
import dev.varve.quorum.protocol.Mark;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Unit;
import dev.varve.storage.tail.Group;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Appends entries with group commit: those that arrive during one sync share the next. It is called
 * on the acceptor's loop and writes on another. After one failure it writes nothing more.
 */
public final class Journal {
  private static final Logger LOG = LoggerFactory.getLogger(Journal.class);

  private static final long SLOW_SYNC_NS = Duration.ofMillis(100).toNanos();

  private static final Duration TURN = Duration.ofMillis(200);

  /** A longer tail is left to the scrub, since syncs wait for this check. */
  private static final int MOST_FILES_SIZED = 32;

  /** Entries that share a sync. */
  private static final class Write {
    final long file;
    final int offset;
    final long sinceNs;
    final ByteWriter bytes = new ByteWriter(4096);
    final CompletableFuture<Unit> synced = new CompletableFuture<>();
    @Nullable Reach reach;
    @Nullable Boolean alone;

    Write(long file, int offset, long sinceNs) {
      this.sinceNs = sinceNs;
      this.file = file;
      this.offset = offset;
    }
  }

  /** How far the journal had got: the count of its states, and the end of its log. */
  public record Reach(long states, Mark mark) {}

  private final Host host;
  private final Executor loop;
  private final Loop diskLoop;
  private final LongConsumer syncTime;
  private final TrimmedFiles trimmed;
  private final Deque<Write> waiting = new ArrayDeque<>();
  private final CompletableFuture<VarveException> failed = new CompletableFuture<>();
  private CompletableFuture<Unit> durable = Unit.done();
  private boolean writing;
  private long writingSinceNs;
  private long file;
  private int size;
  private long states;
  private long writes;
  private Mark lastMark = Mark.ORIGIN;
  private @Nullable Reach synced;
  private long unsyncedBytes;
  private volatile Disk.@Nullable OpenFile open;

  /** The size of each file. It belongs to the loop that writes. */
  private final Map<Long, Long> sizes = new HashMap<>();

  private @Nullable Boolean markedAlone;

  public Journal(Host host, Executor loop, Loop diskLoop, long lastFile, long states) {
    this.host = host;
    this.loop = loop;
    this.diskLoop = diskLoop;
    this.trimmed = new TrimmedFiles(host);
    this.file = lastFile;
    this.states = states;
    this.syncTime = host.metrics().timer("log_sync", "Time to write and sync a group of entries");
  }

  /** Starts the next file, and returns its number. */
  long roll() {
    size = 0;
    return ++file;
  }

  Place append(Entry entry) {
    Write write = waiting.peekLast();
    if (write == null || write.file != file) {
      write = new Write(file, size, host.nowNs());
      if (!failed.isDone()) {
        waiting.add(write);
        writes++;
        durable = write.synced;
        loop.execute(this::writeNext);
      }
    }
    states += entry instanceof Entry.State ? 1 : 0;
    lastMark = entry instanceof Entry.Logged logged ? logged.record().mark() : lastMark;
    Place place = JournalFormat.write(write.bytes, file, write.offset, states, entry);
    write.reach = new Reach(states, lastMark);
    if (entry instanceof Entry.State state && state.group().generation() > 0) {
      write.alone = state.group().isLone() && state.group().includes(host.name());
    }
    size = place.end();
    unsyncedBytes += place.length();
    return place;
  }

  /** Completes, on the acceptor's loop, once everything appended so far is durable. */
  public CompletableFuture<Unit> durable() {
    return durable;
  }

  public CompletableFuture<VarveException> failed() {
    return failed;
  }

  /** Counts the groups of entries so far. */
  long writes() {
    return writes;
  }

  /** Returns how far the last synced write went, or null if there has been none. */
  public @Nullable Reach synced() {
    return synced;
  }

  int fileSize() {
    return size;
  }

  /** Tells whether the write that is under way has taken longer than this. */
  boolean hasWaited(Duration time) {
    return writing && !failed.isDone() && host.nowNs() - writingSinceNs > time.toNanos();
  }

  long unsyncedBytes() {
    return unsyncedBytes;
  }

  /**
   * Deletes files once everything appended so far is durable, and this member's turn has come.
   * Syncs may wait for that, so members that did it together could stop commits.
   */
  void delete(List<Long> files, Group group) {
    int turn = group.everyone().stream().map(Group.Member::name).toList().indexOf(host.name());
    durable.thenRun(
        () -> diskLoop.schedule(TURN.multipliedBy(Math.max(0, turn)), () -> deleteNow(files)));
  }

  private void deleteNow(List<Long> files) {
    try {
      trimmed.delete(files);
      files.forEach(sizes::remove);
    } catch (IOException e) {
      loop.execute(() -> fail("cannot delete a log file: " + e));
    }
  }

  /**
   * Fails if a file is gone, once all that was appended so far is durable. An open file can still
   * be written and synced then, so nothing else would show it.
   *
   * @param needed gives the files that hold the log and the state. It is called on the loop
   */
  CompletableFuture<?> checkFiles(Supplier<List<Long>> needed) {
    List<Long> expected = needed.get();
    return durable
        .thenApplyAsync(_ -> lossAmong(expected), diskLoop)
        .thenAcceptAsync(
            loss -> {
              // A file may have been given up since.
              if (loss != null && needed.get().containsAll(expected)) {
                fail(loss);
              }
            },
            loop);
  }

  private @Nullable String lossAmong(List<Long> expected) {
    try {
      List<Long> gone = new ArrayList<>(expected);
      gone.removeAll(JournalFormat.files(host.disk()));
      if (!gone.isEmpty()) {
        return JournalFormat.path(gone.getFirst()) + " has been removed";
      }
      Disk.OpenFile current = open;
      if (current != null) {
        current.checkInPlace();
      }
      for (long number : expected.reversed().stream().limit(MOST_FILES_SIZED).toList()) {
        try (Disk.OpenFile kept = host.disk().open(JournalFormat.path(number))) {
          requireSize(kept, number, sizes.getOrDefault(number, kept.size()));
        }
      }
      return null;
    } catch (IOException e) {
      return "cannot find its log's files: " + e;
    }
  }

  /** A copy that is put over a file keeps the file's identity, and shows only by its size. */
  private void requireSize(Disk.OpenFile found, long number, long size) throws IOException {
    if (found.size() != size) {
      throw new IOException(JournalFormat.path(number) + " has been overwritten");
    }
    sizes.put(number, size);
  }

  /** Fails, and renames every file, so that the journal is opened again empty, or with a state. */
  public void setAside(String cause, Entry.@Nullable State kept) {
    if (failed.isDone()) {
      return;
    }
    fail(cause);
    diskLoop.execute(() -> {
      try {
        if (kept == null) {
          GivenUp.everything(host.disk());
        } else {
          GivenUp.allBut(host.disk(), kept);
        }
      } catch (IOException e) {
        LOG.warn("{} cannot set its log aside, and will try again", host.name(), e);
      }
    });
  }

  void fail(String cause) {
    VarveException failure =
        new VarveException(ErrorCode.UNAVAILABLE, host.name() + " stands aside: " + cause);
    if (failed.complete(failure)) {
      durable = CompletableFuture.failedFuture(failure);
      List<Write> dropped = List.copyOf(waiting);
      waiting.clear();
      dropped.forEach(write -> write.synced.completeExceptionally(failure));
      diskLoop.execute(this::closeFile);
    }
  }

  public void closeFile() {
    Disk.OpenFile closing = open;
    if (closing != null) {
      open = null;
      closing.close();
    }
  }

  private void writeNext() {
    if (writing || waiting.isEmpty()) {
      return;
    }
    writing = true;
    writingSinceNs = host.nowNs();
    Write write = waiting.remove();
    diskLoop.execute(() -> {
      try {
        sync(write);
        loop.execute(() -> wrote(write));
      } catch (IOException | RuntimeException e) {
        discard(write);
        loop.execute(() -> {
          fail("cannot write " + JournalFormat.path(write.file) + ": " + e);
          write.synced.completeExceptionally(failed.resultNow());
        });
      }
    });
  }

  private void wrote(Write write) {
    writing = false;
    synced = write.reach;
    unsyncedBytes -= write.bytes.size();
    writeNext();
    write.synced.complete(Unit.UNIT);
  }

  private void sync(Write write) throws IOException {
    long startNs = host.nowNs();
    if (write.offset == 0) {
      closeFile();
      open = host.disk().create(JournalFormat.path(write.file));
    }
    Disk.OpenFile target = open;
    if (target == null) {
      throw new IOException("the journal is closed");
    }
    requireSize(target, write.file, write.offset);
    target.write(write.offset, write.bytes.buffer(), 0, write.bytes.size());
    target.sync();
    target.checkInPlace();
    requireSize(target, write.file, (long) write.offset + write.bytes.size());
    if (write.offset == 0) {
      host.disk().syncDirectory(JournalFormat.DIRECTORY);
    }
    if (write.alone != null && !write.alone.equals(markedAlone)) {
      LoneMarker.set(host.disk(), write.alone);
      markedAlone = write.alone;
    }
    long tookNs = host.nowNs() - startNs;
    long queuedNs = startNs - write.sinceNs;
    syncTime.accept(tookNs);
    if (queuedNs + tookNs > SLOW_SYNC_NS) {
      LOG.warn(
          "{} took {} ms to write and sync {} bytes at byte {} of its log file, after they had queued for {} ms",
          host.name(),
          tookNs / 1_000_000,
          write.bytes.size(),
          write.offset,
          queuedNs / 1_000_000);
    }
  }

  /** After a failed sync the kernel may go on showing bytes that it will never write. */
  private void discard(Write write) {
    Disk.OpenFile target = open;
    try {
      if (target != null) {
        target.truncate(write.offset);
      }
    } catch (IOException | RuntimeException e) {
      LOG.warn("cannot cut a failed write off {}", JournalFormat.path(write.file), e);
    }
  }
}
