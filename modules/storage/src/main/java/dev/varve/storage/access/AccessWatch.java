package dev.varve.storage.access;

import dev.varve.model.ErrorCode;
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
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one node's copy of the {@link AccessList} current, for as long as it runs. Thread-safe.
 *
 * <p>Nobody can wait for every node, so a revocation is announced only after {@link #TAKES_HOLD}. A
 * copy that is younger than that lacks none that has been. A node with an older one asks again
 * before it lets a token save anything, or see anything new, and refuses if nobody can tell it.
 */
public final class AccessWatch implements RevokedTokens {
  /** How often a node asks the log group. */
  public static final Duration PACE = Duration.ofSeconds(1);

  private static final Logger LOG = LoggerFactory.getLogger(AccessWatch.class);
  private static final Duration FIRST_PACE = Duration.ofMillis(50);

  /** After this long without the log group, a node asks those that bring it news as well. */
  private static final Duration SILENCE = PACE.multipliedBy(2);

  /** How long after a change no node acts on a copy from before. A member may hear of it late. */
  public static final Duration TAKES_HOLD = SILENCE.plus(PACE);

  /** Often enough that an outage finds the last facts before it vouched for. */
  private static final Duration VOUCH_PACE = PACE.dividedBy(4);

  private static final int RELAYS_PER_ROUND = 2;
  private static final Rpc<Unit, AccessList> REVOKED =
      Rpc.open("access.revoked", Unit.class, AccessList.class);

  /** The same, from a node that lacks no revocation that is older than a given transaction. */
  private static final Rpc<Long, AccessList> VOUCH =
      Rpc.open("access.vouch", Long.class, AccessList.class);

  private record Waiter(long t, CompletableFuture<Unit> reached) {}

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
  private final Set<String> revokedHashes = ConcurrentHashMap.newKeySet();
  private volatile long heardNs;
  private volatile long confirmedVersion;
  private volatile Supplier<CompletableFuture<?>> settled = Unit::done;
  private volatile LongSupplier newestT = () -> 0;

  /** The facts up to here are older than any announced revocation that this node lacks. */
  private final AtomicLong vouchedT = new AtomicLong();

  /** Those who wait for that to reach a transaction. */
  private final Set<Waiter> waiting = ConcurrentHashMap.newKeySet();

  /** The roles from which this node gets facts, besides the log group. */
  private volatile List<Role> upstream = List.of(Role.TRANSACTOR, Role.RELAY);

  private final Rounds refreshes = new Rounds(this::glanceBriefly);
  private final Rounds inquiries = new Rounds(this::inquire);

  private AccessWatch(Host host, Cluster cluster, Revocations revoked) {
    this.host = host;
    this.cluster = cluster;
    this.currentNs = host.nowNs();
    this.heardNs = currentNs - TAKES_HOLD.toNanos();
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
            () -> (double) watch.confirmedVersion);
    watch.ask();
    watch.askOthers(0);
    return watch;
  }

  /** Tells what is revoked to any node that reaches this one, and perhaps not the log group. */
  public void share() {
    host.network().serve(REVOKED, (_, _) -> CompletableFuture.completedFuture(revocations()));
    host.network().serve(VOUCH, (_, t) -> vouchFor(t).thenApply(_ -> revocations()));
    upstream = List.of(Role.TRANSACTOR);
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

  @Override
  public boolean isRevoked(String hash) {
    return revokedHashes.contains(hash);
  }

  @Override
  public boolean isRecent() {
    return host.nowNs() - heardNs <= SILENCE.toNanos();
  }

  @Override
  public CompletableFuture<Unit> refresh() {
    return refreshes.next();
  }

  @Override
  public void confirmAfter(Supplier<CompletableFuture<?>> hasSettled) {
    settled = hasSettled;
  }

  @Override
  public void guard(LongSupplier t) {
    newestT = t;
    keepVouching();
  }

  private void keepVouching() {
    host.schedule(VOUCH_PACE, this::keepVouching);
    long t = newestT.getAsLong();
    if (isCurrent()) {
      advance(t);
    }
  }

  /**
   * Completes once this node has every revocation that was announced before its newest facts were
   * saved. It fails within seconds if nobody can tell it.
   */
  public CompletableFuture<Unit> vouch() {
    return isCurrent() ? Unit.done() : vouchFor(newestT.getAsLong());
  }

  private CompletableFuture<Unit> vouchFor(long t) {
    if (isCurrent() || t <= vouchedT.get()) {
      return Unit.done();
    }
    inquiries.next();
    // A round that began too early may have to end first.
    return vouched(t, SILENCE.multipliedBy(2));
  }

  private CompletableFuture<Unit> vouched(long t, Duration limit) {
    CompletableFuture<Unit> reached = new CompletableFuture<>();
    Waiter waiter = new Waiter(t, reached);
    waiting.add(waiter);
    if (t <= vouchedT.get()) {
      reached.complete(Unit.UNIT);
    }
    return host.within(
            limit,
            reached,
            () ->
                new VarveException(
                    ErrorCode.UNAVAILABLE,
                    "this node has facts that are newer than its tokens, and reaches nobody who can tell it which have been revoked"))
        .whenComplete((_, _) -> waiting.remove(waiter));
  }

  private void advance(long t) {
    vouchedT.accumulateAndGet(t, Math::max);
    for (Waiter waiter : waiting) {
      if (waiter.t() <= t) {
        waiter.reached().complete(Unit.UNIT);
      }
    }
  }

  private boolean isCurrent() {
    return answered.isDone() && host.nowNs() - currentNs <= SILENCE.toNanos();
  }

  /** Asks all who may have brought the newest facts. One answer is enough. */
  private CompletableFuture<Unit> inquire() {
    long t = newestT.getAsLong();
    if (t <= vouchedT.get()) {
      return Unit.done();
    }
    glance();
    upstream.stream()
        .flatMap(role -> cluster.nodes(role).stream())
        .filter(node -> !node.name().equals(host.name()))
        .forEach(node -> ask(node, VOUCH, t).thenRun(() -> advance(t)));
    return vouched(t, SILENCE);
  }

  private CompletableFuture<Unit> glanceBriefly() {
    return CompletableFuture.anyOf(glance(), host.delay(SILENCE)).handle((_, _) -> Unit.UNIT);
  }

  private CompletableFuture<?> glance() {
    long t = newestT.getAsLong();
    long askedNs = host.nowNs();
    long known = version;
    return tail.glance(AccessList.REF, known)
        .thenAccept(answers -> hear(answers, known, askedNs, t));
  }

  private <Q> CompletableFuture<?> ask(Cluster.Node node, Rpc<Q, AccessList> rpc, Q request) {
    return host.network().call(node.address(), rpc, request, SILENCE).thenAccept(this::revoke);
  }

  private void ask() {
    glance()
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
      asked.forEach(node -> ask(node, REVOKED, Unit.UNIT));
      inquiries.next();
    }
    host.scheduleSurely(PACE, () -> askOthers(round + 1));
  }

  /** Takes in what is revoked, for as long as this runs. */
  public void revoke(AccessList heard) {
    revoked.addAll(heard.revokedCertificates());
    heard.revokedTokens().forEach(token -> revokedHashes.add(AccessList.hash(token)));
    revocations.accumulateAndGet(
        new AccessList(List.of(), heard.revokedTokens(), heard.revokedCertificates()),
        AccessList::merge);
  }

  private synchronized void hear(List<Glanced> answers, long known, long askedNs, long heldT) {
    long now = answers.stream().mapToLong(answer -> answer.group().recoveries()).max().orElse(0);
    if (now > recoveries) {
      // The ref may have gone back, and its versions will be given again.
      recoveries = now;
      version = 0;
      confirmedVersion = 0;
    }
    if (known > version) {
      return;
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
    heardNs = askedNs - heardNs > 0 ? askedNs : heardNs;
    if (isReliable(answers)) {
      currentNs = askedNs - currentNs > 0 ? askedNs : currentNs;
      revoked.complete();
      answered.complete(Unit.UNIT);
      advance(heldT);
    }
    long held = version;
    if (held != confirmedVersion) {
      settled.get().thenRun(() -> confirmedVersion = held);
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
