package dev.varve.cli.cluster;

import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.output.Console;
import dev.varve.model.VarveException;
import dev.varve.node.ClockWatch;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

@Command(
    name = "accept-clock",
    description =
        "Let nodes follow a jump ahead of their clocks, as far as this machine's clock. Instants never go back, so be sure that it is right.")
public final class AcceptClock implements Callable<Integer> {
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  @Mixin private final DirOption dirOption = new DirOption();

  @Override
  public Integer call() {
    ClusterDir dir = dirOption.get();
    try (Host host = dir.admin()) {
      Map<String, CompletableFuture<ClockWatch.Verdict>> calls = new LinkedHashMap<>();
      for (Cluster.Node node : dir.nodes()) {
        if (node.role() == Role.STORAGE || node.role() == Role.TRANSACTOR) {
          calls.put(
              node.name(),
              host.network().call(node.address(), ClockWatch.ACCEPT, host.wallMicros(), PATIENCE));
        }
      }
      boolean settled = true;
      for (var call : calls.entrySet()) {
        settled &= report(host, call.getKey(), call.getValue());
      }
      return settled ? 0 : 1;
    }
  }

  private static boolean report(
      Host host, String node, CompletableFuture<ClockWatch.Verdict> call) {
    try {
      ClockWatch.Verdict verdict = host.await(call);
      Console.print(
          node
              + switch (verdict) {
                case NO_JUMP -> " doubts no jump of its clock";
                case FOLLOWED -> " follows its clock again";
                case DISAGREES -> " still doubts its clock, which is ahead of this machine's";
              });
      return verdict != ClockWatch.Verdict.DISAGREES;
    } catch (VarveException e) {
      Console.print(node + " was not told: " + e.getMessage());
      return false;
    }
  }
}
