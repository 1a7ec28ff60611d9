package dev.varve.quorum.member;

import dev.varve.quorum.journal.Store;
import dev.varve.quorum.protocol.GroupHistory;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.quorum.protocol.Mark;
import dev.varve.quorum.protocol.Protocol;
import dev.varve.quorum.protocol.Protocol.Report;
import dev.varve.quorum.protocol.Registers;
import dev.varve.quorum.protocol.Stamp;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.Group.Member;
import dev.varve.storage.tail.GroupView;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Polls every member, this one included, and acts on what the reports show together. */
public final class Gossip {
  private static final int TICKS_BETWEEN_POLLS = 4;
  private static final int TICKS_UNTIL_SILENT = 8;
  private static final int TICKS_BETWEEN_LOOKS = 100;
  private static final int TICKS_UNTIL_CUT_OFF = 200;

  private record Heard(Address from, Report report, long atNs) {}

  private final Host host;
  private final Executor loop;
  private final LogConfig config;
  private final GroupView view;
  private final Store store;
  private final Standing standing;
  private final MedianClock clock;
  private final CatchUp catchUp;
  private final Function<Stamp, CompletableFuture<Report>> self;
  private final Map<String, Heard> heard = new TreeMap<>();
  private final Map<String, Long> askedNs = new HashMap<>();

  /** The generation that each member last showed from its disk, though it may be silent now. */
  private final Map<String, Long> generations = new HashMap<>();

  private long ticks;
  private volatile long lonelyTicks;
  private long trimmedElsewhereT;

  Gossip(Acceptor.Parts parts, Function<Stamp, CompletableFuture<Report>> self, Runnable onCopy) {
    this.host = parts.host();
    this.loop = parts.loop();
    this.config = parts.config();
    this.view = parts.view();
    this.store = parts.store();
    this.standing = parts.standing();
    this.clock = parts.clock();
    this.self = self;
    this.catchUp = new CatchUp(host, loop, config, store, onCopy);
  }

  /** Polls at every tick while this member is behind or in doubt, and less often otherwise. */
  void tick(boolean missesAppends) {
    ticks++;
    long nowNs = host.nowNs();
    forgetSilent();
    boolean lonely = standing.isVoting() && !store.group().isQuorum(heard::containsKey);
    long before = lonelyTicks;
    lonelyTicks = lonely ? before + 1 : 0;
    if (!store.group().includes(host.name())) {
      watchFromOutside();
      return;
    }
    // Reports that are at least a tick old show a real gap, and not an append on its way.
    catchUp();
    boolean unproven = store.chain().mark().t() > store.chain().committed().t();
    boolean settled =
        standing.isVoting() && !store.group().isChanging() && !missesAppends && !unproven;
    if (settled && ticks % TICKS_BETWEEN_POLLS != 0) {
      return;
    }
    Predicate<Member> due =
        node -> !askedNs.containsKey(node.name()) || nowNs - askedNs.get(node.name()) > silentNs();
    store.group().everyone().stream().filter(due).forEach(member -> poll(member, nowNs));
    if (standing.mayHaveGrown()) {
      standing.mayHaveJoined().stream().filter(due).forEach(node -> askOutsider(node, nowNs));
    }
  }

  /** Says so if this member votes and has long heard no quorum. Any thread may ask. */
  public @Nullable String trouble() {
    return lonelyTicks > TICKS_UNTIL_CUT_OFF ? "it hears from no quorum of the log group" : null;
  }

  private long silentNs() {
    return config.tick().toNanos() * TICKS_UNTIL_SILENT;
  }

  /** After a pause, calls may come before the next tick. */
  private void forgetSilent() {
    long nowNs = host.nowNs();
    heard.values().removeIf(last -> nowNs - last.atNs > silentNs() || isOutdated(last.report));
  }

  private boolean isOutdated(Report report) {
    Group theirs = report.stamp().group();
    return theirs.recoveries() < store.group().recoveries() || store.group().hasLeftBehind(theirs);
  }

  private void askOutsider(Member node, long nowNs) {
    askedNs.put(node.name(), nowNs);
    host.network()
        .call(node.address(), Protocol.PROBE, Unit.UNIT, config.patience())
        .whenCompleteAsync(
            (report, _) -> {
              askedNs.remove(node.name(), nowNs);
              if (report != null && !store.hasFailed()) {
                standing.hearOutsider(report.stamp());
                standing.review();
              }
            },
            loop);
  }

  /** Tells whether a quorum has lately answered, none of them with more of a ref than is here. */
  boolean isCurrent(String ref) {
    forgetSilent();
    Registers.Register mine = store.refs().get(ref);
    return store.group().isQuorum(heard::containsKey)
        && heard.values().stream()
            .noneMatch(last -> mine.lacks(last.report.refs().getOrDefault(ref, mine)));
  }

  /**
   * Returns the end of the furthest log that has lately been heard of. Members copy it and commit
   * it, unless a later writer replaces it. After a restart it is past what they know is committed.
   */
  Mark furthest() {
    Mark furthest = store.chain().mark();
    for (Heard last : heard.values()) {
      furthest = last.report.mark().isAfter(furthest) ? last.report.mark() : furthest;
    }
    return furthest;
  }

  /** Tells whether a quorum of voters has lately answered. Any other may be on an old disk. */
  boolean hearsVoters() {
    forgetSilent();
    Group group = store.group();
    return group.isQuorum(
        Stamp.votes(group, heard.values().stream().map(Heard::report).toList())::containsKey);
  }

  /** Returns the highest t up to which another member has durably trimmed its log. */
  public long trimmedElsewhereT() {
    return trimmedElsewhereT;
  }

  /** A node that is no member only keeps track of the group, so that it can direct clients. */
  private void watchFromOutside() {
    if (ticks % TICKS_BETWEEN_LOOKS == 1) {
      for (Member member : store.group().everyone()) {
        host.network()
            .call(view.address(member), Protocol.PROBE, Unit.UNIT, config.patience())
            .thenAcceptAsync(report -> keepTrackOf(report.stamp().group()), loop);
      }
    }
  }

  /** The members may yet lose a recovery that has only begun. */
  private void keepTrackOf(Group heard) {
    if (!heard.beginsRecovery()) {
      store.adopt(heard);
    }
  }

  private void catchUp() {
    forgetSilent();
    Map<Address, Report> reports = new LinkedHashMap<>();
    heard.forEach((node, last) -> {
      if (!node.equals(host.name())) {
        reports.put(last.from, last.report);
      }
    });
    if (!store.hasFailed() && !store.isBackedUp() && !store.damage().isFormer()) {
      catchUp.consider(reports);
    }
  }

  private void poll(Member member, long nowNs) {
    askedNs.put(member.name(), nowNs);
    Address address = view.address(member);
    CompletableFuture<Report> reply =
        member.name().equals(host.name())
            ? self.apply(standing.stamp())
            : host.network().call(address, Protocol.POLL, standing.stamp(), config.patience());
    reply.whenCompleteAsync(
        (report, _) -> {
          askedNs.remove(member.name(), nowNs);
          if (report == null
              || !report.stamp().node().equals(member.name())
              || isOutdated(report)) {
            heard.remove(member.name());
          } else if (store.hasFailed()) {
            trimmedElsewhereT = Math.max(trimmedElsewhereT, report.trimmedT());
          } else {
            clock.sample(member.name(), report.wallMicros(), nowNs);
            heard.put(member.name(), new Heard(address, report, host.nowNs()));
            hear(report);
          }
        },
        loop);
  }

  private void hear(Report report) {
    standing.absorb(report.stamp());
    if (!store.group().includes(host.name())) {
      return;
    }
    generations.put(report.stamp().node(), report.stamp().group().generation());
    standing.hear(report);
    store.chain().commit(report.committed());
    store.trim(report.trimmedT());
    standing.review();
    Group group = store.group();
    Map<String, Report> votes =
        Stamp.votes(group, heard.values().stream().map(Heard::report).toList());
    proveCommits(group, votes);
    if (group.isChanging()
        && Group.isMajority(group.next(), n -> votes.containsKey(n) && votes.get(n).tookOver())
        && enoughKnowOf(group)) {
      store.adopt(new Group(group.generation() + 1, group.next(), List.of()));
    }
    if (!standing.isVoting()) {
      catchUp();
    }
  }

  /** A list that loses no member must not be able to run again: see {@link GroupHistory}. */
  private boolean enoughKnowOf(Group joint) {
    long knowing =
        joint.members().stream()
            .filter(member -> generations.getOrDefault(member.name(), 0L) == joint.generation())
            .count();
    return !joint.next().containsAll(joint.members())
        || knowing == joint.members().size()
        || knowing > GroupHistory.oldDisksAllowed(joint.next().size());
  }

  /** A mark is committed if a quorum held it before promising any later epoch. */
  private void proveCommits(Group group, Map<String, Report> votes) {
    for (Report candidate : votes.values()) {
      Mark mark = candidate.mark();
      if (group.isQuorum(
          node -> {
            Report vote = votes.get(node);
            return vote != null && vote.promised() == mark.epoch() && !mark.isAfter(vote.mark());
          })) {
        store.chain().commit(mark);
      }
    }
  }
}
