package dev.varve.faults;

import dev.varve.faults.check.Checker;
import dev.varve.faults.check.Stall;
import dev.varve.runtime.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The runs that need only this machine. Each makes a cluster, loads it, hurts it and audits it. */
final class LocalRun {
  private static final Logger LOG = LoggerFactory.getLogger(LocalRun.class);
  private static final Duration WARM_UP = Duration.ofSeconds(20);
  private static final Duration SETTLING = Duration.ofSeconds(5);

  /** Keeps the next trial's stop, which begins just before its fault, out of this one's window. */
  private static final Duration BETWEEN_TRIALS = Duration.ofSeconds(1);

  private static final Duration HELD = Duration.ofSeconds(3);

  /** What happens to the writer in a trial. */
  enum Loss {
    KILLED,
    PAUSED,
    CUT_OFF
  }

  /**
   * The outcome of the failover trials.
   *
   * @param stops for each trial, the longest stall on any one peer
   */
  record Trials(Audit audit, Map<Loss, List<Duration>> stops) {}

  private LocalRun() {}

  static Audit underFaults(Path dir, Pace pace, int rounds, Duration longest)
      throws IOException, InterruptedException {
    return inRounds(dir, pace, rounds, longest, Checker.Faults.ANY);
  }

  /** With {@code WRITERS_ONLY}, storage and peers are spared, and only relays are hurt besides. */
  static Audit inRounds(Path dir, Pace pace, int rounds, Duration longest, Checker.Faults faults)
      throws IOException, InterruptedException {
    try (LocalCluster cluster = new LocalCluster(dir)) {
      cluster.boot();
      List<String> failures = new ArrayList<>();
      Nemesis nemesis;
      try (Workload workload = new Workload(dir, pace, record(dir))) {
        nemesis = new Nemesis(cluster, workload, pace.seed, longest);
        for (int i = 0; i < rounds && failures.isEmpty() && cluster.exits().isEmpty(); i++) {
          failures.addAll(faults == Checker.Faults.ANY ? nemesis.round() : nemesis.relayRound());
        }
        failures.addAll(workload.finish());
      }
      failures.addAll(verify(cluster, nemesis::caused, record(dir)));
      return Audit.of(dir, record(dir), faults).with(failures).with(cluster.exits());
    }
  }

  /** Takes whole zones away. No read at a known basis may fail. */
  static Audit inZones(Path dir, Pace pace, int rounds) throws IOException, InterruptedException {
    try (LocalCluster cluster = new LocalCluster(dir, true)) {
      cluster.routeZonesThroughLinks();
      cluster.boot();
      List<String> failures = new ArrayList<>();
      try (Workload workload = new Workload(dir, pace, record(dir))) {
        ZoneNemesis nemesis = new ZoneNemesis(cluster, workload, pace.seed);
        for (int i = 0; i < rounds && failures.isEmpty() && cluster.exits().isEmpty(); i++) {
          failures.addAll(nemesis.round());
        }
        failures.addAll(workload.finish());
      }
      failures.addAll(verify(cluster, _ -> false, record(dir)));
      return Audit.of(dir, record(dir), Checker.Faults.WRITERS_ONLY)
          .with(failures)
          .with(cluster.exits());
    }
  }

  static Trials failovers(Path dir, Pace pace, int trials)
      throws IOException, InterruptedException {
    try (LocalCluster cluster = new LocalCluster(dir)) {
      cluster.routeTransactorsThroughLinks();
      cluster.boot();
      Map<Loss, List<Stall>> windows = new EnumMap<>(Loss.class);
      List<String> failures = new ArrayList<>();
      try (Workload workload = new Workload(dir, pace, record(dir))) {
        Thread.sleep(WARM_UP);
        for (Loss loss : Loss.values()) {
          for (int i = 0; i < trials && failures.isEmpty(); i++) {
            trial(cluster, workload, loss, failures)
                .ifPresent(
                    window -> windows.computeIfAbsent(loss, _ -> new ArrayList<>()).add(window));
          }
        }
        failures.addAll(workload.finish());
      }
      Audit audit =
          Audit.of(dir, record(dir), Checker.Faults.WRITERS_ONLY)
              .with(failures)
              .with(cluster.exits());
      List<Stall> stalls =
          audit.stallsOfEachPeer(Duration.ZERO).values().stream().flatMap(List::stream).toList();
      Map<Loss, List<Duration>> stops = new EnumMap<>(Loss.class);
      windows.forEach((loss, each) ->
          stops.put(loss, each.stream().map(window -> Audit.longest(stalls, window)).toList()));
      return new Trials(audit, stops);
    }
  }

  /**
   * The writer stays lost until writes work again. Its return is part of the trial. A trial that
   * fails adds to the failures and has no window, so that the record is still audited.
   */
  private static Optional<Stall> trial(
      LocalCluster cluster, Workload workload, Loss loss, List<String> failures)
      throws IOException, InterruptedException {
    String writer = workload.writer();
    if (writer == null) {
      failures.add("no transactor is writing");
      return Optional.empty();
    }
    LOG.info("{} is {}", writer, loss);
    long fromNs = workload.nowNs();
    switch (loss) {
      case KILLED -> cluster.kill(List.of(writer));
      case PAUSED -> cluster.pause(writer);
      case CUT_OFF -> cluster.link(writer).cut();
    }
    Thread.sleep(HELD);
    List<String> stuck = workload.awaitRecovery();
    if (!stuck.isEmpty() || writer.equals(workload.writer())) {
      failures.add("no standby took over from " + writer + ": " + stuck);
    }
    switch (loss) {
      case KILLED -> cluster.start(writer);
      case PAUSED -> cluster.resume(writer);
      case CUT_OFF -> cluster.link(writer).heal();
    }
    if (!Workload.eventually(() -> cluster.isFollowing(writer))) {
      failures.add(writer + " did not come back as a standby");
    }
    if (!failures.isEmpty()) {
      return Optional.empty();
    }
    Thread.sleep(SETTLING);
    Stall window = new Stall(fromNs, workload.nowNs());
    Thread.sleep(BETWEEN_TRIALS);
    return Optional.of(window);
  }

  /**
   * Verifies every disk, and the checkpoints that were kept. A node mends a damaged segment when it
   * is shown one, so the first run may name the files that were damaged, and nothing else.
   */
  private static List<String> verify(LocalCluster cluster, Predicate<String> caused, Path record)
      throws IOException {
    List<String> kept = Auditor.checkpoints(record);
    if (kept.isEmpty()) {
      return List.of("no checkpoint was signed");
    }
    String[] command =
        Stream.concat(Stream.of("verify", "--checkpoint"), kept.stream()).toArray(String[]::new);
    Optional<List<String>> found = cluster.findings(command);
    if (found.filter(lines -> !lines.isEmpty() && lines.stream().allMatch(caused)).isPresent()) {
      LOG.info("varve verify found the damage: {}", found.get());
      if (!Workload.eventually(() -> isMended(cluster))) {
        return List.of("the damage that varve verify found is not mended");
      }
      found = cluster.findings(command);
    }
    if (found.isPresent()) {
      return List.of("varve verify failed: %s %s".formatted(found.get(), cluster.printed()));
    }
    LOG.info("varve verify found nothing, with {} kept checkpoints", kept.size());
    return List.of();
  }

  private static boolean isMended(LocalCluster cluster) {
    return cluster.running(Role.STORAGE).stream()
        .allMatch(node -> cluster.metric(node, "segments_damaged").orElse(1) == 0);
  }

  private static Path record(Path dir) {
    return dir.resolve("calls");
  }
}
