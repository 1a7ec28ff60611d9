package dev.varve.cli.cluster;

import dev.varve.audit.notary.SignerCheck;
import dev.varve.cli.client.Client;
import dev.varve.cli.directory.ClusterDir;
import dev.varve.quorum.QuorumClient;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Supplier;

/** A transactor or indexer that cannot read some transaction still answers, and is healthy. */
final class Successors {
  private static final Duration POLL = Duration.ofMillis(100);

  private Successors() {}

  /** Tells whether one of some transactors gets as far as the log has got by now. Blocks. */
  static boolean reachLog(ClusterDir dir, Host admin, List<Cluster.Node> nodes, Duration patience) {
    Client client = new Client(dir);
    return reach(committedT(dir, admin), admin, () -> client.health(nodes), patience);
  }

  /** Returns why each of some indexers cannot read the log, or nothing if one may. Blocks. */
  static List<String> stuckIndexers(ClusterDir dir, Host admin, List<Cluster.Node> nodes) {
    long t = committedT(dir, admin);
    List<String> causes =
        nodes.stream()
            .map(node -> new SignerCheck(admin).whyUnableToRead(node, t))
            .takeWhile(Optional::isPresent)
            .map(Optional::get)
            .toList();
    return causes.size() == nodes.size() ? causes : List.of();
  }

  private static long committedT(ClusterDir dir, Host admin) {
    return admin
        .await(new QuorumClient(admin, dir.cluster(), LogConfig.defaults()).status())
        .committedT();
  }

  static boolean reach(
      long t, Host admin, Supplier<List<Client.Health>> health, Duration patience) {
    long deadlineNs = admin.nowNs() + patience.toNanos();
    while (health.get().stream()
        .allMatch(one -> Objects.requireNonNullElse(one.number("t"), -1L) < t)) {
      if (admin.nowNs() - deadlineNs > 0) {
        return false;
      }
      admin.await(admin.delay(POLL));
    }
    return true;
  }
}
