package dev.varve.storage.access;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Revocations;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.storage.RefReader;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.TailClient;
import dev.varve.storage.tail.TailProtocol.Glanced;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.ObjLongConsumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps one node's copy of the {@link AccessList} current, for as long as it runs. Thread-safe.
 *
 * <p>It asks the log group at a steady pace, and at once when the node hears of an {@link
 * AccessVersion} that it lacks, since new facts are held back until then.
 *
 * <p>Nobody can wait for every node, so a revocation is announced only after {@link #TAKES_HOLD}. A
 * writer with an older copy than that asks again before it lets a token save anything.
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

  private static final int RELAYS_PER_ROUND = 2;

  /** As {@link RevokedTokens#isAdmin}. */
  public interface AdminCheck {
    boolean isAdmin(AccessList list, String secret, Duration age);
  }

  private record Renewal(long fromNs, CompletableFuture<Unit> over) {}

  private final Host host;
  private final Cluster cluster;
  private final TailClient tail;
  private final Revocations revoked;
  private final AccessVersion access;
  private final CompletableFuture<Unit> answered = new CompletableFuture<>();
  private final SealedLines sealed;
  private final LostVersions lost;
  private final Recall recall;
  private volatile @Nullable AccessList list;
  private volatile @Nullable AccessList accepted;
  private volatile boolean lacksSeal;
  private volatile long version;
  private volatile long recoveries;
  private @Nullable Group source;
  private volatile long currentNs;
  private volatile long currentMicros;
  private final AtomicReference<AccessList> revocations = new AtomicReference<>(AccessList.EMPTY);
  private final Set<String> revokedHashes = ConcurrentHashMap.newKeySet();
  private final AtomicReference<@Nullable Renewal> renewal = new AtomicReference<>();
  private volatile long heardNs;
  private volatile long confirmedVersion;
  private volatile Supplier<CompletableFuture<?>> settled = Unit::done;
  private volatile AdminCheck adminCheck = RevokedTokens.NONE::isAdmin;
  private volatile ObjLongConsumer<List<Glanced>> listener = (unused, unused2) -> {};

  private final Rounds refreshes = new Rounds(this::glanceBriefly);

  private AccessWatch(
      Host host, Cluster cluster, Revocations revoked, @Nullable X509Certificate authority) {
    this.host = host;
    this.cluster = cluster;
    this.currentNs = host.nowNs();
    this.currentMicros = host.wallMicros();
    this.heardNs = currentNs - TAKES_HOLD.toNanos();
    this.tail = new TailClient(host, cluster);
    this.revoked = revoked;
    this.sealed = new SealedLines(tail, cluster.database(), revoked, authority);
    boolean stores =
        cluster.nodes(Role.STORAGE).stream().anyMatch(node -> node.name().equals(host.name()));
    this.recall = new Recall(host, cluster, stores, this::revoke);
    this.access = AccessVersion.of(host);
    this.lost = new LostVersions(host, cluster);
  }

  /** Starts following, and adds each revoked certificate to those that the host refuses. */
  public static AccessWatch start(Host host, Cluster cluster, Revocations revoked) {
    return start(new AccessWatch(host, cluster, revoked, null));
  }

  /** The same for a node that accepts tokens. It checks the {@link Seal} if that is required. */
  public static AccessWatch start(
      Host host, Cluster cluster, Revocations revoked, X509Certificate authority) {
    return start(new AccessWatch(host, cluster, revoked, authority));
  }

  private static AccessWatch start(AccessWatch watch) {
    watch
        .host
        .metrics()
        .gauge(
            "access_version",
            "The version of the tokens and revocations that this node has",
            () -> (double) watch.confirmedVersion);
    watch.access.require(watch::fetch);
    watch.ask();
    watch.askOthers(0);
    return watch;
  }

  /** Tells what is revoked to any node that reaches this one, and perhaps not the log group. */
  public void share() {
    host.network()
        .serve(
            Recall.REVOKED,
            (unused, unused2) -> {
              long held = access.held();
              return CompletableFuture.completedFuture(new Recall.Revoked(revocations(), held));
            });
  }

  /** Passes on the log group's answers, each with the moment at which it was asked. */
  public void passAnswersTo(ObjLongConsumer<List<Glanced>> newListener) {
    listener = newListener;
  }

  /** Returns all that this node has heard to be revoked, from anybody. It holds no tokens. */
  public AccessList revocations() {
    return Objects.requireNonNull(revocations.get());
  }

  /** Returns how long ago the list was last known to be the log group's. */
  public Duration age() {
    // The timer stands still while the machine sleeps.
    return Duration.ofNanos(
        Math.max(
            host.nowNs() - currentNs,
            TimeUnit.MICROSECONDS.toNanos(host.wallMicros() - currentMicros)));
  }

  /**
   * Completes when it is time to judge the {@link #age}. If only the wall clock has made that pass
   * a lease, the machine has slept or its clock has been set, and the log group gets one chance to
   * answer.
   */
  public CompletableFuture<Unit> renewal(Duration lease) {
    long fromNs = currentNs;
    if (age().compareTo(lease) <= 0 || host.nowNs() - fromNs > lease.toNanos()) {
      return Unit.done();
    }
    Renewal own = new Renewal(fromNs, new CompletableFuture<>());
    Renewal shared =
        Objects.requireNonNull(
            renewal.updateAndGet(last -> last != null && last.fromNs == fromNs ? last : own));
    if (shared.equals(own)) {
      CompletableFuture.anyOf(refresh(), host.delay(PACE))
          .whenComplete((unused, unused2) -> own.over.complete(Unit.UNIT));
    }
    return shared.over;
  }

  /** Completes once the log group has given a list that can be relied on. */
  public CompletableFuture<Unit> answered() {
    return answered;
  }

  /** Returns the newest list heard of, less any unsealed lines, or null if there has been none. */
  public @Nullable AccessList list() {
    return accepted;
  }

  /** Tells whether it has a list, and no valid signature to judge that by. */
  public boolean lacksSeal() {
    return lacksSeal;
  }

  @Override
  public boolean isRevoked(String hashes) {
    for (String hash : hashes.split(",", -1)) {
      if (revokedHashes.contains(hash)) {
        return true;
      }
    }
    return false;
  }

  @Override
  public boolean isAdmin(AccessList current, String secret, Duration age) {
    Set<String> judged = Set.copyOf(Objects.requireNonNullElse(list, AccessList.EMPTY).tokens());
    boolean isNew =
        current.tokens().stream()
            .anyMatch(line ->
                !sealed.has(line) && !judged.contains(line) && !isRevoked(AccessList.hash(line)));
    boolean isAdmin = adminCheck.isAdmin(sealed.filter(current).merge(revocations()), secret, age);
    if (!isAdmin && (isNew || lacksSeal || sealed.isAwaited())) {
      throw new VarveException(
          ErrorCode.UNAVAILABLE, "the writer has yet to check the signature on the tokens");
    }
    return isAdmin;
  }

  @Override
  public boolean shutsOutOldPeers() {
    AccessList known = list;
    return known != null && known.tokens().contains(AccessList.RIGHTS_REQUIRED);
  }

  /** Gives {@link #isAdmin} a check that knows more kinds of token than this module does. */
  public void checkAdminsWith(AdminCheck check) {
    adminCheck = check;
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

  private void fetch() {
    CompletableFuture<Unit> held = access.whenHeld();
    host.schedule(Duration.ZERO, this::glance);
    fetchAgain(held, FIRST_PACE);
  }

  /** The member that was asked may lag, or be out of reach. Whoever brought the facts will do. */
  private void fetchAgain(CompletableFuture<Unit> held, Duration pause) {
    host.scheduleSurely(
        pause,
        () -> {
          if (!held.isDone()) {
            lost.look(() -> version);
            glance();
            cluster.nodes(Role.TRANSACTOR).forEach(this::ask);
            cluster.nodes(Role.RELAY).forEach(this::ask);
            fetchAgain(held, pause.compareTo(PACE.dividedBy(2)) < 0 ? pause.multipliedBy(2) : PACE);
          }
        });
  }

  private CompletableFuture<Unit> glanceBriefly() {
    return CompletableFuture.anyOf(glance(), host.delay(SILENCE))
        .handle((unused, unused2) -> Unit.UNIT);
  }

  private CompletableFuture<?> glance() {
    long askedNs = host.nowNs();
    long askedMicros = host.wallMicros();
    long known = version;
    return tail.glance(AccessList.REF, known)
        .thenCompose(answers ->
            check(answers, known)
                .thenAccept(reliable -> {
                  hear(answers, reliable, known, askedNs, askedMicros);
                  listener.accept(answers, askedNs);
                }));
  }

  /**
   * Tells whether some answers can be relied on, once it knows what else is revoked and what is
   * sealed. Revocations come first, since they need no signature and may be of the signer.
   */
  private CompletableFuture<Boolean> check(List<Glanced> answers, long known) {
    List<RefReader.Ref> newer =
        answers.stream().flatMap(answer -> Stream.ofNullable(answer.newer())).toList();
    List<AccessList> lists = new ArrayList<>(newer.stream().map(AccessList::of).toList());
    lists.forEach(this::revoke);
    Stream.ofNullable(list).forEach(lists::add);
    CompletableFuture<Boolean> recalled =
        isReliable(answers)
            ? recall.after(
                newer.stream().mapToLong(RefReader.Ref::version).reduce(known, Math::max))
            : CompletableFuture.completedFuture(false);
    return lists.isEmpty()
        ? recalled
        : recalled.thenCompose(
            reliable -> sealed.lookUp(lists, revocations()).thenApply(unused -> reliable));
  }

  private void ask(Cluster.Node node) {
    recall.ask(node.address()).thenAccept(theirs -> access.hold(theirs.accessVersion()));
  }

  private void ask() {
    glance()
        .whenComplete((unused, failure) -> {
          if (failure != null) {
            LOG.debug("Cannot read the access list: {}", VarveException.from(failure).getMessage());
          }
          host.schedule(answered.isDone() && !lacksSeal ? PACE : FIRST_PACE, this::ask);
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
      asked.forEach(this::ask);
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

  private synchronized void hear(
      List<Glanced> answers, boolean reliable, long known, long askedNs, long askedMicros) {
    long now = answers.stream().mapToLong(answer -> answer.group().recoveries()).max().orElse(0);
    Group group = answers.getFirst().group();
    Group before = source;
    source = group;
    if (now > recoveries || (before != null && group.hasLeftBehind(before))) {
      // The ref may have gone back, and its versions will be given again.
      recoveries = Math.max(recoveries, now);
      version = 0;
      confirmedVersion = 0;
    }
    if (now < recoveries || known > version) {
      return;
    }
    for (Glanced answer : answers) {
      RefReader.Ref newer = answer.newer();
      if (newer != null && newer.version() > version) {
        AccessList heard = AccessList.of(newer);
        AccessList last = list;
        list =
            last == null
                ? heard
                : heard.merge(new AccessList(List.of(), last.revokedTokens(), List.of()));
        version = newer.version();
      }
    }
    AccessList whole = list;
    if (whole != null) {
      boolean awaited = sealed.isAwaited();
      AccessList genuine = sealed.filter(whole);
      accepted = genuine.equals(accepted) ? accepted : genuine;
      lacksSeal = awaited;
    }
    // This only rises, even when a recovery puts the ref back.
    long numbered = lost.accessVersion(recoveries, version);
    access.hold(numbered);
    if (reliable && access.held() > numbered) {
      lost.look(() -> version);
    }
    heardNs = askedNs - heardNs > 0 ? askedNs : heardNs;
    if (reliable) {
      if (askedNs - currentNs > 0) {
        currentNs = askedNs;
        currentMicros = askedMicros;
      }
      revoked.complete();
      answered.complete(Unit.UNIT);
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
