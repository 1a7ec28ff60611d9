package dev.varve.simhost;

import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Deadline;
import dev.varve.runtime.Disk;
import dev.varve.runtime.HeapBudget;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Network;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.runtime.Timer;
import dev.varve.runtime.system.Strand;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * One life of one process in a {@link SimWorld}. When it dies its fibers are abandoned where they
 * stand: no {@code finally} block runs and none of its futures completes.
 */
public final class SimHost implements Host {
  private HeapBudget.Account heap = new HeapBudget(Long.MAX_VALUE).open();
  private static final long START_MICROS = 1_800_000_000_000_000L;
  private static final long LONGEST_WAIT_NS = 1L << 60;
  private static final int MAX_RESUME_NS = 1_000_000;

  private final class SimLoop implements Loop {
    private final ArrayDeque<Runnable> tasks = new ArrayDeque<>();
    private boolean draining;
    private boolean closed;

    @Override
    public void execute(Runnable task) {
      if (closed || !alive) {
        return;
      }
      tasks.add(task);
      if (!draining) {
        draining = true;
        start(this::drain);
      }
    }

    /** Lets others run between batches, as a thread would that shares a machine. */
    private void drain() {
      for (int left = tasks.size(); left > 0 && !closed && alive; left--) {
        tasks.remove().run();
      }
      draining = !closed && !tasks.isEmpty();
      if (draining) {
        start(this::drain);
      }
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
      boolean[] cancelled = {false};
      Runnable unlessCancelled =
          () -> {
            if (!cancelled[0]) {
              task.run();
            }
          };
      Timer timer = SimHost.this.schedule(delay, () -> execute(unlessCancelled));
      return () -> {
        cancelled[0] = true;
        timer.cancel();
      };
    }

    @Override
    public void close() {
      closed = true;
    }
  }

  final Network.Caller identity;
  private final Scheduler scheduler;
  private final SimNetwork.Endpoint endpoint;
  private final SimDisk disk;
  private final Disk mounted;
  private final RandomGenerator random;
  private final Metrics metrics = new Metrics();
  private final Map<Class<?>, Object> shared = new ConcurrentHashMap<>();
  private final List<Scheduler.Event> overdue = new ArrayList<>();
  private long originNs;
  private long skewMicros;
  private boolean alive = true;
  private boolean paused;

  SimHost(
      Scheduler scheduler,
      SimNetwork network,
      SimDisk disk,
      Network.Caller identity,
      @Nullable Address address) {
    this.scheduler = scheduler;
    this.identity = identity;
    this.disk = disk;
    random = scheduler.random.split();
    originNs = random.nextLong(-1L << 50, 1L << 50);
    endpoint = network.attach(this, address);
    mounted = disk.mount(this);
  }

  public boolean paused() {
    return paused;
  }

  public boolean alive() {
    return alive;
  }

  /** Ends the process. Its connections close, and what it wrote without syncing stays for now. */
  public void kill() {
    die(true);
  }

  /** Ends the process in silence, and drops, keeps or tears whatever its disk had not synced. */
  public void powerLoss() {
    die(false);
    disk.powerLoss();
  }

  private void die(boolean closeConnections) {
    if (alive) {
      alive = false;
      overdue.clear();
      endpoint.detach(closeConnections);
    }
  }

  /** Freezes the process. Its clocks go on, and messages wait for it. */
  public void pause() {
    paused = true;
  }

  /** Wakes the process. What fell due meanwhile happens in a random order. */
  public void resume() {
    paused = false;
    overdue.forEach(event -> scheduler.enqueue(event, scheduler.random.nextInt(MAX_RESUME_NS)));
    overdue.clear();
  }

  /** Takes a pause off the monotonic clock, which stands still while a machine is suspended. */
  public void sleptFor(Duration pause) {
    originNs -= pause.toNanos();
  }

  /** Moves the wall clock, either way. */
  public void jumpClock(Duration by) {
    skewMicros += TimeUnit.MICROSECONDS.convert(by);
  }

  /** Says whether an event may run now, and keeps it for later if the process is paused. */
  boolean admit(Scheduler.Event event) {
    if (alive && paused) {
      overdue.add(event);
    }
    return alive && !paused;
  }

  @Override
  public String name() {
    return identity.name();
  }

  @Override
  public long nowNs() {
    return originNs + scheduler.nowNs();
  }

  @Override
  public long wallMicros() {
    return START_MICROS + skewMicros + scheduler.nowNs() / 1000;
  }

  @Override
  public RandomGenerator random() {
    return random;
  }

  @Override
  public RandomGenerator secrets() {
    return random;
  }

  /** Gives the node a heap of its own, for the parts that are made from now on. */
  public void limitHeap(long bytes) {
    heap = new HeapBudget(bytes).open();
  }

  @Override
  public HeapBudget.Account heap() {
    return heap;
  }

  @Override
  public int cores() {
    return 4;
  }

  /** A cache takes other paths once it is large, so half of the names get a large heap. */
  @Override
  public long heapBytes() {
    return name().hashCode() % 2 == 0 ? 8 << 20 : 4L << 30;
  }

  @Override
  public Loop newLoop(String name) {
    return new SimLoop();
  }

  /** Chance stands in for whether another thread happens to be running the strand. */
  @Override
  public Loop newStrand(String name) {
    return new Strand(newLoop(name), () -> alive() && !paused() && random().nextBoolean());
  }

  private void start(Runnable body) {
    scheduler.soon(this, () -> scheduler.resume(new Fiber(this, body)));
  }

  @Override
  public <T> CompletableFuture<T> spawn(Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    start(() -> {
      // The future completes outside the fiber, so that a callback which blocks is caught.
      try {
        T value = task.call();
        scheduler.after(0, this, () -> result.complete(value));
      } catch (Exception e) {
        scheduler.after(0, this, () -> result.completeExceptionally(e));
      }
    });
    return result;
  }

  @Override
  public <T> CompletableFuture<T> spawnHeavy(String name, Callable<T> task) {
    return spawn(task);
  }

  @Override
  public Timer schedule(Duration delay, Runnable action) {
    return scheduler.after(TimeUnit.NANOSECONDS.convert(delay), this, action);
  }

  /** Called from the test's own thread, this runs the world until the future is done. */
  @Override
  public <T> T await(CompletableFuture<T> future) {
    if (!future.isDone()) {
      NonBlockingAttempt.beforeSlowWork();
    }
    Deadline deadline = deadline();
    CompletableFuture<T> limited =
        deadline == null
            ? future
            : within(
                Duration.ofNanos(Math.clamp(timeLeftNs(), 0, LONGEST_WAIT_NS)),
                future,
                deadline.late());
    // An attempt gets here only if it need not wait, so a handler may make one.
    if (!NonBlockingAttempt.isActive()) {
      scheduler.block(limited);
    }
    try {
      return limited.join();
    } catch (CompletionException | CancellationException e) {
      throw VarveException.from(e);
    }
  }

  @Override
  public @Nullable Deadline deadline() {
    return scheduler.deadline();
  }

  @Override
  public <T extends @Nullable Object> T until(Deadline deadline, Supplier<T> work) {
    Deadline outer = scheduler.deadline();
    scheduler.setDeadline(deadline);
    try {
      return work.get();
    } finally {
      scheduler.setDeadline(outer);
    }
  }

  /** Computing takes no simulated time, so nobody is kept waiting. */
  @Override
  public void giveWay() {}

  @Override
  public Network network() {
    return endpoint;
  }

  @Override
  public Disk disk() {
    return mounted;
  }

  @Override
  public Metrics metrics() {
    return metrics;
  }

  @Override
  public <T> T shared(Class<T> type, Supplier<T> maker) {
    return type.cast(shared.computeIfAbsent(type, _ -> maker.get()));
  }

  @Override
  public void close() {
    kill();
  }
}
