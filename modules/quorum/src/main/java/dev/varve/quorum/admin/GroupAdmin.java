package dev.varve.quorum.admin;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.quorum.admin.LogStatus.State;
import dev.varve.quorum.client.QuorumCall;
import dev.varve.quorum.client.QuorumCall.Electorate;
import dev.varve.quorum.member.Outsiders;
import dev.varve.quorum.member.RestartRule;
import dev.varve.quorum.member.Standing;
import dev.varve.quorum.protocol.GroupHistory;
import dev.varve.quorum.protocol.Protocol;
import dev.varve.quorum.protocol.Protocol.Report;
import dev.varve.quorum.protocol.Registers;
import dev.varve.quorum.protocol.Stamp;
import dev.varve.runtime.Host;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.RefReader;
import dev.varve.storage.Refs;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.Group.Member;
import dev.varve.storage.tail.GroupView;
import java.time.Duration;
import java.util.Arrays;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.UnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** An operator's calls. They block. */
public final class GroupAdmin {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(1);
  private static final Duration CHANGE_TIMEOUT = Duration.ofMinutes(2);

  private record Probed(String name, @Nullable Report report, String failure) {}

  private final Electorate electorate;
  private final Host host;
  private final GroupView view;
  private final Refs refs;

  public GroupAdmin(Electorate electorate, Refs refs) {
    this.electorate = electorate;
    this.host = electorate.host();
    this.view = electorate.view();
    this.refs = refs;
  }

  public LogStatus status() {
    Group group = view.group();
    List<Probed> probed = probe(group.everyone());
    if (probed.stream().allMatch(node -> node.report == null)) {
      probe(view.outsiders());
    } else if (view.group().generation() == group.generation()) {
      List<Report> reports = reports(probed);
      host.await(
          view.lookBeyond(
              group,
              Stamp.current(group, reports)::containsKey,
              Stamp.votes(group, reports)::containsKey));
    }
    if (view.group().generation() > group.generation()) {
      return status();
    }
    return group.beginsRecovery() ? statusAsSaved(group, probed) : summarize(group, probed);
  }

  /** This client may have heard of a recovery that no member saved. */
  private LogStatus statusAsSaved(Group group, List<Probed> probed) {
    Group saved = newestGroup(probed).orElse(group);
    if (saved.generation() == group.generation()) {
      return summarize(group, probed);
    }
    while (true) {
      List<Probed> members = probe(saved.everyone());
      Group newest = newestGroup(members).orElse(saved);
      if (newest.generation() <= saved.generation()) {
        return summarize(saved, members);
      }
      saved = newest;
    }
  }

  private static Optional<Group> newestGroup(List<Probed> probed) {
    return reports(probed).stream()
        .map(report -> report.stamp().group())
        .max(Comparator.comparingLong(Group::generation));
  }

  private static LogStatus summarize(Group group, List<Probed> probed) {
    Map<String, String> writers = new TreeMap<>();
    for (Probed node : probed) {
      String writer = node.report == null ? null : node.report.writer();
      if (writer != null && !writer.isEmpty()) {
        writers.put(node.name, writer);
      }
    }
    List<Report> reports = reports(probed);
    List<String> emptied = RestartRule.emptied(group, reports);
    boolean blank = reports.size() == probed.size() && RestartRule.isBlank(reports);
    List<LogStatus.Node> nodes =
        probed.stream().map(node -> describe(node, emptied, blank)).toList();
    return new LogStatus(
        group,
        nodes.stream().mapToLong(LogStatus.Node::epoch).max().orElse(0),
        writers.values().stream()
            .filter(writer -> group.isQuorum(node -> writer.equals(writers.get(node))))
            .findFirst()
            .orElse(null),
        nodes.stream().mapToLong(LogStatus.Node::committedT).max().orElse(0),
        nodes);
  }

  public void found(@Nullable AccessList access, Runnable check) {
    Group group = view.group();
    List<Probed> probed =
        probe(Stream.concat(group.everyone().stream(), view.outsiders(group).stream()).toList());
    List<Report> reports = reports(probed);
    if (!RestartRule.isBlank(reports) || group.isQuorum(Stamp.votes(group, reports)::containsKey)) {
      return;
    }
    for (Probed node : probed) {
      if (node.report == null && group.includes(node.name)) {
        // Unlike a probe, this tells a caller that is refused from a member that is down.
        host.await(electorate.ask(Protocol.PROBE, Unit.UNIT, _ -> true));
        throw new VarveException(
            ErrorCode.UNAVAILABLE,
            "a new database needs every log member, and %s does not answer: %s"
                .formatted(node.name, node.failure));
      }
    }
    check.run();
    if (access != null) {
      giveFirstAccess(group, access);
    }
    for (Member member : group.members()) {
      long incarnation =
          reports.stream()
              .map(Report::stamp)
              .filter(stamp -> stamp.node().equals(member.name()))
              .findAny()
              .orElseThrow()
              .incarnationOf(member.name());
      host.await(electorate.call(member, Protocol.FOUND, incarnation));
    }
  }

  /** If an earlier try was cut short, its list is the one that the other founders get. */
  private void giveFirstAccess(Group group, AccessList access) {
    Registers.Value first =
        Registers.Value.ABSENT.next(host.random().nextLong(1, Long.MAX_VALUE), access.encode());
    for (Member member : group.members()) {
      first = host.await(electorate.call(member, Protocol.FIRST_ACCESS, first));
    }
  }

  public Map<String, Long> voters() {
    Map<String, Long> voters = new TreeMap<>();
    for (Probed node : probe(view.group().everyone())) {
      if (node.report != null && node.report.stamp().voting()) {
        voters.put(node.name, node.report.stamp().incarnationOf(node.name));
      }
    }
    return voters;
  }

  public CompletableFuture<Boolean> votesDurably(Member member) {
    Stamp noNews = new Stamp(host.name(), false, Group.founding(view.cluster()), Map.of());
    return electorate
        .call(member, Protocol.POLL, noNews)
        .handle((report, _) -> report != null && report.stamp().voting());
  }

  public Map<String, String> unsoundJournals(List<Member> members, Predicate<Set<String>> enough) {
    return new JournalCheck(electorate).unsound(members, enough);
  }

  public boolean hasRunSince(Map<String, Long> voters) {
    Predicate<Stamp> same =
        stamp -> Objects.equals(voters.get(stamp.node()), stamp.incarnationOf(stamp.node()));
    return host.await(
            electorate.ask(
                Protocol.PROBE, Unit.UNIT, report -> same.test(report.stamp()), PROBE_TIMEOUT))
        .won();
  }

  public long clockMicros() {
    return clockMicros(unused -> true);
  }

  private long clockMicros(Predicate<Member> counts) {
    Group group = view.group();
    return reachedBy(group, probe(group.everyone().stream().filter(counts).toList()))
        .orElseThrow(() -> new VarveException(ErrorCode.UNAVAILABLE, "too few log nodes answered"));
  }

  /** A member of two is in every quorum, so there the other's clock must do. */
  public long othersClockMicros(Set<String> witnesses) {
    List<Member> others =
        view.group().everyone().stream().filter(m -> !m.name().equals(host.name())).toList();
    return others.size() == 1 && witnesses.contains(others.getFirst().name())
        ? host.await(ask(others.getFirst(), Protocol.PROBE, Unit.UNIT)).wallMicros()
        : clockMicros(member -> witnesses.contains(member.name()));
  }

  private static Optional<Long> reachedBy(Group group, List<Probed> probed) {
    Map<String, Long> clocks = new TreeMap<>();
    for (Probed node : probed) {
      if (node.report != null) {
        clocks.put(node.name, node.report.wallMicros());
      }
    }
    return clocks.values().stream()
        .filter(at -> group.isQuorum(name -> clocks.getOrDefault(name, Long.MIN_VALUE) >= at))
        .max(Long::compare);
  }

  private static List<Report> reports(List<Probed> probed) {
    return probed.stream().flatMap(node -> Stream.ofNullable(node.report)).toList();
  }

  private static LogStatus.Node describe(Probed node, List<String> emptied, boolean blank) {
    Report report = node.report;
    if (report == null) {
      return new LogStatus.Node(node.name, State.UNREACHABLE, 0, 0, node.failure);
    }
    List<String> lost = report.damage().spoilt(report.mark());
    State state = report.stamp().voting() ? State.VOTING : State.RECOVERING;
    String detail = "";
    if (report.failure() != null) {
      state = State.DISK_FAILED;
      detail = report.failure();
    } else if (!lost.isEmpty()) {
      state = State.DAMAGED;
      detail = "bad bytes in " + String.join(", ", lost);
    } else if (report.damage().isFormer()) {
      state = emptied.contains(node.name) ? State.DAMAGED : state;
      detail = RestartRule.WHY_FORMER;
    } else if (emptied.contains(node.name)) {
      state = State.DAMAGED;
      detail = "it began on an empty folder, and too few others know what was saved";
    } else if (blank && report.damage().beganEmpty()) {
      detail = RestartRule.WHY_BLANK;
    }
    return new LogStatus.Node(node.name, state, report.promised(), report.committed().t(), detail);
  }

  /** Returns false if nothing was waiting for the node. */
  public boolean recoverWithout(String name, Map<String, Long> seen) {
    LogStatus status = status();
    Group group = status.group();
    Map<String, State> states = new TreeMap<>();
    status.nodes().forEach(node -> states.put(node.name(), node.state()));
    State state = states.get(name);
    if (state == State.VOTING || state == State.RECOVERING) {
      throw VarveException.invalid(name + " is answering, so there is no need to go without it");
    }
    if (status.hasQuorum()) {
      return false;
    }
    // Members that have all restarted may be on disks from before that node joined.
    if (state == null
        && !group.isLone()
        && !states.values().stream().allMatch(State.RECOVERING::equals)) {
      throw VarveException.invalid(name + " is not a member of the log group");
    }
    // Otherwise the rest may be writing out of this operator's sight.
    boolean stays = state == null || state == State.DAMAGED;
    if (!group.isQuorum(n -> states.get(n) != State.UNREACHABLE && (stays || !n.equals(name)))) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "a majority of the log group must answer to go on without "
              + name
              + ": start the others");
    }
    Group reduced = stays ? group.renewed() : group.without(name);
    checkNobodyIsAhead(reduced, name, seen);
    tell(reduced, Protocol.POLL, new Stamp(host.name(), false, reduced, Map.of()));
    view.learn(reduced);
    if (stays) {
      tell(reduced, Protocol.WAIVE, name);
    }
    return true;
  }

  /** A loss that is certain takes a further step of the operator's. */
  private void checkNobodyIsAhead(Group reduced, String name, Map<String, Long> seen) {
    long keptT =
        probe(reduced.everyone()).stream()
            .mapToLong(node -> node.report == null ? 0 : node.report.mark().t())
            .max()
            .orElse(0);
    Map<String, Long> ahead = new TreeMap<>(seen);
    ahead.values().removeIf(t -> t <= keptT);
    if (!ahead.isEmpty()) {
      throw VarveException.invalid(
          ("transactions %d to %d were saved, and no member that answers has them. Bring back a sound disk of %s if you can. To give them up, first stop"
                  + " %s, and run this again")
              .formatted(
                  keptT + 1,
                  Collections.max(ahead.values()),
                  name,
                  String.join(", ", ahead.keySet())));
    }
  }

  private <Q> void tell(Group group, Rpc<Q, ?> rpc, Q news) {
    List<CompletableFuture<Boolean>> told =
        group.everyone().stream()
            .map(member ->
                electorate.call(member, rpc, news).handle((_, failure) -> failure == null))
            .toList();
    if (told.stream().noneMatch(host::await)) {
      throw new VarveException(ErrorCode.UNAVAILABLE, "no log node answered");
    }
  }

  /** Returns the group as a quorum has it, once no change is under way. */
  public Group steadyGroup() {
    return awaitSteady(0);
  }

  public boolean hasBeenMember(String name) {
    if (steadyGroup().includes(name)) {
      return true;
    }
    QuorumCall.Outcome<Report> probes =
        host.await(electorate.ask(Protocol.PROBE, Unit.UNIT, _ -> true));
    if (!probes.won()) {
      throw probes.unavailable("say who has been a member");
    }
    if (probes.ayes().stream()
        .anyMatch(report -> report.stamp().incarnationOf(name) != Standing.LEFT)) {
      return true;
    }
    return view.hasBeenMember(name, Set.of());
  }

  /**
   * Members keep and spread incarnations, so one that is alone later need not wait for this node.
   */
  public void noteDeparture(String name) {
    Stamp news = new Stamp(host.name(), false, steadyGroup(), Map.of(name, Standing.LEFT));
    QuorumCall.Outcome<Report> told = host.await(electorate.ask(Protocol.POLL, news, _ -> true));
    if (!told.won()) {
      throw told.unavailable("note that " + name + " has left");
    }
  }

  /** Clients that find it in their cluster file then need not wait for it to start. */
  public void noteListing(Member node) {
    while (true) {
      RefReader.Ref last = host.await(refs.read(Protocol.LISTED_NODES));
      List<Member> listed =
          Stream.concat(Outsiders.listedIn(last).nodes().stream(), Stream.of(node))
              .distinct()
              .toList();
      if (host.await(
          refs.compareAndSet(
              Protocol.LISTED_NODES, last.version(), new Outsiders(listed).encode()))) {
        return;
      }
    }
  }

  /** Applies an edit to the very group that the change then replaces. */
  public Group change(UnaryOperator<List<Member>> edit) {
    Group from = steadyGroup();
    List<Member> members = edit.apply(from.members());
    RefReader.Ref saved = host.await(refs.read(GroupHistory.REF));
    byte[] history = checkGrowth(from, GroupHistory.names(members), saved).encode();
    if (!members.equals(from.members())
        && !Arrays.equals(history, saved.bytes())
        && !host.await(refs.compareAndSet(GroupHistory.REF, saved.version(), history))) {
      throw cameSecond();
    }
    return handOver(from, members);
  }

  public void checkGrowth(@Nullable String leaving, String joining) {
    Group from = steadyGroup();
    List<String> next =
        Stream.concat(GroupHistory.names(from.members()).stream(), Stream.of(joining))
            .filter(name -> !name.equals(leaving))
            .distinct()
            .toList();
    checkGrowth(from, next, host.await(refs.read(GroupHistory.REF)));
  }

  private GroupHistory checkGrowth(Group from, List<String> next, RefReader.Ref saved) {
    GroupHistory history = history(from, saved);
    history.checkMayBecome(
        next,
        name ->
            from.members().stream()
                .anyMatch(member -> member.name().equals(name) && hasSaved(member, from)));
    return history;
  }

  private boolean hasSaved(Member member, Group group) {
    Stamp news = new Stamp(host.name(), false, group, Map.of());
    return host.await(
        electorate.call(member, Protocol.POLL, news).handle((report, _) -> report != null));
  }

  public Optional<String> overgrowth() {
    return history(steadyGroup(), host.await(refs.read(GroupHistory.REF))).overgrowth();
  }

  private GroupHistory history(Group present, RefReader.Ref saved) {
    RefReader.Ref lastChange = host.await(refs.read(Protocol.GROUP_REF));
    return GroupHistory.of(Group.founding(view.cluster()), saved, lastChange, present);
  }

  /** Makes these the members, unless another change has replaced that group. */
  public Group handOver(Group from, List<Member> members) {
    if (members.isEmpty()
        || members.stream().map(Member::name).distinct().count() < members.size()) {
      throw VarveException.invalid("a log group needs at least one member, each named once");
    }
    // A node that stays is listed as it was, so that both lists name it alike.
    List<Member> next =
        members.stream()
            .map(m -> from.members().stream().filter(old -> isSame(old, m)).findAny().orElse(m))
            .toList();
    if (next.size() == from.members().size() && next.containsAll(from.members())) {
      return from;
    }
    checkNoneHasLeft(from, next);
    checkCanTakeOver(from, next);
    checkClocks(from, next);
    Map<Member, Stamp> newcomers = new LinkedHashMap<>();
    next.stream()
        .filter(m -> !from.includes(m.name()))
        .forEach(m -> newcomers.put(m, welcome(m, from)));
    Group joint = new Group(from.generation() + 1, from.members(), next);
    RefReader.Ref last = host.await(refs.read(Protocol.GROUP_REF));
    boolean first =
        last.version() == 0
            || Protocol.GROUP.decode(last.bytes()).generation() <= from.generation();
    if (first) {
      // One that misses this only waits for more members.
      newcomers.forEach((node, seen) ->
          host.await(electorate.call(node, Protocol.WELCOME, seen).exceptionally(_ -> Unit.UNIT)));
    }
    if (first
        && host.await(
            refs.compareAndSet(Protocol.GROUP_REF, last.version(), Protocol.GROUP.encode(joint)))) {
      Group reached = awaitSteady(joint.generation());
      if (reached.recoveries() == from.recoveries() || reached.members().equals(next)) {
        noteTimeOfChange();
        return reached;
      }
    }
    throw cameSecond();
  }

  private static VarveException cameSecond() {
    return new VarveException(ErrorCode.UNAVAILABLE, "another change of the log group came first");
  }

  private void noteTimeOfChange() {
    try {
      long version = host.await(refs.read(Protocol.CHANGED_REF)).version();
      host.await(
          refs.compareAndSet(Protocol.CHANGED_REF, version, Protocol.MICROS.encode(clockMicros())));
    } catch (VarveException unsaved) {
      // The change stands. At worst, a client that has missed it starts afresh.
    }
  }

  /** Otherwise a newcomer's empty disk would pass for one that was lost. */
  private Stamp welcome(Member joining, Group from) {
    Stamp news = new Stamp(host.name(), false, from, Map.of(joining.name(), Standing.NEWCOMER));
    try {
      return host.await(electorate.call(joining, Protocol.POLL, news)).stamp();
    } catch (VarveException e) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, joining.name() + " cannot join yet: " + e.getMessage(), e);
    }
  }

  /** A lone member on an old disk would not ask such a node whether the group had grown. */
  private void checkNoneHasLeft(Group from, List<Member> next) {
    for (Probed member : probe(from.members())) {
      Map<String, Long> known =
          member.report == null ? Map.of() : member.report.stamp().incarnations();
      for (Member joining : next) {
        if (!from.includes(joining.name())
            && Objects.equals(known.get(joining.name()), Standing.LEFT)) {
          throw VarveException.invalid(
              joining.name() + " has left or was given up, so it cannot join: use a new node");
        }
      }
    }
  }

  /** With a node down, the newcomers need a voting majority of the new list to vouch for them. */
  private void checkCanTakeOver(Group from, List<Member> next) {
    List<Probed> probed = probe(next);
    Set<String> voting = new HashSet<>();
    for (int i = 0; i < next.size(); i++) {
      if (probed.get(i).report != null && host.await(votesDurably(next.get(i)))) {
        voting.add(next.get(i).name());
      }
    }
    for (Probed node : probed) {
      Report report = node.report;
      boolean joins = !from.includes(node.name);
      String trouble = report == null ? node.failure : report.failure();
      if (trouble != null && (joins || !Group.isMajority(next, voting::contains))) {
        throw new VarveException(
            ErrorCode.UNAVAILABLE,
            "the new group needs more of its nodes up, and %s is not: %s"
                .formatted(node.name, trouble));
      }
      if (report != null
          && joins
          && from.recoveries() > 0
          && (report.mark().t() > 0 || !report.refs().isEmpty())) {
        throw VarveException.invalid(
            node.name + " holds a log that a recovery may have given up: use a new node");
      }
    }
    if (!next.containsAll(from.members())) {
      checkASoundCopyStays(next.stream().filter(m -> voting.contains(m.name())).toList());
    }
  }

  /**
   * The members that stay take over from memory. If none does, the newcomers read what they copy.
   */
  private void checkASoundCopyStays(List<Member> staying) {
    Map<String, String> unsound = unsoundJournals(staying, sound -> !sound.isEmpty());
    if (!staying.isEmpty() && unsound.size() == staying.size()) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "no member that stays has a sound log, so let them mend first: " + unsound);
    }
  }

  private void checkClocks(Group from, List<Member> next) {
    List<Probed> probed = probe(new Group(0, from.members(), next).everyone());
    checkNoNewcomerIsAhead(from, reports(probed));
    // The members count one that is down with its last time, which only the log's dates show.
    long now =
        reports(probed).stream()
            .map(its -> Math.min(its.wallMicros(), its.committed().position().settledMicros()))
            .reduce(reachedBy(from, probed).orElse(0L), Math::max);
    long then = reachedBy(new Group(0, next, List.of()), probed).orElse(now);
    if (now - then > electorate.config().maxClockLead().toNanos() / 1000) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "the new group would refuse writes, since too many of its clocks are %d ms behind: set them first"
              .formatted((now - then) / 1000));
    }
  }

  /** A node that starts during a false jump believes it, and the members would take its word. */
  private void checkNoNewcomerIsAhead(Group from, List<Report> reports) {
    long fastest =
        reports.stream()
            .filter(report -> from.includes(report.stamp().node()))
            .mapToLong(Report::wallMicros)
            .max()
            .orElse(Long.MAX_VALUE);
    long slack = electorate.config().maxClockLead().plus(PROBE_TIMEOUT).toNanos() / 1000;
    for (Report report : reports) {
      if (report.wallMicros() - slack > fastest) {
        throw new VarveException(
            ErrorCode.UNAVAILABLE,
            "the clock of %s is %d s ahead of every member's: set the clocks first, or if a jump was right, run \"varve accept-clock\""
                .formatted(report.stamp().node(), (report.wallMicros() - fastest) / 1_000_000));
      }
    }
  }

  private boolean isSame(Member old, Member wanted) {
    if (old.name().equals(wanted.name()) && !view.address(old).equals(view.address(wanted))) {
      throw VarveException.invalid(
          old.name()
              + " is a member at "
              + view.address(old)
              + ": give its replacement a new name");
    }
    return old.name().equals(wanted.name());
  }

  private Group awaitSteady(long generation) {
    long startNs = host.nowNs();
    while (true) {
      // A read finishes any change that was agreed and never announced.
      host.await(refs.read(Protocol.GROUP_REF));
      Group group = view.group();
      if (!group.isChanging() && group.generation() >= generation) {
        return group;
      }
      if (host.nowNs() - startNs > CHANGE_TIMEOUT.toNanos()) {
        throw new VarveException(
            ErrorCode.UNKNOWN_OUTCOME,
            "the log group is still changing, and will finish once its new members catch up");
      }
      host.await(host.delay(electorate.config().tick()));
    }
  }

  private List<Probed> probe(List<Member> members) {
    List<CompletableFuture<Probed>> probes = members.stream().map(this::probe).toList();
    return probes.stream().map(host::await).toList();
  }

  private CompletableFuture<Probed> probe(Member member) {
    return ask(member, Protocol.PROBE, Unit.UNIT)
        .thenApply(report -> {
          view.learn(report.stamp().group());
          String found = report.stamp().node();
          return found.equals(member.name())
              ? new Probed(found, report, "")
              : new Probed(member.name(), null, "its address is that of " + found);
        })
        .exceptionally(e -> new Probed(member.name(), null, VarveException.from(e).getMessage()));
  }

  private <Q, R> CompletableFuture<R> ask(Member member, Rpc<Q, R> rpc, Q request) {
    return host.network().call(view.address(member), rpc, request, PROBE_TIMEOUT);
  }
}
