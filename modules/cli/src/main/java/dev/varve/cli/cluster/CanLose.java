package dev.varve.cli.cluster;

import dev.varve.audit.notary.SignerCheck;
import dev.varve.audit.verify.CommitCheck;
import dev.varve.audit.verify.RedundancyCheck;
import dev.varve.cli.client.Client;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.output.Console;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.tx.protocol.TxProtocol;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
    name = "can-lose",
    description =
        "Say whether a node or a zone may be stopped or wiped now. Exits with 0 only if it may.")
public final class CanLose implements Callable<Integer> {
  private static final Duration PAUSE = Duration.ofSeconds(1);
  private static final Duration PATIENCE = Duration.ofSeconds(10);
  private static final Set<Role> WRITING = Set.of(Role.STORAGE, Role.TRANSACTOR, Role.INDEXER);

  @Mixin private final DirOption dirOption = new DirOption();

  @Parameters(paramLabel = "NAME", arity = "0..1", description = "The node.")
  private @Nullable String name;

  @Option(names = "--zone", description = "Ask about all the nodes of a zone at once.")
  private @Nullable String zone;

  @Option(names = "--wait", description = "Ask again until it may.")
  private boolean wait;

  @Override
  public Integer call() throws InterruptedException {
    ClusterDir dir = dirOption.get();
    List<Cluster.Node> going = going(dir);
    try (Host host = dir.admin()) {
      RedundancyCheck margin = new RedundancyCheck(host, dir.cluster());
      CommitCheck writes = new CommitCheck(host, dir.cluster());
      List<String> told = List.of();
      while (true) {
        List<String> objections = new ArrayList<>();
        if (going.stream().anyMatch(node -> node.role() == Role.STORAGE)) {
          objections.addAll(
              zone != null
                  ? margin.objectionsToZone(zone)
                  : margin.objections(going.getFirst().name()));
        }
        going.stream()
            .map(Cluster.Node::role)
            .distinct()
            .forEach(role -> objections.addAll(lackOfStandby(dir, host, role, going)));
        if (objections.isEmpty()
            && going.stream().anyMatch(node -> WRITING.contains(node.role()))) {
          objections.addAll(writes.objections(notCountedOn(dir, going)));
        }
        if (objections.isEmpty() && going.stream().anyMatch(node -> node.role() == Role.INDEXER)) {
          List<Cluster.Node> indexers = dir.nodes(Role.INDEXER);
          objections.addAll(
              new SignerCheck(host)
                  .objections(
                      indexers.stream().filter(going::contains).toList(),
                      indexers.stream().filter(node -> !going.contains(node)).toList()));
        }
        if (objections.isEmpty()) {
          Console.print(
              "Yes: " + (zone != null ? "the zone " + zone : name) + " may be taken away now");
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

  private List<Cluster.Node> going(ClusterDir dir) {
    if ((name == null) == (zone == null)) {
      throw VarveException.invalid("give either a node's name or --zone");
    }
    if (name != null) {
      return List.of(dir.node(name));
    }
    List<Cluster.Node> nodes =
        dir.nodes().stream().filter(node -> node.zone().equals(zone)).toList();
    if (nodes.isEmpty()) {
      throw VarveException.invalid(
          "the cluster has no zone named "
              + zone
              + ": it has "
              + Zones.zonesOf(dir.nodes(), _ -> true));
    }
    return nodes;
  }

  /** Returns the nodes that go, and any failing transactor or indexer beside a sound one. */
  private static Set<String> notCountedOn(ClusterDir dir, List<Cluster.Node> going) {
    Set<String> names = new TreeSet<>(going.stream().map(Cluster.Node::name).toList());
    for (Role role : List.of(Role.TRANSACTOR, Role.INDEXER)) {
      List<Client.Health> staying =
          new Client(dir)
              .health(dir.nodes(role).stream().filter(node -> !going.contains(node)).toList());
      if (staying.stream().anyMatch(other -> other.isUp() && !other.isFailing())) {
        staying.stream()
            .filter(Client.Health::isFailing)
            .forEach(other -> names.add(other.node().name()));
      }
    }
    return names;
  }

  /** Only storage has data, but writes need a transactor and an indexer. */
  private static List<String> lackOfStandby(
      ClusterDir dir, Host host, Role role, List<Cluster.Node> going) {
    if (role != Role.TRANSACTOR && role != Role.INDEXER) {
      return List.of();
    }
    List<Cluster.Node> others =
        new Client(dir)
                .health(dir.nodes(role).stream().filter(other -> !going.contains(other)).toList())
                .stream()
                .filter(
                    other -> other.isUp() && !other.isFailing() && isAccepted(host, other.node()))
                .map(Client.Health::node)
                .toList();
    if (others.isEmpty()) {
      return List.of("no other " + role.label() + " is up, with credentials that hold");
    }
    if (role == Role.INDEXER) {
      return Successors.stuckIndexers(dir, host, others);
    }
    return Successors.reachLog(dir, host, others, PATIENCE)
        ? List.of()
        : List.of("no other transactor has read the log to its end");
  }

  /** A node whose credentials are revoked still gives its health. */
  private static boolean isAccepted(Host host, Cluster.Node node) {
    try {
      host.await(host.network().call(node.address(), TxProtocol.STANDING, Unit.UNIT, PATIENCE));
      return true;
    } catch (VarveException e) {
      // An indexer says this over a connection that has been accepted.
      return TxProtocol.STANDING.isNotServed(e) && node.role() == Role.INDEXER;
    }
  }
}
