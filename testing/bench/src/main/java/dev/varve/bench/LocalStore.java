package dev.varve.bench;

import dev.varve.model.VarveException;
import dev.varve.oracle.load.Scale;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The folder of runs on one machine: the programs that they use, and a cluster with its past. */
final class LocalStore {
  private static final Duration LONGEST_SETTLING = Duration.ofMinutes(5);
  private static final Duration LOOK = Duration.ofSeconds(2);

  private final LocalCluster cluster;

  /** Copies the programs in, so that a build during a run does not change it. */
  LocalStore(Path dir, Layout layout, boolean floor) throws IOException, InterruptedException {
    Path programs = dir.resolve("programs");
    String product = System.getProperty("varve.bin") + "/..";
    ProcessBuilder install =
        new ProcessBuilder(
            System.getProperty("varve.bench"),
            "--product",
            product,
            "install",
            programs.toString());
    if (install.inheritIO().start().waitFor() != 0) {
      throw new IOException("cannot copy the programs to " + programs);
    }
    WriteBack.once(programs.resolve("lib"));
    cluster =
        new LocalCluster(programs.resolve("bin/varve"), dir.resolve(floor ? "floor" : "cluster"));
    if (!Files.exists(cluster.dir().resolve("cluster.json"))) {
      cluster.varve("init", layout.initFlags());
    }
    List<Node> relays =
        nodes().stream().filter(node -> node.group() == Layout.Group.RELAYS).toList();
    if (relays.size() != layout.relays
        || relays.stream()
            .anyMatch(relay -> relay.address().startsWith("127.0.0.1:") == layout.apart)
        || (layout.zones && nodes().getFirst().zone().isEmpty())
        || (layout.http
            && nodes().stream().noneMatch(node -> node.group() == Layout.Group.PEERS))) {
      throw VarveException.invalid(
          dir + " was made with other --relays, --apart, --zones or --http: give another --dir");
    }
  }

  LocalCluster cluster() {
    return cluster;
  }

  List<Node> nodes() {
    return Node.listedIn(cluster.dir().resolve("cluster.json"));
  }

  /** Imports what is missing of the past, on all the cores, and waits for the merges after it. */
  void fill(StoreSize size) throws IOException, InterruptedException {
    Scale scale = size.scale();
    Path created = cluster.dir().resolveSibling("created");
    Path filled = cluster.dir().resolveSibling("store.json");
    String kind = size.constraints ? "constraints" : "";
    if (Files.exists(created) && !Files.readString(created).equals(kind)) {
      throw VarveException.invalid(
          cluster.dir() + " was made with other --constraints: give another --dir");
    }
    if (Files.exists(filled)) {
      if (!Json.MAPPER.readValue(filled, Scale.class).equals(scale)) {
        throw VarveException.invalid(
            cluster.dir()
                + " was loaded with other --facts, --seed or --open-claims: give another --dir");
      }
      return;
    }
    try (Fleet fleet = new Fleet(cluster, new Layout(), false)) {
      fleet.start(
          fleet.nodes().stream()
              .filter(node -> node.group() != Layout.Group.RELAYS || node.number() == 1)
              .toList());
      if (!Files.exists(created)) {
        cluster.varve("create");
        Files.writeString(created, kind);
      }
      preload(fleet, size);
      cluster.varve("import", "--finish");
      settle(fleet);
    }
    Json.save(filled, scale);
  }

  private void preload(Fleet fleet, StoreSize size) throws IOException, InterruptedException {
    Supplier<Map<String, Double>> cores = coresFromNow(fleet);
    ProcessBuilder preload =
        new ProcessBuilder(
            fleet.bench(),
            "preload",
            "--facts=" + size.facts,
            "--open-claims=" + size.openClaims,
            "--seed=" + size.seed);
    if (size.constraints) {
      preload.command().addAll(List.of("--constraints", "--credentials=credentials/admin.pem"));
    }
    if (preload.directory(cluster.dir().toFile()).inheritIO().start().waitFor() != 0) {
      throw new IOException("the import failed");
    }
    System.out.println("Cores used by the nodes in the import: " + cores.get());
  }

  private static void settle(Fleet fleet) throws InterruptedException {
    for (long looks = LONGEST_SETTLING.dividedBy(LOOK); looks > 0; looks--) {
      Supplier<Map<String, Double>> cores = coresFromNow(fleet);
      Thread.sleep(LOOK);
      if (cores.get().entrySet().stream()
          .noneMatch(used -> used.getKey().startsWith("indexer") && used.getValue() > 0.2)) {
        return;
      }
    }
  }

  /** Returns what tells how many cores each process has used since this call. */
  private static Supplier<Map<String, Double>> coresFromNow(Fleet fleet) {
    long startNs = System.nanoTime();
    Map<String, Duration> before = fleet.processorTimes();
    return () -> {
      Map<String, Double> cores = new TreeMap<>();
      fleet
          .processorTimes()
          .forEach((name, time) ->
              cores.put(
                  name,
                  Math.rint(
                          100.0
                              * time.minus(before.getOrDefault(name, Duration.ZERO)).toNanos()
                              / (System.nanoTime() - startNs))
                      / 100));
      return cores;
    };
  }
}
