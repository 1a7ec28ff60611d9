package dev.varve.transactor.failover;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Refusal;
import dev.varve.runtime.Role;
import dev.varve.runtime.Unit;
import dev.varve.storage.LogStore;
import dev.varve.storage.LogStore.Suspicion;
import dev.varve.storage.LogStore.Tenure;
import dev.varve.tx.protocol.TxProtocol;
import dev.varve.tx.protocol.TxProtocol.Standing;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A standby's watch on storage and on the other transactors, which decides when it tries to write.
 * None of it bears on safety. Thread-safe.
 *
 * <p>A lease that has lapsed shows only that the writer was slow. So a standby steps in at once if
 * it also knows that the writer is gone or has stopped, and otherwise gives it a while longer. That
 * while is long if the standby is cold, since it would then do worse than a slow writer. It also
 * grows if the writer still answers, and where answers or renewals keep coming late, as on starved
 * cores.
 *
 * <p>It also tells storage what storage cannot see: that the writer is gone, that no peer can reach
 * it, that it only has this one's name, or that its clock is far behind.
 */
public final class FailureDetector {
  private static final Logger LOG = LoggerFactory.getLogger(FailureDetector.class);
  private static final Duration HAIL_TIMEOUT = Duration.ofMillis(500);

  /** How long a free lease waits for the others' answers, which may say that there is no writer. */
  private static final Duration PROMPT = Duration.ofMillis(10);

  /** With the lease and the election, this leaves half a second of the two for peers to follow. */
  private static final long GRACE_NS = Duration.ofMillis(450).toNanos();

  /** For a writer that answers. It may be cut off from storage, so this too stays within 2 s. */
  private static final long ANSWERING_GRACE_NS = Duration.ofMillis(900).toNanos();

  private static final long COLD_GRACE_NS = Duration.ofSeconds(4).toNanos();

  /** An answer that takes longer is late. */
  private static final long LATE_NS = Duration.ofMillis(200).toNanos();

  /** How long late answers count, and how many times its delay a writer is then given. */
  private static final long LATE_MEMORY_NS = Duration.ofSeconds(10).toNanos();

  private static final int LATE_FACTOR = 4;

  /** A transactor that has been out of touch with the log group for this long is failing. */
  private static final Duration MOST_SILENCE = Duration.ofSeconds(10);

  /** Dates settle this much late under such a writer. */
  private static final long MOST_CLOCK_LAG_MICROS = 2_000_000;

  /** A peer's complaint counts only if storage has seen no transaction for this long. */
  private static final long IDLE_NS = Duration.ofMillis(750).toNanos();

  /** Peers that each reach another transactor must not keep both from writing. */
  private static final long REVOKE_PACE_NS = Duration.ofSeconds(3).toNanos();

  /**
   * How long peers' complaints do not count against a new writer that cannot be asked. It doubles
   * while takeovers follow one another.
   */
  private static final long FIRST_RESPITE_NS = Duration.ofSeconds(5).toNanos();

  private static final long LONGEST_RESPITE_NS = Duration.ofSeconds(20).toNanos();

  /** A standby that cannot take over must not keep this writer stepping down. */
  private static final long HAND_BACK_PACE_NS = Duration.ofSeconds(20).toNanos();

  /** What is known of another transactor. */
  private static final class Other {
    final Cluster.Node node;
    boolean awaited;

    /** Its last answer, unless it has refused a connection since. */
    @Nullable Standing standing;

    long answeredNs;
    boolean gone;

    /**
     * The functions and predicates that it has had as the writer, still has, and this one lacks.
     */
    List<String> lacked = List.of();

    /** Why storage was last asked to end its lease. */
    @Nullable Suspicion revoked;

    long revokedNs;

    Other(Cluster.Node node) {
      this.node = node;
    }
  }

  /** An answer of storage or of the writer, or a renewal of the lease, that came late. */
  private record Late(long atNs, long tookNs) {}

  private final Host host;
  private final LogStore log;
  private final Supplier<Standing> own;
  private final Map<String, Other> others = new TreeMap<>();

  // Guarded by this, as are the others' fields.
  private @Nullable Other writer;
  private boolean free;
  private long freeSinceNs;
  private boolean namesake;
  private long namesakeSinceNs;
  private long lastT;
  private long idleSinceNs;
  private long lookedNs;
  private boolean hasWritten;
  private long replacedNs;
  private long respiteNs;
  private boolean missed;
  private long handedBackNs;
  private long reachedNs;
  private final Deque<Late> late = new ArrayDeque<>();

  public FailureDetector(Host host, Cluster cluster, LogStore log, Supplier<Standing> own) {
    this.host = host;
    this.log = log;
    this.own = own;
    for (Cluster.Node node : cluster.nodes(Role.TRANSACTOR)) {
      if (!node.name().equals(host.name())) {
        others.put(node.name(), new Other(node));
      }
    }
    this.idleSinceNs = host.nowNs();
    this.lookedNs = idleSinceNs;
    this.reachedNs = idleSinceNs;
    host.metrics().watch(this::trouble);
    this.handedBackNs = idleSinceNs - HAND_BACK_PACE_NS;
    host.metrics()
        .gauge(
            "transactor_missing_functions",
            "Functions and predicates that another has had as the writer, and this transactor lacks",
            this::lackedCount);
  }

  /** Asks storage and the others how things stand, and returns the case for taking over, if any. */
  public CompletableFuture<Optional<String>> look() {
    CompletableFuture<Unit> hailed = hailAll();
    long askedNs = host.nowNs();
    return log.tenure()
        .thenApply(tenure -> {
          answered(askedNs);
          return tenure;
        })
        .thenCompose(tenure ->
            tenure.holder() != null
                ? CompletableFuture.completedFuture(tenure)
                : CompletableFuture.anyOf(hailed, host.delay(PROMPT)).thenApply(_ -> tenure))
        .thenApply(tenure -> Optional.ofNullable(judge(tenure, own.get().warm())));
  }

  /** Call it every few seconds. A transactor that cannot open the database does not look. */
  public void keepInTouch() {
    if (own.get().writing()) {
      reached();
    } else {
      log.tenure().thenRun(this::reached);
    }
  }

  private synchronized void reached() {
    reachedNs = host.nowNs();
  }

  private synchronized @Nullable String trouble() {
    return host.nowNs() - reachedNs > MOST_SILENCE.toNanos()
        ? "it has not reached the log group for over %d s, and so cannot write"
            .formatted(MOST_SILENCE.toSeconds())
        : null;
  }

  private CompletableFuture<Unit> hailAll() {
    List<Other> due;
    synchronized (this) {
      due = others.values().stream().filter(other -> !other.awaited).toList();
      due.forEach(other -> other.awaited = true);
    }
    return Unit.all(due.stream().map(this::hail).toList());
  }

  /** Hears that a request needs what this transactor lacks, and throws if another would have it. */
  public synchronized void missing(String name) {
    for (Other other : others.values()) {
      if (other.lacked.contains(name)) {
        missed = true;
        throw new VarveException(
            ErrorCode.UNAVAILABLE,
            "%s lacks %s, which is on the class path of %s"
                .formatted(host.name(), name, other.node.name()),
            new ClassNotFoundException(name));
      }
    }
  }

  /**
   * Returns the case for this writer to step down: a standby can do all it does, and what it
   * missed.
   */
  public Optional<String> betterWriter() {
    if (lackedCount() == 0) {
      return Optional.empty();
    }
    hailAll();
    Standing mine = own.get();
    synchronized (this) {
      for (Other other : others.values()) {
        Standing standing = other.standing;
        if (missed
            && host.nowNs() - handedBackNs >= HAND_BACK_PACE_NS
            && !other.lacked.isEmpty()
            && standing != null
            && isFresh(other)
            && !standing.writing()
            && standing.lacksOf(mine).isEmpty()) {
          handedBackNs = host.nowNs();
          return Optional.of(
              "it makes way for " + other.node.name() + ", which has " + other.lacked);
        }
      }
    }
    return Optional.empty();
  }

  /** Tells whether this standby is warm, and can do all that the writer of this name does. */
  public boolean canReplace(String name) {
    Standing mine = own.get();
    synchronized (this) {
      return mine.warm()
          && !mine.writing()
          && writer != null
          && writer.node.name().equals(name)
          && writer.standing != null
          && writer.lacked.isEmpty();
    }
  }

  /** Tells whether another writes under load, and will save a file once it has warmed up. */
  public synchronized boolean seesBusyColdWriter() {
    for (Other other : others.values()) {
      Standing its = other.standing;
      if (its != null && isFresh(other) && its.busy() && !its.warm() && !its.importing()) {
        return true;
      }
    }
    return false;
  }

  /** Forgets what it knows, since this transactor has become the writer. */
  public synchronized void acquired() {
    hasWritten = true;
    writer = null;
    free = false;
    namesake = false;
    missed = false;
    others.values().forEach(FailureDetector::forget);
  }

  /** Drops what another said or did before it may have taken over. */
  private static void forget(Other other) {
    other.standing = null;
    other.gone = false;
  }

  public CompletableFuture<Long> hailed(TxProtocol.Hail hail) {
    for (String name : hail.unreachable()) {
      Other other = others.get(name);
      if (other != null && isIdle(other)) {
        revoke(other, Suspicion.UNREACHABLE);
      }
    }
    if (isKeptFromPeers()) {
      LOG.warn(
          "{} asks storage to end the lease of another process that has its name, which peers do not call",
          host.name());
      log.suspect(host.name(), Suspicion.UNREACHABLE);
    }
    return CompletableFuture.completedFuture(host.wallMicros());
  }

  /**
   * Tells, when a peer has called this process by its name, whether another holds the lease under
   * that name and saves nothing. It says so once in a while.
   */
  private synchronized boolean isKeptFromPeers() {
    boolean kept = namesake && lookedNs - namesakeSinceNs > REVOKE_PACE_NS && isLogIdle();
    namesake &= !kept;
    return kept;
  }

  private synchronized @Nullable String judge(Tenure tenure, boolean warm) {
    long nowNs = host.nowNs();
    if (tenure.t() > lastT || nowNs - lookedNs > IDLE_NS) {
      idleSinceNs = nowNs;
    }
    lastT = Math.max(lastT, tenure.t());
    lookedNs = nowNs;
    String holder = tenure.holder();
    namesakeSinceNs = namesake ? namesakeSinceNs : nowNs;
    namesake = host.name().equals(holder);
    if (holder != null) {
      Other named = holder.isEmpty() ? writer : others.get(holder);
      if (free && named != null && named == writer) {
        // Its lease had lapsed, and it was only slow.
        late.add(new Late(nowNs, LATE_NS + nowNs - freeSinceNs));
      }
      free = false;
      if (named != null && named != writer) {
        forget(named);
        if (writer != null || hasWritten) {
          boolean wasCalm = nowNs - replacedNs > 3 * LONGEST_RESPITE_NS;
          respiteNs = Math.clamp(wasCalm ? 0 : 2 * respiteNs, FIRST_RESPITE_NS, LONGEST_RESPITE_NS);
          replacedNs = nowNs;
        }
      }
      writer = named;
      return null;
    }
    freeSinceNs = free ? freeSinceNs : nowNs;
    free = true;
    if (nowNs - freeSinceNs < graceNs(warm)) {
      return null;
    }
    return "the lease has been free for %d ms, %s, and this standby is %s"
        .formatted(msSince(freeSinceNs), describeWriter(), warm ? "warm" : "cold");
  }

  private synchronized long graceNs(boolean warm) {
    long longestNs = 0;
    for (Other other : others.values()) {
      Standing standing = other.standing;
      if (other.gone || wasRevoked(other)) {
        continue;
      }
      if (standing != null && !standing.writing()) {
        // A warm standby goes before a cold one.
        longestNs = Math.max(longestNs, !warm && standing.warm() && isFresh(other) ? GRACE_NS : 0);
      } else if (writer == null || other == writer) {
        boolean coldAndSilent =
            standing != null && !standing.warm() && !standing.importing() && !isFresh(other);
        longestNs = Math.max(longestNs, warm || coldAndSilent ? shortGraceNs() : COLD_GRACE_NS);
        if (standing != null && other.answeredNs - freeSinceNs > 0) {
          longestNs = Math.max(longestNs, ANSWERING_GRACE_NS);
        }
      }
    }
    return longestNs;
  }

  /** Goes by the second longest delay, since one alone may be a pause that has passed. */
  private synchronized long shortGraceNs() {
    forgetLateAnswers();
    long delayNs =
        late.stream()
            .map(Late::tookNs)
            .sorted(Comparator.reverseOrder())
            .skip(1)
            .findFirst()
            .orElse(0L);
    return Math.min(COLD_GRACE_NS, GRACE_NS + LATE_FACTOR * delayNs);
  }

  /** Notes an answer of storage. */
  private synchronized void answered(long askedNs) {
    reached();
    noteIfLate(askedNs);
  }

  private synchronized void noteIfLate(long askedNs) {
    forgetLateAnswers();
    if (host.nowNs() - askedNs > LATE_NS) {
      late.add(new Late(host.nowNs(), host.nowNs() - askedNs));
    }
  }

  private synchronized void forgetLateAnswers() {
    late.removeIf(answer -> host.nowNs() - answer.atNs > LATE_MEMORY_NS);
  }

  private synchronized String describeWriter() {
    Other last = writer;
    if (last == null) {
      return "no other transactor was seen writing";
    }
    String name = last.node.name();
    if (last.gone) {
      return name + " refuses connections";
    }
    if (wasRevoked(last)) {
      return name
          + (last.revoked == Suspicion.SLOW_CLOCK
              ? " has a clock that is far behind"
              : " is out of peers' reach");
    }
    Standing standing = last.standing;
    return standing == null
        ? name + " has never answered"
        : "%s last answered %d ms ago, as a %s"
            .formatted(name, msSince(last.answeredNs), standing.writing() ? "writer" : "standby");
  }

  private CompletableFuture<Unit> hail(Other other) {
    long sentMicros = host.wallMicros();
    long sentNs = host.nowNs();
    return host.network()
        .call(other.node.address(), TxProtocol.STANDING, Unit.UNIT, HAIL_TIMEOUT)
        .handle((standing, failure) -> {
          boolean gone = failure != null && Refusal.caused(failure);
          note(other, standing, gone);
          if (standing != null && standing.writing()) {
            noteIfLate(sentNs);
          }
          if (gone) {
            log.suspect(other.node.name(), Suspicion.GONE);
          } else if (standing != null
              && Math.min(sentMicros, host.wallMicros()) - standing.wallMicros()
                  > MOST_CLOCK_LAG_MICROS) {
            revoke(other, Suspicion.SLOW_CLOCK);
          }
          return Unit.UNIT;
        });
  }

  private void note(Other other, @Nullable Standing standing, boolean gone) {
    Standing mine = own.get();
    List<String> missing = standing == null ? List.of() : mine.lacksOf(standing);
    synchronized (this) {
      other.awaited = false;
      if (gone || standing != null) {
        other.gone = gone;
        other.standing = standing;
        other.answeredNs = host.nowNs();
      }
      if (standing == null) {
        return;
      }
      if (!standing.writing()) {
        other.lacked = other.lacked.stream().filter(missing::contains).toList();
        return;
      }
      writer = writer == null && !mine.writing() ? other : writer;
      if (missing.equals(other.lacked)) {
        return;
      }
      other.lacked = missing;
    }
    if (!missing.isEmpty()) {
      LOG.warn(
          "{} lacks what {} has on its class path, and as the writer would refuse calls of {}",
          host.name(),
          other.node.name(),
          missing);
    }
  }

  /**
   * A writer with requests in hand is within reach of some peer, however slow it is. One whose
   * lease has lapsed needs no complaint, which would only cut its grace short.
   */
  private synchronized boolean isIdle(Other other) {
    Standing standing = other.standing;
    boolean isHeard = standing != null && isFresh(other);
    boolean mayBeBeginning = !isHeard && host.nowNs() - replacedNs < respiteNs;
    return isLogIdle() && !mayBeBeginning && !(standing != null && isHeard && standing.busy());
  }

  private synchronized boolean isLogIdle() {
    return !free && lookedNs - idleSinceNs > IDLE_NS && host.nowNs() - lookedNs < IDLE_NS;
  }

  private synchronized boolean isFresh(Other other) {
    return host.nowNs() - other.answeredNs < IDLE_NS;
  }

  private synchronized boolean wasRevoked(Other other) {
    return other.revoked != null && host.nowNs() - other.revokedNs < REVOKE_PACE_NS;
  }

  private void revoke(Other other, Suspicion suspicion) {
    synchronized (this) {
      if (wasRevoked(other) || other != writer) {
        return;
      }
      other.revoked = suspicion;
      other.revokedNs = host.nowNs();
    }
    LOG.info(
        "{} asks storage to end the lease of {}: {}", host.name(), other.node.name(), suspicion);
    log.suspect(other.node.name(), suspicion);
  }

  private synchronized double lackedCount() {
    return (double)
        others.values().stream().flatMap(other -> other.lacked.stream()).distinct().count();
  }

  private long msSince(long thenNs) {
    return (host.nowNs() - thenNs) / 1_000_000;
  }
}
