package dev.varve.storage.fitness;

import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.RefReader;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.GroupView;
import dev.varve.storage.tail.TailClient;
import java.time.Duration;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fails the health of a transactor or indexer that reaches too little storage to do its job. */
final class LinkWatch {
  private static final Duration PACE = Duration.ofSeconds(2);
  private static final Duration PATIENCE = Duration.ofSeconds(10);

  private final Host host;
  private final GroupView view;
  private final RefReader refs;
  private Keepers keepers;
  private volatile @Nullable String trouble;

  private LinkWatch(Host host, Cluster cluster) {
    this.host = host;
    this.view = GroupView.of(host, cluster);
    this.refs = new TailClient(host, cluster);
    this.keepers = Keepers.of(cluster, RefReader.Ref.ABSENT);
  }

  static void start(Host host, Cluster cluster) {
    LinkWatch watch = new LinkWatch(host, cluster);
    host.metrics().watch(() -> watch.trouble);
    host.spawn(watch::run);
  }

  /** Time counts from the first look that failed, so a pause of this process is no trouble. */
  private Unit run() {
    Long sinceNs = null;
    while (true) {
      host.await(host.delay(PACE));
      String lack = look();
      if (lack == null) {
        sinceNs = null;
      } else if (sinceNs == null) {
        sinceNs = host.nowNs();
      }
      trouble = sinceNs != null && host.nowNs() - sinceNs >= PATIENCE.toNanos() ? lack : null;
    }
  }

  private @Nullable String look() {
    RefReader.Ref list =
        host.await(refs.peek(Keepers.REF).exceptionally(unused -> RefReader.Ref.ABSENT));
    if (list.version() > keepers.version()) {
      keepers = Keepers.of(view.cluster(), list);
    }
    Group group = view.group();
    List<String> reached =
        host.await(Fitness.reach(host, view, Fitness.Targets.of(group, keepers)));
    return group.isQuorum(reached::contains)
            && keepers.canDoWith(reached::contains, keepers.safeDomains())
        ? null
        : "it reaches too few storage nodes, only " + reached;
  }
}
