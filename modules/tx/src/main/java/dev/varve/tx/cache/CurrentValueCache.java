package dev.varve.tx.cache;

import com.carrotsearch.hppc.LongArrayList;
import dev.varve.db.Db;
import dev.varve.db.LiveDb;
import dev.varve.db.TieredDb;
import dev.varve.db.history.ValueHash;
import dev.varve.index.run.Runs;
import dev.varve.model.Attribute;
import dev.varve.model.BuiltIns;
import dev.varve.model.ByteWriter;
import dev.varve.model.ConstraintKind;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.ValueCodec;
import dev.varve.model.Values;
import dev.varve.model.VarveException;
import dev.varve.runtime.HeapBudget;
import dev.varve.runtime.Host;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.runtime.Unit;
import dev.varve.tx.Declared;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.IntPredicate;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * A growing database, with a summary of its newest state.
 *
 * <p>The summary has no versions. It changes just before the database does, so an answer holds at
 * some moment after the reader took {@link #latest}. It is therefore the answer for that value too,
 * unless its subject has changed since, which the reader must find out for itself. Its methods are
 * thread-safe, and only those that load block.
 */
public final class CurrentValueCache implements LiveDb {
  /** Says that the database must be asked who holds a value. */
  public static final long UNKNOWN = -2;

  private static final int CHANGE_CELLS = 1 << 16;
  private static final int HINTED_AT_ONCE = 1 << 10;

  /** Fewer facts are appended before another thread would wake. */
  private static final int LEAST_FORKED = 800;

  private final Host host;
  private final long startNs;
  private final TieredDb live;
  private final long limitBytes;
  private final HeapBudget.Account heap;
  private long heldBytes;
  private final Executor background;
  private final LongAdder loads;
  private final InterimIndexes interim;

  /** New unique values and their entities, gathered so that their cache misses overlap. */
  private final LongArrayList hashes = new LongArrayList();

  private final LongArrayList holders = new LongArrayList();

  /** When each family last changed, at the latest. They share cells. */
  private final long[] changedT = new long[CHANGE_CELLS];

  /** The attributes worth keeping: unique ones, and those that have been read. */
  private volatile BitSet wanted = new BitSet();

  /** The unique attributes by which a family's later members have been looked up. */
  private final Set<Integer> componentKeys = ConcurrentHashMap.newKeySet();

  /** The families that are being read from the database. */
  private final Map<Long, CompletableFuture<Unit>> loading = new ConcurrentHashMap<>();

  private volatile Runs runs;
  private volatile BitSet beingIndexed = new BitSet();
  private volatile Summary summary;
  private volatile long startT;
  private volatile Unchecked unchecked = new Unchecked(0);

  /** What readers are given while the database may be ahead of the summary. */
  private volatile @Nullable Db shown;

  /** About the newest t, for readers to mark what they use. */
  private long usedT;

  private @Nullable Frame lastFrame;
  private @Nullable List<Frame> backlog;

  /**
   * All that is known since the start or the last jump.
   *
   * @param seenAfterT for each attribute, the t after which {@code seen} has all its values
   */
  private record Summary(Families families, HolderHints hints, SeenValues seen, long[] seenAfterT) {
    boolean isUnique(int a) {
      return seenAfterT(a) != Long.MAX_VALUE;
    }

    long seenAfterT(int a) {
      return a < seenAfterT.length ? seenAfterT[a] : Long.MAX_VALUE;
    }
  }

  /** From one transaction on, some attributes that have had no predicates, and the constraints. */
  private record Unchecked(
      long sinceT, Set<Integer> attributes, AtomicReference<@Nullable Declared> declared) {
    Unchecked(long sinceT) {
      this(sinceT, ConcurrentHashMap.newKeySet(), new AtomicReference<>());
    }
  }

  /** Families that have every transaction up to t, and what it takes to make those after. */
  record Cut(Families families, long t, long nextFamily, BitSet wanted) {}

  /** The transactions that arrive while families from a file catch up. One is open at a time. */
  public final class Backlog implements AutoCloseable {
    private final long afterT = live.latest().t();

    private Backlog() {}

    public long afterT() {
      return afterT;
    }

    /** Returns those that have arrived since the last call. */
    public List<Frame> take() {
      synchronized (CurrentValueCache.this) {
        List<Frame> arrived = Objects.requireNonNull(backlog);
        backlog = new ArrayList<>();
        return arrived;
      }
    }

    /** Gives a replay the rest, and keeps its families in the place of the present's own. */
    public void install(Replay replay) {
      synchronized (CurrentValueCache.this) {
        take().forEach(replay::apply);
        if (!replay.isLevel() || replay.t() != live.latest().t()) {
          throw new VarveException(ErrorCode.UNAVAILABLE, "it jumped to a newer root meanwhile");
        }
        summary = new Summary(replay.families, summary.hints, summary.seen, summary.seenAfterT);
      }
    }

    @Override
    public void close() {
      synchronized (CurrentValueCache.this) {
        backlog = null;
      }
    }
  }

  /** Takes a database that stands at the end of these runs, and alone appends to it from now on. */
  public CurrentValueCache(TieredDb live, Runs runs, long limitBytes, Host host) {
    this.host = host;
    this.startNs = host.nowNs();
    this.live = live;
    this.limitBytes = limitBytes;
    this.runs = runs;
    this.background =
        task ->
            host.spawnHeavy(
                "present-grow",
                () -> {
                  task.run();
                  return Unit.UNIT;
                });
    this.heap = host.heap();
    this.interim = new InterimIndexes(host, limitBytes / 4);
    this.summary = start();
    noteIndexes();
    Metrics metrics = host.metrics();
    loads = metrics.counter("present_loads", "Families whose current values had to be read");
    metrics.gauge(
        "present_bytes", "Heap taken by current values", () -> (double) summary.families.bytes());
    metrics.gauge("present_families", "Families whose current values are kept", this::familyCount);
  }

  /**
   * Returns an attribute's facts by value, with t = 0, or null if they are not known. {@link
   * Scan#ANY} gives those of every attribute that is kept.
   */
  public @Nullable List<Datom> facts(long e, int a) {
    Family family = summary.families.get(Ids.family(e));
    return family == null ? null : family.facts(e, a);
  }

  /** Returns the database without this summary. */
  public TieredDb tiered() {
    return live;
  }

  /** Returns the facts that name an attribute's predicates, in a value of this database. */
  public List<Datom> predicates(Db db, int a) {
    Unchecked known = unchecked;
    boolean applies = db.t() >= known.sinceT;
    if (applies && known.attributes.contains(a)) {
      return List.of();
    }
    List<Datom> named = db.facts(a, BuiltIns.ATTR_PREDS);
    if (applies && named.isEmpty()) {
      known.attributes.add(a);
    }
    return named;
  }

  /** Returns the constraints, in a value of this database that has them enabled. */
  public Declared declared(Db db) {
    Unchecked known = unchecked;
    if (db.t() < known.sinceT) {
      return Declared.in(db);
    }
    Declared declared = known.declared.get();
    if (declared == null) {
      declared = Declared.in(db);
      known.declared.set(declared);
    }
    return declared;
  }

  /** Returns a family's next member, or a negative number if that is not known. */
  public int nextMember(long id) {
    Family family = summary.families.get(id);
    return family == null ? Family.UNKNOWN : family.nextMember();
  }

  /**
   * Tells whether an entity's attribute, or with {@link Scan#ANY} its family's next member, is
   * known. If not, it is wanted from now on.
   */
  public boolean knows(long e, int a) {
    Family family = summary.families.get(Ids.family(e));
    if (family != null && (a == Scan.ANY ? family.nextMember() >= 0 : family.keeps(a))) {
      return true;
    }
    if (a != Scan.ANY && isKeepable(e)) {
      want(a);
    }
    return false;
  }

  /**
   * Returns who holds a unique value, {@link Ids#NONE} or {@link #UNKNOWN}.
   *
   * @param expected whether somebody probably does
   */
  public long holder(int a, Object v, boolean expected) {
    Summary now = summary;
    long hash = ValueHash.of(a, v);
    if (!expected && isAbsent(a, v, hash, now)) {
      return Ids.NONE;
    }
    long guess = now.hints.guess(hash);
    Family family = guess == Ids.NONE ? null : now.families.get(Ids.family(guess));
    List<Datom> facts = family == null ? null : family.facts(guess, a);
    if (family != null && facts != null) {
      for (Datom fact : facts) {
        if (Values.compare(fact.v(), v) == 0) {
          family.usedT = usedT;
          return guess;
        }
      }
    }
    return expected && isAbsent(a, v, hash, now) ? Ids.NONE : UNKNOWN;
  }

  /**
   * Returns who holds a unique value, if that is a member of a family that is kept, or else {@link
   * #UNKNOWN}. It walks the whole family, and needs no hint.
   */
  public long holderIn(long id, int a, Object v) {
    Family family = summary.families.get(id);
    if (family == null) {
      return UNKNOWN;
    }
    ByteWriter value = new ByteWriter();
    ValueCodec.write(value, v);
    long holder = family.holder(a, value);
    return holder == Ids.NONE ? UNKNOWN : holder;
  }

  /**
   * Tells whether an attribute's index is still being built, so that looking up one value takes as
   * long as reading them all.
   */
  public boolean isBeingIndexed(int a) {
    return beingIndexed.get(a);
  }

  /** Returns what stands in for an attribute's index. The first call reads all of its values. */
  public InterimIndex interimIndex(int a) {
    InterimIndex index;
    synchronized (this) {
      index = interim.open(a, live.latest());
    }
    host.await(index.filled);
    return index;
  }

  /** Tells whether {@link #interimIndex} would answer at once, and know every value. */
  public synchronized boolean hasInterimIndex(int a) {
    return interim.isReady(a);
  }

  /** As {@link #interimIndex}, but one that found no room before is begun again. */
  public void prepareInterimIndex(int a) {
    synchronized (this) {
      interim.forgetIfAbandoned(a);
    }
    interimIndex(a);
  }

  /** Returns the most values that an {@link #interimIndex} can hold. */
  public long mostInterimValues() {
    return interim.mostValues();
  }

  /** Returns the t at which the summary last started empty, which it does again at each jump. */
  public long startT() {
    return startT;
  }

  /** Tells whether a transaction has been appended since {@link #startT}. */
  public boolean hasFollowed() {
    return lastFrame() != null;
  }

  /** Returns the heap that the families take. */
  public long bytes() {
    return summary.families.bytes();
  }

  public long limitBytes() {
    return limitBytes;
  }

  public int familyCount() {
    return summary.families.size();
  }

  /** Starts keeping the transactions that arrive. */
  public synchronized Backlog backlog() {
    backlog = new ArrayList<>();
    return new Backlog();
  }

  /**
   * Hints the unique values of each family's first member. Those of other members are mostly found
   * through it.
   */
  public void hintFirstMembers(Replay replay) {
    Summary now = summary;
    IntPredicate isUnique = now::isUnique;
    List<Family> all = replay.families.list();
    for (int at = 0; at < all.size(); at += HINTED_AT_ONCE) {
      synchronized (this) {
        for (Family family : all.subList(at, Math.min(all.size(), at + HINTED_AT_ONCE))) {
          for (long name : family.names(isUnique)) {
            now.hints.put(name, Ids.of(family.id, 0));
          }
        }
      }
    }
  }

  /** Tells whether families can be loaded on a guess, without pushing any out. */
  public boolean hasRoom() {
    return summary.families.hasRoom();
  }

  /** Returns about how many hints it can hold. */
  public long hintCapacity() {
    return summary.hints.capacity();
  }

  /**
   * Brings what it knows of some unique values into this core's caches. One look-up is a chain of
   * misses, and taking each step for many values together overlaps them.
   *
   * @param values their {@link ValueHash}es
   */
  public void prefetchValues(LongArrayList values) {
    Table.use(summary.seen.touch(values));
  }

  /** As {@link #prefetchValues}, and for the facts of those who probably hold them. */
  public void prefetchHolders(LongArrayList values) {
    HolderHints hints = summary.hints;
    Table.use(hints.touch(values));
    LongArrayList guessed = new LongArrayList(values.size());
    for (int i = 0; i < values.size(); i++) {
      guessed.add(hints.guess(values.get(i)));
    }
    Table.use(summary.families.touch(guessed));
  }

  /** Returns an entity whose family is not kept and that may hold a value, or {@link Ids#NONE}. */
  public long suspect(int a, Object v) {
    Summary now = summary;
    long guess = now.hints.guess(ValueHash.of(a, v));
    return guess == Ids.NONE || now.families.get(Ids.family(guess)) != null ? Ids.NONE : guess;
  }

  /** Remembers what the database said of a value whose hint had been lost. */
  public synchronized void hint(int a, Object v, long holder) {
    if (isKeepable(holder)) {
      summary.hints.put(ValueHash.of(a, v), holder);
      if (Ids.member(holder) != 0) {
        componentKeys.add(a);
      }
    }
  }

  /** Tells whether the holder of an attribute's value may well come with another's family. */
  public boolean hasNamedComponents(int a) {
    return componentKeys.contains(a);
  }

  /**
   * Reads an entity's family from the database, unless that adds nothing about an attribute. A list
   * that was too long to keep may have shrunk, so it is tried again now and then.
   */
  public void load(long e, int a) {
    Family known = summary.families.get(Ids.family(e));
    Attribute attribute = live.schema().attribute(a);
    int startSecond = second();
    if (lacks(e, a)) {
      load(e, unused -> true);
    } else if (known != null
        && attribute != null
        && attribute.many()
        && known.startsRetry(a, startSecond)) {
      try {
        load(e, family -> family.keeps(a));
      } finally {
        // A list that stays long then takes about a tenth of one thread's time at most.
        known.retryFrom(startSecond + 1 + 10 * (second() - startSecond));
      }
    }
  }

  /** A long history takes long to decode, so all who want a family meanwhile share one load. */
  private void load(long e, Predicate<Family> isWorthKeeping) {
    NonBlockingAttempt.beforeSlowWork();
    long id = Ids.family(e);
    CompletableFuture<Unit> own = new CompletableFuture<>();
    CompletableFuture<Unit> begun = loading.putIfAbsent(id, own);
    if (begun != null) {
      host.await(begun);
      return;
    }
    try {
      host.await(
          host.spawnHeavy(
              "present-load",
              () -> {
                FamilyReader reader = new FamilyReader(host, live, wanted, unused -> {});
                keep(Stream.of(reader.read(id)).filter(isWorthKeeping).toList(), reader);
                return Unit.UNIT;
              }));
    } finally {
      loading.remove(id);
      own.complete(Unit.UNIT);
    }
  }

  private int second() {
    return (int) TimeUnit.NANOSECONDS.toSeconds(host.nowNs() - startNs);
  }

  /**
   * As {@link #load}, for many entities in one round trip, and without caching their histories. A
   * family whose history is long is left out.
   *
   * @param referred hears of each entity in another family that theirs have referred to
   */
  public void loadAll(List<Scan> entities, LongConsumer referred) {
    long[] ids =
        entities.stream()
            .filter(scan -> lacks(scan.firstE(), scan.a()))
            .mapToLong(scan -> Ids.family(scan.firstE()))
            .sorted()
            .distinct()
            .toArray();
    FamilyReader reader = new FamilyReader(host, live, wanted, referred);
    List<Family> read = new ArrayList<>(ids.length);
    reader.fetch(ids, read::add);
    keep(read, reader);
  }

  /** A family that does not exist yet is made when it does. */
  private boolean lacks(long e, int a) {
    Family known = summary.families.get(Ids.family(e));
    return isKeepable(e)
        && (known == null || known.isLost() || (a != Scan.ANY && !known.wasOffered(a)))
        && Ids.family(e) <= live.tiers().lastFamily();
  }

  /** Does all that it can before it takes the lock, for which the appender would wait. */
  private void keep(List<Family> families, FamilyReader reader) {
    if (families.isEmpty()) {
      return;
    }
    loads.add(families.size());
    IntPredicate isUnique = summary::isUnique;
    LongArrayList values = new LongArrayList();
    LongArrayList entities = new LongArrayList();
    List<Family> level = families.stream().filter(reader::catchUp).toList();
    level.forEach(family -> family.listHolders(isUnique, values, entities));
    Table.use(summary.hints.touchNewest(values));
    synchronized (this) {
      for (Family family : level) {
        long lastT = changedT[cell(family.id)];
        if (lastT <= family.knownT || (reader.catchUp(family) && lastT <= family.knownT)) {
          summary.families.put(family);
          summary.families.used(family, usedT);
        }
      }
      for (int i = 0; i < values.size(); i++) {
        summary.hints.put(values.get(i), entities.get(i));
      }
    }
  }

  @Override
  public void append(Frame frame) {
    append(List.of(frame));
  }

  /** Appends transactions on up to three cores. Only the last of them may change the schema. */
  public synchronized void append(List<Frame> frames) {
    Db before = live.latest();
    TieredDb.requireNext(frames.getFirst(), before.t());
    int datoms = 0;
    for (Frame frame : frames) {
      datoms += frame.datomCount();
    }
    if (datoms < LEAST_FORKED) {
      changeFamilies(frames, before.nextFamily());
      note(frames);
      frames.forEach(live::append);
    } else {
      shown = before;
      Fork families = Fork.start(host, () -> changeFamilies(frames, before.nextFamily()));
      Fork rest = Fork.start(host, () -> note(frames));
      frames.forEach(live::append);
      rest.join();
      families.join();
      shown = null;
    }
    Schema schema = live.schema();
    if (schema.t() > before.t()) {
      summary = under(schema, before.schema(), summary, schema.t());
      noteIndexes();
    }
    reportHeld(summary);
  }

  private void reportHeld(Summary now) {
    long bytes = now.families.bytes() + now.hints.bytes() + now.seen.bytes() + interim.bytes();
    if (Math.abs(bytes - heldBytes) > limitBytes / 64) {
      heldBytes = bytes;
      heap.hold("present", bytes);
    }
  }

  private void changeFamilies(List<Frame> frames, long nextFamily) {
    Families families = summary.families;
    LongArrayList firsts = new LongArrayList(frames.size());
    for (Frame frame : frames) {
      Frame.Cursor at = frame.cursor();
      firsts.add(at.next() ? at.e() : 0);
    }
    Table.use(families.touch(firsts));
    long next = nextFamily;
    for (Frame frame : frames) {
      next = families.apply(frame, next, wanted);
    }
  }

  /** Keeps all of the summary but its families. */
  private void note(List<Frame> frames) {
    Summary now = summary;
    lastFrame = frames.getLast();
    usedT = lastFrame.t();
    if (backlog != null) {
      backlog.addAll(frames);
    }
    for (Frame frame : frames) {
      for (Frame.Cursor at = frame.cursor(); at.next(); ) {
        note(frame, at, now);
      }
      interim.append(frame);
    }
    Table.use(now.seen.touchNewest(hashes) + now.hints.touchNewest(hashes));
    for (int i = 0; i < hashes.size(); i++) {
      now.seen.add(hashes.get(i));
      if (isKeepable(holders.get(i))) {
        now.hints.put(hashes.get(i), holders.get(i));
      }
    }
    hashes.elementsCount = 0;
    holders.elementsCount = 0;
  }

  private void note(Frame frame, Frame.Cursor at, Summary now) {
    changedT[cell(Ids.family(at.e()))] = frame.t();
    int a = at.a();
    if (at.added() && now.isUnique(a)) {
      hashes.add(ValueHash.of(a, frame.bytes(), at.valueStart(), at.valueEnd()));
      holders.add(at.e());
    } else if (Ids.family(at.e()) == Ids.SCHEMA_FAMILY && isOfChecks(a)) {
      unchecked = new Unchecked(frame.t());
    }
  }

  private boolean isOfChecks(int a) {
    Keyword ident = live.latest().schema().ident(a);
    return a == BuiltIns.ATTR_PREDS || (ident != null && ConstraintKind.named(ident) != null);
  }

  @Override
  public synchronized void adopt(Runs newer) {
    boolean jumps = newer.indexedT() > live.latest().t();
    live.adopt(newer);
    if (newer.indexedT() >= runs.indexedT()) {
      runs = newer;
    }
    if (jumps) {
      Arrays.fill(changedT, newer.indexedT());
      interim.clear();
      summary = start();
    }
    noteIndexes();
  }

  /** A ref is found by its target meanwhile. */
  private void noteIndexes() {
    BitSet lacking = new BitSet();
    for (Attribute attribute : live.latest().schema().attributes()) {
      if (attribute.indexed() && !attribute.isRef() && runs.lacksIndex(attribute.id())) {
        lacking.set(attribute.id());
      }
    }
    beingIndexed = lacking;
    interim.keep(a -> lacking.get(a) && summary.isUnique(a));
  }

  @Override
  public Db latest() {
    Db newest = live.latest();
    Db held = shown;
    return held == null ? newest : held;
  }

  @Override
  public long indexedT() {
    return live.indexedT();
  }

  @Override
  public long noveltyDatoms() {
    return live.noveltyDatoms();
  }

  @Override
  public long noveltyBytes() {
    return live.noveltyBytes();
  }

  /** The runs' filters speak for the time before this summary's own began. */
  private boolean isAbsent(int a, Object v, long hash, Summary now) {
    long afterT = now.seenAfterT(a);
    Runs indexed = runs;
    return !now.seen.mayHold(hash)
        && (afterT == 0
            || (afterT <= indexed.indexedT() && !indexed.mayHoldValue(a, v, 0, afterT)));
  }

  private Summary start() {
    Db db = live.latest();
    Families families = newFamilies();
    Summary empty =
        new Summary(
            families,
            new HolderHints(limitBytes * 3 / 16, background),
            new SeenValues(limitBytes * 3 / 16, background),
            new long[0]);
    usedT = db.t();
    lastFrame = null;
    startT = db.t();
    unchecked = new Unchecked(db.t());
    return under(db.schema(), db.schema(), empty, db.t());
  }

  boolean isUnique(int a) {
    return summary.isUnique(a);
  }

  Families newFamilies() {
    return new Families(limitBytes * 5 / 8);
  }

  synchronized Cut cut() {
    Db db = live.latest();
    return new Cut(summary.families, db.t(), db.nextFamily(), wanted);
  }

  /** Returns the newest transaction, unless there has been none since {@link #startT}. */
  synchronized @Nullable Frame lastFrame() {
    return lastFrame;
  }

  /** Wants some more attributes, and returns all that are wanted. */
  synchronized BitSet wantToo(BitSet attributes) {
    BitSet all = (BitSet) wanted.clone();
    all.or(attributes);
    wanted = all;
    return all;
  }

  /** Follows the schema at t. Idents are left out, since no frame or run has the built-in ones. */
  private Summary under(Schema schema, Schema before, Summary now, long t) {
    List<Attribute> attributes = schema.attributes();
    long[] seenAfterT = new long[attributes.getLast().id() + 1];
    Arrays.fill(seenAfterT, Long.MAX_VALUE);
    for (Attribute attribute : attributes) {
      int a = attribute.id();
      if (attribute.isUnique() && a != BuiltIns.IDENT) {
        seenAfterT[a] = before.attribute(a) == null ? 0 : Math.min(t, now.seenAfterT(a));
        want(a);
      }
    }
    return new Summary(now.families, now.hints, now.seen, seenAfterT);
  }

  /** Keeps an attribute in the families that are made from now on. */
  private void want(int a) {
    if (!wanted.get(a)) {
      synchronized (this) {
        BitSet more = (BitSet) wanted.clone();
        more.set(a);
        wanted = more;
      }
    }
  }

  /** Tells whether an entity is neither in the schema's family nor a transaction. */
  public static boolean isKeepable(long e) {
    return Ids.family(e) > Ids.SCHEMA_FAMILY && !Ids.isTransaction(e) && e > 0;
  }

  private static int cell(long family) {
    return (int) family & (CHANGE_CELLS - 1);
  }
}
