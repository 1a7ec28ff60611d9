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
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.NetworkInterface;
import java.net.SocketException;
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
      List<Cluster.Node> nodes =
          names.isEmpty() ? cluster.nodes() : names.stream().map(cluster::node).toList();
      Console.print("Stopped " + Console.count(local.stop(nodes), "node"));
      List<Cluster.Node> here = new ArrayList<>();
      for (Cluster.Node node : nodes) {
        if (isHere(node)) {
          here.add(node);
        } else if (dir.nodes().contains(node)) {
          Console.note(node.name() + " is on another machine: stop it there");
        }
      }
      List<String> left =
          new Client(dir)
              .health(here).stream()
                  .filter(Client.Health::answered)
                  .map(one -> one.node().name())
                  .toList();
      if (!left.isEmpty()) {
        throw new VarveException(
            ErrorCode.UNAVAILABLE,
            "these nodes still run, since no command started them from %s: %s. Stop each as it was started, such as with \"systemctl disable --now varve@NAME\""
                .formatted(dir.root(), String.join(", ", left)));
      }
    }
    return 0;
  }

  private static boolean isHere(Cluster.Node node) throws SocketException {
    InetAddress address = new InetSocketAddress(node.http().host(), 0).getAddress();
    return address != null
        && (address.isLoopbackAddress() || NetworkInterface.getByInetAddress(address) != null);
  }
}
