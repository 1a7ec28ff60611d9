package dev.varve.node.functions;

import dev.varve.db.Db;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SortedSet;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/** A node's hold on one {@link Worker}. Thread-safe. */
final class WorkerProcess {
  /** What a JVM exits with under {@code ExitOnOutOfMemoryError}. */
  static final int OUT_OF_MEMORY = 3;

  private static final Duration SILENCE = Duration.ofSeconds(2);
  private static final Duration LONGEST_START = Duration.ofSeconds(20);

  private final Process process;
  private final Duration longestSilence;
  private final Runnable disturbed;
  private final Wire wire;
  private final Habits habits = new Habits();
  private final AtomicLong calls = new AtomicLong();
  private final Map<Long, CompletableFuture<Wire.Body>> waiting = new ConcurrentHashMap<>();

  /** Gives what each call is told, once the process has ended. */
  private volatile @Nullable LongFunction<Wire.Ended> ended;

  private volatile boolean retired;
  private volatile long heardNs = System.nanoTime();

  /** Becomes true when the process first speaks, and false if it ends before that. */
  final CompletableFuture<Boolean> started;

  private WorkerProcess(
      Process process,
      CompletableFuture<Boolean> started,
      Duration longestSilence,
      Runnable disturbed) {
    this.started = started;
    this.longestSilence = longestSilence;
    this.disturbed = disturbed;
    this.process = process;
    this.wire = new Wire(process.getInputStream(), process.getOutputStream());
  }

  /** Takes the silence after which it is killed, and what hears of any shorter one. */
  static WorkerProcess start(long heapBytes, Duration longestSilence, Runnable disturbed) {
    CompletableFuture<Boolean> started = new CompletableFuture<>();
    try {
      Path options = WorkerCommand.writeOptions();
      var _ = started.thenRun(() -> options.toFile().delete());
      WorkerProcess worker =
          new WorkerProcess(
              WorkerCommand.of(heapBytes, options).start(), started, longestSilence, disturbed);
      Thread.ofPlatform().name("function-replies").daemon().start(worker::listen);
      Thread.ofPlatform().name("function-watch").daemon().start(worker::watch);
      return worker;
    } catch (IOException e) {
      started.complete(false);
      throw new VarveException(
          ErrorCode.OVERLOADED, "no process could be started for functions: " + e.getMessage());
    }
  }

  /** One that has a call which never returned takes no more, and ends with the last of the rest. */
  boolean takesCalls() {
    return ended == null && !retired;
  }

  /** Tells whether it is paused, or is collecting a heap that some call has filled. */
  boolean isSilent() {
    return System.nanoTime() - heardNs > SILENCE.toNanos();
  }

  void kill() {
    // Unlike the process's own method, this does not wait for a write to its pipe.
    process.toHandle().destroyForcibly();
  }

  /** Returns a call's value, its failure, or the end of this process. Blocks. */
  Wire.Body call(Wire.Request request, @Nullable Db db, long deadlineNs) {
    long call = calls.incrementAndGet();
    try {
      if (db == null) {
        return exchange(call, new Wire.Start(request, List.of()), deadlineNs);
      }
      Habits.Run run = habits.new Run(request, new Answers(db));
      Wire.Body heard = exchange(call, new Wire.Start(request, run.foresee()), deadlineNs);
      while (heard instanceof Wire.Read read) {
        heard = exchange(call, run.answer(read), deadlineNs);
      }
      run.end();
      return heard;
    } finally {
      waiting.remove(call);
    }
  }

  private Wire.Body exchange(long call, Wire.Body said, long deadlineNs) {
    CompletableFuture<Wire.Body> heard = new CompletableFuture<>();
    waiting.put(call, heard);
    LongFunction<Wire.Ended> end = ended;
    if (end != null) {
      return end.apply(call);
    }
    try {
      if (deadlineNs - System.nanoTime() > 0) {
        wire.send(call, said);
      }
      return heard.get(deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS);
    } catch (TimeoutException | ExecutionException | InterruptedException e) {
      if (e instanceof InterruptedException) {
        Thread.currentThread().interrupt();
      }
      retired = true;
      throw new VarveException(ErrorCode.OVERLOADED, "it has been given up");
    }
  }

  /** Counts silence in its own beats, since time in which this node stood still says nothing. */
  private void watch() {
    long lastHeardNs = heardNs;
    for (long beats = 0; ended == null; beats++) {
      if (heardNs != lastHeardNs) {
        lastHeardNs = heardNs;
        beats = 0;
      }
      Duration patience = started.isDone() ? longestSilence : LONGEST_START;
      if (beats >= patience.dividedBy(Wire.BEAT) || (retired && waiting.isEmpty())) {
        kill();
      }
      LockSupport.parkNanos(Wire.BEAT.toNanos());
    }
  }

  private void listen() {
    try {
      while (true) {
        Wire.Message message = wire.receive();
        if (isSilent()) {
          disturbed.run();
        }
        heardNs = System.nanoTime();
        started.complete(true);
        CompletableFuture<Wire.Body> heard = waiting.get(message.call());
        if (heard != null) {
          heard.complete(message.body());
        }
      }
    } catch (IOException _) {
      // It is ending, and its status says why.
      process.onExit().completeOnTimeout(process, 1, TimeUnit.SECONDS).join();
    } finally {
      kill();
      started.complete(false);
      int status = process.onExit().join().exitValue();
      SortedSet<Long> begun = new TreeSet<>(waiting.keySet());
      LongFunction<Wire.Ended> end = call -> new Wire.Ended(status, begun.headSet(call).size());
      ended = end;
      waiting.forEach((call, heard) -> heard.complete(end.apply(call)));
    }
  }
}
