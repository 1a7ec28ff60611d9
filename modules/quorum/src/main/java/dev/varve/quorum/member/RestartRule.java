package dev.varve.quorum.member;

import dev.varve.quorum.journal.Store;
import dev.varve.quorum.protocol.Damage;
import dev.varve.quorum.protocol.Mark;
import dev.varve.quorum.protocol.Protocol.Report;
import dev.varve.quorum.protocol.Stamp;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.Group.Member;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Decides when a member holds everything that a quorum may ever have voted for. It does no I/O.
 *
 * <p>A report counts once this member has caught up with it, if its sender already knew this
 * incarnation and this generation. Enough reports are those of voting members without whom there is
 * no majority, or else those of all members. While the group changes, both of its lists need
 * enough. A member that began empty is no witness of what was committed, whatever it has copied
 * since.
 */
public final class RestartRule {
  public static final String WHY_BLANK =
      "every member is on an empty folder. A new cluster waits for varve create or varve restore. Otherwise, are their disks mounted?";
  public static final String WHY_FORMER =
      "its log is from before a change of the group, so it waits for a member that votes";

  private final Map<String, Report> owed = new TreeMap<>();
  private final Map<String, Report> latest = new TreeMap<>();
  private final Map<String, Report> covered = new TreeMap<>();
  private @Nullable String newcomer;

  void hear(Report report) {
    latest.put(report.stamp().node(), report);
    owed.putIfAbsent(report.stamp().node(), report);
  }

  List<String> unheard(List<Member> members) {
    return members.stream().map(Member::name).filter(name -> !latest.containsKey(name)).toList();
  }

  /** Counts this member as a voter, since it is joining and has had no vote to forget. */
  void welcome(String self) {
    newcomer = self;
  }

  /** Takes the members whose losses to damage are not to be waited for. */
  boolean isMet(Store store, Set<String> waived) {
    // Under load the latest report is always ahead, so an earlier one is kept as the goal.
    latest.forEach((node, report) -> {
      Report goal = covers(store, report) ? report : owed.getOrDefault(node, report);
      if (covers(store, goal)) {
        covered.put(node, goal);
        owed.put(node, report);
      }
    });
    Group group = store.group();
    Map<String, Report> heard = Stamp.current(group, covered.values());
    Mark mark = store.chain().mark();
    Predicate<String> vouches =
        node ->
            node.equals(newcomer) || (heard.containsKey(node) && heard.get(node).stamp().voting());
    return suffice(group.members(), heard, vouches, mark, waived)
        && (!group.isChanging() || suffice(group.next(), heard, vouches, mark, waived));
  }

  private static boolean covers(Store store, Report report) {
    return store.promised() >= report.promised()
        && !report.mark().isAfter(store.chain().mark())
        && report.refs().entrySet().stream()
            .noneMatch(ref -> store.refs().get(ref.getKey()).lacks(ref.getValue()));
  }

  private boolean suffice(
      List<Member> members,
      Map<String, Report> heard,
      Predicate<String> vouches,
      Mark mark,
      Set<String> waived) {
    if (!Group.isMajority(members, vouches.negate())) {
      return true;
    }
    if (!members.stream().allMatch(member -> heard.containsKey(member.name()))) {
      return false;
    }
    List<Report> counted =
        members.stream()
            .filter(member -> !waived.contains(member.name()))
            .map(member -> heard.get(member.name()))
            .toList();
    return counted.stream().allMatch(report -> report.damage().committedT() <= mark.t())
        && !haveLost(members, counted, mark);
  }

  boolean isBlank() {
    return isBlank(latest.values());
  }

  /**
   * Tells whether these are founders that hold nothing but their first access list. Only an
   * operator knows if they are new.
   */
  public static boolean isBlank(Collection<Report> reports) {
    return reports.stream()
        .allMatch(report ->
            report.stamp().group().generation() == 0
                && report.mark().t() == 0
                && report.damage().spoilt(report.mark()).isEmpty()
                && report.refs().values().stream().allMatch(ref -> ref.accepted().round() == 0));
  }

  /** Tells whether a majority may have voted for something that none of them holds any more. */
  private static boolean haveLost(List<Member> members, Collection<Report> reports, Mark mark) {
    Map<String, Set<String>> lostBy = new TreeMap<>();
    for (Report report : reports) {
      for (String part : report.damage().missing(mark)) {
        lostBy.computeIfAbsent(part, _ -> new TreeSet<>()).add(report.stamp().node());
      }
    }
    if (reports.stream().anyMatch(RestartRule::isWitness)) {
      lostBy.remove(Damage.FORMER);
    }
    // Lost promises include the votes on every ref.
    Set<String> forgetful = new TreeSet<>(lostBy.getOrDefault(Damage.PROMISES, Set.of()));
    forgetful.addAll(lostBy.getOrDefault(Damage.EVERYTHING, Set.of()));
    return lostBy.values().stream()
        .anyMatch(
            lost -> Group.isMajority(members, n -> lost.contains(n) || forgetful.contains(n)));
  }

  /** Most members take a change over. If none is a witness, a hidden journal is an old disk's. */
  private static boolean isWitness(Report report) {
    return !report.damage().isFormer() && !report.damage().beganEmpty();
  }

  boolean findsNoWitness(Group group) {
    return unheard(group.everyone()).isEmpty()
        && latest.values().stream().noneMatch(RestartRule::isWitness);
  }

  /** Names the members that keep the rule from being met by having nothing to show. */
  List<String> emptied(Group group) {
    return emptied(group, latest.values());
  }

  public static List<String> emptied(Group group, Collection<Report> reports) {
    Mark mark = reports.stream().map(Report::mark).reduce(Mark.ORIGIN, Mark::max);
    boolean stuck =
        !isBlank(reports)
            && (haveLost(group.members(), reports, mark) || haveLost(group.next(), reports, mark));
    return reports.stream()
        .filter(report -> stuck && !isWitness(report))
        .map(report -> report.stamp().node())
        .toList();
  }
}
