package dev.varve.cli.node;

import dev.varve.audit.source.ZoneCheck;
import dev.varve.model.VarveException;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.ClusterFile;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.segments.LatestCluster;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.tail.GroupView;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A storage node's gauges of what the loss of a zone would do. Zones change while it runs, so it
 * follows the keeper list and, for log members that keep no segments, the cluster file.
 */
final class ZoneMonitor {
  private static final Logger LOG = LoggerFactory.getLogger(ZoneMonitor.class);
  private static final Duration PACE = Duration.ofSeconds(2);

  private final Host host;
  private final Refs refs;
  private final GroupView view;
  private final LatestCluster cluster;
  private volatile Keepers keepers;

  private ZoneMonitor(Host host, Cluster cluster) {
    this.host = host;
    this.refs = new QuorumClient(host, cluster, LogConfig.defaults()).refs();
    this.view = GroupView.of(host, cluster);
    this.cluster = LatestCluster.of(host, cluster);
    this.keepers = Keepers.of(cluster, RefReader.Ref.ABSENT);
  }

  static void start(Host host, Cluster cluster, Path file) {
    ZoneMonitor monitor = new ZoneMonitor(host, cluster);
    host.metrics()
        .gauge(
            "log_in_one_zone",
            "1 while one zone holds a majority of the log group; 0 without zones",
            () -> monitor.view.group().zoneWithMajority(monitor.zones()).isPresent() ? 1 : 0);
    host.metrics()
        .gauge(
            "zone_loss_stops_writes",
            "1 while storage, the transactors or the indexers cannot do without some zone; 0 without zones",
            () -> monitor.zoneLossStopsWrites() ? 1 : 0);
    host.spawn(() -> monitor.repeat(monitor::readKeepers));
    host.spawn(() -> monitor.repeat(() -> monitor.cluster.set(ClusterFile.read(file))));
  }

  private boolean zoneLossStopsWrites() {
    return keepers.needsEveryZone()
        || !ZoneCheck.rolesInOneZone(cluster.get().nodes()).isEmpty()
        || view.group().zoneNeededForQuorum(zones()).isPresent();
  }

  private Map<String, String> zones() {
    return ZoneCheck.zones(cluster.get(), keepers);
  }

  private void readKeepers() {
    Keepers seen = Keepers.of(cluster.get(), host.await(refs.peek(Keepers.REF)));
    if (seen.version() >= keepers.version()) {
      keepers = seen;
    }
  }

  private Unit repeat(Runnable read) {
    while (true) {
      try {
        read.run();
      } catch (VarveException e) {
        LOG.debug("{} keeps the zones that it knows: {}", host.name(), e.getMessage());
      }
      host.await(host.delay(PACE));
    }
  }
}
