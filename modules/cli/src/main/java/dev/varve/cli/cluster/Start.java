package dev.varve.cli.cluster;

import dev.varve.cli.client.Client;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.node.LocalNodes;
import dev.varve.cli.output.Console;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "start", description = "Start one node of a cluster on this machine again.")
public final class Start implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofMinutes(1);
  private static final Duration PEER_PATIENCE = Duration.ofSeconds(15);
  private static final Duration VOTE_PATIENCE = Duration.ofSeconds(5);

  @Mixin private final DirOption dirOption = new DirOption();

  @Parameters(paramLabel = "NAME", description = "The node, as \"varve status\" names it.")
  private String name = "";

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDir dir = dirOption.get();
    Cluster.Node node = dir.node(name);
    try (LocalNodes local = new LocalNodes(dir)) {
      start(dir, local, node);
    }
    return 0;
  }

  /** A peer that is waiting for storage has started all the same. */
  static void start(ClusterDir dir, LocalNodes local, Cluster.Node node)
      throws IOException, InterruptedException {
    Client client = new Client(dir);
    List<Cluster.Node> nodes = List.of(node);
    String silence =
        local.start(
            nodes,
            PATIENCE,
            () -> {
              Client.Health health = client.health(node);
              return health.answered() && local.isRunning(node) ? null : health.problem();
            });
    if (silence != null) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, silence + ". Its log is " + dir.log(node.name()));
    }
    String waiting = local.start(nodes, PEER_PATIENCE, () -> client.firstUnhealthy(nodes));
    if (waiting == null) {
      String aside = node.name() + " is up, but does not vote yet: \"varve member list\" says why";
      waiting =
          local.start(nodes, VOTE_PATIENCE, () -> client.health(node).isAside() ? aside : null);
    }
    Console.print(
        waiting != null
            ? waiting
            : node.name() + " is up, as process " + dir.pidFile(node.name()).pid());
  }
}
