package dev.varve.bench;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.function.BiConsumer;
import java.util.stream.Stream;

/** Samples what the nodes and the cores of one machine have used, at the end of every window. */
final class NodeMeter {
  private static final long TICK_NS = Plan.SECOND_NS / 100;

  /**
   * What was used in a stretch of a run.
   *
   * @param busyNs the time that each group's cores were not idle, whatever ran on them
   * @param stolenNs the time that this virtual machine's cores waited for its host's
   */
  record Used(
      Map<Layout.Group, Map<Cost, Long>> nodes, Map<Layout.Group, Long> busyNs, long stolenNs) {
    long of(Layout.Group group, Cost cost) {
      return nodes.getOrDefault(group, Map.of()).getOrDefault(cost, 0L);
    }
  }

  /** A node that is started again counts from zero, so totals are kept for each process. */
  private record Counter(Layout.Group group, long pid, Cost cost) {}

  private record Sample(Map<Counter, Long> totals, Map<Layout.Group, Long> busyNs, long stolenNs) {}

  private final Fleet fleet;
  private final Map<Long, ThreadTimes> threads = new HashMap<>();
  private final Map<Counter, Long> totals = new HashMap<>();
  private final NavigableMap<Integer, Sample> samples = new ConcurrentSkipListMap<>();

  NodeMeter(Fleet fleet) {
    this.fleet = fleet;
  }

  /** Returns when the run ends. */
  NodeMeter run(Plan plan, RunClock clock) throws IOException {
    clock.sleepUntil(plan.nsAt(0));
    samples.put(0, sample());
    for (int second : plan.windowEnds()) {
      if (second > 0 && clock.reach(plan.nsAt(second))) {
        samples.put(second, sample());
      }
    }
    return this;
  }

  Used during(Report.Stretch stretch) {
    Sample first = Objects.requireNonNull(samples.floorEntry(stretch.from())).getValue();
    Sample last = Objects.requireNonNull(samples.floorEntry(stretch.to())).getValue();
    Map<Layout.Group, Map<Cost, Long>> nodes = new EnumMap<>(Layout.Group.class);
    last.totals.forEach((counter, total) ->
        nodes
            .computeIfAbsent(counter.group, _ -> new EnumMap<>(Cost.class))
            .merge(counter.cost, total - first.totals.getOrDefault(counter, 0L), Long::sum));
    Map<Layout.Group, Long> busyNs = new EnumMap<>(last.busyNs);
    first.busyNs.forEach((group, ns) -> busyNs.merge(group, -ns, Long::sum));
    return new Used(nodes, busyNs, last.stolenNs - first.stolenNs);
  }

  private Sample sample() throws IOException {
    Map<Layout.Group, Long> busyNs = new EnumMap<>(Layout.Group.class);
    long stolenNs = 0;
    for (String line : Files.readAllLines(Path.of("/proc/stat"))) {
      if (line.matches("cpu\\d.*")) {
        // The core, then user, nice, system, idle, waiting, interrupts, soft interrupts and stolen.
        long[] ticks =
            Stream.of(line.substring(3).split(" ", -1)).mapToLong(Long::parseLong).toArray();
        for (Layout.Group group : Layout.Group.values()) {
          if (fleet.layout().cores(group).contains((int) ticks[0])) {
            busyNs.merge(
                group, (ticks[1] + ticks[2] + ticks[3] + ticks[6] + ticks[7]) * TICK_NS, Long::sum);
          }
        }
        stolenNs += fleet.layout().allowed.contains((int) ticks[0]) ? ticks[8] * TICK_NS : 0;
      }
    }
    List<Runnable> scrapes = new ArrayList<>();
    for (Node node : fleet.nodes()) {
      Process process = fleet.process(node);
      BiConsumer<Cost, Long> keep =
          (cost, total) -> totals.put(new Counter(node.group(), process.pid(), cost), total);
      process
          .info()
          .totalCpuDuration()
          .ifPresent(time -> keep.accept(Cost.PROCESS, time.toNanos()));
      if (node.group() == Layout.Group.RELAYS) {
        threads.computeIfAbsent(process.pid(), ThreadTimes::new).read().forEach(keep);
        CompletableFuture<Map<String, Double>> metrics = fleet.metrics(node);
        scrapes.add(() -> Cost.among(metrics.join()).forEach(keep));
      }
    }
    scrapes.forEach(Runnable::run);
    return new Sample(Map.copyOf(totals), busyNs, stolenNs);
  }
}
