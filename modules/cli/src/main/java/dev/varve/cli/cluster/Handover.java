package dev.varve.cli.cluster;

import dev.varve.cli.client.Client;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.output.Console;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.tx.protocol.TxProtocol;
import dev.varve.tx.protocol.TxProtocol.Standing;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(name = "handover", description = "Make a standby transactor the writer, once it is warm.")
public final class Handover implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(30);
  private static final Duration ANSWER_PATIENCE = Duration.ofSeconds(5);
  private static final Duration POLL = Duration.ofMillis(250);

  @Mixin private final DirOption dirOption = new DirOption();

  @Parameters(
      arity = "0..1",
      paramLabel = "NAME",
      description = "Default: the standby that has got furthest.")
  private @Nullable String name;

  /**
   * Hands over without waiting for the standby to warm up. It is off because a writer with no file
   * of current values committed about 400 of 3,000 transactions a second at first, and one that
   * lacks a function cannot run it. Turn it on when the writer must go at once. See
   * journal/warm-file.md.
   */
  @Option(
      names = "--force",
      description = "Even if it is cold, or lacks a function or predicate that the writer has.")
  private boolean force;

  @Override
  public Integer call() {
    ClusterDir dir = dirOption.get();
    Cluster.Node successor = name != null ? dir.cluster().node(name) : standby(dir);
    if (successor.role() != Role.TRANSACTOR) {
      throw VarveException.invalid(successor.name() + " is not a transactor");
    }
    try (Host host = dir.admin()) {
      if (!force) {
        if (!Successors.reachLog(dir, host, List.of(successor), PATIENCE)) {
          throw new VarveException(
              ErrorCode.UNAVAILABLE,
              successor.name() + " has not read the log to its end: its own log may say why");
        }
        awaitFit(host, dir.cluster(), successor);
      }
      long epoch =
          host.await(
              host.network().call(successor.address(), TxProtocol.TAKE_OVER, Unit.UNIT, PATIENCE));
      Console.print(successor.name() + " is writing, in epoch " + epoch);
    }
    return 0;
  }

  /** Waits until a successor is warm, and refuses one that could not do the writer's work. */
  static void awaitFit(Host host, Cluster cluster, Cluster.Node successor) {
    for (boolean told = false; ; told = true) {
      Standing next = host.await(standing(host, successor));
      for (Cluster.Node other : cluster.nodes(Role.TRANSACTOR)) {
        Standing writer = host.await(standing(host, other).exceptionally(_ -> next));
        if (writer.writing() && !next.lacksOf(writer).isEmpty()) {
          throw VarveException.invalid(
              "%s lacks %s, which %s has. Add them to its class path, or give --force"
                  .formatted(successor.name(), next.lacksOf(writer), other.name()));
        }
      }
      if (next.writing() || next.warm() || next.importing()) {
        return;
      }
      if (!told) {
        Console.note("Waiting for " + successor.name() + " to warm up.");
      }
      host.await(host.delay(POLL));
    }
  }

  private static CompletableFuture<Standing> standing(Host host, Cluster.Node node) {
    return host.network().call(node.address(), TxProtocol.STANDING, Unit.UNIT, ANSWER_PATIENCE);
  }

  private static Cluster.Node standby(ClusterDir dir) {
    return standby(new Client(dir).health(dir.cluster().nodes(Role.TRANSACTOR)));
  }

  static Cluster.Node standby(List<Client.Health> transactors) {
    Client.Health writer = Client.writer(transactors);
    return transactors.stream()
        .filter(node -> node.isUp() && !node.isFailing() && !node.equals(writer))
        .max(Client.BY_T)
        .orElseThrow(() -> new VarveException(ErrorCode.UNAVAILABLE, "no standby transactor is up"))
        .node();
  }
}
