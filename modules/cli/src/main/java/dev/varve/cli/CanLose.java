package dev.varve.cli;

import dev.varve.audit.Margin;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.tx.TxProtocol;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "can-lose",
    description = "Say whether a node may be stopped or wiped now. Exits with 0 only if it may.")
final class CanLose implements Callable<Integer> {
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  @Mixin private final DirOption dirOption = new DirOption();

  @Parameters(paramLabel = "NAME", description = "The node.")
  private String name = "";

  @Option(names = "--wait", description = "Ask again until it may.")
  private boolean wait;

  @Override
  public Integer call() throws InterruptedException {
    ClusterDir dir = dirOption.get();
    Cluster.Node node = dir.node(name);
    try (Host host = dir.admin()) {
      Margin margin = new Margin(host, dir.cluster());
      List<String> told = List.of();
      while (true) {
        List<String> objections =
            node.role() == Role.STORAGE ? margin.objections(name) : lackOfStandby(dir, host, node);
        if (objections.isEmpty()) {
          Console.print("Yes: " + name + " may be taken away now");
          return 0;
        }
        if (!wait) {
          objections.forEach(objection -> Console.print("No: " + objection));
          return 1;
        }
        if (!objections.equals(told)) {
          objections.forEach(objection -> Console.note("Not yet: " + objection));
        }
        told = objections;
        Thread.sleep(PAUSE);
      }
    }
  }

  /** Only storage has data, but writes need a transactor and an indexer. */
  private static List<String> lackOfStandby(ClusterDir dir, Host host, Cluster.Node node) {
    List<Cluster.Node> others =
        dir.nodes().stream()
            .filter(other -> other.role() == node.role() && !other.equals(node))
            .toList();
    boolean needed = node.role() == Role.TRANSACTOR || node.role() == Role.INDEXER;
    return needed
            && new Client(dir)
                .health(others).stream()
                    .noneMatch(other ->
                        other.isUp() && !other.isFailing() && isAccepted(host, other.node()))
        ? List.of("no other " + node.role().label() + " is up, with credentials that hold")
        : List.of();
  }

  /** A node whose credentials are revoked still gives its health. */
  private static boolean isAccepted(Host host, Cluster.Node node) {
    try {
      host.await(host.network().call(node.address(), TxProtocol.STANDING, Unit.UNIT, PATIENCE));
      return true;
    } catch (VarveException e) {
      // An indexer says this over a connection that has been accepted.
      return e.getMessage().contains(" is not serving ") && node.role() == Role.INDEXER;
    }
  }
}
