package dev.varve.bench;

import java.io.IOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** One plan, played on a {@link Fleet}: its drivers, its faults and what they came to. */
final class Trial {
  private static final Logger LOG = LoggerFactory.getLogger(Trial.class);

  private final Fleet fleet;
  private final RunFolder folder;
  private final Plan plan;
  private final RunClock clock;
  private final NodeMeter meter;
  private final List<Process> drivers = new ArrayList<>();
  private final Map<Fault, Future<Fault.Outcome>> faults = new LinkedHashMap<>();

  /** A search stops its drivers early, and what follows its last step is left out. */
  private final Report.Range played = new Report.Range();

  Trial(Fleet fleet, RunFolder folder) {
    this.fleet = fleet;
    this.folder = folder;
    plan = folder.plan();
    clock = new RunClock(plan);
    meter = new NodeMeter(fleet);
  }

  /** Cold drivers start only as their load does, and so owe the calls that fall due meanwhile. */
  void startDrivers(boolean cold, int runaways) throws IOException {
    if (cold) {
      clock.sleepUntil(0);
    }
    for (int index = 0; index < plan.drivers().size(); index++) {
      Layout.Group group = index < plan.writers() ? Layout.Group.WRITERS : Layout.Group.PEERS;
      drivers.add(fleet.startDriver(folder, index, group, runaways));
    }
    LOG.info("driving for {} s", plan.endNs() / Plan.SECOND_NS);
  }

  /** Returns once the drivers have ended. A plan with a tail ends in the death of every node. */
  void play(List<Fault> planned, @Nullable RateSearch search)
      throws IOException, InterruptedException, ExecutionException {
    try (ExecutorService threads = Executors.newCachedThreadPool()) {
      Future<?> metering = threads.submit(() -> meter.run(plan, clock));
      Future<?> syncing = threads.submit(() -> WriteBack.run(folder.path(), clock, plan.endNs()));
      planned.forEach(
          fault -> faults.put(fault, threads.submit(() -> fault.inflict(fleet, plan, clock))));
      if (search != null) {
        stopWhenOver(search);
      }
      metering.get();
      syncing.get();
    }
    if (plan.tailSeconds() > 0) {
      clock.sleepUntil(clock.atMost(plan.endNs() + Plan.SECOND_NS));
      fleet.kill(fleet.nodes());
      System.out.println("Killed every node with writes in flight");
    }
    for (Process driver : drivers) {
      driver.waitFor();
    }
    for (Future<?> fault : faults.values()) {
      fault.get();
    }
  }

  /** Prints the tables and then the digest. Returns whether every driver ended, and was right. */
  boolean print(Pace pace, String audit) throws IOException {
    RateSearch search = pace.search();
    Report report = folder.report(played, Summary.WINDOW_SECONDS);
    Summary seconds = folder.summary(1);
    Digest digest = new Digest(seconds);
    Report.Stretch judged = undisturbed(pace).orElse(report.whole());
    if (search == null) {
      digest.course(report.windows());
    } else {
      List<Report.Stretch> steps =
          report.stages().stream().filter(step -> step.seconds() == pace.seconds).toList();
      digest.course(steps);
      judged = search.best(steps).orElse(steps.getFirst());
      digest.line(
          "Highest rate with a p99 within %.1f ms: %.0f reads/s%s",
          search.p99Ms(),
          search.best(steps).map(Report.Stretch::readsPerSecond).orElse(0.0),
          search.isOver(steps) ? "" : ", or more");
    }
    Pace.Overload overload = pace.overload();
    if (overload != null) {
      digest.disturbance("Overload", overload.at(), overload.lasting(), "");
    }
    faults.forEach((fault, outcome) -> {
      OptionalDouble warm = outcome.resultNow().warmSeconds();
      String warmth =
          warm.isEmpty() ? "; never warm" : "; warm after " + Math.round(warm.getAsDouble()) + " s";
      digest.disturbance(
          fault.toString(), fault.at(), fault.lasting(), fault.restarts() ? warmth : "");
    });
    long[] first = report.firstAnswerMillis();
    if (plan.warmupSeconds() == 0 && first.length > 0) {
      digest.line(
          "First answers: median %.1f s, slowest %.1f s",
          first[first.length / 2] / 1e3, first[first.length - 1] / 1e3);
    }
    if (!report.outages().isEmpty()) {
      digest.line(
          "Commits stopped %d times, and %d failed",
          report.outages().size(), report.whole().of(Measure.COMMIT).failed());
    }
    digest.costs(judged, meter.during(judged), fleet.layout());
    faults.forEach((fault, outcome) ->
        fault
            .zoneLoss(fleet.nodes())
            .ifPresent(loss ->
                digest.line(
                    "%s  it had %s (* at work)",
                    loss.describe(List.of(seconds)),
                    String.join(" ", outcome.resultNow().victims()))));
    System.out.println(Tables.waits(report) + digest + audit + Tables.verdict(report));
    return report.wrongAnswers() == 0 && report.ended() == drivers.size();
  }

  /** Returns the whole windows before the first fault or overload, if there is one of each. */
  private Optional<Report.Stretch> undisturbed(Pace pace) throws IOException {
    int window = Summary.WINDOW_SECONDS;
    Summary summary = folder.summary(window);
    return Stream.concat(
            faults.keySet().stream().map(Fault::at),
            Stream.ofNullable(pace.overload()).map(Pace.Overload::at))
        .min(Integer::compare)
        .filter(at -> at >= window)
        .map(
            at -> Report.merge(List.of(summary), Report.Range.of(0, at / window * window)).whole());
  }

  private void stopWhenOver(RateSearch search) throws IOException {
    for (int stage = 1; stage < plan.stages().size() - 1; stage++) {
      clock.sleepUntil(plan.endNs(stage) + (Watch.SAVE_SECONDS + 1) * Plan.SECOND_NS);
      int second = (int) (plan.endNs(stage) / Plan.SECOND_NS) - plan.warmupSeconds();
      Summary soFar = folder.summary(Summary.WINDOW_SECONDS);
      if (search.isOver(Report.merge(List.of(soFar), Report.Range.of(0, second)).stages())) {
        played.to = second;
        clock.stop();
        drivers.forEach(Process::destroy);
        return;
      }
    }
  }
}
