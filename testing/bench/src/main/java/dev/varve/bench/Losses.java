package dev.varve.bench;

import java.io.IOException;
import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import tools.jackson.databind.JsonNode;

/** Takes one node away in each window of a run, and reports the slowest calls of each window. */
final class Losses {
  private static final long INTO_WINDOW_NS = 2 * Plan.SECOND_NS;
  private static final long PAUSE_NS = 4 * Plan.SECOND_NS;

  private record Loss(String role, boolean killed) {
    String label() {
      return role + (killed ? " killed" : " paused for 4 s");
    }
  }

  /** The first window has none. Killed nodes stay away. */
  private static final List<Loss> LOSSES =
      List.of(
          new Loss("storage", false),
          new Loss("relay", false),
          new Loss("transactor", false),
          new Loss("storage", true),
          new Loss("transactor", true),
          new Loss("relay", true));

  static final int SECONDS = (LOSSES.size() + 1) * Summary.WINDOW_SECONDS;

  private Losses() {}

  static void inflict(LocalCluster cluster, Plan plan, RunClock clock)
      throws IOException, InterruptedException {
    long windowNs = plan.warmupSeconds() * Plan.SECOND_NS;
    for (Loss loss : LOSSES) {
      windowNs += Summary.WINDOW_SECONDS * Plan.SECOND_NS;
      clock.sleepUntil(windowNs - Plan.SECOND_NS);
      long pid = victim(cluster, loss.role());
      clock.sleepUntil(windowNs + INTO_WINDOW_NS);
      signal(loss.killed() ? "KILL" : "STOP", pid);
      if (!loss.killed()) {
        clock.sleepUntil(windowNs + INTO_WINDOW_NS + PAUSE_NS);
        signal("CONT", pid);
      }
    }
  }

  static String table(Report report) {
    Formatter out = new Formatter(Locale.ROOT);
    out.format("%-28s%27s%27s%n", "ms", "whole claim: p99 max failed", "commit: p99 max failed");
    for (int i = 0; i <= LOSSES.size(); i++) {
      out.format("%-28s", i == 0 ? "nothing lost" : LOSSES.get(i - 1).label());
      for (Measure measure : List.of(Measure.CLAIM, Measure.COMMIT)) {
        Report.Waits waits = report.windows().get(i).of(measure);
        out.format("%10.1f%10.1f%7d", waits.p99Ms(), waits.maxMs(), waits.failed());
      }
      out.format("%n");
    }
    return out.toString();
  }

  private static long victim(LocalCluster cluster, String role) throws IOException {
    for (JsonNode node : cluster.nodes()) {
      if (node.required("role").asString().equals(role)
          && (!role.equals("transactor") || node.required("active").asBoolean(false))) {
        return node.required("pid").asLong();
      }
    }
    throw new IOException("no " + role + " is at work");
  }

  private static void signal(String signal, long pid) throws IOException, InterruptedException {
    new ProcessBuilder("sh", "-c", "kill -" + signal + " " + pid).start().waitFor();
  }
}
