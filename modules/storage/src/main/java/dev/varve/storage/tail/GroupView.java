package dev.varve.storage.tail;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Footing;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.storage.tail.TailProtocol.Past;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The newest group that a node has heard of. Every reply names its sender's. Thread-safe. */
public final class GroupView {
  private static final Duration INQUIRY_PACE = Duration.ofSeconds(1);
  private static final Duration INQUIRY_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(1);

  /** A node that reaches any member has heard of a change by then. */
  private static final Duration SPREADING = Duration.ofSeconds(5);

  private final Host host;
  private final Footing footing;
  private final Cluster cluster;
  private final AtomicReference<Group> group;

  private final AtomicLong nextInquiryNs;
  private final AtomicLong nextLookBackNs;

  /** The last group whose word this node has taken. */
  private volatile @Nullable Group believed;

  private volatile CompletableFuture<Unit> beliefChecked = Unit.done();
  private volatile long believedNs;
  private volatile boolean hasHeard;
  private volatile boolean hasLookedBeyond;
  private volatile long ranApartIn = -1;
  private final AtomicLong firstServed = new AtomicLong(Long.MAX_VALUE);

  private GroupView(Host host, Cluster cluster) {
    this.host = host;
    this.footing = Footing.of(host);
    this.nextInquiryNs = new AtomicLong(host.nowNs());
    this.nextLookBackNs = new AtomicLong(host.nowNs());
    this.cluster = cluster;
    this.group = new AtomicReference<>(Group.founding(cluster));
  }

  /** Returns a node's one view, so that clients which are seldom used learn from those in use. */
  public static GroupView of(Host host, Cluster cluster) {
    return host.shared(
        GroupView.class,
        () -> {
          GroupView view = new GroupView(host, cluster);
          host.network()
              .serve(
                  TailProtocol.GROUP,
                  (unused, unused2) -> CompletableFuture.completedFuture(view.group()));
          return view;
        });
  }

  public Cluster cluster() {
    return cluster;
  }

  public Group group() {
    return Objects.requireNonNull(group.get());
  }

  public void learn(Group heard) {
    BeliefCheck check =
        !hasHeard || heard.generation() > group().generation() ? advance(heard) : null;
    if (check != null) {
      check.start();
    }
    host.network().era().hear(heard.era());
    if (mayOutliveARecovery(heard) && isDue(nextLookBackNs)) {
      returnIfAllVote(heard);
    }
  }

  /** Tells whether a group is from before a recovery that this node has never seen finished. */
  private boolean mayOutliveARecovery(Group earlier) {
    Group known = group();
    return known.era() > earlier.era()
        ? known.beginsRecovery()
            && known.everyone().stream().allMatch(member -> earlier.includes(member.name()))
        : known.generation() == earlier.generation()
            && host.network().era().number() > earlier.era();
  }

  /** A member that has saved a recovery never votes in an earlier group, so then none has. */
  private void returnIfAllVote(Group earlier) {
    TailProtocol.Glance any = new TailProtocol.Glance("", 0);
    List<CompletableFuture<Boolean>> votes =
        earlier.everyone().stream()
            .map(member ->
                host.network()
                    .call(address(member), TailProtocol.GLANCE, any, CHECK_TIMEOUT)
                    .thenApply(answer ->
                        answer.suffices() && answer.group().generation() == earlier.generation()))
            .toList();
    Unit.all(votes)
        .thenRun(() -> {
          Group known = group();
          if (votes.stream().allMatch(CompletableFuture::join)
              && mayOutliveARecovery(earlier)
              && (known.era() == earlier.era() || group.compareAndSet(known, earlier))) {
            host.network().era().returnTo(earlier.era());
          }
        });
  }

  private boolean isDue(AtomicLong nextNs) {
    long dueNs = nextNs.get();
    long nowNs = host.nowNs();
    return nowNs - dueNs >= 0 && nextNs.compareAndSet(dueNs, nowNs + INQUIRY_PACE.toNanos());
  }

  /**
   * Looks for a later group than the first that answers this node, which may be the founders on old
   * disks. It fails if nodes of which that group has never heard are silent. Once it has succeeded,
   * it looks no more.
   *
   * @param inTouch the members that need no other node's word. One that lags or waits may know of
   *     later nodes from its cluster file alone, so its word counts only if those are silent
   */
  public CompletableFuture<Unit> lookBeyond(
      Group first, Predicate<String> answering, Predicate<String> inTouch) {
    if (hasLookedBeyond) {
      return Unit.done();
    }
    return Growth.isPresent(host, this, first, inTouch, Growth.TIMEOUT)
        .exceptionallyCompose(
            unused -> Growth.isPresent(host, this, first, answering, Growth.TIMEOUT))
        .thenApply(unused -> {
          hasLookedBeyond = true;
          return Unit.UNIT;
        });
  }

  /** Notes that this node has taken a group's word for some of the log or a ref. */
  public void believe(Group source) {
    believedNs = host.nowNs();
    believed = source;
    BeliefCheck check = group().hasLeftBehind(source) ? advance(group()) : null;
    if (check != null) {
      check.start();
    }
  }

  /** Takes in a group that may be news, and returns the check that this calls for, if any. */
  private synchronized @Nullable BeliefCheck advance(Group heard) {
    Group earlier = believed;
    BeliefCheck check = null;
    if (earlier != null && heard.hasLeftBehind(earlier) && host.network().era().number() >= 0) {
      check = new BeliefCheck(host, this, earlier, believedNs);
      beliefChecked = Unit.all(List.of(beliefChecked, check.over()));
      believed = null;
    }
    group.updateAndGet(known -> heard.generation() > known.generation() ? heard : known);
    hasHeard = true;
    if (heard.hasChanged()) {
      long least = heard.generation() - (heard.isChanging() ? 2 : 1);
      footing.require(least);
      if (earlier == null) {
        footing.requireOfAll(least);
      } else {
        host.schedule(SPREADING, () -> footing.requireOfAll(least));
      }
    }
    beliefChecked.thenRun(this::stateFooting);
    return check;
  }

  private synchronized void stateFooting() {
    if (beliefChecked.isDone() && !host.network().era().hasPassed()) {
      cluster.nodes().stream()
          .filter(node -> node.name().equals(host.name()) && node.role() != Role.STORAGE)
          .forEach(self -> footing.restOn(group().generation(), self.role() != Role.TRANSACTOR));
    }
  }

  /** Notes that this node has been a member of a group whose generation had already passed. */
  public void noteRanApart(Group former) {
    ranApartIn = former.generation();
  }

  /** Notes that this process has held a group's log. */
  public void noteServed(Group served) {
    firstServed.accumulateAndGet(served.generation(), Math::min);
  }

  /** Notes that the log which it held may have been a former group's. */
  public void noteHidden() {
    firstServed.set(Long.MAX_VALUE);
  }

  public Past past(long generation) {
    if (ranApartIn == generation) {
      return Past.RAN_APART;
    }
    return firstServed.get() <= generation ? Past.SERVED : Past.UNKNOWN;
  }

  /** Throws unless what the group has just said belongs with what this node holds. May block. */
  public void requireSameEra() {
    CompletableFuture<Unit> checked = beliefChecked;
    if (!checked.isDone()) {
      host.await(
          host.within(
              INQUIRY_TIMEOUT,
              checked,
              () ->
                  new VarveException(
                      ErrorCode.UNAVAILABLE,
                      host.name() + " has yet to learn whether its log group was a former one")));
    }
    host.network().era().require(group().era(), "the log group");
    if (host.network().era().hasPassed()) {
      throw new VarveException(ErrorCode.UNAVAILABLE, host.network().era().closed(host.name()));
    }
  }

  /** Asks the transactors and indexers, in case every storage node known here has been replaced. */
  public void inquire() {
    if (isDue(nextInquiryNs)) {
      for (Cluster.Node node : cluster.nodes()) {
        if ((node.role() == Role.TRANSACTOR || node.role() == Role.INDEXER)
            && !node.name().equals(host.name())) {
          host.network()
              .call(node.address(), TailProtocol.GROUP, Unit.UNIT, INQUIRY_TIMEOUT)
              .thenAccept(this::learn);
        }
      }
    }
  }

  /** Returns where to reach a member. The cluster file has the last word, so nodes can move. */
  public Address address(Group.Member member) {
    for (Cluster.Node node : cluster.nodes()) {
      if (node.name().equals(member.name())) {
        return node.address();
      }
    }
    return member.address();
  }

  /** Returns the cluster's other storage nodes, which may have joined unknown to this client. */
  public List<Group.Member> outsiders() {
    return outsiders(group());
  }

  /** Returns the cluster's storage nodes that are not in a group. */
  public List<Group.Member> outsiders(Group known) {
    return cluster.nodes(Role.STORAGE).stream()
        .filter(node -> !known.includes(node.name()))
        .map(node -> new Group.Member(node.name(), node.address()))
        .toList();
  }

  /** Tells whether a node founded the group, or is among those that its members have known. */
  public boolean hasBeenMember(String name, Set<String> known) {
    return known.contains(name) || Group.founding(cluster).includes(name);
  }
}
