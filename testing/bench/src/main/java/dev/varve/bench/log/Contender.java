package dev.varve.bench.log;

import dev.varve.node.Nodes;
import dev.varve.quorum.LogNode;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.storage.LogStore;

/** A way to replicate the log. It needs a public constructor with no arguments. */
public interface Contender {
  void serve(Host host, Cluster cluster);

  LogStore connect(Host host, Cluster cluster);

  /** Returns the node whose loss would hurt most. */
  String weakestPoint();

  /** The log that Varve ships. */
  final class Quorum implements Contender {
    @Override
    public void serve(Host host, Cluster cluster) {
      LogNode.start(host, cluster, LogConfig.defaults());
    }

    @Override
    public LogStore connect(Host host, Cluster cluster) {
      Nodes.create(host, cluster, false);
      return new QuorumClient(host, cluster, LogConfig.defaults()).log();
    }

    @Override
    public String weakestPoint() {
      return "s1";
    }
  }
}
