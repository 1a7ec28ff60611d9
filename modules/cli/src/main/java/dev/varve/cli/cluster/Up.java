package dev.varve.cli.cluster;

import dev.varve.cli.access.AccessSync;
import dev.varve.cli.client.Client;
import dev.varve.cli.directory.AccessFiles;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.Copies;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.directory.KeptCredentials;
import dev.varve.cli.directory.Layout;
import dev.varve.cli.directory.Ports;
import dev.varve.cli.directory.UnfinishedRevocations;
import dev.varve.cli.node.LocalNodes;
import dev.varve.cli.output.Console;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import dev.varve.server.Server;
import java.io.IOException;
import java.nio.file.Files;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "up",
    description = "Create or reopen a cluster on this machine, and return when it takes writes.")
public final class Up implements Callable<Integer> {
  public static final Duration PATIENCE = Duration.ofMinutes(3);
  private static final int INDEXERS = 2;
  private static final int PLACEMENTS = 3;

  @Mixin private final DirOption dirOption = new DirOption();

  @Option(
      names = "--port",
      paramLabel = "P",
      description =
          "The first peer's HTTP port; the rest follow. 0 picks free ones. Default: 7400.")
  public @Nullable Integer port;

  @Option(names = "--storage", paramLabel = "N", description = "Storage nodes. Default: 3.")
  public @Nullable Integer storage;

  @Option(names = "--transactors", paramLabel = "N", description = "Transactors. Default: 2.")
  @Nullable Integer transactors;

  @Option(names = "--peers", paramLabel = "N", description = "Peers. Default: 2.")
  @Nullable Integer peers;

  @Option(
      names = "--zones",
      paramLabel = "N",
      description = "Deal a new cluster's nodes round so many zones: 1, or 3 or more. Default: 1.")
  @Nullable Integer zones;

  @Option(
      names = "--index-after",
      paramLabel = "FACTS",
      description = "Write a run as soon as so many facts are unindexed. Remembered.")
  @Nullable Long indexAfter;

  /**
   * Lets history be loaded with its own dates, and with larger flushes, whose gain was not measured
   * alone. It is off because instants are then the loader's word, and not the writer's. Turn it on
   * for a new database that starts from another system's history. See journal/bulk-import.md.
   */
  @Option(
      names = "--importing",
      description = "Let a new database take past instants, until \"varve import --finish\".")
  boolean importing;

  private boolean initialised;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDir dir = dirOption.get();
    Cluster cluster = bringUp(dir);
    Console.print(
        "The cluster in "
            + dir.root()
            + " takes writes"
            + (Files.exists(dir.adminToken())
                ? ". Its admin token is in " + dir.adminToken()
                : ""));
    cluster
        .nodes(Role.PEER)
        .forEach(peer -> Console.print(peer.name() + "  " + Server.url(peer.http())));
    return 0;
  }

  Cluster bringUp(ClusterDir dir) throws IOException, InterruptedException {
    checkPositive("--storage", storage);
    checkPositive("--transactors", transactors);
    checkPositive("--peers", peers);
    checkPositive("--index-after", indexAfter);
    try (LocalNodes local = new LocalNodes(dir)) {
      dir.checkNotRestoring();
      dir.checkNotRetired();
      if (!dir.exists()) {
        initialise(dir, null);
      }
      return placeAndStart(dir, local, PLACEMENTS);
    }
  }

  /** Another program may take a port between the choice of it and its node's start. */
  private Cluster placeAndStart(ClusterDir dir, LocalNodes local, int placementsLeft)
      throws IOException, InterruptedException {
    checkNoStrangers(dir, local);
    boolean cold = dir.cluster().nodes().stream().noneMatch(local::isRunning);
    Cluster before = dir.cluster();
    List<Cluster.Node> nodes = reopened(dir, cold);
    new Copies(dir).claimNodes();
    Cluster cluster = dir.update(nodes);
    if (System.getenv("VARVE_TOKEN") == null) {
      new AccessFiles(dir).ensureAdminToken();
    }
    if (indexAfter != null) {
      dir.set(ClusterDir.INDEX_AFTER, indexAfter);
    }
    try {
      start(dir, local);
    } catch (VarveException e) {
      List<Cluster.Node> placed =
          nodes.stream().filter(node -> cold || !before.nodes().contains(node)).toList();
      if (!placed.isEmpty() && e.code() != ErrorCode.NOT_READY) {
        local.undo(placed);
        dir.update(before.nodes());
        if (placementsLeft > 1 && notesTakenPort(placed)) {
          return placeAndStart(dir, local, placementsLeft - 1);
        }
      }
      throw e;
    }
    return cluster;
  }

  /** Starts the storage nodes of a directory that has just been initialised, and waits for them. */
  public static void startNewStorage(ClusterDir dir, LocalNodes local)
      throws IOException, InterruptedException {
    for (int placementsLeft = PLACEMENTS; ; placementsLeft--) {
      List<Cluster.Node> stores = dir.nodes(Role.STORAGE);
      Client client = new Client(dir);
      try {
        check(dir, local.start(stores, PATIENCE, () -> client.firstUnhealthy(stores)));
        return;
      } catch (VarveException e) {
        local.undo(stores);
        if (placementsLeft == 1 || !notesTakenPort(stores)) {
          throw e;
        }
        dir.update(kept(dir.nodes(), new Ports(stores.getFirst().http().port(), dir.nodes())));
      }
    }
  }

  private static boolean notesTakenPort(List<Cluster.Node> stopped) {
    if (stopped.stream()
        .allMatch(node -> Ports.isFree(node.http()) && Ports.isFree(node.address()))) {
      return false;
    }
    Console.note("Another program has taken a node's port, so that node gets another");
    return true;
  }

  /**
   * A listed node that this directory did not start runs in the foreground, or from another copy.
   * Its ports must not be taken for another program's, nor the node for one of these.
   */
  private static void checkNoStrangers(ClusterDir dir, LocalNodes local) {
    List<Cluster.Node> idle =
        dir.nodes().stream()
            .filter(node -> Server.isLoopback(node.address()) && !local.isRunning(node))
            .toList();
    List<String> names =
        new Client(dir)
            .health(idle).stream().filter(Client.Health::isUp).map(up -> up.node().name()).toList();
    if (!names.isEmpty()) {
      throw VarveException.invalid(
          ("nodes of this database are running that were not started from %s: %s. If they run in the"
                  + " foreground, start the others in the same way. If this directory is a copy,"
                  + " \"varve backup\" and \"varve restore\" make a separate database")
              .formatted(dir.root(), String.join(", ", names)));
    }
  }

  public void initialise(ClusterDir dir, @Nullable KeptCredentials kept) throws IOException {
    checkPositive("--storage", storage);
    if (zones != null && zones != 1 && (zones < Zones.FEWEST || zones > stores())) {
      throw VarveException.invalid("--zones must be 1, or at least 3 with a storage node for each");
    }
    List<Cluster.Node> nodes =
        resized(
            List.of(),
            new Ports(port == null ? Ports.USUAL : port, List.of()),
            zones == null || zones == 1
                ? List.of(Cluster.ONE_ZONE)
                : IntStream.rangeClosed(1, zones).mapToObj(n -> "zone-" + n).toList());
    Zones.checkFounders(nodes);
    dir.initialise(nodes, importing, kept);
    initialised = true;
  }

  private int stores() {
    return storage == null ? 3 : storage;
  }

  private void start(ClusterDir dir, LocalNodes local) throws IOException, InterruptedException {
    Client client = new Client(dir);
    Console.note("Starting the nodes of " + dir.root());
    List<Cluster.Node> stores = dir.nodes(Role.STORAGE);
    List<Cluster.Node> all = dir.nodes();
    if (dir.setting(ClusterDir.CREATE_IMPORTING) != null) {
      check(dir, local.start(stores, PATIENCE, () -> client.firstUnhealthy(stores)));
      Deploy.create(dir, initialised);
    }
    check(dir, local.start(all, PATIENCE, () -> client.firstUnhealthy(all)));
    AccessSync access = new AccessSync(dir);
    check(dir, local.start(all, PATIENCE, () -> access.spread(null)));
    new UnfinishedRevocations(dir).advice().ifPresent(advice -> Console.note("Warning: " + advice));
    check(dir, local.start(all, PATIENCE, client::whyNoWrites));
  }

  public static void check(ClusterDir dir, @Nullable String missing) {
    if (missing != null) {
      throw new VarveException(
          ErrorCode.NOT_READY,
          "gave up waiting: %s. The nodes are still running, and their logs are in %s"
              .formatted(missing, dir.log("").getParent()));
    }
  }

  /** Applies the options to the listed nodes. Only peers can come while others are running. */
  private List<Cluster.Node> reopened(ClusterDir dir, boolean cold) {
    List<Cluster.Node> listed = dir.cluster().nodes();
    if (listed.stream().anyMatch(node -> !Server.isLoopback(node.address()))) {
      throw VarveException.invalid(
          dir.root() + " describes a cluster on other machines: start each node there");
    }
    if (storage != null && storage != dir.nodes(Role.STORAGE).size()) {
      throw VarveException.invalid(
          "this cluster has "
              + dir.nodes(Role.STORAGE).size()
              + " storage nodes: \"varve member\" adds and removes them. To give a log of one or two members more, see \"Moving to a larger cluster\" in docs/operating/operations.md");
    }
    List<String> zoneNames = Zones.zonesOf(dir.nodes(), _ -> true);
    if (zones != null && zones != zoneNames.size()) {
      throw VarveException.invalid(
          "this cluster has "
              + Console.count(zoneNames.size(), "zone")
              + ": \"varve zones\" changes that");
    }
    int lowest = listed.stream().mapToInt(node -> node.http().port()).min().orElse(Ports.USUAL);
    Ports ports = new Ports(lowest, listed);
    List<Cluster.Node> nodes = resized(listed, ports, zoneNames);
    if (cold) {
      boolean move = port != null && port != 0 && port != lowest;
      return move
          ? placed(nodes, new Ports(Objects.requireNonNull(port), List.of()))
          : kept(nodes, ports);
    }
    if (!nodes.containsAll(listed)
        || count(nodes, Role.TRANSACTOR) != count(listed, Role.TRANSACTOR)) {
      throw VarveException.invalid(
          "the cluster is running with %d transactors and %d peers: stop it first with \"varve down\""
              .formatted(count(listed, Role.TRANSACTOR), count(listed, Role.PEER)));
    }
    return nodes;
  }

  private List<Cluster.Node> resized(
      List<Cluster.Node> listed, Ports ports, List<String> zoneNames) {
    List<Cluster.Node> nodes = new ArrayList<>(listed);
    resize(nodes, Role.PEER, peers, 2, ports);
    resize(nodes, Role.TRANSACTOR, transactors, 2, ports);
    resize(nodes, Role.INDEXER, null, INDEXERS, ports);
    if (listed.isEmpty()) {
      nodes.add(Layout.next(nodes, Role.RELAY, ports::take));
      int stores = stores();
      for (int i = 0; i < stores; i++) {
        nodes.add(
            Layout.next(nodes, Role.STORAGE, ports::take, i < Layout.logMembers(stores), true));
      }
    }
    for (int i = 0; i < nodes.size(); i++) {
      Cluster.Node node = nodes.get(i);
      if (!listed.contains(node)) {
        nodes.set(
            i, node.in(zoneNames.get(count(nodes.subList(0, i), node.role()) % zoneNames.size())));
      }
    }
    return Layout.sorted(nodes);
  }

  private static void resize(
      List<Cluster.Node> nodes, Role role, @Nullable Integer asked, int usual, Ports ports) {
    int wanted = asked != null ? asked : count(nodes, role) > 0 ? count(nodes, role) : usual;
    while (count(nodes, role) < wanted) {
      nodes.add(Layout.next(nodes, role, ports::take));
    }
    nodes.removeAll(nodes.stream().filter(node -> node.role() == role).skip(wanted).toList());
  }

  private static List<Cluster.Node> kept(List<Cluster.Node> nodes, Ports ports) {
    return nodes.stream()
        .map(node -> at(node, ports.keep(node.http()), ports.keep(node.address())))
        .toList();
  }

  private static List<Cluster.Node> placed(List<Cluster.Node> nodes, Ports ports) {
    return Layout.sorted(
        nodes.stream()
            .sorted(Comparator.comparing(node -> node.role() != Role.PEER))
            .map(node -> at(node, ports.take(), ports.take()))
            .toList());
  }

  private static Cluster.Node at(Cluster.Node node, Address http, Address address) {
    return node.at(address, http);
  }

  private static int count(List<Cluster.Node> nodes, Role role) {
    return (int) nodes.stream().filter(node -> node.role() == role).count();
  }

  private static void checkPositive(String option, @Nullable Number value) {
    if (value != null && value.longValue() < 1) {
      throw VarveException.invalid(option + " must be at least 1");
    }
  }
}
