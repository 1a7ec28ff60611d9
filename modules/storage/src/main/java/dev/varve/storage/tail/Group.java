package dev.varve.storage.tail;

import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Role;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * The storage nodes that keep the log tail and refs.
 *
 * @param generation rises with each change, and names one group for good. Its high half counts the
 *     recoveries
 * @param next the members that are taking over, or nobody. Until they have, a quorum is a majority
 *     of both lists
 */
public record Group(long generation, List<Member> members, List<Member> next) {
  /** Releases up to 0.4.0 counted a recovery as one, and began no era with it. */
  private static final long RECOVERIES_PER_ERA = 1024;

  /** A storage node. Its name is its identity. */
  public record Member(String name, Address address) {
    public Member {
      address = address.of(name);
    }
  }

  /** Returns the group that a database starts with. */
  public static Group founding(Cluster cluster) {
    List<Member> members =
        cluster.nodes(Role.STORAGE).stream()
            .filter(Cluster.Node::log)
            .map(node -> new Member(node.name(), node.address()))
            .toList();
    if (members.isEmpty()) {
      throw VarveException.invalid("no storage node of the cluster keeps the log");
    }
    return new Group(0, members, List.of());
  }

  public boolean isChanging() {
    return !next.isEmpty();
  }

  /** Rises whenever an operator gives a member up, and with it perhaps some of the log. */
  public long recoveries() {
    return generation >>> 32;
  }

  /**
   * Tells whether a change of members has begun and ended since an earlier group, with no recovery
   * between. This one then took over all that was committed, and has had no vote from a member that
   * is still in the earlier.
   */
  public boolean hasLeftBehind(Group earlier) {
    long steadyAt = generation - (isChanging() ? 1 : 0);
    long earlierSteadyAt = earlier.generation + (earlier.isChanging() ? 1 : 0);
    return recoveries() == earlier.recoveries() && steadyAt >= earlierSteadyAt + 2;
  }

  /** Tells whether this group may have {@linkplain #hasLeftBehind left one behind}. */
  public boolean hasChanged() {
    return hasChanged(generation);
  }

  public static boolean hasChanged(long generation) {
    return generation % (1 << 24) >= 2;
  }

  /** Returns the number of the {@link dev.varve.runtime.Era} that the last recovery began. */
  public long era() {
    return eraAfter(recoveries());
  }

  public static long eraAfter(long recoveries) {
    return recoveries / RECOVERIES_PER_ERA;
  }

  private long nextRecovery(long place) {
    return ((era() + 1) * RECOVERIES_PER_ERA) << 32 | place << 24;
  }

  /**
   * Returns the group that goes on once a member is given up. Its generation is past any that only
   * that member has heard of, and differs with the member.
   */
  public Group without(String name) {
    long place = everyone().stream().map(Member::name).toList().indexOf(name);
    Predicate<Member> stays = member -> !member.name().equals(name);
    return new Group(
        nextRecovery(place),
        members.stream().filter(stays).toList(),
        next.stream().filter(stays).toList());
  }

  /** Returns the group that goes on once a member's damage is given up. */
  public Group renewed() {
    return new Group(nextRecovery(everyone().size()), members, next);
  }

  /** Tells whether this is still the very generation with which a recovery began. */
  public boolean beginsRecovery() {
    return beginsRecovery(generation);
  }

  public static boolean beginsRecovery(long generation) {
    return generation >>> 32 > 0 && generation % (1 << 24) == 0;
  }

  /** Tells whether one node is the whole group. */
  public boolean isLone() {
    return !isChanging() && members.size() == 1;
  }

  /** Returns the members and those that are taking over, each once. */
  public List<Member> everyone() {
    return isChanging()
        ? Stream.concat(members.stream(), next.stream()).distinct().toList()
        : members;
  }

  public boolean includes(String name) {
    return everyone().stream().anyMatch(member -> member.name().equals(name));
  }

  /** Tells whether the nodes whose names pass a test make a quorum. */
  public boolean isQuorum(Predicate<String> nodes) {
    return isMajority(members, nodes) && (!isChanging() || isMajority(next, nodes));
  }

  /** Returns the zone, if there is one, whose members could commit with no copy in another. */
  public Optional<String> zoneWithMajority(Map<String, String> zoneOfNode) {
    return new TreeSet<>(zoneOfNode.values())
        .stream().filter(zone -> isQuorum(name -> zone.equals(zoneOfNode.get(name)))).findFirst();
  }

  /** Returns a zone, if there is one, without which there is no quorum. */
  public Optional<String> zoneNeededForQuorum(Map<String, String> zoneOfNode) {
    return new TreeSet<>(zoneOfNode.values())
        .stream().filter(zone -> !isQuorum(name -> !zone.equals(zoneOfNode.get(name)))).findFirst();
  }

  public static boolean isMajority(List<Member> members, Predicate<String> nodes) {
    int count = 0;
    for (Member member : members) {
      count += nodes.test(member.name()) ? 1 : 0;
    }
    return count > members.size() / 2;
  }
}
