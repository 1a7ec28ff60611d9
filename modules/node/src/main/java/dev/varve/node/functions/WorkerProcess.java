package dev.varve.node.functions;

import dev.varve.db.Db;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** A node's hold on one {@link Worker}. Thread-safe. */
final class WorkerProcess {
  /** What a JVM exits with under {@code ExitOnOutOfMemoryError}. */
  static final int OUT_OF_MEMORY = 3;

  /** The node's flags that a function may rely on. The others size it, or open its ports. */
  private static final Pattern INHERITED =
      Pattern.compile("-D(?!com\\.sun\\.management).*|--(add|enable)-.*|-[ed]a(:.*)?");

  private final Process process;
  private final Wire wire;
  private final Habits habits = new Habits();
  private final AtomicLong calls = new AtomicLong();
  private final Map<Long, CompletableFuture<Wire.Body>> waiting = new ConcurrentHashMap<>();
  private volatile Wire.@Nullable Ended ended;

  private WorkerProcess(Process process) {
    this.process = process;
    this.wire = new Wire(process.getInputStream(), process.getOutputStream());
  }

  static WorkerProcess start(long heapBytes) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    ManagementFactory.getRuntimeMXBean().getInputArguments().stream()
        .filter(INHERITED.asMatchPredicate())
        .forEach(command::add);
    command.addAll(
        List.of(
            "-Xms" + Math.min(64, heapBytes >> 20) + "m",
            "-Xmx" + (heapBytes >> 20) + "m",
            "-XX:+UseSerialGC",
            "-XX:+ExitOnOutOfMemoryError",
            "-XX:+PerfDisableSharedMem",
            "-XX:+DisplayVMOutputToStderr",
            "-Xlog:disable",
            "-cp",
            System.getProperty("java.class.path"),
            Worker.class.getName()));
    ProcessBuilder builder =
        new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
    builder
        .environment()
        .keySet()
        .removeAll(List.of("JAVA_TOOL_OPTIONS", "JDK_JAVA_OPTIONS", "_JAVA_OPTIONS"));
    try {
      WorkerProcess worker = new WorkerProcess(builder.start());
      Thread.ofPlatform().name("function-replies").daemon().start(worker::listen);
      return worker;
    } catch (IOException e) {
      throw new VarveException(
          ErrorCode.OVERLOADED, "no process could be started for functions: " + e.getMessage());
    }
  }

  boolean hasEnded() {
    return ended != null;
  }

  void kill() {
    // Unlike the process's own method, this does not wait for a write to its pipe.
    process.toHandle().destroyForcibly();
  }

  /**
   * Returns a call's value, its failure, or the end of this process, which comes about if the call
   * outlasts its deadline. Blocks.
   */
  Wire.Body call(Wire.Request request, @Nullable Db db, long deadlineNs) {
    long call = calls.incrementAndGet();
    CompletableFuture<Boolean> returned = new CompletableFuture<>();
    returned
        .completeOnTimeout(false, deadlineNs - System.nanoTime(), TimeUnit.NANOSECONDS)
        .thenAccept(inTime -> {
          if (!inTime) {
            kill();
          }
        });
    try {
      if (db == null) {
        return exchange(call, new Wire.Start(request, 0, List.of()));
      }
      Habits.Run run = habits.new Run(request, new Answers(db));
      Wire.Body heard = exchange(call, new Wire.Start(request, db.t(), run.foresee()));
      while (heard instanceof Wire.Read read) {
        heard = exchange(call, run.answer(read));
      }
      run.end();
      return heard;
    } finally {
      returned.complete(true);
      waiting.remove(call);
    }
  }

  private Wire.Body exchange(long call, Wire.Body said) {
    CompletableFuture<Wire.Body> heard = new CompletableFuture<>();
    waiting.put(call, heard);
    Wire.Ended end = ended;
    if (end != null) {
      return end;
    }
    wire.send(call, said);
    return heard.join();
  }

  private void listen() {
    try {
      while (true) {
        Wire.Message message = wire.receive();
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
      Wire.Ended end = new Wire.Ended(process.onExit().join().exitValue());
      ended = end;
      waiting.values().forEach(heard -> heard.complete(end));
    }
  }
}
