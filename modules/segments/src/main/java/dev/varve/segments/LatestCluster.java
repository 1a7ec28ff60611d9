package dev.varve.segments;

import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;

/** The cluster file as a node last read it. Its zones change while the node runs. Thread-safe. */
public final class LatestCluster {
  private volatile Cluster cluster;

  private LatestCluster(Cluster atStart) {
    cluster = atStart;
  }

  public static LatestCluster of(Host host, Cluster atStart) {
    return host.shared(LatestCluster.class, () -> new LatestCluster(atStart));
  }

  public Cluster get() {
    return cluster;
  }

  public void set(Cluster read) {
    cluster = read;
  }
}
