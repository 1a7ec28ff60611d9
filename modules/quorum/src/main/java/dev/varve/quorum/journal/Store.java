package dev.varve.quorum.journal;

import dev.varve.quorum.protocol.Damage;
import dev.varve.quorum.protocol.LogConfig;
import dev.varve.quorum.protocol.LogRecord;
import dev.varve.quorum.protocol.Mark;
import dev.varve.quorum.protocol.Protocol;
import dev.varve.quorum.protocol.Registers;
import dev.varve.quorum.protocol.Registers.Register;
import dev.varve.quorum.protocol.Registers.Value;
import dev.varve.runtime.Unit;
import dev.varve.storage.Refs;
import dev.varve.storage.tail.Group;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** An acceptor's lasting state. Each change shows at once, and is durable a sync later. */
public final class Store {
  /** Keeps clear of epochs and ballots that only a lost node or a former group had heard of. */
  private static final long ROUNDS_SKIPPED = 1000;

  private static final int TICKS_UNTIL_QUIET = 3;
  private static final int TICKS_BETWEEN_CHECKS = 4;

  private final UUID database;
  private final LogConfig config;
  private final Journal journal;
  private final Chain chain;
  private final Registers refs;
  private final List<Long> files;
  private Group group;
  private Map<String, Long> incarnations;
  private long promised;
  private long trimmedT;
  private Damage damage;
  private int checkpointBytes;
  private long ticks;
  private long quietTicks;
  private CompletableFuture<?> checked = Unit.done();
  private Mark savedCommit = Mark.ORIGIN;

  /** Whether the last entry is one that could not be told from a torn write if it were damaged. */
  private boolean exposed;

  /**
   * Whether the newest file may have been begun with values that were already replaced elsewhere.
   */
  private boolean purgeIsDue;

  /** The last write that needs a voucher, and the sync of that voucher. */
  private long lastWrite;

  private CompletableFuture<Unit> vouched = Unit.done();

  public Store(Replay.Result disk, Journal journal, LogConfig config) {
    this.database = disk.state().database();
    this.config = config;
    this.journal = journal;
    this.chain = disk.chain();
    this.refs = disk.refs();
    this.files = new ArrayList<>(disk.files());
    this.group = disk.state().group();
    this.incarnations = disk.state().incarnations();
    this.damage = disk.damage();
    this.promised = Math.max(disk.state().promised(), chain.mark().max(damage.reached()).epoch());
    this.purgeIsDue = refs.get(Refs.PURGE).acceptedId() != 0;
    this.trimmedT = Math.max(disk.state().trimmedT(), chain.base().t());
    checkpoint();
  }

  public Journal journal() {
    return journal;
  }

  public boolean hasFailed() {
    return journal.failed().isDone();
  }

  /** Tells whether a sync has outlasted the patience of all who wait for it. */
  public boolean hangs() {
    return journal.hasWaited(config.patience());
  }

  /** Tells whether nothing more may be queued for the disk. */
  public boolean isBackedUp() {
    return hangs() || (!hasFailed() && journal.unsyncedBytes() > config.windowBytes());
  }

  public Chain chain() {
    return chain;
  }

  public Registers refs() {
    return refs;
  }

  public Group group() {
    return group;
  }

  public Map<String, Long> incarnations() {
    return incarnations;
  }

  public long promised() {
    return promised;
  }

  public long trimmedT() {
    return trimmedT;
  }

  public Damage damage() {
    return damage;
  }

  public void promise(long epoch) {
    if (epoch > promised) {
      promised = epoch;
      saveState();
    }
  }

  public void adopt(Group heard) {
    if (heard.generation() > group.generation()) {
      if (heard.recoveries() > group.recoveries()) {
        promised += ROUNDS_SKIPPED;
        // A trim that waits for transactions would take those that get their numbers.
        trimmedT = chain.base().t();
      }
      group = heard;
      saveState();
    }
  }

  public void learnIncarnations(Map<String, Long> heard) {
    Map<String, Long> merged = new TreeMap<>(incarnations);
    heard.forEach((node, incarnation) -> merged.merge(node, incarnation, Math::max));
    if (!merged.equals(incarnations)) {
      incarnations = merged;
      saveState();
    }
  }

  public void link(LogRecord record) {
    promise(record.mark().epoch());
    quietTicks = 0;
    savedCommit = chain.committed();
    chain.link(record, journal.append(new Entry.Logged(record, savedCommit)));
    exposed = !record.isWatermark();
    rollIfFull();
    vouchIfAlone();
  }

  /** Goes on to the watermark at which the log ended before it was damaged, once that fits. */
  public void regainWatermark() {
    if (damage.reached().isAfter(chain.mark()) && chain.holds(damage.reached())) {
      link(LogRecord.watermark(damage.reached()));
    }
  }

  public void restartAt(Mark base) {
    chain.restartAt(base);
    trimmedT = Math.max(trimmedT, base.t());
    saveState();
    collect();
  }

  public void trim(long t) {
    if (damage.isFormer()) {
      return;
    }
    boolean further = t > trimmedT;
    trimmedT = Math.max(trimmedT, t);
    if (chain.trim(trimmedT) || further) {
      saveState();
      collect();
    }
  }

  public void put(String name, Register register, Value... offered) {
    if (register.equals(refs.get(name))) {
      return;
    }
    refs.put(name, register, List.of(offered)).forEach(v -> journal.append(new Entry.Stored(v)));
    if (name.equals(Protocol.GROUP_REF) && register.chosenVersion() > 0) {
      adopt(Protocol.GROUP.decode(refs.value(register.chosenId()).bytes()));
    }
    saveState();
    if (name.equals(Refs.PURGE)) {
      purgeIsDue = true;
      checkpoint();
    }
    rollIfFull();
  }

  /** Begins another file once the refs that a purge was meant for have all caught up. */
  public void finishPurge(Predicate<String> isCurrent) {
    if (purgeIsDue
        && refs.snapshot().keySet().stream()
            .filter(name -> name.startsWith(Refs.WRITERS))
            .allMatch(isCurrent)) {
      purgeIsDue = false;
      checkpoint();
    }
  }

  /** Records that the disk has lost what this process knows it to have held. */
  public void forgot() {
    damage = damage.with(Damage.PROMISES);
    saveState();
  }

  /** Marks the journal as a former group's, and fences that group's writer. */
  public void hide() {
    damage = damage.with(Damage.FORMER);
    promised += ROUNDS_SKIPPED;
    saveState();
  }

  /** The same for a journal that is known to have replaced a later one. */
  public void hideAsLost() {
    damage = damage.with(Damage.EVERYTHING);
    hide();
  }

  public void showAgain() {
    damage = damage.without(Damage.FORMER);
    saveState();
  }

  /**
   * Sets a hidden journal aside. What stays is a member that has voted for nothing yet, and refuses
   * the former group's late calls.
   */
  public void beginAfresh() {
    Map<String, Register> promises = refs.snapshot();
    promises.replaceAll((_, ref) ->
        Register.EMPTY.promise(new Registers.Ballot(ref.promised().round() + ROUNDS_SKIPPED, 0)));
    journal.setAside(
        "its log, which ends at t = %d, is from before a change of the group. It is kept as *.given-up"
            .formatted(chain.mark().t()),
        new Entry.State(
            database,
            group,
            incarnations,
            promised,
            Mark.ORIGIN,
            0,
            promises,
            damage.forgottenVotes()));
  }

  public void healed() {
    chain.dropOrphans();
    if (!damage.equals(Damage.NONE)) {
      damage = Damage.NONE;
      saveState();
    }
  }

  /**
   * Looks whether the files are still there. When no record comes to do it, saves what is committed
   * and vouches for the last write.
   */
  public void tick() {
    if (++ticks % TICKS_BETWEEN_CHECKS == 0 && checked.isDone()) {
      checked = journal.checkFiles(() -> List.copyOf(files));
    }
    boolean unsaved = exposed || !savedCommit.equals(chain.committed());
    if (++quietTicks >= TICKS_UNTIL_QUIET && unsaved && journal.durable().isDone()) {
      link(LogRecord.watermark(chain.mark()));
    }
  }

  private void saveState() {
    journal.append(
        new Entry.State(
            database,
            group,
            incarnations,
            promised,
            chain.base(),
            trimmedT,
            refs.snapshot(),
            damage));
    exposed = true;
    vouchIfAlone();
  }

  /** Completes once everything so far may be acknowledged. */
  public CompletableFuture<Unit> saved() {
    return vouched.isDone()
        ? journal.durable()
        : vouched.thenCombine(journal.durable(), (_, done) -> done);
  }

  /**
   * Damage to the last write looks like a torn write, and is cut off. Other members make that good.
   * A lone one has none, so it counts a write as saved only once a later one is synced.
   */
  private void vouchIfAlone() {
    if (group.isLone() && journal.writes() != lastWrite) {
      lastWrite = journal.writes();
      vouched =
          journal
              .durable()
              .thenCompose(_ -> {
                if (journal.durable().isDone()) {
                  journal.append(
                      new Entry.Logged(LogRecord.watermark(chain.mark()), chain.committed()));
                  savedCommit = chain.committed();
                  exposed = false;
                }
                return journal.durable();
              });
    }
  }

  /** Returns the one file that has the state and every ref. */
  long newestFile() {
    return files.getLast();
  }

  private void rollIfFull() {
    if (journal.fileSize() - checkpointBytes > config.fileBytes()) {
      checkpoint();
    }
  }

  /** Opens a file with all but the records, so that older files are needed only for those. */
  void checkpoint() {
    files.add(journal.roll());
    refs.values().forEach(value -> journal.append(new Entry.Stored(value)));
    saveState();
    journal.append(new Entry.Logged(LogRecord.watermark(chain.mark()), chain.committed()));
    checkpointBytes = journal.fileSize();
    collect();
  }

  private void collect() {
    Set<Long> inUse = chain.filesInUse();
    List<Long> unused =
        files.subList(0, files.size() - 1).stream().filter(file -> !inUse.contains(file)).toList();
    if (!unused.isEmpty()) {
      files.removeAll(unused);
      journal.delete(unused, group);
    }
  }
}
