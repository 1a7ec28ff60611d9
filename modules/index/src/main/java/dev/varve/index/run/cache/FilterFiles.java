package dev.varve.index.run.cache;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps a writer's larger filters as {@link FilterFile files}. They take no heap, and a process
 * that starts again has them at once. Thread-safe.
 *
 * <p>A new root waits briefly for its new filters, unless they are so large that copying them could
 * hold up writes. Those are copied a few at a time, and meanwhile their runs are asked.
 */
final class FilterFiles {
  private static final Logger LOG = LoggerFactory.getLogger(FilterFiles.class);
  private static final String DIRECTORY = "filters";
  private static final long MOST_AWAITED_BYTES = 32 << 20;
  private static final Duration LONGEST_WAIT = Duration.ofSeconds(2);
  private static final int MOST_LANES = 8;

  private final Host host;
  private final long leastBytes;

  // Guarded by this.
  /** What a new root waits for, of each filter that is in a file or on its way there. */
  private final Map<FilterSlot, CompletableFuture<Unit>> kept = new LinkedHashMap<>();

  private final Deque<FilterSlot> waiting = new ArrayDeque<>();
  private int lanes;
  private boolean serving;

  /** Takes the size from which a filter goes in a file. */
  FilterFiles(Host host, long leastBytes) {
    this.host = host;
    this.leastBytes = leastBytes;
  }

  boolean takes(FilterSlot slot) {
    return slot.wholeBytes() >= leastBytes && !slot.diskFailed;
  }

  synchronized long bytes() {
    long bytes = 0;
    for (FilterSlot slot : kept.keySet()) {
      FilterFile file = slot.file;
      bytes += file == null ? 0 : file.bytes();
    }
    return bytes;
  }

  /**
   * Moves to the filters of a root. For the first root, the future waits only for files that are
   * there already. It never fails.
   */
  synchronized CompletableFuture<Unit> follow(List<FilterSlot> slots) {
    List<FilterSlot> fresh =
        slots.stream()
            .filter(slot -> !kept.containsKey(slot))
            .sorted(Comparator.comparingLong(FilterSlot::wholeBytes))
            .toList();
    if (!serving) {
      serving = true;
      CompletableFuture<Unit> reopened = briefly(() -> reopen(fresh));
      fresh.forEach(slot -> kept.put(slot, reopened));
    } else {
      for (FilterSlot slot : fresh) {
        boolean awaited = slot.wholeBytes() <= MOST_AWAITED_BYTES;
        kept.put(slot, awaited ? briefly(() -> provide(slot)) : Unit.done());
        if (!awaited) {
          enqueue(slot);
        }
      }
    }
    return Unit.all(slots.stream().map(slot -> kept.getOrDefault(slot, Unit.done())).toList());
  }

  /** Deletes the files of a run that has been replaced. */
  synchronized void release(FilteredRun run) {
    List<FilterSlot> gone = kept.keySet().stream().filter(slot -> slot.run.equals(run)).toList();
    if (!gone.isEmpty()) {
      gone.forEach(kept::remove);
      gone.forEach(slot -> slot.file = null);
      waiting.removeAll(gone);
      spawn(() -> gone.forEach(slot -> delete(path(slot))));
    }
  }

  /** Takes the files of an earlier process into use, and deletes those that are of no more use. */
  private void reopen(List<FilterSlot> slots) {
    List<FilterSlot> found = new ArrayList<>();
    List<FilterSlot> missing = new ArrayList<>();
    slots.forEach(slot -> (open(slot) ? found : missing).add(slot));
    try {
      List<String> wanted = found.stream().map(FilterFiles::path).toList();
      host.disk().list(DIRECTORY).stream()
          .map(name -> DIRECTORY + "/" + name)
          .filter(path -> !wanted.contains(path))
          .forEach(this::delete);
    } catch (IOException e) {
      LOG.warn("{} cannot list its files of filters: {}", host.name(), e.toString());
    }
    missing.forEach(this::enqueue);
    spawn(() -> found.forEach(this::provide));
  }

  private synchronized void enqueue(FilterSlot slot) {
    waiting.add(slot);
    if (lanes < MOST_LANES) {
      lanes++;
      spawn(() -> {
        for (FilterSlot next = next(); next != null; next = next()) {
          provide(next);
        }
      });
    }
  }

  private synchronized @Nullable FilterSlot next() {
    FilterSlot slot = waiting.poll();
    lanes -= slot == null ? 1 : 0;
    return slot;
  }

  /** Copies a filter from storage, unless its file is intact. If not, the next root tries again. */
  private void provide(FilterSlot slot) {
    FilterFile known = slot.file;
    if (!isKept(slot) || (known != null && known.isIntact())) {
      return;
    }
    // A file that is in use must not be cut short, so each copy has a name of its own.
    String copy = "%s.%016x.tmp".formatted(path(slot), host.random().nextLong());
    try {
      try (Disk.OpenFile file = host.disk().create(copy)) {
        FilterFile.write(slot.run, slot.stats, file);
      }
      host.disk().rename(copy, path(slot));
      if (!install(slot)) {
        delete(path(slot));
      }
    } catch (IOException | RuntimeException e) {
      slot.diskFailed = e instanceof IOException;
      LOG.info("{} has no file for {}: {}", host.name(), slot, VarveException.from(e).getMessage());
      delete(copy);
      synchronized (this) {
        kept.remove(slot);
        slot.file = null;
      }
    }
  }

  private boolean open(FilterSlot slot) {
    try {
      return install(slot);
    } catch (NoSuchFileException ignored) {
      return false;
    } catch (IOException e) {
      LOG.info("{} cannot use {}: {}", host.name(), path(slot), e.getMessage());
      return false;
    }
  }

  /** Returns false if the filter is no longer wanted. */
  private boolean install(FilterSlot slot) throws IOException {
    FilterFile file = new FilterFile(slot.run.ref(), slot.stats, host.disk().contents(path(slot)));
    synchronized (this) {
      slot.file = isKept(slot) ? file : null;
      return isKept(slot);
    }
  }

  private synchronized boolean isKept(FilterSlot slot) {
    return kept.containsKey(slot);
  }

  private void delete(String path) {
    try {
      host.disk().delete(path);
    } catch (IOException e) {
      LOG.warn("{} cannot delete {}: {}", host.name(), path, e.toString());
    }
  }

  /** Starts a task that a root waits for, but not for long: the disk may hang. */
  private CompletableFuture<Unit> briefly(Runnable task) {
    return host.within(
            LONGEST_WAIT,
            spawn(task),
            () -> new VarveException(ErrorCode.TIMEOUT, "its disk or storage is slow"))
        .exceptionally(late -> {
          LOG.warn(
              "{} goes on without the file of a filter: {}",
              host.name(),
              VarveException.from(late).getMessage());
          return Unit.UNIT;
        });
  }

  private CompletableFuture<Unit> spawn(Runnable task) {
    return host.spawnHeavy(
            "filter",
            () -> {
              task.run();
              return Unit.UNIT;
            })
        .exceptionally(unused -> Unit.UNIT);
  }

  private static String path(FilterSlot slot) {
    return DIRECTORY + "/" + FilterFile.name(slot.run.ref(), slot.stats);
  }
}
