package dev.varve.storage.access;

import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.storage.RefReader;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.GroupView;
import dev.varve.storage.tail.TailProtocol;
import java.util.Collections;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.LongSupplier;

/**
 * Counts the versions of the access list that a node has heard of, and that only a former log group
 * had. An {@link AccessVersion} never goes back, so the present list is numbered on from them,
 * until its next change {@linkplain AccessList#leastVersion skips} past them. Thread-safe.
 */
final class LostVersions {
  private static final TailProtocol.Peek LIST = new TailProtocol.Peek(AccessList.REF);

  private final Host host;
  private final GroupView view;

  /** By the range of versions that the list was in. Other nodes need not have counted alike. */
  private final Map<Long, Long> counts = new ConcurrentHashMap<>();

  LostVersions(Host host, Cluster cluster) {
    this.host = host;
    this.view = GroupView.of(host, cluster);
  }

  /** Returns the access version that a version of the ref stands for. */
  long accessVersion(long recoveries, long refVersion) {
    return plain(recoveries, refVersion) + counts.getOrDefault(range(recoveries, refVersion), 0L);
  }

  private static long range(long recoveries, long refVersion) {
    return plain(recoveries, refVersion / AccessList.VERSIONS_A_GENERATION);
  }

  private static long plain(long recoveries, long refVersion) {
    return recoveries << Integer.SIZE | refVersion;
  }

  /**
   * Asks every member. If the version that was last heard of is this group's, a majority accepted
   * it before now, so a quorum of voters with nothing unsettled has it.
   *
   * @param own the version of the ref that this node has
   */
  void look(LongSupplier own) {
    long heard = AccessVersion.of(host).heard();
    Group group = view.group();
    if (group.generation() == 0) {
      return;
    }
    Map<String, Long> settled = new ConcurrentHashMap<>();
    for (Group.Member member : group.everyone()) {
      host.network()
          .call(view.address(member), TailProtocol.PEEK, LIST, AccessWatch.TAKES_HOLD)
          .thenAccept(answer -> {
            RefReader.Ref ref = answer.ref();
            if (ref != null
                && (answer.suffices() || ref.version() == 0)
                && answer.group().generation() == group.generation()) {
              settled.put(member.name(), ref.version());
              if (group.isQuorum(settled::containsKey)) {
                long newest = Math.max(Collections.max(settled.values()), own.getAsLong());
                long lost = Math.max(0, heard - plain(group.recoveries(), newest));
                counts.merge(range(group.recoveries(), newest), lost, Math::max);
              }
            }
          });
    }
  }
}
