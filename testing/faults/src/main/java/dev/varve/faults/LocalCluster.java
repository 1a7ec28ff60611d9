package dev.varve.faults;

import dev.varve.cli.Main;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.runtime.Role;
import dev.varve.server.Server;
import java.io.Closeable;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalDouble;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** A cluster whose nodes are children of this process, so that no exit goes unseen. */
final class LocalCluster implements Closeable {
  static final List<String> ZONES = List.of("a", "b", "c");

  private static final String HOST = "127.0.0.1";
  private static final String TOKENS = "token-hashes";
  private static final Path CONF =
      Path.of(Objects.requireNonNull(System.getProperty("varve.conf"), "varve.conf"));

  private final Path dir;
  private final Map<String, Process> running = new ConcurrentHashMap<>();
  private final Map<String, Link> links = new HashMap<>();
  private final List<String> exits = new CopyOnWriteArrayList<>();
  private final Set<Integer> ports = new HashSet<>();
  private final Thread reaper =
      new Thread(() -> running.values().forEach(Process::destroyForcibly));
  private Cluster cluster;

  /** Writes the files of a new cluster, as for separate machines but on free ports of this one. */
  LocalCluster(Path dir) throws IOException {
    this(dir, false);
  }

  /** With zones there are nine storage nodes, and each role is dealt round three zones. */
  LocalCluster(Path dir, boolean zones) throws IOException {
    this.dir = dir.toAbsolutePath();
    Files.createDirectories(dir.resolve("logs"));
    Files.createDirectories(dir.resolve("run"));
    require(
        "init",
        "--storage",
        hosts(zones ? 9 : 3, zones),
        "--transactors",
        hosts(2, zones),
        "--indexers",
        hosts(2, zones),
        "--relays",
        hosts(2, zones),
        "--peers",
        hosts(1, zones));
    cluster = ClusterFile.read(clusterFile());
    List<Cluster.Node> nodes = new ArrayList<>();
    for (Cluster.Node node : cluster.nodes()) {
      nodes.add(at(node, freeAddress(), freeAddress()));
    }
    list(nodes);
    Runtime.getRuntime().addShutdownHook(reaper);
  }

  /**
   * Puts a {@link Link} between each transactor and everything else, before they start. Each gets a
   * cluster file of its own, in which the other nodes' addresses are the link's.
   */
  void routeTransactorsThroughLinks() throws IOException {
    List<Cluster.Node> listed = new ArrayList<>(cluster.nodes());
    for (Cluster.Node node : cluster.nodes(Role.TRANSACTOR)) {
      Link link = links.computeIfAbsent(node.name(), _ -> new Link());
      listed.set(listed.indexOf(node), at(node, link.leadingTo(node.address()), node.http()));
    }
    for (Cluster.Node own : cluster.nodes(Role.TRANSACTOR)) {
      writeLinkedFile(own, listed);
    }
    list(listed);
  }

  /** Puts a {@link Link} round each zone, before its nodes start. Peers stay outside them all. */
  void routeZonesThroughLinks() throws IOException {
    List<Cluster.Node> direct = cluster.nodes();
    List<Cluster.Node> listed = new ArrayList<>();
    for (Cluster.Node node : direct) {
      Link link = links.computeIfAbsent(node.zone(), _ -> new Link());
      listed.add(
          node.role() == Role.PEER ? node : node.at(link.leadingTo(node.address()), node.http()));
    }
    list(listed);
    for (String zone : ZONES) {
      List<Cluster.Node> seen = new ArrayList<>();
      for (Cluster.Node node : listed) {
        seen.add(
            node.zone().equals(zone)
                ? direct.get(seen.size())
                : node.at(link(zone).leadingTo(node.address()), node.http()));
      }
      for (String name : inZone(zone)) {
        writeOwnFile(name, seen);
      }
    }
  }

  /** Leaves out the peers, which stand for the applications in the other zones. */
  List<String> inZone(String zone) {
    return cluster.nodes().stream()
        .filter(node -> node.zone().equals(zone) && node.role() != Role.PEER)
        .map(Cluster.Node::name)
        .toList();
  }

  String zoneOf(String name) {
    return cluster.zoneOf(name);
  }

  private static String hosts(int count, boolean zones) {
    return IntStream.range(0, count)
        .mapToObj(i -> zones ? HOST + "@" + ZONES.get(i % ZONES.size()) : HOST)
        .collect(Collectors.joining(","));
  }

  /** Starts every node, and creates the database. */
  void boot() throws IOException {
    copyTokensToPeers();
    for (Cluster.Node node : cluster.nodes()) {
      start(node.name());
    }
    require("create");
  }

  Path data(String name) {
    return dir.resolve(name);
  }

  /** Returns a transactor's or a zone's link, or the one for the calls that a relay makes. */
  Link link(String name) {
    return Objects.requireNonNull(links.get(name));
  }

  /** Returns a client of a peer that presents a token. */
  Target client(String peer, String token) throws IOException {
    return new HttpTarget(cluster.node(peer), dir, token);
  }

  /** Gives each peer a copy of the directory's tokens, as an operator who sets up its host does. */
  void copyTokensToPeers() throws IOException {
    for (Cluster.Node peer : cluster.nodes(Role.PEER)) {
      Files.copy(
          dir.resolve(TOKENS),
          ownFile(peer.name()).resolveSibling(TOKENS),
          StandardCopyOption.REPLACE_EXISTING);
    }
  }

  List<String> running() {
    return running.keySet().stream().sorted().toList();
  }

  List<String> running(Role role) {
    return running().stream().filter(name -> cluster.node(name).role() == role).toList();
  }

  /** Says whether a transactor is a standby that has read the database. */
  boolean isFollowing(String transactor) {
    return health(transactor)
        .filter(
            health -> !health.required("active").asBoolean() && health.required("t").asLong() > 0)
        .isPresent();
  }

  /** Says whether a storage node votes, and knows of no segment that lacks a copy. */
  boolean reportsRecovery(String storage) {
    return health(storage)
        .filter(health ->
            health.path("voting").asBoolean(false)
                && health.path("misplacedSegments").asLong(1) == 0)
        .isPresent();
  }

  /** Sums a node's metrics whose names start with a prefix, if it answers and has any. */
  OptionalDouble metric(String name, String prefix) {
    return get(name, "/metrics").stream()
        .flatMap(String::lines)
        .filter(line -> line.startsWith("varve_" + prefix))
        .mapToDouble(line -> Double.parseDouble(line.substring(line.lastIndexOf(' ') + 1)))
        .reduce(Double::sum);
  }

  private Optional<JsonNode> health(String name) {
    return get(name, "/health").map(JsonMapper.shared()::readTree);
  }

  private Optional<String> get(String name, String path) {
    try (InputStream in =
        URI.create(Server.url(cluster.node(name).http()) + path).toURL().openStream()) {
      return Optional.of(new String(in.readAllBytes(), StandardCharsets.UTF_8));
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  /** Lists the processes that ended without being killed. */
  List<String> exits() {
    return List.copyOf(exits);
  }

  void start(String name) throws IOException {
    Role role = cluster.node(name).role();
    List<String> command = varve(role == Role.PEER ? "peer" : "node", role.label(), "--name", name);
    if (role != Role.PEER && role != Role.INDEXER) {
      command.add(command.indexOf("-cp"), "@" + CONF.resolve("pauseless.options"));
    }
    command.addAll(List.of("--pid-file", dir.resolve("run/" + name + ".pid").toString()));
    if (Files.exists(ownFile(name))) {
      command.addAll(List.of("--cluster", ownFile(name).toString()));
    }
    Process process = launch(command, name);
    running.put(name, process);
    process
        .onExit()
        .thenRun(() -> {
          if (running.remove(name, process)) {
            exits.add(name + " exited by itself, with status " + process.exitValue());
          }
        });
  }

  /** Sends SIGKILL to all the nodes, and then waits for them. */
  void kill(List<String> names) {
    List<Process> dying = names.stream().map(running::remove).filter(Objects::nonNull).toList();
    dying.forEach(Process::destroyForcibly);
    dying.forEach(process -> process.onExit().join());
  }

  void pause(String name) throws IOException {
    signal(name, "STOP");
  }

  void resume(String name) throws IOException {
    signal(name, "CONT");
  }

  /** Lists and starts a storage node that has no part yet, and returns its name. */
  String addStorage() throws IOException {
    String name = "storage-" + (cluster.nodes(Role.STORAGE).size() + 1);
    require("credentials", name, "--role", "storage");
    List<Cluster.Node> nodes = new ArrayList<>(cluster.nodes());
    nodes.add(new Cluster.Node(name, Role.STORAGE, freeAddress(), freeAddress(), false, false));
    list(nodes);
    start(name);
    // "varve member" would start a second process for a node that is not running yet.
    if (!Workload.eventually(() -> health(name).isPresent())) {
      throw new IOException(name + " did not start");
    }
    return name;
  }

  /** Runs an operator's command, and returns what it printed if it succeeded. */
  Optional<String> command(String... words) throws IOException {
    Path log = dir.resolve("logs/command.log");
    Files.deleteIfExists(log);
    boolean succeeded = launch(varve("command", words), "command").onExit().join().exitValue() == 0;
    return succeeded ? Optional.of(printed()) : Optional.empty();
  }

  /** Runs a command that prints its findings, and returns them if it fails. */
  Optional<List<String>> findings(String... words) throws IOException {
    Path found = dir.resolve("logs/findings.log");
    Process process =
        new ProcessBuilder(varve("command", words))
            .directory(dir.toFile())
            .redirectOutput(found.toFile())
            .redirectError(dir.resolve("logs/command.log").toFile())
            .start();
    return process.onExit().join().exitValue() == 0
        ? Optional.empty()
        : Optional.of(Files.readAllLines(found));
  }

  /** Returns what the last command printed. */
  String printed() throws IOException {
    return Files.readString(dir.resolve("logs/command.log"));
  }

  @Override
  public void close() throws IOException {
    kill(running());
    for (Link link : links.values()) {
      link.close();
    }
    Runtime.getRuntime().removeShutdownHook(reaper);
  }

  private void require(String... words) throws IOException {
    if (command(words).isEmpty()) {
      throw new IOException("varve " + words[0] + " failed: " + printed());
    }
  }

  private void signal(String name, String signal) throws IOException {
    Process process = running.get(name);
    if (process != null) {
      new ProcessBuilder("sh", "-c", "kill -" + signal + " " + process.pid())
          .start()
          .onExit()
          .join();
    }
  }

  /** Returns what {@code bin/varve} would run, with this machine shared among the nodes. */
  private List<String> varve(String kind, String... words) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    Stream.of("all", kind, "local")
        .forEach(name -> command.add("@" + CONF.resolve(name + ".options")));
    command.addAll(
        List.of(
            "-Dvarve.conf=" + CONF,
            "-cp",
            System.getProperty("java.class.path"),
            Main.class.getName()));
    command.addAll(List.of(words));
    command.addAll(List.of("--dir", dir.toString()));
    return command;
  }

  private Process launch(List<String> command, String logName) throws IOException {
    return new ProcessBuilder(command)
        .directory(dir.toFile())
        .redirectErrorStream(true)
        .redirectOutput(Redirect.appendTo(dir.resolve("logs/" + logName + ".log").toFile()))
        .start();
  }

  private Path clusterFile() {
    return dir.resolve("cluster.json");
  }

  /** A node with a file of its own sees nothing else in the directory, as on another host. */
  private Path ownFile(String name) {
    return dir.resolve("hosts").resolve(name).resolve("cluster.json");
  }

  private void list(List<Cluster.Node> nodes) throws IOException {
    cluster = new Cluster(cluster.database(), nodes);
    ClusterFile.write(clusterFile(), cluster);
    for (Cluster.Node relay : cluster.nodes(Role.RELAY)) {
      writeLinkedFile(relay, nodes);
    }
    for (Cluster.Node peer : cluster.nodes(Role.PEER)) {
      writeOwnFile(peer.name(), nodes);
    }
  }

  /** Writes a file for one node, in which every other node's address is its link's. */
  private void writeLinkedFile(Cluster.Node own, List<Cluster.Node> listed) throws IOException {
    Link link = links.computeIfAbsent(own.name(), _ -> new Link());
    List<Cluster.Node> seen = new ArrayList<>();
    for (Cluster.Node node : listed) {
      seen.add(
          node.name().equals(own.name())
              ? own
              : at(node, link.leadingTo(node.address()), node.http()));
    }
    writeOwnFile(own.name(), seen);
  }

  private void writeOwnFile(String name, List<Cluster.Node> nodes) throws IOException {
    Files.createDirectories(ownFile(name).getParent());
    ClusterFile.write(ownFile(name), new Cluster(cluster.database(), nodes));
  }

  /** Stays below the ports of outgoing connections, which could take a dead node's. */
  private Address freeAddress() throws IOException {
    while (true) {
      int port = ThreadLocalRandom.current().nextInt(20_000, 32_000);
      try (ServerSocket _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        if (ports.add(port)) {
          return new Address(HOST, port);
        }
      } catch (BindException _) {
        // Taken: draw another.
      }
    }
  }

  private static Cluster.Node at(Cluster.Node node, Address address, Address http) {
    return node.at(address, http);
  }
}
