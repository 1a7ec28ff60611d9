package dev.varve.segments;

import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Threads that may wait for the disk, fed from two queues. Background tasks run on at most a
 * quarter of the threads. While urgent ones wait, they get every fourth turn, so that repairs and
 * merges go on under any load. Callers bound what they queue.
 */
final class DiskThreads implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(DiskThreads.class);

  private static final int URGENT_TURNS = 3;

  private final List<Loop> loops = new ArrayList<>();
  private final Deque<Loop> idle = new ArrayDeque<>();
  private final Deque<Runnable> urgent = new ArrayDeque<>();
  private final Deque<Runnable> background = new ArrayDeque<>();
  private int backgroundSlots;
  private int turnsOwedToUrgent;

  DiskThreads(Host host, String name, int threads) {
    for (int i = 0; i < threads; i++) {
      loops.add(host.newLoop(name + "-" + i));
    }
    idle.addAll(loops);
    backgroundSlots = Math.ceilDiv(threads, 4);
  }

  synchronized int queued(boolean isUrgent) {
    return (isUrgent ? urgent : background).size();
  }

  void submit(boolean isUrgent, Runnable task) {
    Loop loop;
    synchronized (this) {
      (isUrgent ? urgent : background).add(task);
      loop = isUrgent || backgroundSlots > 0 ? idle.poll() : null;
    }
    if (loop != null) {
      loop.execute(() -> work(loop));
    }
  }

  private void work(Loop loop) {
    for (Runnable task = take(loop); task != null; task = take(loop)) {
      try {
        task.run();
      } catch (RuntimeException e) {
        LOG.error("A disk task failed", e);
      }
    }
  }

  private synchronized @Nullable Runnable take(Loop loop) {
    boolean backgroundMayStart = !background.isEmpty() && backgroundSlots > 0;
    if (!urgent.isEmpty() && (!backgroundMayStart || turnsOwedToUrgent > 0)) {
      turnsOwedToUrgent = backgroundMayStart ? turnsOwedToUrgent - 1 : URGENT_TURNS;
      return urgent.remove();
    }
    turnsOwedToUrgent = URGENT_TURNS;
    if (!backgroundMayStart) {
      idle.push(loop); // The thread that ran last runs next, while its caches are warm.
      return null;
    }
    backgroundSlots--;
    Runnable task = background.remove();
    return () -> {
      try {
        task.run();
      } finally {
        freeSlot();
      }
    };
  }

  private synchronized void freeSlot() {
    backgroundSlots++;
  }

  @Override
  public void close() {
    synchronized (this) {
      urgent.clear();
      background.clear();
    }
    loops.forEach(Loop::close);
  }
}
