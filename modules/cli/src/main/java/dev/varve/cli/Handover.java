package dev.varve.cli;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.tx.TxProtocol;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "handover", description = "Make a standby transactor the writer.")
final class Handover implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(30);

  @Mixin private final DirOption dirOption = new DirOption();

  @Parameters(
      arity = "0..1",
      paramLabel = "NAME",
      description = "Default: the standby that has got furthest.")
  private @Nullable String name;

  @Override
  public Integer call() {
    ClusterDir dir = dirOption.get();
    Cluster.Node successor = name != null ? dir.cluster().node(name) : standby(dir);
    if (successor.role() != Role.TRANSACTOR) {
      throw VarveException.invalid(successor.name() + " is not a transactor");
    }
    try (Host host = dir.admin()) {
      long epoch =
          host.await(
              host.network().call(successor.address(), TxProtocol.TAKE_OVER, Unit.UNIT, PATIENCE));
      Console.print(successor.name() + " is writing, in epoch " + epoch);
    }
    return 0;
  }

  private static Cluster.Node standby(ClusterDir dir) {
    List<Client.Health> transactors = new Client(dir).health(dir.cluster().nodes(Role.TRANSACTOR));
    Client.Health writer = Client.writer(transactors);
    return transactors.stream()
        .filter(node -> node.isUp() && !node.equals(writer))
        .max(Client.BY_T)
        .orElseThrow(() -> new VarveException(ErrorCode.UNAVAILABLE, "no standby transactor is up"))
        .node();
  }
}
