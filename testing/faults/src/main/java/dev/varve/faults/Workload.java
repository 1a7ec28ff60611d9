package dev.varve.faults;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.faults.check.Outcome;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.Write;
import dev.varve.peer.Varve;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.runtime.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Drives a new database at a steady pace, and records every call. While two seconds' worth of
 * errands are unfinished no more start, and at most a second of lost time is made up afterwards.
 */
final class Workload implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Workload.class);
  private static final long SECOND_NS = Duration.ofSeconds(1).toNanos();
  static final Duration RECOVERY = Duration.ofMinutes(2);

  /** Twelve times the longest timeout that a client gives. */
  private static final Duration LONGEST_CALL = Duration.ofMinutes(1);

  private static final int EMBEDDED_PEERS = 2;

  private interface Errand {
    void run() throws InterruptedException;
  }

  private final Subjects subjects;
  private final Connection first;
  private final List<Target> targets = new ArrayList<>();
  private final CallFile file;
  private final Recorder recorder;
  private final Hangs hangs;
  private final Clients clients;
  private final Straggler straggler;
  private final Auditor auditor;
  private final long seed;
  private final ExecutorService errands = Executors.newVirtualThreadPerTaskExecutor();
  private final List<Thread> pacers = new ArrayList<>();

  /** Whether each claim's last write was saved, while that is not known to be so. */
  private final Map<Claim, CompletableFuture<Boolean>> unfinished = new ConcurrentHashMap<>();

  private final AtomicInteger running = new AtomicInteger();
  private volatile long ticks = 1;
  private volatile boolean stopping;

  /** Sets the database up, and starts the load. */
  Workload(Path clusterDir, Pace pace, Path record) throws IOException {
    seed = pace.seed;
    subjects = Subjects.of(seed, pace.openClaims());
    first = Varve.connect(clusterDir);
    Outcome.Saved setUp = setUp(first);
    for (int i = 1; i <= EMBEDDED_PEERS; i++) {
      targets.add(new EmbeddedTarget("embedded-" + i, i == 1 ? first : Varve.connect(clusterDir)));
    }
    for (Cluster.Node peer :
        ClusterFile.read(clusterDir.resolve("cluster.json")).nodes(Role.PEER)) {
      targets.add(new HttpTarget(peer, clusterDir));
    }
    file =
        new CallFile(
            record, new CallFile.Header(seed, pace.openClaims(), Instant.now().toEpochMilli()));
    recorder = new Recorder(subjects, file::add, 0);
    hangs = new Hangs(recorder, LONGEST_CALL, record);
    clients =
        new Clients(
            subjects,
            recorder,
            targets.subList(0, EMBEDDED_PEERS),
            targets.subList(EMBEDDED_PEERS, targets.size()),
            setUp);
    straggler =
        new Straggler(
            clusterDir, Path.of(record + "-straggler.json"), targets.getFirst(), recorder);
    auditor = new Auditor(clusterDir, record, setUp.t());
    List<String> stuck = awaitRecovery();
    if (!stuck.isEmpty()) {
      throw new IOException("before any fault, " + stuck);
    }
    pace(pace.writes, this::nextWrite);
    pace(pace.reads, n -> () -> clients.ask(ticks, new Dice(seed, 2, n)));
    pace(pace.swaps, n -> () -> clients.swap(new Dice(seed, 3, n)));
    pace(0.4, _ -> straggler::race);
    pace(0.2, _ -> auditor::keepCheckpoint);
    pace(0.2, _ -> () -> LOG.info("writer: {}", writer()));
    pace(0.2, _ -> recorder::logProgress);
    pace(0.2, _ -> hangs::look);
  }

  /** Reads the clock that the calls are timed on. */
  long nowNs() {
    return recorder.nowNs();
  }

  /** Returns the transactor that a peer last heard was writing. */
  @Nullable String writer() {
    return first.status().writer();
  }

  /** Waits until every peer passes the {@link Probes}, and lists those that do not. */
  List<String> awaitRecovery() {
    Probes probes = new Probes(targets.stream().map(Target::name).toList());
    eventually(() -> probes.round(this::probe));
    return probes.complaints();
  }

  private Optional<Duration> probe(String peer) {
    Target target =
        targets.stream().filter(each -> each.name().equals(peer)).findAny().orElseThrow();
    long fromNs = nowNs();
    return clients.works(target)
        ? Optional.of(Duration.ofNanos(nowNs() - fromNs))
        : Optional.empty();
  }

  /**
   * Stops the load, once faults have stopped.
   *
   * @return what failed to recover
   */
  List<String> finish() throws InterruptedException {
    stopping = true;
    for (Thread pacer : pacers) {
      pacer.interrupt();
      pacer.join();
    }
    List<String> failures = new ArrayList<>();
    if (!eventually(() -> running.get() == 0)) {
      hangs.report(running + " errands were still unfinished after " + RECOVERY.toSeconds() + " s");
    }
    clients.abandon();
    failures.addAll(awaitRecovery());
    errands.shutdown();
    if (!errands.awaitTermination(RECOVERY.toSeconds(), TimeUnit.SECONDS)) {
      hangs.report("some calls never returned");
    }
    failures.addAll(hangs.failures());
    failures.addAll(auditor.finish());
    recorder.logProgress();
    return failures;
  }

  @Override
  public void close() throws IOException {
    stopping = true;
    clients.abandon();
    pacers.forEach(Thread::interrupt);
    targets.forEach(Target::close);
    straggler.close();
    auditor.close();
    file.close();
  }

  private Outcome.Saved setUp(Connection connection) {
    if (connection.db(Basis.NEWEST.synced().within(RECOVERY)).t() > 0) {
      throw VarveException.invalid("the load needs a new database, and this one has transactions");
    }
    TxResult last = null;
    for (TxRequest request : subjects.setup()) {
      last = connection.transactAsync(request, null, RECOVERY).join();
    }
    return new Outcome.Saved(Objects.requireNonNull(last).t(), last.instantMicros());
  }

  private Errand nextWrite(long tick) {
    Write write = subjects.load().schedule().at(tick);
    CompletableFuture<Boolean> saved = new CompletableFuture<>();
    CompletableFuture<Boolean> before = unfinished.put(write.claim(), saved);
    ticks = tick + 1;
    return () -> {
      saved.complete(
          (before == null || before.join())
              && clients.write(write, new Dice(seed, 1, tick), errands));
      if (saved.join()) {
        unfinished.remove(write.claim(), saved);
      }
    };
  }

  private void pace(double perSecond, LongFunction<Errand> source) {
    if (perSecond > 0) {
      pacers.add(Thread.ofPlatform().daemon().start(() -> repeat(perSecond, source)));
    }
  }

  private void repeat(double perSecond, LongFunction<Errand> source) {
    Semaphore room = new Semaphore(1 + (int) (2 * perSecond));
    long dueNs = nowNs();
    try {
      for (long n = 0; !stopping; n++) {
        room.acquire();
        dueNs = Math.max(dueNs + (long) (SECOND_NS / perSecond), nowNs() - SECOND_NS);
        LockSupport.parkNanos(dueNs - nowNs());
        start(source.apply(n), room);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void start(Errand errand, Semaphore room) {
    running.incrementAndGet();
    errands.execute(() -> {
      try {
        errand.run();
      } catch (InterruptedException e) {
        Thread.currentThread().interrupt();
      } finally {
        running.decrementAndGet();
        room.release();
      }
    });
  }

  /** Says whether a condition comes true in the time that a recovery may take. */
  static boolean eventually(BooleanSupplier condition) {
    long deadlineNs = System.nanoTime() + RECOVERY.toNanos();
    while (!condition.getAsBoolean()) {
      if (System.nanoTime() - deadlineNs > 0) {
        return false;
      }
      LockSupport.parkNanos(SECOND_NS / 10);
    }
    return true;
  }
}
