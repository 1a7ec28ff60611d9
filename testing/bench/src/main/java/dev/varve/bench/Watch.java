package dev.varve.bench;

import dev.varve.api.PeerStatus;
import dev.varve.model.Instants;
import dev.varve.oracle.Dice;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;

/** Samples a driver and its peer at a random moment of each second, and saves its files. */
final class Watch {
  static final int SAVE_SECONDS = 5;

  private Watch() {}

  /** Returns when the run ends. */
  static void run(Seat seat) throws IOException {
    Dice dice = new Dice(seat.index());
    Pauses pauses = new Pauses();
    int residentMiB = peakResidentMiB();
    for (long second = 0; second < seat.plan().endNs() / Plan.SECOND_NS; second++) {
      long atNs = second * Plan.SECOND_NS + dice.below(Plan.SECOND_NS);
      if (!seat.clock().reach(atNs)) {
        return;
      }
      PeerStatus status = seat.target().status().orElse(null);
      if (status != null) {
        long ageMicros = Instants.toMicros(Instant.now()) - status.position().settledMicros();
        seat.tally()
            .waited(
                atNs, atNs + Math.min(ageMicros, Tally.FAILED_MICROS) * 1000, Measure.STALENESS);
      }
      seat.tally().sampled(atNs, status == null ? 0 : status.unindexedFacts(), residentMiB);
      if (seat.index() >= seat.plan().writers()) {
        pauses.look(seat.tally(), atNs);
      }
      seat.transcript().flush();
      if ((second + seat.index()) % SAVE_SECONDS == 0) {
        residentMiB = peakResidentMiB();
        seat.tally().flush();
        seat.evidence().flush();
      }
    }
    seat.tally().sampled(seat.plan().endNs() - 1, 0, peakResidentMiB());
  }

  /** Returns 0 on systems other than Linux. */
  private static int peakResidentMiB() throws IOException {
    Path path = Path.of("/proc/self/status");
    String status = Files.exists(path) ? Files.readString(path, StandardCharsets.ISO_8859_1) : "";
    int at = status.indexOf("VmHWM:");
    return at < 0
        ? 0
        : Integer.parseInt(status.substring(at + 6, status.indexOf("kB", at)).strip()) / 1024;
  }
}
