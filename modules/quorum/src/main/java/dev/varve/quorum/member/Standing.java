package dev.varve.quorum.member;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.quorum.journal.Journal;
import dev.varve.quorum.journal.Replay;
import dev.varve.quorum.journal.Store;
import dev.varve.quorum.protocol.Damage;
import dev.varve.quorum.protocol.Protocol.Report;
import dev.varve.quorum.protocol.Stamp;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.tail.Group;
import dev.varve.storage.tail.Group.Member;
import dev.varve.storage.tail.GroupView;
import dev.varve.storage.tail.Growth;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Whether a member may vote. It does no I/O.
 *
 * <p>Every start is a new incarnation, which does not vote until it meets the {@link RestartRule}.
 * When the group begins to change, each member goes on voting and meets the rule once more, to take
 * over. The change ends when a majority of the new members have.
 *
 * <p>A journal that fails and is opened again is no start: the process knows what it had synced,
 * and keeps its {@link Seat} if that is all there.
 *
 * <p>Members that start together meet the rule among themselves, though their disks may all be from
 * before the group grew. So until one hears from a voter, it must hear from the {@link Outsiders}.
 *
 * <p>If they know of none, that former group runs, and its epochs and ballots may outrank the true
 * ones. So nobody listens to a member that a change has left behind. When it learns of the change,
 * it hides its journal, unless the later group knows every start that went into it. It sets the
 * journal aside once it hears from a voter. That is no lost disk, since no quorum has rested on it.
 */
public final class Standing {
  private static final Logger LOG = LoggerFactory.getLogger(Standing.class);

  /** The incarnation of a storage node that has left without having been a member. */
  public static final long LEFT = 0;

  /** Tells a node that is about to join that no quorum has rested on it. It is never kept. */
  public static final long NEWCOMER = -1;

  private static final Duration EXPLAIN_AFTER = Duration.ofSeconds(5);
  private static final Duration EXPLAIN_EVERY = Duration.ofSeconds(30);

  /** A voting incarnation, and what it had synced when its journal failed. */
  public record Seat(long incarnation, Journal.Reach synced) {
    /** Tells whether a disk still holds all that this incarnation has voted for. */
    public boolean isKeptBy(Replay.Result disk) {
      return disk.damage().equals(Damage.NONE)
          && disk.states() >= synced.states()
          && !synced.mark().isAfter(disk.chain().mark());
    }
  }

  private final Host host;
  private final GroupView view;
  private final Store store;

  /** The members whose losses to damage an operator has given up. */
  private final Set<String> waived = new TreeSet<>();

  private final Set<String> cleared = new HashSet<>();
  private RestartRule rule = new RestartRule();
  private long incarnation;

  /** The last incarnation that may have voted with this journal. */
  private long lastVoter;

  private long generation;
  private long notedIn;
  private long explainAtNs;
  private boolean recovered;
  private boolean ruleMet;

  /** Whether a voter or an operator has shown this incarnation that its group is no former one. */
  private boolean groupConfirmed;

  private @Nullable Seat resumed;

  /** The generation with which this incarnation joins, if no earlier one can have voted in it. */
  private long joinsAt = -1;

  /** The sync of all that this incarnation caught up with. */
  private CompletableFuture<Unit> seated = new CompletableFuture<>();

  Standing(Host host, GroupView view, Store store, @Nullable Seat seat) {
    this.host = host;
    this.view = view;
    this.store = store;
    this.lastVoter = store.incarnations().getOrDefault(host.name(), LEFT);
    if (holdsAnything() && !isAlone() && OwnNote.showsOldDisk(host.name(), store.incarnations())) {
      store.hideAsLost();
    } else if (holdsAnything()) {
      view.noteServed(store.group());
    }
    if (seat == null) {
      reincarnate();
    } else {
      incarnation = seat.incarnation;
      recovered = true;
      resumed = seat;
      seated = Unit.done();
    }
  }

  /**
   * Returns what lets this incarnation go on once its journal is opened again, if anything does.
   */
  public @Nullable Seat seat() {
    if (!recovered || seated.state() != Future.State.SUCCESS) {
      return null;
    }
    Journal.Reach synced = store.journal().synced();
    return synced == null ? resumed : new Seat(incarnation, synced);
  }

  public boolean isVoting() {
    return recovered && store.group().includes(host.name()) && !store.hasFailed();
  }

  boolean tookOver() {
    return ruleMet && generation == store.group().generation();
  }

  Stamp stamp() {
    if (notedIn != store.group().generation()) {
      notedIn = store.group().generation();
      store.learnIncarnations(OwnNote.of(host.name(), store.group()));
    }
    return new Stamp(host.name(), isVoting(), store.group(), store.incarnations());
  }

  void absorb(Stamp stamp) {
    if (hasMissedRecovery(stamp)) {
      store
          .journal()
          .setAside("its log is from before a recovery, and may hold what was given up", null);
      return;
    }
    if (store.group().hasLeftBehind(stamp.group())) {
      return;
    }
    boolean hides = mayHaveForked(stamp);
    if (hides) {
      store.hide();
      long known = stamp.incarnationOf(host.name());
      if (isAlone() || (known > LEFT && known != lastVoter)) {
        if (recovered) {
          view.noteRanApart(store.group());
        } else {
          view.noteHidden();
        }
      }
    }
    // No change is agreed without a lone member, so one that it is told of is one that it forgot.
    boolean forgot = isAlone() && stamp.group().generation() > store.group().generation();
    // The member that was given up may have been what made this one's quorums meet.
    boolean reduced = stamp.group().recoveries() > store.group().recoveries();
    unseatStrangers(stamp);
    store.adopt(stamp.group());
    store.learnIncarnations(OwnNote.leftOutOf(stamp.incarnations()));
    if (stamp.incarnationOf(host.name()) == NEWCOMER
        && !store.group().includes(host.name())
        && store.damage().beganEmpty()
        && !store.damage().isFormer()) {
      store.healed();
    }
    if (hides || forgot || reduced || stamp().incarnationOf(host.name()) > incarnation) {
      reincarnate();
      groupConfirmed = reduced && store.group().beginsRecovery();
    }
  }

  /** A former group can only have run in incarnations that the later one has never heard of. */
  private boolean mayHaveForked(Stamp later) {
    if (!later.group().hasLeftBehind(store.group())
        || !store.group().includes(host.name())
        || !holdsAnything()) {
      return false;
    }
    Map<String, Long> known = new TreeMap<>(store.incarnations());
    known.put(host.name(), lastVoter);
    return isAlone()
        || store.group().everyone().stream()
            .map(Member::name)
            .anyMatch(node -> later.incarnationOf(node) != known.getOrDefault(node, LEFT));
  }

  /**
   * Ends each incarnation that is news to a group whose change is already over. It met the rule of
   * a former group, which says nothing of what the later one has committed.
   */
  private void unseatStrangers(Stamp later) {
    if (later.group().generation() > store.group().generation() + 1) {
      Map<String, Long> ended = new TreeMap<>();
      store
          .incarnations()
          .forEach((node, known) -> {
            if (later.incarnationOf(node) > LEFT && later.incarnationOf(node) < known) {
              ended.put(node, known + 1);
            }
          });
      store.learnIncarnations(ended);
    }
  }

  /** Tells whether nodes that this member has yet to hear from may have joined its group. */
  boolean mayHaveGrown() {
    return !recovered
        && store.group().includes(host.name())
        && (isAlone() || !groupConfirmed)
        && Growth.mayBeHiddenBy(
            mayHaveJoined().stream().map(Member::name).toList(), store.group(), view.cluster());
  }

  /** Returns the outsiders that have not answered. Those that have left are not asked. */
  List<Member> mayHaveJoined() {
    return Outsiders.knownTo(view, store).nodes().stream()
        .filter(node -> !view.hasBeenMember(node.name(), store.incarnations().keySet()))
        .filter(node -> !cleared.contains(node.name()))
        .toList();
  }

  /** Takes in what a node outside the group knows of it. */
  void hearOutsider(Stamp stamp) {
    if (stamp.group().generation() > store.group().generation()) {
      absorb(stamp);
    }
    cleared.add(stamp.node());
  }

  /**
   * A recovery waits for every member that stays, so one that is over was made with another disk.
   */
  private boolean hasMissedRecovery(Stamp stamp) {
    Group heard = stamp.group();
    return heard.recoveries() > store.group().recoveries()
        && (stamp.voting() || !heard.beginsRecovery())
        && heard.includes(host.name())
        && holdsAnything();
  }

  private boolean holdsAnything() {
    return store.chain().mark().t() > 0 || !store.refs().snapshot().isEmpty();
  }

  private boolean isAlone() {
    return store.group().isLone() && store.group().includes(host.name());
  }

  /** Takes in the reply to a poll that this incarnation sent, and whose stamp was absorbed. */
  void hear(Report report) {
    if (isCatchingUp() && report.stamp().incarnationOf(host.name()) == incarnation) {
      store.promise(report.promised());
      report
          .refs()
          .forEach((name, ref) -> store.put(name, store.refs().get(name).promise(ref.promised())));
      rule.hear(report);
      groupConfirmed |= report.stamp().voting();
      if (store.damage().isFormer()) {
        settleHiddenJournal(report.stamp());
      }
    }
  }

  private void settleHiddenJournal(Stamp heard) {
    if (heard.voting() && heard.group().generation() == generation) {
      store.beginAfresh();
    } else if (store.group().beginsRecovery() && rule.findsNoWitness(store.group())) {
      LOG.warn(
          "{} offers a log from before a change, since no member has a later one", host.name());
      store.showAgain();
    }
  }

  /** A call that was held up must not reach a later start, which may have lost its disk. */
  void found(long told) {
    if (told != incarnation) {
      throw new VarveException(ErrorCode.UNAVAILABLE, host.name() + " has just restarted");
    }
    groupConfirmed = true;
    if (store.damage().equals(Damage.EMPTY)) {
      store.healed();
    }
  }

  public void welcome(Stamp seen) {
    if (seen.incarnationOf(host.name()) == incarnation) {
      joinsAt = seen.group().generation() + 1;
    }
  }

  public void waive(String node) {
    if (!store.group().includes(node)) {
      store.learnIncarnations(Map.of(node, LEFT));
    } else if (isCatchingUp()) {
      waived.add(node);
    }
  }

  void review() {
    if (!isCatchingUp() || !store.group().includes(host.name())) {
      return;
    }
    // The others may end the change before a newcomer has first voted.
    if (joinsAt == generation || (!recovered && joinsAt >= 0 && joinsAt < generation)) {
      rule.welcome(host.name());
    }
    if (store.damage().isFormer() || mayHaveGrown() || !rule.isMet(store, waived)) {
      explainWait();
      return;
    }
    if (!waived.isEmpty()) {
      LOG.warn("{} goes on without what {} lost, as an operator asked", host.name(), waived);
      waived.clear();
    }
    LOG.info("{} has caught up to t = {} and votes", host.name(), store.chain().mark().t());
    boolean wasVoting = recovered;
    recovered = true;
    ruleMet = true;
    lastVoter = incarnation;
    view.noteServed(store.group());
    store.healed();
    Group group = store.group();
    if (group.beginsRecovery() && !group.isChanging()) {
      // Marks the recovery as over, before any vote.
      store.adopt(new Group(group.generation() + 1, group.members(), List.of()));
    }
    seated = wasVoting ? seated : store.journal().durable();
  }

  private void explainWait() {
    if (!recovered && host.nowNs() - explainAtNs >= 0) {
      LOG.warn("{} does not vote yet: {}", host.name(), whyWaiting());
      explainAtNs = host.nowNs() + EXPLAIN_EVERY.toNanos();
    }
  }

  private String whyWaiting() {
    List<String> silent = rule.unheard(mayHaveGrown() ? mayHaveJoined() : store.group().members());
    if (!silent.isEmpty()) {
      return "it has not heard from " + silent + " since it started";
    }
    if (rule.isBlank()) {
      return RestartRule.WHY_BLANK;
    }
    if (store.damage().isFormer()) {
      return RestartRule.WHY_FORMER;
    }
    List<String> emptied = rule.emptied(store.group());
    return emptied.isEmpty()
        ? "it is catching up, from t = " + store.chain().mark().t()
        : emptied
            + " began on empty or old folders, and may have held more. Are their disks mounted?";
  }

  private boolean isCatchingUp() {
    if (generation != store.group().generation()) {
      generation = store.group().generation();
      rule = new RestartRule();
      ruleMet = false;
    }
    return !recovered || (store.group().isChanging() && !ruleMet);
  }

  /** An old disk may repeat a count, so the low bits are random. The greater of the two wins. */
  private void reincarnate() {
    long count = store.incarnations().getOrDefault(host.name(), 0L) >>> 32;
    incarnation = (count + 1) << 32 | host.random().nextLong(1L << 32);
    store.learnIncarnations(Map.of(host.name(), incarnation));
    rule = new RestartRule();
    explainAtNs = host.nowNs() + EXPLAIN_AFTER.toNanos();
    recovered = false;
    ruleMet = false;
    joinsAt = -1;
  }
}
