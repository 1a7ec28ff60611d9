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
import dev.varve.cli.output.Console;
import dev.varve.index.root.Catalog;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.VarveException;
import dev.varve.node.Nodes;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.server.Server;
import dev.varve.storage.RefReader;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

/** The commands that set up a cluster across machines. */
public final class Deploy {

  private Deploy() {}

  /**
   * Creates the database, once. Were it repeated, storage that had lost every disk would come back
   * as an empty database under the old identity.
   *
   * @param isNew whether this process has initialised the directory
   */
  public static DatabaseInfo create(ClusterDir dir, boolean isNew) throws IOException {
    dir.checkNotRestoring();
    Cluster cluster = dir.cluster();
    String importing = dir.setting(ClusterDir.CREATE_IMPORTING);
    if (importing == null) {
      throw VarveException.invalid("the database of " + dir.root() + " has already been created");
    }
    DatabaseInfo database;
    try (Host host = dir.admin()) {
      Copies copies = new Copies(dir);

      if (copies.isOriginal()) {
        database =
            Nodes.create(
                host, cluster, Boolean.parseBoolean(importing), new AccessFiles(dir).read(), isNew);
      } else {
        QuorumClient quorum = new QuorumClient(host, cluster, LogConfig.defaults());
        VarveException refusal = copies.notOriginal();
        host.await(
            quorum.found(() -> {
              throw refusal;
            }));
        RefReader.Ref catalog = host.await(quorum.refs().read(Catalog.REF));
        if (catalog.version() == 0) {
          throw refusal;
        }
        database = Catalog.decode(catalog).root().database();
      }
      AccessSync.merge(dir, host);
    }
    dir.set(ClusterDir.CREATE_IMPORTING, null);
    new Copies(dir).markUsed();
    return database;
  }

  @Command(
      name = "init",
      description = {
        "Write the cluster file, credentials and admin token for a list of hosts.",
        "Give each host with its zone, as in --storage s1@a,s2@b,s3@c, or pass --one-zone."
      })
  public static final class Init implements Callable<Integer> {
    @Mixin private final DirOption dirOption = new DirOption();

    @Option(
        names = "--storage",
        required = true,
        split = ",",
        paramLabel = "HOST",
        description =
            "Storage nodes. Three keep the log, or five if there are as many: the first of each zone, in turns.")
    private List<String> storage = new ArrayList<>();

    @Option(
        names = "--segments",
        split = ",",
        paramLabel = "HOST",
        description = "Storage nodes for segments alone. With these, the others keep only the log.")
    private List<String> segments = new ArrayList<>();

    @Option(names = "--transactors", required = true, split = ",", paramLabel = "HOST")
    private List<String> transactors = new ArrayList<>();

    @Option(names = "--indexers", required = true, split = ",", paramLabel = "HOST")
    private List<String> indexers = new ArrayList<>();

    @Option(names = "--relays", split = ",", paramLabel = "HOST")
    private List<String> relays = new ArrayList<>();

    @Option(names = "--peers", split = ",", paramLabel = "HOST")
    private List<String> peers = new ArrayList<>();

    @Option(
        names = "--port",
        paramLabel = "P",
        description =
            "Each host's first port, or 0 for ports that are free here. A node takes two. Default: 7400.")
    private int port = Ports.USUAL;

    @Option(
        names = "--one-zone",
        description = "All hosts are in one zone, whose loss only a backup survives.")
    private boolean oneZone;

    /** Off for the reasons given at {@link Up#importing}. */
    @Option(names = "--importing", description = "As for \"varve up\".")
    private boolean importing;

    @Option(
        names = KeptCredentials.OPTION,
        paramLabel = "OLD",
        description = KeptCredentials.DESCRIPTION)
    private @Nullable Path credentialsFrom;

    private final Map<String, Integer> nextPorts = new HashMap<>();

    @Override
    public Integer call() throws IOException {
      ClusterDir dir = dirOption.get();
      if (dir.exists()) {
        throw VarveException.invalid(dir.root() + " already holds a cluster");
      }
      Ports free = new Ports(port, List.of());
      List<Cluster.Node> nodes = new ArrayList<>();
      peers.forEach(host -> add(nodes, Role.PEER, host, free, false, false));
      transactors.forEach(host -> add(nodes, Role.TRANSACTOR, host, free, false, false));
      indexers.forEach(host -> add(nodes, Role.INDEXER, host, free, false, false));
      relays.forEach(host -> add(nodes, Role.RELAY, host, free, false, false));
      Set<Integer> members =
          Layout.logPlaces(storage.stream().map(host -> Zones.Place.parse(host).zone()).toList());
      for (int i = 0; i < storage.size(); i++) {
        boolean log = members.contains(i);
        add(nodes, Role.STORAGE, storage.get(i), free, log, segments.isEmpty() || !log);
      }
      segments.forEach(host -> add(nodes, Role.STORAGE, host, free, false, true));
      checkZonesAreStated(nodes);
      Zones.checkFounders(nodes);
      dir.initialise(
          Layout.sorted(nodes),
          importing,
          credentialsFrom == null ? null : new KeptCredentials(new ClusterDir(credentialsFrom)));
      Console.note(
          "Copy cluster.json and each node's own credentials to its host, with"
              + " checkpoint.key for an indexer, and run there:");
      Console.table(
          Layout.sorted(nodes).stream()
              .map(node ->
                  List.of(
                      node.address().host(),
                      "varve " + node.role().label() + " --dir D --name " + node.name()))
              .toList());
      String next = credentialsFrom == null ? "create" : "restore --from BACKUP";
      Console.note("Once storage is up, run here: varve " + next + " --dir " + dir.root());
      return 0;
    }

    private void add(
        List<Cluster.Node> nodes, Role role, String host, Ports free, boolean log, boolean keeps) {
      Zones.Place place = Zones.Place.parse(host);
      nodes.add(Layout.next(nodes, role, on(place.name(), free), log, keeps).in(place.zone()));
    }

    private void checkZonesAreStated(List<Cluster.Node> nodes) {
      boolean zoned = nodes.stream().anyMatch(Cluster.Node::hasZone);
      if (zoned && oneZone) {
        throw VarveException.invalid("give the hosts zones or pass --one-zone, but not both");
      }
      Stream<String> machines =
          nodes.stream()
              .filter(node -> node.role() == Role.STORAGE && !Server.isLoopback(node.address()))
              .map(node -> node.address().host());
      if (!zoned && !oneZone && machines.distinct().count() > 1) {
        throw VarveException.invalid(
            "say which zone each host is in, as in --storage s1@a,s2@b,s3@c, so that copies go to"
                + " different zones. If all are in one, pass --one-zone");
      }
    }

    private Supplier<Address> on(String host, Ports free) {
      if (!host.matches("[A-Za-z0-9._-]+")) {
        throw VarveException.invalid(
            "\"" + host + "\" is not a host name or an IPv4 address; ports come from --port");
      }
      return () -> {
        int next =
            port == 0 ? free.take().port() : port - 1 + nextPorts.merge(host, 1, Integer::sum);
        return Address.parse(host + ":" + next);
      };
    }
  }

  @Command(
      name = "create",
      description = "Create the database on the storage nodes that \"varve init\" listed.")
  public static final class Create implements Callable<Integer> {
    @Mixin private final DirOption dirOption = new DirOption();

    @Override
    public Integer call() throws IOException {
      ClusterDir dir = dirOption.get();
      new Client(dir)
          .health(dir.nodes(Role.STORAGE)).stream()
              .filter(health -> health.node().log() && !health.isUp())
              .forEach(health -> Console.note("Waiting for storage: " + health.problem()));
      Console.print("Created database " + create(dir, false).id());
      return 0;
    }
  }
}
