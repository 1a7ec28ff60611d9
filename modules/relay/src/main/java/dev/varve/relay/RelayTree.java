package dev.varve.relay;

import dev.varve.feed.Upstream;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * Chooses whom a relay follows. That is the writer, unless a copy of the feed for every relay would
 * crowd the log's appends off the writer's link. Then only the first few relays follow it, and each
 * of the others follows an earlier relay, at the price of a hop. For one thread.
 */
final class RelayTree {
  private static final int AT_WRITER = 3;
  private static final int AT_RELAY = 6;

  /** For all relays together. It is a third of a slow link. */
  private static final double MOST_BYTES_PER_SECOND = 48e6;

  /** The share of that to which the feed must fall, so that relays do not go to and fro. */
  private static final double CALM = 0.75;

  private static final long WINDOW_NS = Duration.ofMillis(250).toNanos();

  private final Host host;
  private final List<Cluster.Node> relays;
  private final List<Address> transactors;
  private final int place;
  private long sinceNs;
  private long bytes;
  private boolean heavy;

  RelayTree(Host host, Cluster cluster) {
    this.host = host;
    this.relays = cluster.nodes(Role.RELAY);
    this.transactors = Upstream.transactors(host, cluster);
    this.place = relays.stream().map(Cluster.Node::name).toList().indexOf(host.name());
    this.sinceNs = host.nowNs();
  }

  /** Returns the servers to follow now, in order of preference. */
  List<Address> servers() {
    List<Address> servers = new ArrayList<>(transactors);
    if (heavy) {
      servers.addFirst(relays.get((place - AT_WRITER) / AT_RELAY).address());
    }
    return servers;
  }

  /** Counts what has arrived, and tells whether the {@link #servers} have changed. */
  boolean took(long moreBytes) {
    bytes += moreBytes;
    long elapsedNs = host.nowNs() - sinceNs;
    if (place < AT_WRITER || elapsedNs < WINDOW_NS) {
      return false;
    }
    boolean wasHeavy = heavy;
    heavy = 1e9 * bytes / elapsedNs * relays.size() > MOST_BYTES_PER_SECOND * (heavy ? CALM : 1);
    sinceNs += elapsedNs;
    bytes = 0;
    return heavy != wasHeavy;
  }
}
