package dev.varve.cli;

import dev.varve.cli.client.Client;
import dev.varve.cli.cluster.Demo;
import dev.varve.cli.cluster.Deploy;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.cli.directory.DirOption;
import dev.varve.cli.directory.Layout;
import dev.varve.cli.directory.Ports;
import dev.varve.cli.imports.ImportCommand;
import dev.varve.cli.node.RunNode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;

/**
 * Runs a small cluster inside this process and puts it through the demo. {@code bin/varve} has the
 * JVM record the classes that this loads, so that every later process starts with them ready.
 */
@Command(name = "rehearse", hidden = true)
final class Rehearse implements Callable<Integer> {
  @Mixin private final DirOption dirOption = new DirOption();

  @Override
  public Integer call() throws Exception {
    ClusterDir dir = dirOption.get();
    if (dir.exists()) {
      throw VarveException.invalid(dir.root() + " already holds a cluster");
    }
    Ports ports = new Ports(0, List.of());
    List<Cluster.Node> nodes = new ArrayList<>();
    for (Role role : EnumSet.range(Role.STORAGE, Role.PEER)) {
      nodes.add(Layout.next(nodes, role, ports::take, role == Role.STORAGE, role == Role.STORAGE));
    }
    dir.initialise(nodes, true);
    for (Cluster.Node node : nodes) {
      RunNode.of(node, dir).start();
      if (node.role() == Role.STORAGE) {
        Deploy.create(dir, true);
      }
    }
    Client client = new Client(dir);
    Demo.load(client);
    ImportCommand.goLive(dir);
    Demo.show(client);
    return Main.run("status", "--dir", dir.root().toString());
  }
}
