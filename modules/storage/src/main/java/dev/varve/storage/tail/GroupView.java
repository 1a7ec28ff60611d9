package dev.varve.storage.tail;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.storage.tail.TailProtocol.Past;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** The newest group that a node has heard of. Every reply names its sender's. Thread-safe. */
public final class GroupView {
  private static final Duration INQUIRY_PACE = Duration.ofSeconds(1);
  private static final Duration INQUIRY_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration CHECK_TIMEOUT = Duration.ofSeconds(1);

  private final Host host;
  private final Cluster cluster;
  private final AtomicReference<Group> group;

  private final AtomicLong nextInquiryNs;
  private final AtomicLong nextLookBackNs;

  /** The last group whose word this node has taken. */
  private volatile @Nullable Group believed;

  private volatile CompletableFuture<Unit> beliefChecked = Unit.done();
  private volatile long believedNs;
  private volatile long ranApartIn = -1;
  private final AtomicLong firstServed = new AtomicLong(Long.MAX_VALUE);

  private GroupView(Host host, Cluster cluster) {
    this.host = host;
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
    checkBelief(heard);
    group.updateAndGet(known -> heard.generation() > known.generation() ? heard : known);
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

  /** Notes that this node has taken a group's word for some of the log or a ref. */
  void believe(Group source) {
    believedNs = host.nowNs();
    believed = source;
  }

  /**
   * A node starts afresh if the group that it believed was a former one, or no member can deny it.
   */
  private void checkBelief(Group heard) {
    Group earlier = believed;
    if (earlier == null || !heard.hasLeftBehind(earlier)) {
      return;
    }
    CompletableFuture<Unit> checked = new CompletableFuture<>();
    beliefChecked = checked;
    believed = null;
    var belief = new TailProtocol.Belief(earlier.generation(), (host.nowNs() - believedNs) / 1000);
    AtomicInteger mayVouch = new AtomicInteger(earlier.everyone().size());
    for (Group.Member member : earlier.everyone()) {
      host.network()
          .call(address(member), TailProtocol.PAST, belief, INQUIRY_TIMEOUT)
          .whenComplete((past, failure) -> {
            if (past == Past.RAN_APART
                || (past == Past.UNKNOWN && mayVouch.decrementAndGet() == 0)) {
              host.network().era().startAfresh();
              checked.complete(Unit.UNIT);
            } else if (past == Past.SERVED
                || (failure != null && TailProtocol.PAST.isNotServed(failure))) {
              checked.complete(Unit.UNIT);
            }
          });
    }
    host.schedule(CHECK_TIMEOUT, () -> checked.complete(Unit.UNIT));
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
      host.await(checked);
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
