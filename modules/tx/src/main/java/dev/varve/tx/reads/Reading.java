package dev.varve.tx.reads;

import dev.varve.db.Db;
import dev.varve.db.Snapshot;
import dev.varve.db.TieredDb;
import dev.varve.db.novelty.Novelty;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.runtime.NonBlockingAttempt;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** One run of a request's rules or functions on one database, and what it read. Thread-safe. */
public final class Reading {
  /**
   * What a turn may do besides going through its request's answers. A step is a datom or a link of
   * novelty, or so many bytes of a cached history, and takes under a microsecond.
   */
  public static final int STEPS_IN_TURN = 20_000;

  private static final int STEPS_PER_OPERATION = 16;
  private static final int BYTES_PER_STEP = 16;

  private static final int BYTES_PER_DATE = 80;

  /** An answer that has had more changes is read again. */
  private static final int MOST_CHANGES = 100_000;

  private final Db base;
  private final TieredDb live;
  private final Answers answers;

  /** The steps that are left, or null beside the serial stage. */
  private final @Nullable AtomicLong steps;

  private @Nullable Set<Answer> used;

  /** What stands in for answers of those, once its request has the largest room. */
  private volatile @Nullable Footprint footprint;

  /** An earlier reading whose result its reader has used. */
  private volatile @Nullable Reading included;

  /** Whether it has found room to note every question. */
  private volatile boolean isNoted = true;

  private volatile boolean isRepeatable = true;
  private volatile boolean hasGivenUp;
  private volatile boolean isPatient;

  private Reading(Db base, TieredDb live, Answers answers, @Nullable AtomicLong steps) {
    this.base = base;
    this.live = live;
    this.answers = answers;
    this.steps = steps;
  }

  /** Starts one that may take as long as it needs, on a value of a writer's database. */
  public static Reading beside(Db base, TieredDb live, Answers answers) {
    return new Reading(base, live, answers, null);
  }

  /** Starts one in the serial stage, for a request of some operations. */
  public static Reading inTurn(Db base, TieredDb live, Answers answers, int operations) {
    long steps = STEPS_IN_TURN + (long) STEPS_PER_OPERATION * operations;
    return new Reading(base, live, answers, new AtomicLong(steps));
  }

  public Db db() {
    return new NotedDb(this, base);
  }

  public long t() {
    return base.t();
  }

  public boolean isInTurn() {
    return steps != null;
  }

  /** Tells whether it gives up on functions and predicates that are slow. */
  public boolean isHurried() {
    return isInTurn() && !isPatient;
  }

  public void bePatient() {
    isPatient = true;
  }

  /**
   * Tells whether it has had to refuse a read. Nothing that its reader returned or threw then
   * counts, since a function may have caught that.
   */
  public boolean hasGivenUp() {
    return hasGivenUp;
  }

  /** Ends it, and returns what to throw. */
  public VarveException giveUp() {
    hasGivenUp = true;
    return new VarveException(ErrorCode.UNAVAILABLE, "this read must be made ahead of its turn");
  }

  /** Returns the database itself, for a long scan whose reader keeps up with later changes. */
  public Db unnoted() {
    if (isInTurn()) {
      throw giveUp();
    }
    return base;
  }

  /** Says that its reader has learnt something that no later database would repeat. */
  public void markUnrepeatable() {
    isRepeatable = false;
  }

  public boolean isRepeatable() {
    return isRepeatable;
  }

  /** Tells whether all that an earlier reading was told holds for this one's database too. */
  public boolean repeats(Reading earlier) {
    if (!earlier.isRepeatable || earlier.t() == t()) {
      return earlier.isRepeatable;
    }
    Footprint wide = earlier.footprint;
    Reading inner = earlier.included;
    return earlier.isNoted
        && (wide == null || wide.holdsAt(this))
        && (inner == null || repeats(inner))
        && earlier.used().stream()
            .allMatch(answer -> catchUp(answer) && answer.changedT() <= earlier.base.t());
  }

  /** As {@link #repeats}, for a reader that will then rest on that one's result. Takes only one. */
  public boolean includes(Reading earlier) {
    boolean holds = repeats(earlier);
    included = holds ? earlier : null;
    return holds;
  }

  /** Brings its request's answers up to its database, so that novelty will have the rest. */
  public void catchUp() {
    answers.ofThePresent().forEach(this::catchUp);
  }

  /** Answers a question about its database, or about an earlier value of that. */
  Iterator<Datom> read(Question question, Db db) {
    boolean isPresent = db.t() == base.t();
    Answers.Key key = new Answers.Key(question, isPresent ? Answers.PRESENT : db.t());
    Answer known = answers.get(key);
    boolean isLevel = known != null && known.isKept() && (!isPresent || catchUp(known));
    if (known == null || !isLevel || !known.isWhole()) {
      Iterator<Datom> real = ask(question, db);
      if (real != null) {
        boolean extendsKnown = isLevel && Objects.requireNonNull(known).changedT() == 0;
        Answer answer = extendsKnown ? known : answers.begin(key, db.t());
        use(question, answer, isPresent);
        return answer == null ? real : answer.noting(real);
      }
    }
    Iterator<Datom> again = known != null && isLevel ? known.replay(this::giveUp) : null;
    if (again == null) {
      throw giveUp();
    }
    use(question, known, isPresent);
    return again;
  }

  /** As {@link Db#tAt}. What takes a read of the runs is kept, unless a later t could be it. */
  long tAt(long instantMicros, Db db) {
    long found = live.recentTAt(instantMicros, db.t());
    if (found < 0) {
      found = answers.dates.getOrDefault(instantMicros, -1L);
    }
    if (found < 0) {
      found = live.await(unnoted().tAt(instantMicros));
      if (found < base.t() && answers.take(BYTES_PER_DATE)) {
        answers.dates.put(instantMicros, found);
      }
    }
    return Math.min(found, db.t());
  }

  /** Returns null in a turn, unless the answer is in memory and short. */
  private @Nullable Iterator<Datom> ask(Question question, Db db) {
    List<Datom> recent =
        question instanceof Question.History(Scan scan, long afterT)
            ? inNovelty(scan, afterT, db.t())
            : null;
    if (recent != null || steps == null) {
      return recent != null ? recent.iterator() : question.ask(db);
    }
    long bytes = ((Snapshot) live.latest()).bytesInMemory(question.scan());
    if (!take(steps, 1 + bytes / BYTES_PER_STEP)) {
      return null;
    }
    // Its history may leave the cache at any moment.
    return NonBlockingAttempt.attempt(() -> {
      List<Datom> all = new ArrayList<>();
      question.ask(db).forEachRemaining(all::add);
      return all.iterator();
    });
  }

  /** Tells whether an answer now stands at its database. */
  private boolean catchUp(Answer answer) {
    long fromT = answer.t();
    if (fromT < base.t()) {
      List<Datom> changes = few(changesAfter(answer.question.scan(), fromT));
      if (changes != null) {
        answer.advance(fromT, base.t(), changes);
      }
    }
    return answer.t() == base.t();
  }

  /** Returns null in a turn, unless they are in memory and few. */
  @Nullable Iterator<Datom> changesAfter(Scan scan, long afterT) {
    List<Datom> recent = inNovelty(scan, afterT, base.t());
    return recent != null ? recent.iterator() : steps == null ? base.history(scan, afterT) : null;
  }

  private static @Nullable List<Datom> few(@Nullable Iterator<Datom> changes) {
    if (changes == null) {
      return null;
    }
    List<Datom> some = new ArrayList<>();
    while (changes.hasNext() && some.size() < MOST_CHANGES) {
      some.add(changes.next());
    }
    return changes.hasNext() ? null : some;
  }

  private @Nullable List<Datom> inNovelty(Scan scan, long afterT, long upToT) {
    if (afterT >= upToT) {
      return List.of();
    }
    Novelty novelty = live.tiers().novelty();
    AtomicLong left = steps != null ? steps : new AtomicLong(STEPS_IN_TURN);
    LongPredicate affords = some -> take(left, some);
    return novelty.holds(afterT + 1)
        ? novelty.changes(scan, base.schema(), afterT, upToT, affords)
        : null;
  }

  private static boolean take(AtomicLong steps, long some) {
    return steps.getAndUpdate(left -> left >= some ? left - some : left) >= some;
  }

  private synchronized void use(Question question, @Nullable Answer answer, boolean isPresent) {
    Scan scan = question.scan();
    if (!isPresent || ((answer == null || scan.a() == Scan.ANY) && isInFootprint(scan))) {
      return;
    }
    if (answer == null) {
      isNoted = false;
    } else {
      used = used == null ? new LinkedHashSet<>() : used;
      used.add(answer);
    }
  }

  private synchronized boolean isInFootprint(Scan scan) {
    Footprint wide = footprint == null && answers.isLarge() ? new Footprint(t()) : footprint;
    footprint = wide;
    return wide != null && wide.add(scan);
  }

  private synchronized List<Answer> used() {
    return used == null ? List.of() : List.copyOf(used);
  }
}
