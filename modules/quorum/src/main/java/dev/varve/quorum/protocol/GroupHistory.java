package dev.varve.quorum.protocol;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
import dev.varve.storage.RefReader;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.Group.Member;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.IntStream;

/**
 * The lists of members that a log group has had, and how far they let it grow. It does no I/O.
 *
 * <p>Members that restart together vote once all of them have heard each other. So a former list
 * runs again if each of its members is back on an old disk or never heard of the change. One with a
 * retired member cannot. For any other, more of its members must know that it is over than the
 * present group may have on old disks.
 *
 * @param lists oldest first, from the founders to the present members
 */
public record GroupHistory(List<Members> lists) {
  record Members(long generation, List<String> names) {}

  /** The ref that each change writes first. Releases up to 0.6.0 kept only their last change. */
  public static final String REF = "varve/log-group-history";

  private static final int FEWEST_TO_GROW = 3;
  private static final int MOST = 5;
  private static final Codec<GroupHistory> CODEC = Codec.of(GroupHistory.class);
  private static final String MOVE =
      """
      Move the database to a new cluster:
        touch D/retired
        varve down --dir D
        varve backup --dir D --to B
        varve restore --from B --dir D2 --storage %d --credentials-from D
        varve up --dir D2
      "Moving to a larger cluster" in docs/operating/operations.md has the steps across machines.\
      """;

  /**
   * Joins all that is known of a group's past.
   *
   * @param lastChange the value of {@link Protocol#GROUP_REF}
   */
  public static GroupHistory of(
      Group founding, RefReader.Ref saved, RefReader.Ref lastChange, Group present) {
    SortedMap<Long, List<String>> lists = new TreeMap<>(Map.of(0L, names(founding.members())));
    if (saved.version() > 0) {
      CODEC.decode(saved.bytes()).lists.forEach(old -> lists.put(old.generation, old.names));
    }
    if (lastChange.version() > 0) {
      Group joint = Protocol.GROUP.decode(lastChange.bytes());
      lists.put(joint.generation() - 1, names(joint.members()));
      lists.put(joint.generation() + 1, names(joint.next()));
    }
    lists.put(present.generation(), names(present.members()));
    return new GroupHistory(
        lists.headMap(present.generation() + 1).entrySet().stream()
            .map(list -> new Members(list.getKey(), list.getValue()))
            .toList());
  }

  public static List<String> names(List<Member> members) {
    return members.stream().map(Member::name).toList();
  }

  /** Returns how many members of so many may be on old disks at once. */
  public static int oldDisksAllowed(int members) {
    return (members - 1) / 2;
  }

  /**
   * Throws unless these may become the members.
   *
   * @param isCurrent tells whether a member has the present group on its disk
   */
  public void checkMayBecome(List<String> next, Predicate<String> isCurrent) {
    if (next.size() > present().size()) {
      checkMayGrowTo(next.size());
    }
    int allowed = oldDisksAllowed(next.size());
    for (Members former : lists.subList(0, lists.size() - 1)) {
      if (!next.containsAll(former.names) || hasBeenWithin(former, allowed)) {
        continue;
      }
      if (former.names.size() <= allowed) {
        throw VarveException.invalid(
            "%s were once the whole log group, and on old disks they could pass for it again: before it has %d members, run \"varve member replace\" for one of them"
                .formatted(former.names, next.size()));
      }
      List<String> behind = former.names.stream().filter(isCurrent.negate()).toList();
      if (former.names.size() - behind.size() <= allowed) {
        throw new VarveException(
            ErrorCode.UNAVAILABLE,
            "%s may have missed a change of the log group: start or replace them before it grows"
                .formatted(behind));
      }
    }
  }

  private void checkMayGrowTo(int size) {
    int largest = lists.stream().mapToInt(list -> list.names.size()).max().orElseThrow();
    if (largest < FEWEST_TO_GROW || present().size() == 1) {
      throw VarveException.invalid(
          "a log group that has one member, or never had three, does not grow, since an old image of it could not tell that it had. "
              + MOVE.formatted(FEWEST_TO_GROW));
    }
    if (size > Math.max(largest, MOST)) {
      throw VarveException.invalid(
          "a log group grows to five members at most. Leave out --log to add a node that keeps only segments");
    }
    if (size > largest && founders() < FEWEST_TO_GROW) {
      throw VarveException.invalid(
          "this log group began with fewer than three members, so it grows no further. "
              + MOVE.formatted(MOST));
    }
  }

  /** Tells whether a later group already had all of a former one, and allowed as many old disks. */
  private boolean hasBeenWithin(Members former, int allowed) {
    return lists.stream()
        .filter(list -> list.generation > former.generation && list.names.containsAll(former.names))
        .anyMatch(later -> oldDisksAllowed(later.names.size()) >= allowed);
  }

  /** Says what to do if the group has grown as only earlier releases let it, or may have. */
  public Optional<String> overgrowth() {
    int size = present().size();
    boolean overgrown =
        size > (founders() < FEWEST_TO_GROW ? founders() : Math.max(founders(), MOST))
            || lists.stream()
                .map(Members::names)
                .anyMatch(old -> present().containsAll(old) && old.size() <= oldDisksAllowed(size));
    if (!overgrown && isWhole()) {
      return Optional.empty();
    }
    return Optional.of(
        (overgrown
                ? "The log group has outgrown"
                : "An earlier release made changes that are not on record, so the log group may have outgrown")
            + " its earlier members, whose old images could accept writes that are then lost. "
            + MOVE.formatted(size > FEWEST_TO_GROW ? MOST : FEWEST_TO_GROW));
  }

  /**
   * Tells whether each list follows from the one before. A change adds two to the generation. A
   * recovery starts the count again, and brings in no member.
   */
  private boolean isWhole() {
    return IntStream.range(1, lists.size())
        .allMatch(i -> {
          Members before = lists.get(i - 1);
          Members after = lists.get(i);
          return after.generation - before.generation <= 2
              || (!Group.hasChanged(after.generation) && before.names.containsAll(after.names));
        });
  }

  private int founders() {
    return lists.getFirst().names.size();
  }

  private List<String> present() {
    return lists.getLast().names;
  }

  public byte[] encode() {
    return CODEC.encode(this);
  }
}
