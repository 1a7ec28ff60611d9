package dev.varve.peer;

import dev.varve.api.Basis;
import dev.varve.db.rights.PolicyCache;
import dev.varve.db.rights.Rights;
import dev.varve.feed.Follower;
import dev.varve.feed.Following;
import dev.varve.model.Position;
import dev.varve.model.TxRequest;
import dev.varve.model.Viewer;
import dev.varve.runtime.Host;
import dev.varve.tx.GivenName;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * The one place where a peer takes a viewer's rights. Thread-safe.
 *
 * <p>They are judged by the newest facts that it holds, within its {@link PolicyLease}. It must
 * hold those of its own writes that name an operation on the policy. Its others may change rights
 * too, but it waits only a moment for them, so that it still reads the past when it is cut off.
 */
final class Viewers {
  private static final Duration OWN_WRITE_PATIENCE = Duration.ofSeconds(2);
  private static final Set<String> POLICY_OPERATIONS =
      Set.of("db/enableRights", "db/setPolicy", "db/withhold", "db/release");

  /**
   * A viewer's rights, which are null if there is no policy.
   *
   * @param view what they are judged by
   * @param leaseStart no change of rights from before this moment is missing
   */
  record Taken(@Nullable Rights rights, Follower.View view, PolicyLease.Moment leaseStart) {}

  private final Host host;
  private final Following follower;
  private final Bases bases;
  private final PolicyCache policies;
  private final PolicyLease lease;
  private final AtomicInteger policyWritesUnderWay = new AtomicInteger();
  private final AtomicLong ownPolicyT = new AtomicLong();
  private volatile long acknowledgedNs;

  Viewers(Host host, Following follower, Bases bases, PolicyCache policies, PolicyLease lease) {
    this.host = host;
    this.follower = follower;
    this.bases = bases;
    this.policies = policies;
    this.lease = lease;
    this.acknowledgedNs = host.nowNs();
  }

  /** Takes a viewer's rights as they are now. Only a wait or a policy makes that a read. */
  Taken take(Viewer viewer, TimeLimit time) {
    PolicyLease.Moment leaseStart = lease.current();
    long neededT = neededT();
    Follower.View view = follower.view();
    return leaseStart != null && view.db().t() >= neededT && !policies.isEnabled(view.db().schema())
        ? new Taken(null, view, leaseStart)
        : time.read(() -> take(viewer));
  }

  private Taken take(Viewer viewer) {
    PolicyLease.Moment leaseStart = lease.await();
    follower.refresh(Duration.ofNanos(Math.max(0, host.timeLeftNs())));
    Follower.View view =
        bases.reach(
            Basis.NEWEST.asOf(neededT()).within(Duration.ofNanos(Math.max(0, host.timeLeftNs()))));
    long ownT = bases.ownT();
    long patienceNs =
        Math.min(
            acknowledgedNs + OWN_WRITE_PATIENCE.toNanos() - host.nowNs(), host.timeLeftNs() / 2);
    if (view.db().t() < ownT && patienceNs > 0 && policies.isEnabled(view.db().schema())) {
      follower.await(new Position(ownT, Position.NEVER, false), Duration.ofNanos(patienceNs));
      view = follower.view();
    }
    return new Taken(policies.rights(view.db(), viewer), view, leaseStart);
  }

  boolean holds(PolicyLease.Moment leaseStart) {
    return lease.holds(leaseStart);
  }

  /** Notes that a write of the peer's own has just been acknowledged. */
  void acknowledged() {
    acknowledgedNs = host.nowNs();
  }

  /** Notes a write that is about to be sent, and returns what to run once it has ended. */
  Runnable sending(TxRequest request, @Nullable Viewer sender) {
    if ((sender != null && !sender.admin()) || !changesPolicy(request)) {
      return () -> {};
    }
    policyWritesUnderWay.incrementAndGet();
    return () -> {
      ownPolicyT.accumulateAndGet(bases.ownT(), Math::max);
      policyWritesUnderWay.decrementAndGet();
    };
  }

  private long neededT() {
    return policyWritesUnderWay.get() > 0 ? bases.ownT() : ownPolicyT.get();
  }

  private static boolean changesPolicy(TxRequest request) {
    for (Object operation : request.data()) {
      if (operation instanceof List<?> parts
          && !parts.isEmpty()
          && POLICY_OPERATIONS.contains(GivenName.of(parts.getFirst()))) {
        return true;
      }
    }
    return false;
  }
}
