package dev.varve.storage.access;

import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.storage.RefReader;
import dev.varve.storage.tail.TailClient;
import dev.varve.storage.tail.TailProtocol.Glanced;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps one node's copy of the {@link AccessList} current, for as long as it runs. Thread-safe. */
public final class AccessWatch {
  /** How often a node asks the log group. */
  public static final Duration PACE = Duration.ofSeconds(1);

  private static final Logger LOG = LoggerFactory.getLogger(AccessWatch.class);
  private static final Duration FIRST_PACE = Duration.ofMillis(50);

  /** After this long without the log group, a node asks those that bring it news as well. */
  private static final Duration SILENCE = PACE.multipliedBy(2);

  private static final int RELAYS_PER_ROUND = 2;
  private static final Rpc<Unit, AccessList> REVOKED =
      Rpc.open("access.revoked", Unit.class, AccessList.class);

  private final Host host;
  private final Cluster cluster;
  private final TailClient tail;
  private final Revocations revoked;
  private final CompletableFuture<Unit> answered = new CompletableFuture<>();
  private volatile @Nullable AccessList list;
  private volatile long version;
  private volatile long recoveries;
  private volatile long currentNs;
  private final AtomicReference<AccessList> revocations = new AtomicReference<>(AccessList.EMPTY);

  private AccessWatch(Host host, Cluster cluster, Revocations revoked) {
    this.host = host;
    this.cluster = cluster;
    this.currentNs = host.nowNs();
    this.tail = new TailClient(host, cluster);
    this.revoked = revoked;
  }

  /** Starts following, and adds each revoked certificate to those that the host refuses. */
  public static AccessWatch start(Host host, Cluster cluster, Revocations revoked) {
    AccessWatch watch = new AccessWatch(host, cluster, revoked);
    host.metrics()
        .gauge(
            "access_version",
            "The version of the tokens and revocations that this node has",
            () -> (double) watch.version);
    watch.ask();
    watch.askOthers(0);
    return watch;
  }

  /** Tells what is revoked to any node that reaches this one, and perhaps not the log group. */
  public void share() {
    host.network().serve(REVOKED, (_, _) -> CompletableFuture.completedFuture(revocations()));
  }

  /** Returns all that this node has heard to be revoked, from anybody. It holds no tokens. */
  public AccessList revocations() {
    return Objects.requireNonNull(revocations.get());
  }

  /** Returns how long ago the list was last known to be the log group's. */
  public Duration age() {
    return Duration.ofNanos(host.nowNs() - currentNs);
  }

  /** Completes once the log group has given a list that can be relied on. */
  public CompletableFuture<Unit> answered() {
    return answered;
  }

  /** Returns the newest list heard of, or null if there has been none. */
  public @Nullable AccessList list() {
    return list;
  }

  private void ask() {
    long askedNs = host.nowNs();
    tail.glance(AccessList.REF, version)
        .thenAccept(answers -> hear(answers, askedNs))
        .whenComplete((_, failure) -> {
          if (failure != null) {
            LOG.debug("Cannot read the access list: {}", VarveException.from(failure).getMessage());
          }
          host.schedule(answered.isDone() ? PACE : FIRST_PACE, this::ask);
        });
  }

  /** Writes and new facts pass only through these nodes, so revocations can come the same way. */
  private void askOthers(long round) {
    if (age().compareTo(SILENCE) > 0) {
      List<Cluster.Node> asked = new ArrayList<>(cluster.nodes(Role.TRANSACTOR));
      List<Cluster.Node> relays = cluster.nodes(Role.RELAY);
      for (int i = 0; i < Math.min(RELAYS_PER_ROUND, relays.size()); i++) {
        asked.add(relays.get(Math.floorMod(round * RELAYS_PER_ROUND + i, relays.size())));
      }
      for (Cluster.Node node : asked) {
        host.network().call(node.address(), REVOKED, Unit.UNIT, SILENCE).thenAccept(this::revoke);
      }
    }
    host.schedule(PACE, () -> askOthers(round + 1));
  }

  private void revoke(AccessList heard) {
    revoked.addAll(heard.revokedCertificates());
    revocations.accumulateAndGet(
        new AccessList(List.of(), heard.revokedTokens(), heard.revokedCertificates()),
        AccessList::merge);
  }

  private void hear(List<Glanced> answers, long askedNs) {
    long now = answers.stream().mapToLong(answer -> answer.group().recoveries()).max().orElse(0);
    if (now > recoveries) {
      // The ref may have gone back, and its versions will be given again.
      recoveries = now;
      boolean askedPastIt = version > 0;
      version = 0;
      if (askedPastIt) {
        return;
      }
    }
    for (Glanced answer : answers) {
      RefReader.Ref newer = answer.newer();
      if (newer != null && newer.version() > version) {
        AccessList heard = AccessList.of(newer);
        revoke(heard);
        AccessList last = list;
        list =
            last == null
                ? heard
                : heard.merge(new AccessList(List.of(), last.revokedTokens(), List.of()));
        version = newer.version();
      }
    }
    if (isReliable(answers)) {
      currentNs = askedNs;
      revoked.complete();
      answered.complete(Unit.UNIT);
    }
  }

  /**
   * A member that does not vote may be on an old disk, and the rest of a majority may have missed a
   * revocation. So this takes a majority that votes, or else every member.
   */
  private static boolean isReliable(List<Glanced> answers) {
    return answers.stream().anyMatch(Glanced::suffices)
        || answers.stream().allMatch(answer -> answers.size() >= answer.group().everyone().size());
  }
}
