package dev.varve.bench;

import dev.varve.api.PeerStatus;
import dev.varve.model.Instants;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.StandardLoad;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;

/** Plays one application server's share of a plan. */
final class Driver {
  private static final long MEAN_SAMPLE_GAP_NS = Plan.SECOND_NS / 50;

  private Driver() {}

  /** Returns once the plan has ended, leaving a tally and evidence in a folder. */
  static void run(Plan plan, int index, Target target, Path out)
      throws IOException, InterruptedException, ExecutionException {
    Files.createDirectories(out);
    String name = "driver-" + index;
    Tally tally = new Tally(plan);
    long[] unindexedFacts = new long[plan.seconds()];
    double cpuSeconds;
    try (Evidence evidence = new Evidence(out.resolve(name + Evidence.SUFFIX))) {
      Seat seat =
          new Seat(
              index,
              plan,
              StandardLoad.of(plan.scale()),
              target,
              new RunClock(plan),
              tally,
              evidence);
      Reads reads = new Reads(seat);
      try (ExecutorService threads = Executors.newCachedThreadPool();
          Neighbours neighbours = new Neighbours(seat, reads)) {
        Future<?> reading = threads.submit(reads::run);
        Writes writes = new Writes(seat, neighbours);
        Future<?> writing = threads.submit(writes::run);
        cpuSeconds = watch(seat, unindexedFacts);
        reading.get();
        writing.get();
        writes.drain();
      }
      reads.drain();
    }
    Json.save(
        out.resolve(name + Tally.SUFFIX),
        tally.saved(unindexedFacts, cpuSeconds, peakResidentMiB()));
  }

  /** Samples the peer while the run is timed, and returns the processor time used meanwhile. */
  private static double watch(Seat seat, long[] unindexedFacts) {
    long fromNs = seat.plan().warmupSeconds() * Plan.SECOND_NS;
    seat.clock().sleepUntil(fromNs);
    Duration cpuBefore = cpu();
    Dice dice = new Dice(seat.index());
    for (long at = fromNs; at < seat.plan().endNs(); at += dice.below(2 * MEAN_SAMPLE_GAP_NS)) {
      seat.clock().sleepUntil(at);
      PeerStatus status = seat.target().status().orElse(null);
      if (status != null) {
        int second = (int) ((at - fromNs) / Plan.SECOND_NS);
        unindexedFacts[second] = Math.max(unindexedFacts[second], status.unindexedFacts());
        long ageMicros = Instants.toMicros(Instant.now()) - status.position().settledMicros();
        seat.tally()
            .waited(at, at + Math.min(ageMicros, Tally.FAILED_MICROS) * 1000, Measure.STALENESS);
      }
    }
    return cpu().minus(cpuBefore).toMillis() / 1000.0;
  }

  private static Duration cpu() {
    return ProcessHandle.current().info().totalCpuDuration().orElse(Duration.ZERO);
  }

  /** Returns 0 on systems other than Linux. */
  private static long peakResidentMiB() throws IOException {
    Path status = Path.of("/proc/self/status");
    return (Files.exists(status) ? Files.readAllLines(status) : List.<String>of())
        .stream()
            .filter(line -> line.startsWith("VmHWM:"))
            .mapToLong(line -> Long.parseLong(line.replaceAll("\\D", "")) / 1024)
            .sum();
  }
}
