package dev.varve.storage.fitness;

import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.segment.Keepers;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.Group.Member;
import dev.varve.storage.tail.GroupView;
import dev.varve.storage.tail.TailProtocol;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a node has just found out about its own disk and links.
 *
 * @param diskTrouble why a storage node's disk takes no writes, or null
 * @param reached the storage nodes that answered it
 * @param wallMicros its clock as it answered
 */
public record Fitness(@Nullable String diskTrouble, List<String> reached, long wallMicros) {
  /** Has a node try its disk, and its links to these storage nodes. */
  public static final Rpc<Targets, Fitness> TRY =
      Rpc.restricted("node.fitness", Targets.class, Fitness.class);

  /** How long a call of {@link #TRY} may take. */
  public static final Duration TIMEOUT = DiskProbe.PATIENCE.plusSeconds(2);

  private static final Duration LINK_TIMEOUT = Duration.ofSeconds(3);

  public record Targets(List<Member> nodes) {
    public static Targets of(Group group, Keepers keepers) {
      return new Targets(
          Stream.concat(
                  group.everyone().stream(),
                  keepers.all().stream().map(k -> new Member(k.name(), k.address())))
              .distinct()
              .toList());
    }
  }

  /** Answers {@link #TRY}. A transactor or indexer also keeps trying its links, for its health. */
  public static void serve(Host host, Cluster cluster, Role role) {
    GroupView view = GroupView.of(host, cluster);
    host.metrics()
        .gauge(
            "failing",
            "1 while this node's health is failing",
            () -> host.metrics().troubles().isEmpty() ? 0 : 1);
    DiskProbe disk = role == Role.STORAGE ? DiskProbe.of(host) : null;
    host.network()
        .serve(
            TRY,
            (unused, targets) ->
                host.spawn(() -> {
                  CompletableFuture<List<String>> reached = reach(host, view, targets);
                  return new Fitness(
                      disk == null ? null : disk.troubleNow(),
                      host.await(reached),
                      host.wallMicros());
                }));
    if (role == Role.TRANSACTOR || role == Role.INDEXER) {
      LinkWatch.start(host, cluster);
    }
  }

  static CompletableFuture<List<String>> reach(Host host, GroupView view, Targets targets) {
    Set<String> reached = new ConcurrentSkipListSet<>();
    return Unit.all(
            targets.nodes.stream()
                .map(node ->
                    host.network()
                        .call(view.address(node), TailProtocol.GROUP, Unit.UNIT, LINK_TIMEOUT)
                        .thenAccept(unused -> reached.add(node.name())))
                .toList())
        .handle((unused, unused2) -> List.copyOf(reached));
  }
}
