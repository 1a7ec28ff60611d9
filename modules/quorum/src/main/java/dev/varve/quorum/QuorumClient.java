package dev.varve.quorum;

import dev.varve.model.Frame;
import dev.varve.quorum.admin.GroupAdmin;
import dev.varve.quorum.admin.LogStatus;
import dev.varve.quorum.client.GrowthGuard;
import dev.varve.quorum.client.QuorumCall;
import dev.varve.quorum.client.QuorumLog;
import dev.varve.quorum.client.QuorumRefs;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.LogStore;
import dev.varve.storage.LogWriter;
import dev.varve.storage.Refs;
import dev.varve.storage.access.AccessList;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.GroupView;
import dev.varve.storage.tail.TailClient;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The log and refs as those who write them see them, and an operator's calls. Thread-safe. */
public final class QuorumClient {
  private final Host host;
  private final QuorumLog log;
  private final Refs refs;
  public final GroupAdmin admin;

  public QuorumClient(Host host, Cluster cluster, LogConfig config) {
    GroupView view = GroupView.of(host, cluster);
    QuorumCall.Electorate electorate = new QuorumCall.Electorate(host, view, config);
    TailClient tail = new TailClient(host, cluster);
    this.host = host;
    GrowthGuard guard = new GrowthGuard(electorate);
    this.log = new QuorumLog(electorate, guard, tail);
    this.refs = new QuorumRefs(electorate, guard, tail);
    this.admin = new GroupAdmin(electorate, refs);
  }

  /** Anyone may read it. Transactors acquire it, and indexers and storage nodes trim it. */
  public LogStore log() {
    return log;
  }

  /** Anyone may peek. Indexers and storage nodes may also read and set. */
  public Refs refs() {
    return refs;
  }

  /**
   * Becomes the writer of a database that is being restored or recovered. A log that ends before
   * the last sealed transaction first skips to it, and must be trimmed up to there before anyone
   * reads it.
   */
  public CompletableFuture<LogWriter> restoreLog(@Nullable Frame lastSealed) {
    return log.restore(lastSealed);
  }

  /**
   * Lets founders that hold nothing begin to vote. They cannot tell a new cluster from one whose
   * disks are all missing. This needs every founder, and changes nothing in a group that has begun.
   */
  public CompletableFuture<Unit> found() {
    return found(() -> {});
  }

  /** As {@link #found()}, with a last check, which may block, and throws to leave them waiting. */
  public CompletableFuture<Unit> found(Runnable check) {
    return found(null, check);
  }

  /** As {@link #found(Runnable)}, and every founder holds this access list before it votes. */
  public CompletableFuture<Unit> found(@Nullable AccessList access, Runnable check) {
    return host.spawn(() -> {
      admin.found(access, check);
      return Unit.UNIT;
    });
  }

  /** Asks every member, and waits about a second for those that are dead or frozen. */
  public CompletableFuture<LogStatus> status() {
    return host.spawn(admin::status);
  }

  /**
   * Returns the incarnation of each member that votes. Every start and recovery makes a new one.
   */
  public CompletableFuture<Map<String, Long>> voters() {
    return host.spawn(admin::voters);
  }

  /**
   * Tells whether a quorum of these {@link #voters} still votes. If so, no commit has been lost
   * since, whatever disks the others came back on.
   */
  public CompletableFuture<Boolean> hasRunSince(Map<String, Long> voters) {
    return host.spawn(() -> admin.hasRunSince(voters));
  }

  /** Tells whether a member votes, by a call that it answers only once its journal is synced. */
  public CompletableFuture<Boolean> votesDurably(Group.Member member) {
    return admin.votesDurably(member);
  }

  /**
   * Has members read their journals from their devices until enough are found sound, and gives a
   * reason for each of the others.
   */
  public CompletableFuture<Map<String, String>> unsoundJournals(
      List<Group.Member> members, Predicate<Set<String>> enough) {
    return host.spawn(() -> admin.unsoundJournals(members, enough));
  }

  /** Returns the latest time that the clocks of a quorum have reached. */
  public CompletableFuture<Long> clockMicros() {
    return host.spawn(admin::clockMicros);
  }

  /** The same for a node that doubts its own clock, and takes the word of only some members. */
  public CompletableFuture<Long> othersClockMicros(Set<String> witnesses) {
    return host.spawn(() -> admin.othersClockMicros(witnesses));
  }

  /**
   * Lets restarted members vote again. A member that is gone leaves the group, and whatever only it
   * still held is lost, acknowledged or not. One whose damage cannot be healed stays, without what
   * it has lost. A lone member stops waiting for the node. Returns false, having changed nothing,
   * if a quorum votes.
   */
  public CompletableFuture<Boolean> recoverWithout(String node) {
    return recoverWithout(node, Map.of());
  }

  /**
   * As {@link #recoverWithout(String)}, and refuses if running nodes, by name, have seen a t that
   * would be lost.
   */
  public CompletableFuture<Boolean> recoverWithout(String node, Map<String, Long> seen) {
    return host.spawn(() -> admin.recoverWithout(node, seen));
  }

  /** Records a storage node that is about to be written into the cluster file. */
  public CompletableFuture<Unit> noteListing(Group.Member node) {
    return host.spawn(() -> {
      admin.noteListing(node);
      return Unit.UNIT;
    });
  }

  /** Records that a storage node has left for good. */
  public CompletableFuture<Unit> noteDeparture(String node) {
    return host.spawn(() -> {
      admin.noteDeparture(node);
      return Unit.UNIT;
    });
  }

  /** Tells whether a node is in the group, or ever was. */
  public CompletableFuture<Boolean> hasBeenMember(String node) {
    return host.spawn(() -> admin.hasBeenMember(node));
  }

  /**
   * Makes these nodes the group, while writes go on. Those that join must be running a {@link
   * LogNode}. Once this completes, the others must be shut down. {@link GroupHistory} limits
   * growth.
   */
  public CompletableFuture<Group> changeGroup(List<Group.Member> members) {
    return host.spawn(() -> admin.change(_ -> members));
  }

  /** As {@link #changeGroup}, for one node that leaves, one that joins, or both. The rest stay. */
  public CompletableFuture<Group> exchangeMembers(
      @Nullable String leaving, Group.@Nullable Member joining) {
    return exchangeMembers(leaving, joining, _ -> {});
  }

  /**
   * As that, with a check of the very list that would take over. It may block, and throws to
   * refuse.
   */
  public CompletableFuture<Group> exchangeMembers(
      @Nullable String leaving,
      Group.@Nullable Member joining,
      Consumer<List<Group.Member>> check) {
    return host.spawn(() ->
        admin.change(members -> {
          List<Group.Member> next = new ArrayList<>(members);
          next.removeIf(member -> member.name().equals(leaving));
          if (joining != null
              && next.stream().noneMatch(member -> member.name().equals(joining.name()))) {
            next.add(joining);
          }
          if (!next.equals(members)) {
            check.accept(next);
          }
          return next;
        }));
  }

  /** Fails if {@link #exchangeMembers} would make the group larger than it may be. */
  public CompletableFuture<Unit> checkGrowth(@Nullable String leaving, String joining) {
    return host.spawn(() -> {
      admin.checkGrowth(leaving, joining);
      return Unit.UNIT;
    });
  }

  /** Says what to do if an earlier release let the group grow further than this one would. */
  public CompletableFuture<Optional<String>> overgrowth() {
    return host.spawn(admin::overgrowth);
  }

  /** Returns the group as a quorum has it, once no change is under way. */
  public CompletableFuture<Group> steadyGroup() {
    return host.spawn(admin::steadyGroup);
  }
}
