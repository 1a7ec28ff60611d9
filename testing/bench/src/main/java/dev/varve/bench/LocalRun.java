package dev.varve.bench;

import dev.varve.api.Connection;
import dev.varve.peer.Varve;
import java.io.IOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** Every part of a run, on one machine. */
@Command(
    name = "run",
    customSynopsis = "bench run [SCENARIO [quick|tiny]] [OPTION...]",
    description = {
      "Start a cluster here, preload it, drive it, audit it and report.",
      "A scenario stands for flags, with 75 peers apart from 3 relays: " + Scenarios.NAMES + "."
    })
final class LocalRun implements Callable<Integer> {
  @Mixin StoreSize size = new StoreSize();
  @Mixin Pace pace = new Pace();
  @Mixin Layout layout = new Layout();

  @Option(
      names = "--dir",
      description = "Holds the cluster and the results. A store found there is used again.")
  Path dir = Path.of("scratch", "bench");

  @Option(
      names = "--out",
      description =
          "Holds the results, in place of DIR/results. One in memory spares the log's disk.")
  @Nullable Path out;

  @Option(
      names = "--kill",
      description = "End with kill -9 of every node while writes are in flight.")
  boolean kill;

  @Option(
      names = "--fault",
      paramLabel = "NODE:halve|pause|kill|wipe|vanish:AT:FOR",
      description =
          "In timed seconds. NODE is a name, a zone, writer, writer-zone, transactors or relays.")
  List<String> faults = new ArrayList<>();

  @Option(
      names = "--cold-peers",
      description = "After the warm-up, start new drivers as the timed load begins.")
  boolean coldPeers;

  @Option(names = "--runaways", description = "Keep so many runaway queries running on each peer.")
  int runaways;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    dir = dir.toAbsolutePath();
    int seconds = pace.stages().stream().skip(1).mapToInt(Stage::seconds).sum();
    List<Fault> planned = faults.stream().map(Fault::parse).toList();
    LocalStore store = new LocalStore(dir, layout, pace.floor);
    planned.forEach(fault -> fault.check(store.nodes(), layout, seconds));
    if (!pace.floor) {
      store.fill(size);
    }
    if (seconds == 0) {
      return 0;
    }
    LocalCluster cluster = store.cluster();
    RunFolder folder = new RunFolder(out == null ? dir.resolve("results") : out.toAbsolutePath());
    try (DelayProxy _ = layout.roundTripMs > 0 ? delay(store.nodes()) : null;
        Fleet fleet = new Fleet(cluster, layout, pace.floor)) {
      fleet.start(fleet.nodes());
      fleet.warmUp();
      if (coldPeers) {
        warmUpWithOtherDrivers(cluster, fleet, folder);
      } else {
        folder.save(plan(cluster, fleet, pace.stages(), false, kill));
      }
      Trial trial = new Trial(fleet, folder);
      trial.startDrivers(coldPeers, runaways);
      trial.play(planned, pace.search());
      List<String> dead =
          fleet.nodes().stream()
              .filter(node -> !kill && !fleet.process(node).isAlive())
              .map(Node::name)
              .toList();
      String audit = "THE AUDIT FAILED\n";
      boolean right;
      try {
        audit =
            pace.floor
                ? "This is the floor: nothing is checked\n"
                : audit(cluster, fleet, folder, planned);
      } finally {
        right = trial.print(pace, (dead.isEmpty() ? "" : "NODES DIED: " + dead + "\n") + audit);
      }
      return right && dead.isEmpty() ? 0 : 1;
    }
  }

  private DelayProxy delay(List<Node> nodes) throws IOException {
    return new DelayProxy(
        nodes.stream()
            .collect(
                Collectors.toMap(
                    node -> Node.resolve(node.address()),
                    node -> Node.resolve(node.behindProxy()))),
        Duration.ofNanos((long) (layout.roundTripMs * 1e6)),
        layout.cores(Layout.Group.NETWORK));
  }

  /** Plays the warm-up as a plan of its own, and then plans the rest. One audit covers both. */
  private void warmUpWithOtherDrivers(LocalCluster cluster, Fleet fleet, RunFolder folder)
      throws IOException, InterruptedException, ExecutionException {
    List<Stage> stages = new ArrayList<>(pace.stages());
    RunFolder warmup = new RunFolder(dir.resolve("warmup"));
    warmup.save(plan(cluster, fleet, stages.subList(0, 1), false, false));
    Trial trial = new Trial(fleet, warmup);
    trial.startDrivers(false, 0);
    trial.play(List.of(), null);
    if (warmup.summary(Summary.WINDOW_SECONDS).wrongAnswers() > 0) {
      throw new WrongAnswer(
          "the warm-up had one: see above, and %s and the others", fleet.log("driver-0"));
    }
    if (!pace.floor) {
      try (Connection connection = Varve.connect(cluster.dir())) {
        Gaps.fill(connection, warmup.plan());
      }
    }
    stages.set(0, stages.getFirst().lasting(0, 1, 1));
    folder.save(plan(cluster, fleet, stages, true, kill));
    folder.adoptEvidence(warmup);
  }

  private Plan plan(
      LocalCluster cluster, Fleet fleet, List<Stage> stages, boolean cold, boolean tail)
      throws IOException {
    List<String> drivers = freeAddresses(fleet.nodes());
    long startIn = cold ? 3 : 6 + 5L * layout.peers / layout.cores(Layout.Group.PEERS).size();
    if (pace.floor) {
      return Plan.first(size.scale(), pace, stages, drivers, Instant.now().plusSeconds(startIn));
    }
    try (Connection connection = Varve.connect(cluster.dir())) {
      return Plan.next(
          connection,
          size.scale(),
          pace,
          stages,
          drivers,
          Instant.now().plusSeconds(startIn),
          tail ? 2 : 0);
    }
  }

  private static String audit(
      LocalCluster cluster, Fleet fleet, RunFolder folder, List<Fault> faults)
      throws IOException, InterruptedException {
    fleet.start(fleet.nodes());
    try (Connection connection = Varve.connect(cluster.dir())) {
      for (Node node : fleet.nodes()) {
        fleet.pin(node, fleet.layout().allowed);
      }
      System.out.println(folder.audit(connection, new Audit.Share()));
    }
    if (faults.stream().allMatch(fault -> fault.zoneLoss(fleet.nodes()).isEmpty())) {
      return "Audit passed\n";
    }
    // The audit reads only what the run wrote, and a zone had a copy of everything.
    for (String zone : fleet.nodes().stream().map(Node::zone).distinct().toList()) {
      cluster.varve("can-lose", "--zone", zone, "--wait");
    }
    System.out.print(cluster.varve("verify", "--rate", "10000"));
    return "Nothing is lost: the audit passed, and so did varve verify once the zone was refilled\n";
  }

  /** Counts up from the nodes' ports, which are below those that outgoing connections take. */
  private List<String> freeAddresses(List<Node> nodes) throws IOException {
    int port =
        nodes.stream().mapToInt(node -> Node.resolve(node.address()).getPort()).max().orElseThrow();
    List<String> addresses = new ArrayList<>();
    while (addresses.size() < layout.peers) {
      try (ServerSocket probe = new ServerSocket(++port, 1, InetAddress.getLoopbackAddress())) {
        addresses.add(probe.getInetAddress().getHostAddress() + ":" + port);
      } catch (BindException _) {
        // Another program has it.
      }
    }
    return addresses;
  }
}
