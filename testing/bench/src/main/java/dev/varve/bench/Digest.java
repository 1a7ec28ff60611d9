package dev.varve.bench;

import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.function.ToDoubleFunction;
import java.util.stream.IntStream;

/** The last lines of a run: what a change to the read path is judged by, on one screen. */
final class Digest {
  /** How many seconds in a row must be as they were, for a disturbance to be over. */
  private static final int CALM_SECONDS = 5;

  private final Formatter out = new Formatter(Locale.ROOT);
  private final Summary seconds;
  private final Plan plan;

  /** Takes a summary with windows of one second. */
  Digest(Summary seconds) {
    this.seconds = seconds;
    plan = seconds.plan();
  }

  /** Adds how the run went, with a column for each stretch. */
  void course(List<Report.Stretch> stretches) {
    out.format("Each %d s:%n", stretches.getFirst().seconds());
    if (plan.stages().size() > 2) {
      row(
          "offered, k/s",
          stretches,
          s ->
              IntStream.range(s.from(), s.to())
                      .mapToDouble(second -> plan.stageAt(plan.nsAt(second)).readsPerSecond())
                      .sum()
                  / s.seconds()
                  / 1e3);
    }
    row("answered, k/s", stretches, s -> s.readsPerSecond() / 1e3);
    row("claim p99, ms", stretches, s -> s.of(Measure.CLAIM).p99Ms());
    row("commits, k/s", stretches, s -> s.commitsPerSecond() / 1e3);
  }

  /**
   * Adds how reads fared in a disturbance, and how long after it they were normal: with none
   * failing, and a p99 within twice that of the first timed seconds. One that takes no time is
   * judged to the end of the run.
   */
  void disturbance(String name, int at, int lasting, String more) {
    Report.Stretch during = between(at, lasting > 0 ? at + lasting : plan.seconds()).whole();
    double usualMs =
        between(0, Math.clamp(at, 1, Summary.WINDOW_SECONDS)).whole().of(Measure.CLAIM).p99Ms();
    List<Report.Stretch> all = between(0, plan.seconds()).windows();
    OptionalInt calmFrom =
        IntStream.rangeClosed(at + lasting, all.size() - CALM_SECONDS)
            .filter(first ->
                all.subList(first, first + CALM_SECONDS).stream()
                    .allMatch(
                        s -> s.failedReads() == 0 && s.of(Measure.CLAIM).p99Ms() <= 2 * usualMs))
            .findFirst();
    String recovery =
        calmFrom.isEmpty()
            ? "never normal"
            : "normal after " + (calmFrom.getAsInt() - at - lasting) + " s";
    out.format(
        "%s: answered %.0f/s, %.0f within %d ms, %d failed, claim p99 %s%s%s%n",
        name,
        during.readsPerSecond(),
        during.promptPerSecond(),
        Report.PROMPT_MS,
        during.failedReads(),
        brief(during.of(Measure.CLAIM).p99Ms()),
        at == 0 ? "" : " from " + brief(usualMs) + "; " + recovery,
        more);
  }

  /** Adds the waits of a stretch, and what each read that was answered in it cost. */
  void costs(Report.Stretch stretch, NodeMeter.Used used, Layout layout) {
    out.format(
        "Seconds %d to %d: %.0f reads/s, %d failed. p50/p99 ms:",
        stretch.from(), stretch.to(), stretch.readsPerSecond(), stretch.failedReads());
    for (Measure measure :
        List.of(
            Measure.CLAIM, Measure.OWN_WRITE, Measure.DATALOG, Measure.HISTORY, Measure.COMMIT)) {
      Report.Waits waits = stretch.of(measure);
      out.format(
          " %s %s/%s",
          measure.name().toLowerCase(Locale.ROOT), brief(waits.p50Ms()), brief(waits.p99Ms()));
    }
    out.format(
        "%n  p99.9 ms: claim %s commit %s%n",
        brief(stretch.of(Measure.CLAIM).p999Ms()), brief(stretch.of(Measure.COMMIT).p999Ms()));
    out.format("%s", Tables.costs(stretch));
    out.format(
        "A peer's compiling since its start: %.1f s. Most resident: %d MiB%n",
        between(-plan.warmupSeconds(), stretch.to()).whole().spent(Cost.COMPILING)
            / 1e9
            / plan.readers(),
        seconds.peakResidentMiB());
    ToDoubleFunction<Cost> relays = cost -> stretch.perRead(used.of(Layout.Group.RELAYS, cost));
    out.format(
        "Relay us/read: %.0f (compiling %.0f, collecting %.0f), with %.3f calls to storage%n",
        relays.applyAsDouble(Cost.PROCESS) / 1e3,
        relays.applyAsDouble(Cost.COMPILING) / 1e3,
        relays.applyAsDouble(Cost.COLLECTING) / 1e3,
        relays.applyAsDouble(Cost.STORAGE_CALLS));
    double ns = stretch.seconds() * 1e9;
    out.format("Cores:");
    for (Layout.Group group : Layout.Group.values()) {
      if (layout.isPinned()) {
        out.format(
            " %s %.1f/%d,",
            group.label(), used.busyNs().getOrDefault(group, 0L) / ns, layout.cores(group).size());
      } else if (used.nodes().containsKey(group)) {
        out.format(
            " %s %.2f,",
            group == Layout.Group.PEERS ? "HTTP peers" : group.label(),
            used.of(group, Cost.PROCESS) / ns);
      }
    }
    out.format(" stolen %.1f%n", used.stolenNs() / ns);
  }

  void line(String format, Object... values) {
    out.format(format + "%n", values);
  }

  @Override
  public String toString() {
    return out.toString();
  }

  private Report between(int from, int to) {
    return Report.merge(List.of(seconds), Report.Range.of(from, to));
  }

  private void row(
      String label, List<Report.Stretch> stretches, ToDoubleFunction<Report.Stretch> figure) {
    out.format("  %s:", label);
    stretches.forEach(stretch -> out.format(" %s", brief(figure.applyAsDouble(stretch))));
    out.format("%n");
  }

  private static String brief(double value) {
    return String.format(Locale.ROOT, value < 1 ? "%.2f" : value < 100 ? "%.1f" : "%.0f", value);
  }
}
