package dev.varve.transactor.warmup;

import dev.varve.db.Db;
import dev.varve.index.root.StoredDatabase;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.tx.cache.CurrentValueCache;
import dev.varve.tx.rules.TxRules;
import java.time.Duration;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills an empty {@link CurrentValueCache} before requests ask for it, and then has it saved now
 * and again. It runs at the start, and again after each jump. It changes no answer.
 *
 * <p>It takes this transactor's own file or another's. While there is neither, it loads from
 * storage {@link LogWarmer what was written lately}.
 *
 * <p>That load waits while a cold writer needs storage and cores for its requests. A standby can
 * then copy the writer's file, and need not do the same work beside it.
 *
 * <p>Last, it hints every value of the smaller unique attributes that name whole families, such as
 * claim numbers. A write to an entity that is not kept then takes one round trip, and not two.
 */
public final class WarmUp implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUp.class);

  /** So many new transactions show a load, which will have the rules compiled by itself. */
  private static final int BUSY_TRANSACTIONS = 1 << 10;

  private static final int HINTS_AT_ONCE = 1 << 12;

  /** The rest of the hints are left to the members of the families that are kept. */
  private static final int SHARE_OF_HINTS = 8;

  private static final Duration LOOK_EVERY = Duration.ofMillis(250);
  private static final Duration ASK_EVERY = Duration.ofSeconds(2);
  private static final Duration AFTER_TROUBLE = Duration.ofSeconds(5);

  /** Or a writer that never catches up would keep every transactor cold, and have no successor. */
  private static final Duration MOST_YIELDED = Duration.ofMinutes(2);

  private final Host host;
  private final StoredDatabase stored;
  private final CurrentValueStore files;
  private final CurrentValueCache present;
  private final StandbyWarmer warmer;
  private final Supplier<Position> committed;
  private final BooleanSupplier writesGoFirst;
  private volatile CompletableFuture<Unit> wake = new CompletableFuture<>();
  private volatile boolean closed;

  /**
   * The {@link CurrentValueCache#startT} of the summary that is being warmed, and of the last that
   * was.
   */
  private volatile long warmingT;

  private volatile long warmT = -1;

  /**
   * Makes one that does nothing until started.
   *
   * @param committed how far this present's transactions have committed
   * @param writesGoFirst whether loading from storage should wait
   */
  public WarmUp(
      Host host,
      StoredDatabase stored,
      CurrentValueStore files,
      CurrentValueCache present,
      TxRules rules,
      Supplier<Position> committed,
      BooleanSupplier writesGoFirst) {
    this.host = host;
    this.stored = stored;
    this.files = files;
    this.present = present;
    this.warmer = new StandbyWarmer(host, present, rules, this::isWarm);
    this.committed = committed;
    this.writesGoFirst = writesGoFirst;
  }

  /** Returns the present, as the database that a standby's feed goes into. */
  public StandbyWarmer warmer() {
    return warmer;
  }

  public void start() {
    host.spawnHeavy("warm-up", this::run);
  }

  public boolean isWarm() {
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
        if (!isWarm() || (committed.get().live() && files.isDue(present))) {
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
      inBackground(this::hintSmallAttributes);
      inBackground(this::exerciseWhileIdle);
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
    long yieldsUntilNs = host.nowNs() + MOST_YIELDED.toNanos();
    LogWarmer walker =
        new LogWarmer(host, stored, present, warmer, () -> awaitTurn(needed, yieldsUntilNs));
    return inBackground(() -> walker.load(committed.get().t()));
  }

  /** Blocks while writes go first, and tells whether the work is still needed. */
  private boolean awaitTurn(BooleanSupplier needed, long untilNs) {
    while (needed.getAsBoolean() && host.nowNs() - untilNs < 0 && writesGoFirst.getAsBoolean()) {
      host.await(host.delay(LOOK_EVERY));
    }
    return needed.getAsBoolean();
  }

  private void exerciseWhileIdle() {
    long lastT = committed.get().t();
    BooleanSupplier isIdle = () -> mayGoOn() && committed.get().t() < lastT + BUSY_TRANSACTIONS;
    new LogWarmer(host, stored, present, warmer, isIdle).exercise(lastT);
  }

  private CompletableFuture<Unit> inBackground(Runnable work) {
    return host.spawnHeavy(
        "warm-up",
        () -> {
          work.run();
          return Unit.UNIT;
        });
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

  /** Tells whether the work is still of use. */
  private boolean mayGoOn() {
    return !closed && present.startT() == warmingT;
  }
}
