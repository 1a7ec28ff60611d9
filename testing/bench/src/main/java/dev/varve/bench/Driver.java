package dev.varve.bench;

import dev.varve.oracle.load.StandardLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;

/** Plays one application server's share of a plan. */
final class Driver {
  private Driver() {}

  /**
   * Returns once the plan has ended, leaving a tally, evidence and a transcript in a folder.
   * SIGTERM ends it early, once the calls that were due have been made.
   */
  static void run(Plan plan, int index, Target target, Path out)
      throws IOException, InterruptedException, ExecutionException {
    Files.createDirectories(out);
    String name = "driver-" + index;
    RunClock clock = new RunClock(plan);
    CompletableFuture<Void> saved = new CompletableFuture<>();
    Runtime.getRuntime()
        .addShutdownHook(
            new Thread(() -> {
              clock.stop();
              saved.completeOnTimeout(null, 2, TimeUnit.MINUTES).join();
            }));
    try (Tally tally = new Tally(plan, index, out.resolve(name + Tally.SUFFIX))) {
      try (Evidence evidence = new Evidence(out.resolve(name + Evidence.SUFFIX));
          Transcript transcript = new Transcript(out, name, plan.retellOneIn())) {
        StandardLoad load = StandardLoad.of(plan.scale());
        play(
            new Seat(
                index, plan, load, target, clock, tally, evidence, transcript, new DriverMeter()));
      }
      tally.ended();
    } finally {
      saved.complete(null);
    }
  }

  private static void play(Seat seat) throws IOException, InterruptedException, ExecutionException {
    Reads reads = new Reads(seat);
    Visibility visibility = new Visibility(seat);
    try (ExecutorService threads = Executors.newCachedThreadPool(DriverThreads::unstarted);
        Neighbours neighbours = new Neighbours(seat, reads)) {
      Writes writes = new Writes(seat, reads, neighbours, visibility);
      List<Future<?>> parts =
          List.of(
              threads.submit(() -> {
                reads.first();
                new Rehearsal(seat).run();
              }),
              threads.submit(reads::run),
              threads.submit(writes::run),
              threads.submit(visibility::run),
              threads.submit(() -> seat.meter().run(seat)),
              threads.submit(() -> {
                Watch.run(seat);
                return seat;
              }));
      for (Future<?> part : parts) {
        part.get();
      }
      writes.drain();
    }
    reads.drain();
  }
}
