package dev.varve.bench;

import dev.varve.bench.floor.FloorNode;
import dev.varve.bench.floor.Servers;
import dev.varve.model.VarveException;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Runs a node of the floor, with the flags of the real node that it stands in for. */
@Command(name = "floor", description = "Be one node of the model that `--floor` drives.")
final class FloorCommand implements Callable<Integer> {
  static final Set<String> ROLES = Set.of("storage", "transactor", "relay");

  @Parameters(description = "storage, transactor or relay.")
  String role = "";

  @Option(names = "--dir", required = true, description = "A cluster's directory.")
  Path dir = Path.of("");

  @Option(names = "--name", required = true, description = "The node's name there.")
  String name = "";

  @Option(names = "--data", description = "Where a member of the log writes. Default: DIR/NAME.")
  @Nullable Path data;

  @Option(names = "--listen", paramLabel = "HOST:PORT", description = "Default: as listed.")
  @Nullable String listen;

  @Option(names = "--pid-file", required = true, description = "A file to write the pid to.")
  Path pidFile = Path.of("");

  /** Returns the way to the nodes of a cluster file. */
  static Servers servers(Path clusterFile, Path credentials) {
    List<Node> nodes = Node.listedIn(clusterFile);
    Function<String, List<InetSocketAddress>> of =
        role ->
            nodes.stream()
                .filter(node -> node.role().equals(role))
                .map(node -> Node.resolve(node.address()))
                .toList();
    return Servers.of(
        credentials, of.apply("storage"), of.apply("transactor").getFirst(), of.apply("relay"));
  }

  @Override
  public Integer call() throws IOException {
    Files.writeString(pidFile, ProcessHandle.current().pid() + "\n");
    Path clusterFile = dir.resolve("cluster.json");
    Servers servers = servers(clusterFile, dir.resolve("credentials", name + ".pem"));
    Node self =
        Node.listedIn(clusterFile).stream()
            .filter(node -> node.name().equals(name))
            .findAny()
            .orElseThrow();
    FloorNode node =
        switch (role) {
          case "storage" -> new FloorNode.Storage(data != null ? data : dir.resolve(name));
          case "transactor" -> new FloorNode.Writer(servers);
          case "relay" -> new FloorNode.Relay(servers);
          default -> throw VarveException.invalid("the floor has only these: " + ROLES);
        };
    servers.serve(Node.resolve(listen != null ? listen : self.address()), node);
    return 0;
  }
}
