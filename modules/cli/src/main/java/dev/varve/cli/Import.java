package dev.varve.cli;

import dev.varve.api.Basis;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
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

@Command(name = "import", description = "End importing.")
final class Import implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(15);
  private static final Duration PAUSE = Duration.ofMillis(100);

  @Mixin private final DirOption dirOption = new DirOption();

  @Option(
      names = "--finish",
      required = true,
      description = "Go live: from now on instants follow the clock. This cannot be undone.")
  private boolean finish;

  @Override
  public Integer call() {
    if (finish) {
      Console.print("The database is live, at t = " + goLive(dirOption.get()).t());
    }
    return 0;
  }

  /** Asks each transactor in turn, since only the writer agrees. Asking twice does no harm. */
  static Position goLive(ClusterDir dir) {
    List<Cluster.Node> transactors = dir.nodes(Role.TRANSACTOR);
    String problem = "none is listed";
    try (Host host = dir.admin()) {
      for (long startNs = host.nowNs(); host.nowNs() - startNs < PATIENCE.toNanos(); ) {
        for (Cluster.Node node : transactors) {
          try {
            return host.await(
                host.network()
                    .call(node.address(), TxProtocol.GO_LIVE, Unit.UNIT, Basis.DEFAULT_TIMEOUT));
          } catch (VarveException e) {
            problem = e.getMessage();
          }
        }
        host.await(host.delay(PAUSE));
      }
    }
    throw new VarveException(ErrorCode.UNAVAILABLE, "no transactor is writing: " + problem);
  }
}
