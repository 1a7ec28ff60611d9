package dev.varve.bench;

import dev.varve.model.VarveException;
import java.util.Locale;

/**
 * A stretch of a run at steady rates, over all peers.
 *
 * @param routed whether all reads of a claim go to one peer, except those of an own write
 */
record Stage(int seconds, double writesPerSecond, double readsPerSecond, boolean routed) {
  Stage {
    if (seconds < 0 || !(writesPerSecond > 0) || !(readsPerSecond >= 0)) {
      throw VarveException.invalid("a stage needs some writes, and no negative time or rate");
    }
  }

  static Stage parse(String text) {
    if (!text.matches("\\d{1,6}(:\\d+(\\.\\d+)?){2}(:routed)?")) {
      throw VarveException.invalid("a stage is SECONDS:WRITES:READS[:routed], not " + text);
    }
    String[] parts = text.split(":", -1);
    return new Stage(
        Integer.parseInt(parts[0]),
        Double.parseDouble(parts[1]),
        Double.parseDouble(parts[2]),
        parts.length > 3);
  }

  Stage lasting(int otherSeconds, double timesTheWrites, double timesTheReads) {
    return new Stage(
        otherSeconds, timesTheWrites * writesPerSecond, timesTheReads * readsPerSecond, routed);
  }

  @Override
  public String toString() {
    return String.format(
        Locale.ROOT,
        "%,.0f tx/s and %,.0f reads/s%s",
        writesPerSecond,
        readsPerSecond,
        routed ? ", routed by claim" : "");
  }
}
