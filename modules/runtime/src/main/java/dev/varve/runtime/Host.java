package dev.varve.runtime;

import dev.varve.model.VarveException;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Everything that one node may ask of the world: time, chance, threads, network and disk.
 *
 * <p>Protocol code uses nothing else, so a simulation can run it from a seed. That takes four
 * rules:
 *
 * <ul>
 *   <li>Block only in {@link #await} or in a {@link Disk} call, and never with a lock held.
 *   <li>Block only in a spawned task, a loop or the application's own thread. Handlers, timers and
 *       the callbacks of futures run on shared threads and must return at once.
 *   <li>Start no thread and read no clock directly. That rules out {@code orTimeout} and the {@code
 *       Async} methods of futures without an executor.
 *   <li>Let no behaviour depend on an order that varies between runs: that of {@code Set.of},
 *       {@code Map.of}, or a hash table keyed by enums or identity.
 * </ul>
 */
public interface Host extends AutoCloseable {
  /** Returns the name of this node. */
  String name();

  /** Returns a monotonic time, which means something only within this process. */
  long nowNs();

  /** Returns the wall clock, which may jump either way. */
  long wallMicros();

  /** Returns a generator that any thread may use. */
  RandomGenerator random();

  /** Returns a generator whose output nobody can predict, for keys. Any thread may use it. */
  default RandomGenerator secrets() {
    return new SecureRandom();
  }

  /** Returns how many tasks can usefully compute at once. */
  int cores();

  /** Returns the most heap that this node may have, by which it sizes its caches. */
  default long heapBytes() {
    return Runtime.getRuntime().maxMemory();
  }

  /** Returns this node's account in its process's budget of heap. */
  HeapBudget.Account heap();

  /** Returns an executor that runs tasks one at a time, in order, on a thread of its own. */
  Loop newLoop(String name);

  /** Returns a loop for tasks that never block, which saves thread hops: see {@code Strand}. */
  default Loop newStrand(String name) {
    return newLoop(name);
  }

  /** Runs a task that may block, on a cheap thread of its own. */
  <T> CompletableFuture<T> spawn(Callable<T> task);

  /** Runs a long computation that may block, on a thread that the system can preempt. */
  <T> CompletableFuture<T> spawnHeavy(String name, Callable<T> task);

  /** Runs an application's code in a task. Its calls fail as they do on a thread of its own. */
  default void callApplication(Runnable code) {
    code.run();
  }

  /**
   * Asks that this platform thread, whose tasks are brief, need not wait for a core as it wakes.
   */
  default void favorThisThread() {}

  /** Runs an action after a delay. The action must not block. */
  Timer schedule(Duration delay, Runnable action);

  /**
   * As {@link #schedule}, but an action that runs out of memory is run again. It is for a chain of
   * timers, each of which sets the next as its last step.
   */
  default void scheduleSurely(Duration delay, Runnable action) {
    schedule(delay, action);
  }

  /**
   * Waits for a future.
   *
   * @throws dev.varve.model.VarveException if the future failed, or the {@link #deadline} passed
   */
  <T> T await(CompletableFuture<T> future);

  /**
   * Returns about how many threads are waiting under a {@link #deadline}. A simulated one says
   * none.
   */
  default int waiters() {
    return 0;
  }

  /** Returns the deadline of the call that this thread is making. A spawned task inherits none. */
  default @Nullable Deadline deadline() {
    return Deadline.CURRENT.get();
  }

  /** Does work on this thread, with this as its {@link #deadline}. */
  default <T extends @Nullable Object> T until(Deadline deadline, Supplier<T> work) {
    return Deadline.CURRENT.call(deadline, work::get);
  }

  /** Does work whose waits fail once it has taken so long, or at an earlier {@link #deadline}. */
  default <T extends @Nullable Object> T limited(
      Duration limit, Supplier<VarveException> late, Supplier<T> work) {
    Deadline outer = deadline();
    return limited(limit, late, outer == null ? unused -> {} : outer.work(), work);
  }

  /**
   * As {@link #limited(Duration, Supplier, Supplier)}, with a counter of its own for {@link
   * #countWork}.
   */
  default <T extends @Nullable Object> T limited(
      Duration limit, Supplier<VarveException> late, LongConsumer steps, Supplier<T> work) {
    long limitNs = TimeUnit.NANOSECONDS.convert(limit);
    long nowNs = nowNs();
    Deadline outer = deadline();
    return until(
        outer == null
            ? new Deadline(nowNs, limitNs, late, steps)
            : new Deadline(
                outer.startNs(),
                nowNs - outer.startNs() + Math.min(limitNs, outer.leftNs(nowNs)),
                late,
                steps),
        work);
  }

  /** Tells the {@link #deadline} of some steps of work. */
  default void countWork(long steps) {
    Deadline deadline = deadline();
    if (deadline != null) {
      deadline.work().accept(steps);
    }
  }

  /** Returns the time until the {@link #deadline}, or the largest long if there is none. */
  default long timeLeftNs() {
    Deadline deadline = deadline();
    return deadline == null ? Long.MAX_VALUE : deadline.leftNs(nowNs());
  }

  /** Fails if the {@link #deadline} has passed. */
  default void checkDeadline() {
    Deadline deadline = deadline();
    if (deadline != null && deadline.leftNs(nowNs()) <= 0) {
      throw deadline.late().get();
    }
  }

  /**
   * Waits until a future is done, however it ends, or until time is up. It fails if the {@link
   * #deadline} comes first.
   */
  default void awaitAtMost(Duration limit, CompletableFuture<?> future) {
    CompletableFuture<Unit> over = future.handle((unused, unused2) -> Unit.UNIT);
    Timer timer = schedule(limit, () -> over.complete(Unit.UNIT));
    try {
      await(over);
    } finally {
      timer.cancel();
    }
  }

  Network network();

  /** Returns the node's data directory. Only storage nodes have one. */
  Disk disk();

  /** Opens a temporary file, which needs no data directory. Calls of it may block. */
  default ScratchFile scratchFile() {
    return new ScratchFile();
  }

  Metrics metrics();

  /** Returns this node's one instance of a type, which the first caller makes. */
  <T> T shared(Class<T> type, Supplier<T> maker);

  /** Stops every loop, task, timer and connection of this node. */
  @Override
  void close();

  /** Returns a future that completes after a delay. */
  default CompletableFuture<Unit> delay(Duration delay) {
    CompletableFuture<Unit> done = new CompletableFuture<>();
    schedule(delay, () -> done.complete(Unit.UNIT));
    return done;
  }

  /** Returns a future that follows another, or fails with the given error once time is up. */
  default <T> CompletableFuture<T> within(
      Duration limit, CompletableFuture<T> future, Supplier<VarveException> late) {
    if (future.isDone()) {
      return future;
    }
    CompletableFuture<T> limited = future.copy();
    Timer timer = schedule(limit, () -> limited.completeExceptionally(late.get()));
    limited.whenComplete((unused, unused2) -> timer.cancel());
    return limited;
  }

  /**
   * Lets other tasks run. A long computation on a cheap thread calls this, since nothing preempts
   * it.
   */
  void giveWay();

  /** Returns the garbage collector's pauses so far. A simulated host has none. */
  default Pauses pauses() {
    return Pauses.NONE;
  }
}
