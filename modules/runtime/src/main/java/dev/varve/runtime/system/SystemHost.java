package dev.varve.runtime.system;

import dev.varve.model.ErrorCode;
import dev.varve.model.Instants;
import dev.varve.model.VarveException;
import dev.varve.runtime.Acquaintances;
import dev.varve.runtime.Address;
import dev.varve.runtime.ClockDoubt;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Credentials;
import dev.varve.runtime.DataDirectory;
import dev.varve.runtime.Disk;
import dev.varve.runtime.Era;
import dev.varve.runtime.HeapBudget;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Network;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.runtime.Pauses;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.runtime.ThreadScoped;
import dev.varve.runtime.Timer;
import dev.varve.runtime.Unit;
import dev.varve.runtime.net.Greeting;
import dev.varve.runtime.net.TlsNetwork;
import dev.varve.runtime.net.Transport;
import dev.varve.runtime.net.TransportHost;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A host on the real clock, threads and disk. */
public final class SystemHost implements TransportHost {
  private static final Logger LOG = LoggerFactory.getLogger(SystemHost.class);
  private static final ThreadScoped<SystemHost> OWNER = new ThreadScoped<>();
  private static final ThreadScoped<Unit> IN_APPLICATION = new ThreadScoped<>();
  private static final Duration CLOSE_PATIENCE = Duration.ofSeconds(5);

  /** Unwinds a task of a closed host, past the handlers that would retry. */
  private static final class Stopped extends Error {
    Stopped() {
      super("the node has stopped", null, false, false);
    }
  }

  /** A timer's action that is set again whenever it runs out of memory. */
  private final class SureAction implements Runnable {
    private static final Duration RETRY = Duration.ofMillis(100);

    private final Runnable action;

    SureAction(Runnable action) {
      this.action = action;
    }

    @Override
    public void run() {
      boolean settled = runLogged(action);
      while (!settled && !closed) {
        try {
          timers.schedule(RETRY, this);
          settled = true;
        } catch (OutOfMemoryError ignored) {
          // Each try waits for a collection.
        }
      }
    }
  }

  private final String name;
  private final InstantSource clock;
  private final Metrics metrics = new Metrics();
  private final Map<Class<?>, Object> shared = new ConcurrentHashMap<>();
  private final HeapBudget.Account heap;
  private final @Nullable DataDirectory disk;
  private final Transport network;
  private final TimerThread timers;
  private final ExecutorService cheapThreads;
  private final ExecutorService heavyThreads;
  private final Set<TimerThread> loops = ConcurrentHashMap.newKeySet();
  private final Map<Thread, CompletableFuture<?>> awaited = new ConcurrentHashMap<>();
  private final LongAdder limitedWaits = new LongAdder();
  private volatile boolean closed;
  private volatile Runnable favor = () -> {};

  public SystemHost(
      String name,
      @Nullable DataDirectory dataDir,
      InstantSource clock,
      Function<SystemHost, Transport> connect) {
    this.name = name;
    this.clock = clock;
    if (clock instanceof ClockDoubt doubt) {
      shared.put(ClockDoubt.class, doubt);
    }
    this.disk = dataDir;
    this.heap = HeapBudget.PROCESS.open();
    heap.export(metrics);
    this.timers = scheduler("timer");
    // Before Java 24, callers that wait inside `synchronized` can hold every carrier of virtual
    // threads.
    this.cheapThreads =
        Runtime.version().feature() < 24
            ? Executors.newCachedThreadPool(threads("task"))
            : Executors.newThreadPerTaskExecutor(Thread.ofVirtual().name(name + "-task").factory());
    this.heavyThreads = Executors.newCachedThreadPool(threads("worker"));
    try {
      this.network = connect.apply(this);
    } catch (RuntimeException e) {
      release();
      throw e;
    }
  }

  /**
   * Starts a host that talks to other processes over mutual TLS.
   *
   * @param listen where to take calls, or null for a node that only makes them
   * @param dataDir the directory that {@link #disk} stands for, which the host closes
   */
  public static SystemHost start(
      String name,
      Cluster cluster,
      @Nullable Address listen,
      @Nullable DataDirectory dataDir,
      Credentials credentials,
      Revocations revoked) {
    return start(name, cluster, listen, dataDir, credentials, revoked, Era.ANY);
  }

  /** Starts a host that is to be closed once an era has passed. */
  public static SystemHost start(
      String name,
      Cluster cluster,
      @Nullable Address listen,
      @Nullable DataDirectory dataDir,
      Credentials credentials,
      Revocations revoked,
      Era era) {
    return start(name, cluster, listen, dataDir, credentials, revoked, era, () -> {});
  }

  /** Takes the way to {@link #favorThisThread favor a thread}, which Java 21 has no call for. */
  public static SystemHost start(
      String name,
      Cluster cluster,
      @Nullable Address listen,
      @Nullable DataDirectory dataDir,
      Credentials credentials,
      Revocations revoked,
      Era era,
      Runnable favor) {
    if (revoked.contains(credentials.certificate().getSerialNumber())) {
      if (dataDir != null) {
        dataDir.close();
      }
      throw new VarveException(
          ErrorCode.UNAUTHORIZED,
          "these credentials of " + credentials.holder().name() + " have been revoked");
    }
    // Only the judges of instants doubt a clock at a start. A writer that did would date them
    // early.
    SteadyClock judge =
        dataDir != null && credentials.holder().role() == Role.STORAGE
            ? SteadyClock.resumed(dataDir.path())
            : null;
    InstantSource believing =
        credentials.holder().role() == Role.TRANSACTOR ? SteadyClock.dating() : SteadyClock.SYSTEM;
    SystemHost started =
        new SystemHost(
            name,
            dataDir,
            judge == null ? believing : judge,
            host ->
                new TlsNetwork(
                    host.favoringBy(favor),
                    new Greeting(cluster.database(), era, Acquaintances.of(host)),
                    listen,
                    credentials,
                    revoked));
    revoked.follow(started);
    if (judge != null) {
      judge.keepOn(started);
    }
    return started;
  }

  /** Starts a host that accepts every certificate of its authority. */
  public static SystemHost start(
      String name,
      Cluster cluster,
      @Nullable Address listen,
      @Nullable DataDirectory dataDir,
      Credentials credentials) {
    return start(name, cluster, listen, dataDir, credentials, Revocations.NONE);
  }

  @Override
  public String name() {
    return name;
  }

  @Override
  public long nowNs() {
    return System.nanoTime();
  }

  @Override
  public long wallMicros() {
    return Instants.toMicros(clock.instant());
  }

  @Override
  public RandomGenerator random() {
    return () -> ThreadLocalRandom.current().nextLong();
  }

  @Override
  public int cores() {
    return Runtime.getRuntime().availableProcessors();
  }

  @Override
  public Loop newLoop(String loopName) {
    TimerThread thread = scheduler(loopName);
    return new Loop() {
      private volatile boolean stopped;

      @Override
      public void execute(Runnable task) {
        schedule(Duration.ZERO, task);
      }

      @Override
      public Timer schedule(Duration delay, Runnable task) {
        return after(thread, delay, unlessStopped(task));
      }

      @Override
      public void every(Duration pause, Runnable task) {
        Runnable step = unlessStopped(task);
        thread.every(
            pause,
            () -> {
              runLogged(step);
              if (closed) {
                thread.shutdown();
              }
            });
      }

      @Override
      public void repeat(Runnable task) {
        every(Duration.ZERO, task);
      }

      private Runnable unlessStopped(Runnable task) {
        return () -> {
          if (!stopped) {
            task.run();
          }
        };
      }

      @Override
      public void close() {
        stopped = true;
        thread.shutdown();
        loops.removeIf(TimerThread::isTerminated);
      }
    };
  }

  @Override
  public Loop newStrand(String loopName) {
    Loop own = newLoop(loopName);
    own.execute(this::favorThisThread);
    return new Strand(own, () -> !closed);
  }

  @Override
  public <T> CompletableFuture<T> spawn(Callable<T> task) {
    return submit(cheapThreads, task);
  }

  @Override
  public <T> CompletableFuture<T> spawnHeavy(String taskName, Callable<T> task) {
    return submit(
        heavyThreads,
        () -> {
          Thread.currentThread().setName(name + "-" + taskName);
          return task.call();
        });
  }

  @Override
  public void callApplication(Runnable code) {
    IN_APPLICATION.run(Unit.UNIT, code);
  }

  private SystemHost favoringBy(Runnable way) {
    favor = way;
    return this;
  }

  @Override
  public void favorThisThread() {
    favor.run();
  }

  @Override
  public Timer schedule(Duration delay, Runnable action) {
    return after(timers, delay, action);
  }

  @Override
  public void scheduleSurely(Duration delay, Runnable action) {
    timers.schedule(delay, new SureAction(action));
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    return outcome(future.isDone() && !closed ? future : block(future.copy(), Long.MAX_VALUE));
  }

  @Override
  public int waiters() {
    return limitedWaits.intValue();
  }

  /** The waiting thread keeps the time itself, which saves waking the timers' thread twice. */
  @Override
  public void awaitAtMost(Duration limit, CompletableFuture<?> future) {
    CompletableFuture<Unit> wait =
        block(future.handle((unused, unused2) -> Unit.UNIT), TimeUnit.NANOSECONDS.convert(limit));
    wait.complete(Unit.UNIT);
    outcome(wait);
  }

  private <T> T outcome(CompletableFuture<T> done) {
    try {
      return done.join();
    } catch (CompletionException | CancellationException e) {
      if (closed && OWNER.isBound() && !IN_APPLICATION.isBound()) {
        throw new Stopped();
      }
      throw VarveException.from(e);
    }
  }

  @Override
  @SuppressWarnings("ThreadPriorityCheck") // For a virtual thread, yielding is not a mere hint.
  public void giveWay() {
    if (Thread.currentThread().isVirtual()) {
      Thread.yield();
    }
  }

  @Override
  public Pauses pauses() {
    return Pauses.ofThisProcess();
  }

  @Override
  public Network network() {
    return network;
  }

  @Override
  public Disk disk() {
    if (disk == null) {
      throw VarveException.invalid(name + " was started without a data directory");
    }
    return disk;
  }

  @Override
  public Metrics metrics() {
    return metrics;
  }

  @Override
  public <T> T shared(Class<T> type, Supplier<T> maker) {
    return type.cast(shared.computeIfAbsent(type, unused -> maker.get()));
  }

  @Override
  public void close() {
    closed = true;
    network.close();
    release();
  }

  @Override
  public HeapBudget.Account heap() {
    return heap;
  }

  @Override
  public ThreadFactory threads(String purpose) {
    return Thread.ofPlatform().daemon().name(name + "-" + purpose).factory();
  }

  @Override
  public VarveException closedError() {
    return new VarveException(ErrorCode.UNAVAILABLE, network.era().closed(name));
  }

  private void release() {
    cheapThreads.shutdown();
    heavyThreads.shutdown();
    loops.forEach(TimerThread::shutdown);
    awaited.values().forEach(wait -> wait.completeExceptionally(closedError()));
    long deadlineNs = nowNs() + CLOSE_PATIENCE.toNanos();
    // An interrupt does not cut this short, or a task could still write after the disk is unlocked.
    boolean interrupted = false;
    for (boolean over = OWNER.isBound(); !over; ) {
      try {
        var unused = cheapThreads.awaitTermination(deadlineNs - nowNs(), TimeUnit.NANOSECONDS);
        unused = heavyThreads.awaitTermination(deadlineNs - nowNs(), TimeUnit.NANOSECONDS);
        for (TimerThread loop : loops) {
          loop.awaitTermination(deadlineNs - nowNs());
        }
        over = true;
      } catch (InterruptedException ignored) {
        interrupted = true;
      }
    }
    heap.close();
    if (disk != null) {
      disk.close();
    }
    if (interrupted) {
      Thread.currentThread().interrupt();
    }
  }

  /** Returns the future once it is done or time is up, unless the deadline comes first. */
  private <T> CompletableFuture<T> block(CompletableFuture<T> wait, long limitNs) {
    NonBlockingAttempt.beforeSlowWork();
    int limited = deadline() == null ? 0 : 1;
    awaited.put(Thread.currentThread(), wait);
    limitedWaits.add(limited);
    try {
      if (closed) {
        return CompletableFuture.failedFuture(closedError());
      }
      long patienceNs = Math.min(limitNs, timeLeftNs());
      if (patienceNs == Long.MAX_VALUE) {
        wait.get();
      } else {
        // A timed get would build an exception, with its stack, each time that it runs out.
        CountDownLatch done = new CountDownLatch(1);
        wait.whenComplete((unused, unused2) -> done.countDown());
        if (!done.await(patienceNs, TimeUnit.NANOSECONDS) && patienceNs < limitNs) {
          throw Objects.requireNonNull(deadline()).late().get();
        }
      }
      return wait;
    } catch (ExecutionException ignored) {
      return wait;
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new VarveException(ErrorCode.TIMEOUT, "the wait was interrupted", e);
    } finally {
      limitedWaits.add(-limited);
      awaited.remove(Thread.currentThread());
    }
  }

  private TimerThread scheduler(String purpose) {
    TimerThread thread = new TimerThread(threads(purpose));
    loops.add(thread);
    if (closed) {
      thread.shutdown();
    }
    return thread;
  }

  private Timer after(TimerThread thread, Duration delay, Runnable task) {
    return thread.schedule(delay, () -> runLogged(task));
  }

  /** Runs a task and logs its failure. Returns false if it ran out of memory. Never throws. */
  private boolean runLogged(Runnable task) {
    try {
      if (!closed) {
        OWNER.run(this, task);
      }
      return true;
    } catch (RuntimeException | Error e) {
      try {
        if (!closed) {
          LOG.error("A task on {} failed", Thread.currentThread().getName(), e);
        }
      } catch (RuntimeException | Error ignored) {
        // A full heap has no room for the message either.
      }
      return !(e instanceof OutOfMemoryError);
    }
  }

  private <T> CompletableFuture<T> submit(Executor executor, Callable<T> task) {
    CompletableFuture<T> result = new CompletableFuture<>();
    try {
      executor.execute(() -> {
        try {
          result.complete(OWNER.call(this, task::call));
        } catch (Stopped e) {
          result.completeExceptionally(closedError());
        } catch (Exception | Error e) {
          result.completeExceptionally(e);
        }
      });
    } catch (RejectedExecutionException e) {
      result.completeExceptionally(closedError());
    }
    return result;
  }
}
