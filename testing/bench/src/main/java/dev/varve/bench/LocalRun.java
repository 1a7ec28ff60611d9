package dev.varve.bench;

import dev.varve.api.Connection;
import dev.varve.peer.Varve;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Every part of a run, on one machine. */
@Command(
    name = "run",
    description = "Start a cluster here, preload it, drive it, audit it and report.")
final class LocalRun implements Callable<Integer> {
  private static final Logger LOG = LoggerFactory.getLogger(LocalRun.class);

  private static final Path BIN = Path.of(System.getProperty("varve.bin", "bin"));

  @Mixin StoreSize size = new StoreSize();
  @Mixin Pace pace = new Pace();

  @Option(
      names = "--dir",
      description = "Holds the cluster and the results. A store found there is used again.")
  Path dir = Path.of("scratch", "bench");

  @Option(names = "--peers", description = "Driver processes, each with a peer.")
  int peers = 8;

  @Option(names = "--http", description = "Give each driver a peer process, and call it over HTTP.")
  boolean http;

  @Option(
      names = "--kill",
      description = "End with kill -9 of every node while writes are in flight.")
  boolean kill;

  @Option(names = "--losses", description = "Pause and kill a node of each kind, one every 10 s.")
  boolean losses;

  @Option(names = "--runaways", description = "Keep so many runaway queries running on each peer.")
  int runaways;

  @Override
  public Integer call() throws IOException, InterruptedException {
    pace.seconds = losses ? Losses.SECONDS : pace.seconds;
    RunFolder folder = new RunFolder(dir.resolve("results"));
    try (LocalCluster cluster = new LocalCluster(BIN.resolve("varve"), dir.resolve("cluster"))) {
      preload(cluster);
      if (pace.seconds == 0) {
        return 0;
      }
      plan(cluster, folder);
      Map<String, ProcessHandle> nodes = cluster.processes();
      drive(cluster, folder, nodes);
      Report report = folder.report(new Report.Range(), Summary.WINDOW_SECONDS);
      try {
        if (kill || losses) {
          cluster.varve("up");
        }
        try (Connection connection = Varve.connect(cluster.dir())) {
          System.out.println(folder.audit(connection, new Audit.Share()));
        }
      } finally {
        System.out.println((losses ? Losses.table(report) : "") + Tables.of(report));
      }
      return report.wrongAnswers() == 0 ? 0 : 1;
    }
  }

  private void preload(LocalCluster cluster) throws IOException {
    if (Files.exists(cluster.dir().resolve("cluster.json"))) {
      cluster.varve("up");
    } else {
      String httpPeers = String.valueOf(http ? peers : 1);
      cluster.varve(
          "up",
          "--importing",
          "--port",
          "0",
          "--storage",
          "3",
          "--transactors",
          "2",
          "--peers",
          httpPeers);
    }
    Map<String, ProcessHandle> processes = cluster.processes();
    processes.put("generator", ProcessHandle.current());
    try (Connection connection = Varve.connect(cluster.dir())) {
      Map<String, Long> before = cpuMillis(processes);
      long startNs = System.nanoTime();
      Preload.run(connection, size.scale());
      System.out.println(
          "Cores used by the import: "
              + cores(processes, before, (System.nanoTime() - startNs) / 1e9));
    }
  }

  private void plan(LocalCluster cluster, RunFolder folder) throws IOException {
    try (Connection connection = Varve.connect(cluster.dir())) {
      if (!connection.status().position().live()) {
        cluster.varve("import", "--finish");
      }
      Duration startIn =
          Duration.ofSeconds(6 + 4L * peers / Runtime.getRuntime().availableProcessors());
      folder.save(
          Plan.next(
              connection,
              size.scale(),
              pace,
              freeAddresses(),
              Instant.now().plus(startIn),
              kill ? 2 : 0));
    }
  }

  private void drive(LocalCluster cluster, RunFolder folder, Map<String, ProcessHandle> nodes)
      throws IOException, InterruptedException {
    Plan plan = folder.plan();
    RunClock clock = new RunClock(plan);
    List<String> urls = http ? cluster.peerUrls() : List.of();
    List<Process> drivers = new ArrayList<>();
    try {
      for (int index = 0; index < peers; index++) {
        drivers.add(startDriver(cluster.dir(), folder, index, urls));
      }
      LOG.info("driving for {} s", plan.endNs() / Plan.SECOND_NS);
      clock.sleepUntil(plan.warmupSeconds() * Plan.SECOND_NS);
      Map<String, Long> before = cpuMillis(nodes);
      if (losses) {
        Losses.inflict(cluster, plan, clock);
      }
      clock.sleepUntil(plan.endNs());
      Map<String, Double> cores = cores(nodes, before, plan.seconds());
      if (kill) {
        clock.sleepUntil(plan.endNs() + Plan.SECOND_NS);
        nodes.values().forEach(ProcessHandle::destroyForcibly);
        nodes.values().forEach(node -> node.onExit().join());
        System.out.println("Killed with writes in flight: " + nodes.keySet());
      }
      System.out.println("Cores used by nodes: " + cores);
      for (Process driver : drivers) {
        if (driver.waitFor() != 0) {
          throw new IOException(
              "driver " + drivers.indexOf(driver) + " ended with " + driver.exitValue());
        }
      }
    } finally {
      drivers.forEach(Process::destroyForcibly);
    }
  }

  private Process startDriver(Path cluster, RunFolder folder, int index, List<String> urls)
      throws IOException {
    List<String> words = new ArrayList<>(List.of(BIN.resolve("bench").toString(), "drive"));
    words.addAll(List.of("--out=" + folder.path(), "--index=" + index, "--runaways=" + runaways));
    if (urls.isEmpty()) {
      words.addAll(
          List.of(
              "--cluster=" + cluster.resolve("cluster.json"),
              "--credentials=" + cluster.resolve("credentials/peer.pem")));
    } else {
      words.addAll(
          List.of("--url=" + urls.get(index % urls.size()), "--token=" + cluster.resolve("token")));
    }
    // A JVM that takes the whole machine for its own starts a carrier and a collector thread for
    // each
    // core, and together those starve every peer's one network thread.
    int cores = Math.max(2, Runtime.getRuntime().availableProcessors() / 2 / peers);
    ProcessBuilder driver = new ProcessBuilder(words).inheritIO();
    driver
        .environment()
        .merge(
            "VARVE_JAVA_OPTS",
            "-XX:ActiveProcessorCount=" + cores,
            (given, sized) -> sized + " " + given);
    return driver.start();
  }

  private static Map<String, Double> cores(
      Map<String, ProcessHandle> nodes, Map<String, Long> millisBefore, double seconds) {
    Map<String, Double> cores = new LinkedHashMap<>();
    cpuMillis(nodes)
        .forEach((name, ms) ->
            cores.put(
                name,
                Math.rint((ms - millisBefore.getOrDefault(name, 0L)) / 10.0 / seconds) / 100));
    return cores;
  }

  private static Map<String, Long> cpuMillis(Map<String, ProcessHandle> nodes) {
    Map<String, Long> millis = new LinkedHashMap<>();
    nodes.forEach((name, node) ->
        node.info().totalCpuDuration().ifPresent(cpu -> millis.put(name, cpu.toMillis())));
    return millis;
  }

  private List<String> freeAddresses() throws IOException {
    Set<String> addresses = new LinkedHashSet<>();
    while (addresses.size() < peers) {
      try (ServerSocket probe = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
        addresses.add(probe.getInetAddress().getHostAddress() + ":" + probe.getLocalPort());
      }
    }
    return List.copyOf(addresses);
  }
}
