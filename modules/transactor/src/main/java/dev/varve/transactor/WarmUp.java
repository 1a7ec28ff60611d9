package dev.varve.transactor;

import com.carrotsearch.hppc.LongHashSet;
import dev.varve.db.Db;
import dev.varve.index.root.StoredDatabase;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.rules.TxRules;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills an empty {@link CurrentValueCache} before requests ask for it, and then has it saved now
 * and again. It runs once the database is live, and again after each jump. It changes no answer.
 *
 * <p>It takes this transactor's own file or another's. While there is neither, it loads from
 * storage, on the guess that the next writes will be like the last:
 *
 * <ol>
 *   <li>Play the last few transactions, which shows what attributes the rules read.
 *   <li>Walk the log backwards, and load each family that it changed and those that they refer to.
 *       The newest stretches are also played, so that the JVM compiles the rules.
 * </ol>
 *
 * <p>Last, it hints every value of the smaller unique attributes that name whole families, such as
 * claim numbers. A write to an entity that is not kept then takes one round trip, and not two.
 */
final class WarmUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /** The standard load writes its coldest open claim once in 1.25 million transactions. */
  private static final long WALKED_TRANSACTIONS = 3 << 19;

  private static final int SAMPLED_TRANSACTIONS = 1 << 10;
  private static final int STRETCH_TRANSACTIONS = 1 << 13;
  private static final int PLAYED_STRETCHES = 4;

  /** Larger transactions are a bulk load, which says little about what comes next. */
  private static final int MOST_STRETCH_BYTES = 16 << 20;

  private static final int READ_BYTES = 1 << 20;
  private static final int MOST_FETCHED_TOGETHER = 32;

  /** The most that one family takes while it is fetched: its blocks, and its history. */
  private static final long FETCHED_FAMILY_BYTES = 16 << 20;

  private static final int HINTS_AT_ONCE = 1 << 12;

  /** The rest of the hints are left to the members of the families that are kept. */
  private static final int SHARE_OF_HINTS = 8;

  private static final Duration LOOK_EVERY = Duration.ofMillis(250);
  private static final Duration ASK_EVERY = Duration.ofSeconds(2);
  private static final Duration AFTER_TROUBLE = Duration.ofSeconds(5);

  private final Host host;
  private final StoredDatabase stored;
  private final CurrentValueStore files;
  private final CurrentValueCache present;
  private final StandbyWarmer warmer;
  private final int lanes;
  private final int fetchedTogether;
  private final Supplier<Position> committed;
  private volatile CompletableFuture<Unit> wake = new CompletableFuture<>();
  private volatile boolean closed;

  /**
   * The {@link CurrentValueCache#startT} of the summary that is being warmed, and of the last that
   * was.
   */
  private volatile long warmingT;

  private volatile long warmT = -1;

  /** Takes how far this present's transactions have committed. It does nothing until started. */
  WarmUp(
      Host host,
      StoredDatabase stored,
      CurrentValueStore files,
      CurrentValueCache present,
      TxRules rules,
      Supplier<Position> committed) {
    this.host = host;
    this.stored = stored;
    this.files = files;
    this.present = present;
    this.warmer = new StandbyWarmer(host, present, rules, this::isWarm);
    this.committed = committed;
    // The memory for current values is all but empty while they are loaded.
    long atOnce = Math.max(1, present.limitBytes() / FETCHED_FAMILY_BYTES);
    this.lanes = Math.clamp(atOnce, 1, Math.max(1, host.cores() / 2));
    this.fetchedTogether = Math.clamp(atOnce / lanes, 1, MOST_FETCHED_TOGETHER);
  }

  /** Returns the present, as the database that a standby's feed goes into. */
  StandbyWarmer warmer() {
    return warmer;
  }

  void start() {
    host.spawnHeavy("warm-up", this::run);
  }

  boolean isWarm() {
    return !closed && warmT == present.startT();
  }

  @Override
  public void close() {
    closed = true;
    wake.complete(Unit.UNIT);
  }

  private Unit run() {
    while (!closed) {
      Duration pause = LOOK_EVERY;
      try {
        // In a task of its own, so that an Error too is logged, and tried again.
        if (isWarm() ? files.isDue(present) : committed.get().live()) {
          host.await(host.spawnHeavy("warm-up", this::step));
        }
      } catch (RuntimeException e) {
        LOG.info(
            "{} will try again to warm up: {}", host.name(), VarveException.from(e).getMessage());
        pause = AFTER_TROUBLE;
      }
      wake = new CompletableFuture<>();
      if (!closed) {
        host.awaitAtMost(pause, wake);
      }
    }
    return Unit.UNIT;
  }

  private Unit step() {
    if (isWarm()) {
      files.saveIfDue(present, () -> committed.get().t(), this::isWarm);
    } else {
      warm();
    }
    return Unit.UNIT;
  }

  private void warm() {
    long startNs = host.nowNs();
    warmingT = present.startT();
    String source = fill();
    if (mayGoOn()) {
      warmT = warmingT;
      LOG.info(
          "{} is warm after {} ms, with {} MB from {}",
          host.name(),
          (host.nowNs() - startNs) / 1_000_000,
          present.bytes() / 1_000_000,
          source);
      host.spawnHeavy(
          "warm-up",
          () -> {
            hintSmallAttributes();
            return Unit.UNIT;
          });
    }
  }

  /** Returns where it found the values. */
  private String fill() {
    if (present.startT() == 0) {
      return "the log, all of which it has followed";
    }
    if (files.restoreOwn(present, this::mayGoOn)) {
      return "its own file";
    }
    AtomicBoolean needed = new AtomicBoolean(true);
    try {
      CompletableFuture<Unit> walked = null;
      while (!files.restoreOthers(present, this::mayGoOn)) {
        walked = walked != null ? walked : walk(() -> needed.get() && mayGoOn());
        host.awaitAtMost(ASK_EVERY, walked);
        if (walked.isDone()) {
          host.await(walked);
          return "storage";
        }
      }
      return "another transactor's file";
    } finally {
      needed.set(false);
    }
  }

  private CompletableFuture<Unit> walk(BooleanSupplier needed) {
    long lastT = committed.get().t();
    play(frames(lastT - SAMPLED_TRANSACTIONS, lastT));
    AtomicLong taken = new AtomicLong();
    List<CompletableFuture<Unit>> walking = new ArrayList<>();
    for (int lane = 0; lane < lanes; lane++) {
      walking.add(
          host.spawnHeavy(
              "warm-up",
              () -> {
                walk(lastT, taken, needed);
                return Unit.UNIT;
              }));
    }
    return Unit.all(walking);
  }

  private void hintSmallAttributes() {
    Db db = present.latest();
    record Sized(int a, long values) {}
    List<Sized> smallestFirst =
        db.schema().attributes().stream()
            .filter(Attribute::isUnique)
            .map(Attribute::id)
            .filter(a -> a != BuiltIns.IDENT && a != BuiltIns.TX_KEY)
            .map(a -> new Sized(a, db.estimate(Scan.attribute(a))))
            .sorted(Comparator.comparingLong(Sized::values))
            .toList();
    long room = present.hintCapacity() / SHARE_OF_HINTS;
    for (Sized attribute : smallestFirst) {
      if (attribute.values() > room) {
        return;
      }
      Iterator<Datom> facts = db.scan(Scan.attribute(attribute.a()));
      for (long count = 0; (count % HINTS_AT_ONCE != 0 || mayGoOn()) && facts.hasNext(); count++) {
        Datom fact = facts.next();
        if (count == 0 && Ids.member(fact.e()) != 0) {
          break;
        }
        present.hint(fact.a(), fact.v(), fact.e());
        room--;
      }
    }
  }

  /** Takes stretches of the log in turn with the other lanes, newest first. */
  private void walk(long lastT, AtomicLong taken, BooleanSupplier needed) {
    while (present.hasRoom() && needed.getAsBoolean()) {
      long stretch = taken.getAndIncrement();
      long back = stretch * STRETCH_TRANSACTIONS;
      if (back >= Math.min(lastT, WALKED_TRANSACTIONS)) {
        return;
      }
      List<Frame> frames = frames(lastT - back - STRETCH_TRANSACTIONS, lastT - back);
      LongHashSet changed = new LongHashSet();
      for (Frame frame : frames) {
        for (Frame.Cursor at = frame.cursor(); at.next(); ) {
          note(changed, at.e());
        }
      }
      LongHashSet referred = new LongHashSet();
      load(changed, e -> note(referred, e));
      load(referred, _ -> {});
      if (stretch < PLAYED_STRETCHES) {
        play(frames);
      }
    }
  }

  private static void note(LongHashSet firstMembers, long e) {
    if (CurrentValueCache.isKeepable(e)) {
      firstMembers.add(Ids.of(Ids.family(e), 0));
    }
  }

  private void load(LongHashSet firstMembers, LongConsumer referred) {
    long[] unknown =
        Arrays.stream(firstMembers.toArray())
            .filter(e -> !present.knows(e, Scan.ANY))
            .sorted()
            .toArray();
    for (int at = 0; at < unknown.length && present.hasRoom() && mayGoOn(); at += fetchedTogether) {
      List<Scan> scans =
          Arrays.stream(unknown, at, Math.min(unknown.length, at + fetchedTogether))
              .filter(e -> !present.knows(e, Scan.ANY))
              .mapToObj(e -> Scan.entity(e, Scan.ANY))
              .toList();
      host.await(present.latest().prefetch(scans));
      scans.forEach(scan -> present.load(scan.firstE(), Scan.ANY, referred));
    }
  }

  /** Returns the transactions of a stretch that are worth playing, or the first of them. */
  private List<Frame> frames(long afterT, long lastT) {
    List<Frame> frames = new ArrayList<>();
    long bytes = 0;
    for (long t = Math.max(0, afterT); t < lastT && bytes < MOST_STRETCH_BYTES && mayGoOn(); ) {
      List<Frame> read = host.await(stored.log(t, READ_BYTES)).frames();
      for (Frame frame : read) {
        bytes += frame.bytes().length;
        if (frame.t() <= lastT && StandbyWarmer.isWorthPlaying(frame)) {
          frames.add(frame);
        }
      }
      t = read.isEmpty() ? lastT : read.getLast().t();
    }
    return frames;
  }

  /** Takes a family to be new if it is above all that were changed before it in this list. */
  private void play(List<Frame> frames) {
    long lastFamily = Ids.SCHEMA_FAMILY;
    for (Iterator<Frame> left = frames.iterator(); left.hasNext() && mayGoOn(); ) {
      Frame frame = left.next();
      try {
        warmer.play(frame, Ids.of(lastFamily + 1, 0));
      } catch (VarveException e) {
        LOG.trace("Transaction {} cannot be played any more: {}", frame.t(), e.getMessage());
      }
      for (Frame.Cursor at = frame.cursor(); at.next() && !Ids.isTransaction(at.e()); ) {
        lastFamily = Math.max(lastFamily, Ids.family(at.e()));
      }
    }
  }

  /** Tells whether the work is still of use. */
  private boolean mayGoOn() {
    return !closed && present.startT() == warmingT;
  }
}
