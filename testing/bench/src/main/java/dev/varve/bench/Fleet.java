package dev.varve.bench;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The processes of a run on one machine, each on the cores of its {@link Layout}. Thread-safe. */
final class Fleet implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Fleet.class);
  private static final Duration PATIENCE = Duration.ofMinutes(10);

  /** The share of the machine's memory in a node's heap, as with {@code varve up}. */
  private static final double HEAP_PERCENT = 12;

  private final LocalCluster cluster;
  private final Layout layout;
  private final boolean floor;
  private final List<Node> nodes;
  private final String token;
  private final Map<String, Process> processes = new ConcurrentHashMap<>();
  private final HttpClient http =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

  /** With {@code floor}, the model of {@link FloorTarget} stands in for every node. */
  Fleet(LocalCluster cluster, Layout layout, boolean floor) throws IOException {
    this.cluster = cluster;
    this.layout = layout;
    this.floor = floor;
    nodes =
        Node.listedIn(cluster.dir().resolve("cluster.json")).stream()
            .filter(node -> !floor || FloorCommand.ROLES.contains(node.role()))
            .toList();
    token = Files.readString(cluster.dir().resolve("token")).strip();
    Files.createDirectories(cluster.dir().resolve("logs"));
    Files.createDirectories(cluster.dir().resolve("run"));
    Runtime.getRuntime().addShutdownHook(new Thread(this::killAll));
  }

  List<Node> nodes() {
    return nodes;
  }

  List<Node> nodes(Layout.Group group) {
    return nodes.stream().filter(node -> node.group() == group).toList();
  }

  Layout layout() {
    return layout;
  }

  Path data(Node node) {
    return cluster.dir().resolve(node.name());
  }

  Process process(Node node) {
    return Objects.requireNonNull(processes.get(node.name()));
  }

  /** Returns the processor time so far of each process that runs. */
  Map<String, Duration> processorTimes() {
    Map<String, Duration> times = new TreeMap<>();
    processes.forEach((name, process) ->
        process.info().totalCpuDuration().ifPresent(time -> times.put(name, time)));
    return times;
  }

  /** Starts those of some nodes that are not running. */
  synchronized void start(List<Node> wanted) throws IOException {
    for (Node node : wanted) {
      if (processes.containsKey(node.name()) && process(node).isAlive()) {
        continue;
      }
      List<String> words =
          new ArrayList<>(
              floor ? List.of(bench(), "floor") : List.of(cluster.command().toString()));
      words.addAll(List.of(node.role(), "--dir=" + cluster.dir(), "--name=" + node.name()));
      words.add("--pid-file=" + cluster.pidFile(node));
      if (layout.roundTripMs > 0) {
        words.add("--listen=" + node.behindProxy());
      }
      if (node.group() == Layout.Group.RELAYS && !floor && !layout.relayCache.isEmpty()) {
        words.add("--cache=" + layout.relayCache);
      }
      if (node.group() == Layout.Group.RELAYS && !floor && !layout.relayDiskCache.isEmpty()) {
        words.add("--disk-cache=" + layout.relayDiskCache);
      }
      int sharing = node.group() == Layout.Group.RELAYS ? nodes(node.group()).size() : 1;
      List<Integer> cores = layout.cores(node);
      launch(
          node.name(),
          words,
          cores,
          cores.size(),
          "-XX:MaxRAMPercentage=" + HEAP_PERCENT / sharing + " -XX:InitialRAMPercentage=0.2");
    }
  }

  Process startDriver(RunFolder folder, int index, Layout.Group group, int runaways)
      throws IOException {
    List<String> words = new ArrayList<>(List.of(bench(), "drive"));
    words.addAll(List.of("--out=" + folder.path(), "--index=" + index, "--runaways=" + runaways));
    if (layout.http) {
      List<Node> peers = nodes(Layout.Group.PEERS);
      words.add("--url=http://" + peers.get(index % peers.size()).http());
    }
    // A JVM that takes all the cores for its own starts a carrier and a collector thread for each,
    // and together those starve every peer's one network thread.
    int processors = layout.allowed.size() / 2 / layout.peers;
    Files.deleteIfExists(log("driver-" + index));
    return launch("driver-" + index, words, layout.cores(group), processors, "");
  }

  Path log(String name) {
    return cluster.dir().resolve("logs", name + ".log");
  }

  /** Returns a node's counters and gauges, or none if it does not answer in a second. */
  CompletableFuture<Map<String, Double>> metrics(Node node) {
    if (floor) {
      return CompletableFuture.completedFuture(Map.of());
    }
    HttpRequest request =
        HttpRequest.newBuilder(URI.create("http://" + node.http() + "/metrics"))
            .header("Authorization", "Bearer " + token)
            .timeout(Duration.ofSeconds(1))
            .build();
    return http.sendAsync(request, HttpResponse.BodyHandlers.ofString())
        .thenApply(reply ->
            reply
                .body()
                .lines()
                .filter(line -> line.matches("\\w+ [-+.\\dE]+"))
                .map(line -> line.split(" ", 2))
                .collect(Collectors.toMap(pair -> pair[0], pair -> Double.valueOf(pair[1]))))
        .completeOnTimeout(Map.of(), 1, TimeUnit.SECONDS)
        .exceptionally(_ -> Map.of());
  }

  /** Tells whether a gauge of a node is 1. */
  boolean says(Node node, String gauge) {
    return metrics(node).join().getOrDefault("varve_" + gauge, 0.0) == 1;
  }

  /** Tells whether a node answers, and has loaded what it keeps in memory. */
  boolean isWarm(Node node) {
    if (floor) {
      try (Socket probe = new Socket()) {
        probe.connect(Node.resolve(layout.roundTripMs > 0 ? node.behindProxy() : node.address()));
        return true;
      } catch (IOException _) {
        return false;
      }
    }
    return switch (node.group()) {
      case RELAYS, TRANSACTORS -> says(node, node.role() + "_warm");
      default -> !metrics(node).join().isEmpty();
    };
  }

  /** Waits until every node is warm. Meanwhile they may use all the cores. */
  void warmUp() throws IOException, InterruptedException {
    long startNs = System.nanoTime();
    // By then taskset has pinned each, and does not undo what follows.
    Thread.sleep(Duration.ofSeconds(1));
    for (Node node : nodes) {
      pin(node, layout.allowed);
    }
    for (Node node : nodes) {
      while (!isWarm(node)) {
        for (Node any : nodes) {
          if (!process(any).isAlive()) {
            throw new IOException(any.name() + " has ended: see " + log(any.name()));
          }
        }
        if (System.nanoTime() - startNs > PATIENCE.toNanos()) {
          throw new IOException(node.name() + " never became warm: see " + log(node.name()));
        }
        Thread.sleep(Duration.ofMillis(500));
      }
    }
    for (Node node : nodes) {
      pin(node, layout.cores(node));
    }
    LOG.info("the nodes are warm after {} s", (System.nanoTime() - startNs) / Plan.SECOND_NS);
  }

  /** Moves every thread of a node to some cores. */
  void pin(Node node, List<Integer> cores) throws IOException, InterruptedException {
    Process process = process(node);
    ProcessBuilder taskset =
        new ProcessBuilder("taskset", "-acp", Layout.list(cores), String.valueOf(process.pid()))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.DISCARD);
    // A pass fails if a thread ends meanwhile, and misses one that starts.
    for (int passes = 0, tries = 0; passes < 2 && process.isAlive(); tries++) {
      if (tries == 100) {
        throw new IOException("cannot move " + node.name() + " to cores " + cores);
      }
      passes += taskset.start().waitFor() == 0 ? 1 : 0;
    }
  }

  void signal(List<Node> victims, String signal) throws IOException, InterruptedException {
    String pids =
        victims.stream().map(node -> " " + process(node).pid()).collect(Collectors.joining());
    if (new ProcessBuilder("sh", "-c", "kill -" + signal + pids).start().waitFor() != 0) {
      throw new IOException(
          "a node has ended: see " + victims.stream().map(node -> log(node.name())).toList());
    }
  }

  void kill(List<Node> victims) {
    victims.forEach(node -> process(node).destroyForcibly());
    victims.forEach(node -> process(node).onExit().join());
    try {
      for (Node node : victims) {
        Files.deleteIfExists(cluster.pidFile(node));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void killAll() {
    processes.values().forEach(process -> process.destroyForcibly().onExit().join());
    kill(nodes.stream().filter(node -> processes.containsKey(node.name())).toList());
  }

  @Override
  public void close() throws IOException {
    try {
      if (!floor) {
        cluster.varve("down");
      }
    } finally {
      killAll();
      http.shutdownNow();
    }
  }

  String bench() {
    return cluster.command().resolveSibling("bench").toString();
  }

  private Process launch(
      String name, List<String> words, List<Integer> cores, int processors, String flags)
      throws IOException {
    List<String> command = new ArrayList<>(List.of("taskset", "-c", Layout.list(cores)));
    command.addAll(words);
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(cluster.dir().toFile())
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(log(name).toFile()));
    builder
        .environment()
        .merge(
            "VARVE_JAVA_OPTS",
            "-XX:ActiveProcessorCount=" + Math.max(2, processors) + " " + flags,
            (given, own) -> own + " " + given);
    Process process = builder.start();
    processes.put(name, process);
    return process;
  }
}
