package dev.varve.cli.cluster;

import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.node.LocalNodes;
import dev.varve.cli.output.Console;
import dev.varve.runtime.Cluster;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;

@Command(name = "down", description = "Stop the processes of a cluster on this machine.")
public final class Down implements Callable<Integer> {
  @Mixin private final DirOption dirOption = new DirOption();

  @Parameters(paramLabel = "NAME", description = "The nodes to stop. Default: all.")
  private List<String> names = new ArrayList<>();

  @Override
  public Integer call() throws IOException, InterruptedException {
    ClusterDir dir = dirOption.get();
    dir.cluster();
    try (LocalNodes local = new LocalNodes(dir)) {
      Cluster cluster = dir.cluster();
      long stopped =
          local.stop(
              names.isEmpty() ? cluster.nodes() : names.stream().map(cluster::node).toList());
      Console.print("Stopped " + stopped + (stopped == 1 ? " node" : " nodes"));
    }
    return 0;
  }
}
