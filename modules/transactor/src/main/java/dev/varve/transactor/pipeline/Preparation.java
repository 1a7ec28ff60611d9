package dev.varve.transactor.pipeline;

import dev.varve.db.Db;
import dev.varve.db.LiveDb;
import dev.varve.model.BuiltIns;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.tx.Verdicts;
import dev.varve.tx.rules.BusiestFamily;
import dev.varve.tx.rules.Draft;
import dev.varve.tx.rules.Plan;
import dev.varve.tx.rules.RecentChanges;
import dev.varve.tx.rules.Stamp;
import dev.varve.tx.rules.Turns;
import dev.varve.tx.rules.TxRules;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The parallel stage: all that can be done for attempts on a database that is already out of date.
 * Thread-safe. Its methods block.
 */
public final class Preparation {
  /** So many bytes take milliseconds to plan, and get a thread that can be preempted. */
  private static final int HEAVY_BYTES = 64 << 10;

  /** A request of this size is planned again quickly, if its draft is spoilt. */
  private static final int LIGHT_BYTES = 8 << 10;

  /** So many plans still fit a core's own caches. */
  private static final int PLANNED_TOGETHER = 8;

  private final Host host;
  private final Supplier<Db> latest;
  private final TxRules rules;
  private final Prefetcher prefetcher;
  private final LongSupplier lastRulesT;
  private final RecentChanges recent;

  Preparation(Host host, LiveDb live, TxRules rules, Prefetcher prefetcher, Applier applier) {
    this(host, live::latest, rules, prefetcher, applier::rulesT, applier.recent());
  }

  public Preparation(
      Host host,
      Supplier<Db> latest,
      TxRules rules,
      Prefetcher prefetcher,
      LongSupplier lastRulesT,
      RecentChanges recent) {
    this.host = host;
    this.latest = latest;
    this.rules = rules;
    this.prefetcher = prefetcher;
    this.lastRulesT = lastRulesT;
    this.recent = recent;
  }

  <T> CompletableFuture<T> spawn(long requestBytes, Callable<T> task) {
    return requestBytes > HEAVY_BYTES ? host.spawnHeavy("prepare", task) : host.spawn(task);
  }

  /**
   * Plans a small attempt, and tells whether all that it reads is in memory, its key included. If
   * not, it is left to {@link #fetch}.
   */
  boolean planIfKnown(Attempt attempt) {
    if (attempt.request.body().length > LIGHT_BYTES) {
      return false;
    }
    Db db = latest.get();
    tentatively(
        attempt,
        () -> {
          TxRequest request = attempt.request.decode();
          Plan plan = rules.plan(db, request, attempt.digest(), attempt.author.viewer());
          if (rules.readsOnlyMemory(db, plan) && rules.savedAs(db, plan) == Ids.NONE) {
            attempt.plan = plan;
          }
        });
    return attempt.plan != null;
  }

  /** As {@link #planIfKnown} and {@link #rehearseAlone}, but gives up where those would block. */
  boolean prepareAtOnce(Attempt attempt) {
    Boolean prepared =
        NonBlockingAttempt.attempt(() -> {
          boolean known = planIfKnown(attempt);
          if (known) {
            rehearseAlone(attempt);
          }
          return known;
        });
    if (prepared == null) {
      attempt.plan = null;
    }
    return prepared != null && prepared;
  }

  /** Tells, from memory and without blocking, that no transaction has a key. */
  boolean isCertainlyUnsaved(@Nullable String key) {
    return key == null || rules.isCertainlyUnsaved(key);
  }

  /**
   * Plans some attempts, looks up their keys, and fetches together what they will read.
   *
   * @throws VarveException if there is no telling whether their keys are saved
   */
  public void fetch(List<Attempt> attempts) {
    Db db = latest.get();
    List<Scan> first = new ArrayList<>();
    List<Attempt> unsaved =
        attempts.stream().filter(attempt -> !isLongAndSaved(attempt, db)).toList();
    for (Attempt attempt : unsaved) {
      tentatively(
          attempt,
          () -> {
            TxRequest request = attempt.request.decode();
            Plan plan = rules.plan(db, request, attempt.digest(), attempt.author.viewer());
            first.addAll(rules.firstReads(db, plan));
            attempt.plan = plan;
          });
      String key = attempt.request.key();
      if (key != null && attempt.plan == null) {
        first.add(Scan.value(BuiltIns.TX_KEY, key));
      }
    }
    prefetcher.fetch(first);
    for (Attempt attempt : unsaved) {
      Plan plan = attempt.plan;
      String key = attempt.request.key();
      if (key != null) {
        attempt.saved = plan == null ? db.lookup(BuiltIns.TX_KEY, key) : rules.savedAs(db, plan);
      }
    }
    try {
      fetchEntities(db, unsaved);
      fetchPostponed(db, unsaved);
    } catch (VarveException e) {
      attempts.forEach(attempt -> failed(attempt, e));
    }
  }

  private void fetchEntities(Db db, List<Attempt> attempts) {
    List<Scan> second = new ArrayList<>();
    List<Scan> whole = new ArrayList<>();
    for (Attempt attempt : attempts) {
      Plan plan = attempt.plan;
      if (plan != null && attempt.saved == Ids.NONE) {
        List<Scan> reads = plan.readsWholeEntities() ? whole : second;
        tentatively(attempt, () -> reads.addAll(rules.secondReads(db, plan)));
      }
    }
    prefetcher.fetch(second);
    prefetcher.fetchHistories(whole);
  }

  /** Most components have come with their owners by now, so this seldom asks storage. */
  private void fetchPostponed(Db db, List<Attempt> attempts) {
    List<Attempt> unfinished = new ArrayList<>();
    List<Scan> first = new ArrayList<>();
    for (Attempt attempt : attempts) {
      Plan plan = attempt.plan;
      if (plan != null && attempt.saved == Ids.NONE && plan.needsAnotherRound()) {
        unfinished.add(attempt);
        tentatively(attempt, () -> first.addAll(rules.firstReads(db, plan)));
      }
    }
    prefetcher.fetch(first);
    fetchEntities(db, unfinished);
  }

  /** Only a short request's key is worth looking up in one trip with all else that it reads. */
  private boolean isLongAndSaved(Attempt attempt, Db db) {
    String key = attempt.request.key();
    if (key != null && attempt.request.body().length > LIGHT_BYTES) {
      attempt.saved = rules.savedAs(db, key);
    }
    return attempt.saved != Ids.NONE;
  }

  /**
   * Plans some attempts far ahead of their turn, and returns those that need a {@link #fetch}. The
   * others are rehearsed now, while their plans are in this core's caches, and keep only their
   * drafts.
   */
  List<Attempt> draft(List<Attempt> attempts) {
    Db db = latest.get();
    List<Attempt> cold = new ArrayList<>();
    for (int at = 0; at < attempts.size(); at += PLANNED_TOGETHER) {
      List<Attempt> some = attempts.subList(at, Math.min(attempts.size(), at + PLANNED_TOGETHER));
      rules.prefetch(planLight(some, db));
      for (Attempt attempt : some) {
        if (!draft(attempt, db)) {
          cold.add(attempt);
        }
      }
    }
    return cold;
  }

  private List<Plan> planLight(List<Attempt> attempts, Db db) {
    List<Plan> plans = new ArrayList<>(attempts.size());
    for (Attempt attempt : attempts) {
      if (attempt.request.body().length <= LIGHT_BYTES) {
        tentatively(
            attempt,
            () -> attempt.plan = rules.plan(db, attempt.request, null, attempt.author.viewer()));
      }
      if (attempt.plan != null) {
        plans.add(attempt.plan);
      }
    }
    return plans;
  }

  /** Returns false if there may be something to fetch. */
  private boolean draft(Attempt attempt, Db db) {
    Plan plan = attempt.plan;
    if (plan == null) {
      return false;
    }
    attempt.plan = null;
    tentatively(
        attempt,
        () -> {
          if (rules.readsOnlyMemory(db, plan)) {
            attempt.plan = plan;
            rules.rehearse(db, plan, recent, attempt.author, false);
            attempt.draft = plan.draft();
            attempt.plan = attempt.draft == null ? plan : null;
          }
        });
    return attempt.refusal == null && (attempt.plan != null || attempt.draft != null);
  }

  /**
   * Returns the family in whose line an attempt belongs, if any. One with slow predicates would
   * keep its place too long.
   */
  long lineOf(Attempt attempt) {
    Plan plan = attempt.plan;
    return plan == null
            || plan.checksSlowly()
            || attempt.refusal != null
            || attempt.saved != Ids.NONE
        ? BusiestFamily.NONE
        : rules.busiestFamily(plan, recent);
  }

  /** Rehearses attempts that have been fetched for, on the newest database. */
  public void rehearse(List<Attempt> attempts) {
    rehearse(attempts, false);
  }

  /** Rehearses one that is no part of an import, and so tries its predicates too. */
  void rehearseAlone(Attempt attempt) {
    rehearse(List.of(attempt), true);
  }

  /**
   * Does all the work that the serial stage would not do for an attempt. What this throws refuses
   * it.
   */
  void prepareAgain(Attempt attempt, MissedTurns.Missed turn) {
    Db db = latest.get();
    long rulesT = lastRulesT.getAsLong();
    String key = attempt.request.key();
    if (key != null) {
      // Its turn looks for this even if it is refused.
      var _ = rules.savedAs(db, key);
    }
    if (attempt.refusal == null && !attempt.isDropped.getAsBoolean()) {
      Stamp stamp = new Stamp(attempt.author, turn.after(), host.wallMicros());
      attempt.draft = null;
      attempt.plan =
          new Turns(rules)
              .prepare(db, attempt.request, attempt.plan, rulesT, stamp, recent, turn.room());
    }
  }

  private void rehearse(List<Attempt> attempts, boolean mayBeNext) {
    Db db = latest.get();
    long rulesT = lastRulesT.getAsLong();
    for (Attempt attempt : attempts) {
      Draft draft = attempt.draft;
      if (attempt.saved == Ids.NONE && (draft == null || !draft.stands(rulesT, recent))) {
        attempt.draft = null;
        tentatively(attempt, () -> rehearse(attempt, db, rulesT, mayBeNext));
      }
    }
  }

  private void rehearse(Attempt attempt, Db db, long rulesT, boolean mayBeNext) {
    Plan plan = attempt.plan;
    if (plan == null || !plan.hasRulesOf(rulesT)) {
      // What it uses may have been defined since it was fetched for.
      attempt.plan = null;
      plan = rules.plan(db, attempt.request, plan, attempt.author.viewer());
      attempt.plan = plan;
    }
    rules.rehearse(db, plan, recent, attempt.author, mayBeNext);
  }

  private static void tentatively(Attempt attempt, Runnable step) {
    if (attempt.refusal != null || attempt.isDropped.getAsBoolean()) {
      return;
    }
    try {
      step.run();
    } catch (RuntimeException | StackOverflowError e) {
      failed(attempt, VarveException.from(e));
    }
  }

  /**
   * A verdict on an older database counts for nothing. But what cannot be read here, or runs too
   * long, would only hold up the serial stage, so that refuses the attempt.
   */
  static void failed(Attempt attempt, VarveException e) {
    if (attempt.refusal == null && (!Verdicts.isVerdict(e) || TxRules.isOverrun(e))) {
      attempt.refusal = e;
    }
  }
}
