package dev.varve.db;

import dev.varve.db.history.Datoms;
import dev.varve.db.history.Field;
import dev.varve.db.history.HeapSize;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.history.Sieve;
import dev.varve.db.memory.Allowance;
import dev.varve.db.memory.BuildLimiter;
import dev.varve.db.memory.Hold;
import dev.varve.db.novelty.Views;
import dev.varve.db.scan.Scanner;
import dev.varve.index.run.Runs;
import dev.varve.index.run.TextRead;
import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.runtime.NonBlockingAttempt;
import dev.varve.runtime.Outlined;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** A database value over a {@link Backend}: it reads a key's history, or else streams a scan. */
public final class Snapshot implements Db {

  /** More would push its own start out of a cache. */
  private static final long MOST_PREFETCHED_BYTES = 64 << 20;

  private final Backend source;
  private final long t;
  private final Schema schema;
  private final long lastFamily;

  /** The last real transaction. Those after it were given to {@link #with}. */
  private final long baseT;

  private final SpeculativeTransactions speculative;
  private final @Nullable Pins pins;

  /** Counts the facts that are read, for a caller that keeps them all. */
  private final @Nullable Hold kept;

  private final LaterNames today;

  /** Decides which names that were given after a value's basis it takes. */
  public interface LaterNames {
    /** Returns the schema in which to look for one, given the backend's. May block. */
    Schema knowing(Schema held, Predicate<Schema> knows);
  }

  Snapshot(Backend source, long t, Schema schema, long lastFamily) {
    this(
        source,
        t,
        schema,
        lastFamily,
        SpeculativeTransactions.NONE,
        t,
        null,
        (held, unused) -> held);
  }

  private Snapshot(
      Backend source,
      long t,
      Schema schema,
      long lastFamily,
      SpeculativeTransactions speculative,
      long baseT,
      @Nullable Pins pins,
      LaterNames today) {
    this(source, t, schema, lastFamily, speculative, baseT, pins, today, null);
  }

  private Snapshot(
      Backend source,
      long t,
      Schema schema,
      long lastFamily,
      SpeculativeTransactions speculative,
      long baseT,
      @Nullable Pins pins,
      LaterNames today,
      @Nullable Hold kept) {
    this.kept = kept;
    this.source = source;
    this.t = t;
    this.schema = schema;
    this.lastFamily = lastFamily;
    this.speculative = speculative;
    this.baseT = baseT;
    this.pins = pins;
    this.today = today;
  }

  @Override
  public long t() {
    return t;
  }

  @Override
  public Schema schema() {
    return schema;
  }

  @Override
  public Db asOf(long earlierT) {
    if (earlierT < 0 || earlierT > t) {
      throw VarveException.invalid(
          "t = " + earlierT + " is outside this database value, which runs from 0 to " + t);
    }
    Schema then = schema.asOf(earlierT);
    SpeculativeTransactions earlier =
        earlierT <= baseT
            ? SpeculativeTransactions.NONE
            : new SpeculativeTransactions(
                speculative.frames.subList(0, (int) (earlierT - baseT)), then);
    return new Snapshot(
        source, earlierT, then, lastFamily, earlier, Math.min(baseT, earlierT), null, today);
  }

  @Override
  public Db with(Frame frame) {
    TieredDb.requireNext(frame, t);
    Schema next = schema.with(frame.datoms());
    List<Frame> frames = new ArrayList<>(speculative.frames);
    frames.add(frame);
    return new Snapshot(
        source,
        t + 1,
        next,
        lastFamily,
        new SpeculativeTransactions(frames, next),
        baseT,
        null,
        today);
  }

  @Override
  public @Nullable Attribute attribute(Object name) {
    Attribute attribute = Names.attribute(schema, name);
    if (attribute != null) {
      return attribute;
    }
    Attribute later = laterAttribute(name);
    if (later == null) {
      throw VarveException.invalid("unknown attribute " + Coercion.describe(name));
    }
    return schema.asOf(baseT).attribute(later.id()) == null ? null : schema.attribute(later.id());
  }

  @Override
  public @Nullable Attribute attributeEver(Object name) {
    Attribute then = attribute(name);
    return then != null ? then : laterAttribute(name);
  }

  private @Nullable Attribute laterAttribute(Object name) {
    return Names.attribute(schemaKnowing(newer -> Names.attribute(newer, name) != null), name);
  }

  @Override
  public long entity(Keyword ident) {
    long e = schema.entity(ident);
    if (e != Ids.NONE) {
      return e;
    }
    long later = schemaKnowing(newer -> newer.entity(ident) != Ids.NONE).entity(ident);
    if (later == Ids.NONE) {
      throw VarveException.invalid("unknown ident " + ident);
    }
    return schema.asOf(baseT).ident(later) == null ? Ids.NONE : later;
  }

  @Override
  public long resolve(Object entity) {
    return Names.resolve(this, entity);
  }

  @Override
  public @Nullable Object coerce(Attribute attribute, Object given) {
    return Names.coerce(this, attribute, given);
  }

  @Override
  public long lookup(int a, Object v) {
    Datom sole = soleHolding(a, v, pins == null);
    if (sole != null) {
      return sole.e();
    }
    Iterator<Datom> holders = fromHistory(Scan.value(a, v), Sieve.OPEN);
    return holders.hasNext() ? holders.next().e() : Ids.NONE;
  }

  @Override
  public List<Datom> facts(long e) {
    return facts(e, Scan.ANY);
  }

  @Override
  public List<Datom> facts(long e, int a) {
    List<Datom> facts = read(e, a);
    if (kept != null) {
      kept.keep(HeapSize.ofDatoms(facts));
    }
    return facts;
  }

  private List<Datom> read(long e, int a) {
    List<Datom> field = pinnedField(e, a);
    if (field != null) {
      return field;
    }
    History history = Objects.requireNonNull(entityHistory(e, a, true));
    if (!history.isGiant()) {
      return isLarge(history, e)
          ? decode(() -> history.facts(e, a, t, schema), HeapSize::ofDatoms)
          : history.facts(e, a, t, schema);
    }
    Attribute only = schema.attribute(a);
    if (only != null && !only.everMany() && t == baseT && Ids.isOrdinary(e)) {
      // A relay answers this too, and keeps what it found, so a party's name takes no scanner.
      Field wanted = new Field(e, a);
      field = source.await(valuesUnlessLarge(List.of(wanted))).get(wanted);
      if (field != null) {
        return field;
      }
    }
    List<Attribute> attributes =
        a == Scan.ANY ? schema.attributes() : only == null ? List.of() : List.of(only);
    List<Datom> unsaved = speculative.select(Scan.entity(e, a), baseT);
    // Whether a history is giant depends on later facts, so it must not decide what a read may
    // hold.
    try (Allowance own = pins == null ? allowance() : pins.allowance.part()) {
      // A transaction that guards an entity reads all of it, and only the heap limits that.
      return scanner()
          .giantEntity(e, attributes, baseT, unsaved, own, pins == null ? unused -> {} : own::take);
    }
  }

  @Override
  public Iterator<Integer> attributesOf(long e) {
    History history = historyOf(e);
    List<Attribute> possible =
        history.isGiant() ? maybeUsedByGiant(e) : history.attributesOf(e, t, schema);
    List<Attribute> quickestFirst =
        possible.stream().sorted(Comparator.comparing(Attribute::everMany)).toList();
    return quickestFirst.stream()
        .map(Attribute::id)
        .filter(a -> scan(Scan.entity(e, a)).hasNext())
        .iterator();
  }

  /** Rules out the attributes that an entity with a giant history has never had. */
  public List<Attribute> maybeUsedByGiant(long e) {
    return scanner()
        .maybeUsed(
            e, schema.attributes(), baseT, speculative.select(Scan.entity(e, Scan.ANY), baseT));
  }

  @Override
  public Iterator<Datom> scan(Scan scan) {
    return scan(scan, Sieve.OPEN);
  }

  @Override
  public Sieve sieve(int a, Object v, int candidates) {
    Attribute attribute = schema.attribute(a);
    return t == baseT && attribute != null && (attribute.indexed() || attribute.isRef())
        ? source.sieve(Key.value(a, v), t, candidates)
        : Sieve.OPEN;
  }

  @Override
  public Iterator<Datom> scan(Scan scan, Sieve sieve) {
    if (isOneEntity(scan) && scan.a() == Scan.ANY && historyOf(scan.firstE()).isGiant()) {
      long e = scan.firstE();
      return Datoms.concat(
          maybeUsedByGiant(e).stream().map(used -> Scan.entity(e, used.id())).toList(), this::scan);
    }
    if (isOneEntity(scan)) {
      Attribute only = schema.attribute(scan.a());
      return only != null && only.many() && historyOf(scan.firstE()).isGiant()
          ? longList(Scan.entity(scan.firstE(), scan.a()))
          : facts(scan.firstE(), scan.a()).iterator();
    }
    if (spansAttributes(scan)) {
      return Datoms.concat(byAttribute(scan), this::scan);
    }
    Datom sole = soleHolding(scan, pins == null);
    return sole != null ? List.of(sole).iterator() : fromHistory(scan, sieve);
  }

  private Iterator<Datom> fromHistory(Scan scan, Sieve sieve) {
    History history = Objects.requireNonNull(historyOf(scan, true));
    if (history.isGiant()) {
      return scanner().facts(scan, baseT, speculative.select(scan, baseT), pinsAllowance());
    }
    Iterator<Datom> facts = history.facts(scan, sieve, t, schema);
    if (scan.index() != Index.VAET || scan.a() != Scan.ANY) {
      return facts;
    }
    List<Datom> byAttribute = new ArrayList<>();
    facts.forEachRemaining(byAttribute::add);
    byAttribute.sort(Index.VAET.historyOrder());
    return byAttribute.iterator();
  }

  @Override
  public Iterator<Datom> history(Scan scan, long afterT) {
    if (afterT >= t) {
      return Collections.emptyIterator();
    }
    if (spansAttributes(scan)) {
      return Datoms.concat(byAttribute(scan), one -> history(one, afterT));
    }
    History history = Objects.requireNonNull(historyOf(scan, true));
    if (history.isGiant()) {
      return scanner()
          .history(scan, afterT, baseT, speculative.select(scan, afterT), pinsAllowance());
    }
    List<Datom> changes =
        (isOneEntity(scan)
                ? isLarge(history, scan.firstE())
                : history.heapBytes() >= BuildLimiter.LEAST_BYTES)
            ? decode(() -> history.changes(scan, afterT, t), HeapSize::ofDatoms)
            : history.changes(scan, afterT, t);
    if (scan.index() != Index.EAVT) {
      changes.sort(scan.index().historyOrder());
    }
    return changes.iterator();
  }

  /**
   * Streams a scan for a caller who may leave it at any step. Between steps it holds nothing that
   * the collector cannot take.
   *
   * @param open reads a part of the scan from this value
   */
  public Iterator<Datom> resumable(Scan scan, Function<Scan, Iterator<Datom>> open) {
    return spansAttributes(scan)
        ? Datoms.concat(byAttribute(scan), one -> resumable(one, open))
        : new Resumable(source, scan, open);
  }

  @Override
  public long @Nullable [] candidates(TextRead read) {
    return TextCandidates.of(
        source.tiered(baseT), read, baseT, speculative.select(Scan.attribute(read.a()), baseT));
  }

  @Override
  public long estimate(Scan scan) {
    if (spansAttributes(scan)) {
      return byAttribute(scan).stream().mapToLong(this::estimate).sum();
    }
    return source.estimate(scan, keyOf(scan), baseT);
  }

  @Override
  public CompletableFuture<Db> pinned(List<Scan> scans, Allowance allowance) {
    Snapshot pinning = pinning(allowance);
    List<Scan> missing = pinning.missing(scans);
    return missing.isEmpty()
        ? CompletableFuture.completedFuture(pinning)
        : pinning.hold(missing, Fields.spanManyFamilies(scans)).thenApply(unused -> pinning);
  }

  @Override
  public CompletableFuture<Unit> prefetch(List<Scan> scans) {
    return load(missing(scans), MOST_PREFETCHED_BYTES, (unused, unused2) -> true);
  }

  @Override
  public CompletableFuture<Long> tAt(long instantMicros, List<Scan> lookups) {
    long imaginedT = speculative.tAt(instantMicros);
    if (imaginedT >= 0) {
      return CompletableFuture.completedFuture(imaginedT);
    }
    Set<Key> missing = new LinkedHashSet<>();
    for (Scan lookup : lookups) {
      History holders = historyOf(lookup, false);
      // The last holder of a value was most likely its holder on the date too.
      long holder = holders == null ? Ids.NONE : holders.lastEntity(t);
      if (holders == null) {
        missing.add(Objects.requireNonNull(keyOf(lookup)));
      } else if (holder != Ids.NONE && !isInMemory(holder)) {
        missing.add(Key.holding(holder));
      }
    }
    return source.tAt(instantMicros, baseT, missing);
  }

  @Override
  public Allowance allowance() {
    return new Allowance(source.readMemory());
  }

  @Override
  public long nextFamily() {
    return Math.max(lastFamily, speculative.lastFamily) + 1;
  }

  @Override
  public int nextMember(long family) {
    Key key = Key.family(family);
    History history = Objects.requireNonNull(historyOf(key, true));
    long last = history.isGiant() ? lastOfGiant(key) : history.lastEntity(t);
    return last == Ids.NONE ? 0 : Ids.member(last) + 1;
  }

  /** Tells whether every transaction of this value was committed, and none only speculative. */
  public boolean isSaved() {
    return t == baseT;
  }

  /** Returns the transactions given to {@link #with}, which follow this value's last real one. */
  public List<Frame> imaginedFrames() {
    return speculative.frames;
  }

  /**
   * Returns the same value, on which new entities start families from {@link
   * Ids#FIRST_TRIED_FAMILY}. Their ids then depend on nothing that was saved after t.
   */
  public Snapshot forTrying() {
    long last = Math.max(lastFamily, Ids.FIRST_TRIED_FAMILY - 1);
    return new Snapshot(source, t, schema, last, speculative, baseT, null, today);
  }

  /** Returns the same value, which asks for today's schema before it calls a name unknown. */
  public Snapshot withToday(LaterNames newest) {
    return new Snapshot(source, t, schema, lastFamily, speculative, baseT, null, newest);
  }

  /** Returns the same value for a transaction's rules, which keep the facts that they read. */
  public Snapshot keptIn(Hold hold) {
    return new Snapshot(source, t, schema, lastFamily, speculative, baseT, null, today, hold);
  }

  /** Returns the schema in which to look for a name that was given after t. */
  private Schema schemaKnowing(Predicate<Schema> knows) {
    return today.knowing(source.schema(), knows);
  }

  /** Returns the same value for one thread's use, which keeps what {@link #pin} loads. */
  Snapshot pinning(Allowance allowance) {
    return new Snapshot(
        source, t, schema, lastFamily, speculative, baseT, new Pins(allowance), today);
  }

  /** Fetches these scans together and holds them, in place of those held before. */
  void pin(List<Scan> scans) {
    Outlined.run(() -> source.await(hold(scans, Fields.spanManyFamilies(scans))));
  }

  /**
   * Holds some scans: as single values if that is asked for and suits them, or else in histories.
   */
  private CompletableFuture<Unit> hold(List<Scan> scans, boolean asFields) {
    Pins held = Objects.requireNonNull(pins);
    Hold room = held.startBatch();
    Fields.Split split =
        asFields && t == baseT
            ? Fields.split(scans, schema, source)
            : new Fields.Split(List.of(), scans);
    CompletableFuture<Map<Field, List<Datom>>> fields =
        split.narrow().isEmpty()
            ? CompletableFuture.completedFuture(Map.of())
            : valuesUnlessLarge(split.narrow());
    Map<Key, History> loaded = new HashMap<>();
    BiPredicate<Key, History> keeper =
        (key, history) -> {
          boolean isKept = room.offer(history);
          if (isKept) {
            loaded.put(key, history);
          }
          // Small ones that find no room are still worth fetching together, for the cache.
          return isKept || history.heapBytes() < Hold.LARGE_BYTES;
        };
    CompletableFuture<Map<Field, List<Datom>>> counted =
        fields.thenApply(found -> {
          room.need(found.values().stream().mapToLong(HeapSize::ofDatoms).sum());
          return found;
        });
    return load(split.whole(), Runs.BATCH_BYTES, keeper)
        .thenCombine(
            counted,
            (unused, found) -> {
              held.loaded = loaded;
              held.fields = found;
              return Unit.UNIT;
            });
  }

  /** A value that is not held is read from its history, when it is needed. */
  private CompletableFuture<Map<Field, List<Datom>>> valuesUnlessLarge(List<Field> fields) {
    CompletableFuture<Map<Field, List<Datom>>> values;
    try {
      values = source.values(fields, t);
    } catch (VarveException e) {
      values = CompletableFuture.failedFuture(e);
    }
    return values.exceptionally(failure -> {
      if (VarveException.from(failure).code() != ErrorCode.TOO_LARGE) {
        throw VarveException.from(failure);
      }
      return Map.of();
    });
  }

  /** Tells whether there is nothing to prefetch for a scan. */
  boolean isInMemory(Scan scan) {
    return historyOf(scan, false) != null || soleHolding(scan, false) != null;
  }

  /** Returns all that holds for a scan of a unique value, if the backend knows a holder of it. */
  private @Nullable Datom soleHolding(Scan scan, boolean fetch) {
    Object value = scan.index() == Index.AVET ? scan.soleValue() : null;
    Datom holding = value == null ? null : soleHolding(scan.a(), value, fetch);
    return holding != null && scan.contains(holding) ? holding : null;
  }

  private @Nullable Datom soleHolding(int a, Object value, boolean fetch) {
    Attribute attribute = schema.attribute(a);
    if (attribute == null || !attribute.isUnique() || t != baseT) {
      return null;
    }
    Key key = Key.value(a, value);
    return fetch ? source.fetchHolding(key, t, schema) : source.knownHolding(key, t, schema);
  }

  /** Returns the history that holds an entity, which may be giant. */
  public History historyOf(long e) {
    return Objects.requireNonNull(entityHistory(e, Scan.ANY, true));
  }

  /**
   * Returns a family's history if that shows every owner of its members, and otherwise a giant one.
   * See {@link Enclosures}.
   */
  public History enclosed(long family) {
    if (t != baseT) {
      return History.GIANT;
    }
    History owners = source.peek(Key.owners(family), t);
    if (owners == null) {
      prefetchEnclosed(List.of(family));
      owners = Objects.requireNonNull(historyOf(Key.owners(family), true));
    }
    return owners.isGiant() ? owners : Objects.requireNonNull(historyOf(Key.family(family), true));
  }

  /** Fetches together what {@link #enclosed} reads for some distinct families. */
  public void prefetchEnclosed(Collection<Long> families) {
    List<Key> missing = new ArrayList<>();
    for (long family : t == baseT ? families : List.<Long>of()) {
      missing.addAll(List.of(Key.family(family), Key.owners(family)));
    }
    missing.removeIf(key -> source.peek(key, t) != null);
    if (!missing.isEmpty()) {
      // Only the cache keeps them, so this stops before it would push its own start out.
      long[] spareBytes = {MOST_PREFETCHED_BYTES};
      BiPredicate<Key, History> taker =
          (key, history) -> (spareBytes[0] -= history.heapBytes()) > 0;
      Outlined.run(() -> source.await(source.load(missing, t, taker)));
    }
  }

  /** As {@link #historyOf(long)}, or null if that takes a fetch. */
  public @Nullable History peek(long e) {
    History history = entityHistory(e, Scan.ANY, false);
    return history == null || history.heapBytes() < Hold.LARGE_BYTES ? history : historyOf(e);
  }

  /**
   * Tells whether the history that holds a scan has at most so many datoms, without decoding it.
   */
  public boolean isShort(Scan scan, int mostDatoms) {
    History history = Objects.requireNonNull(historyOf(scan, true));
    return !history.isGiant() && history.datoms() <= mostDatoms;
  }

  /** Returns about how many bytes a scan decodes, or the highest long if it fetches or streams. */
  public long bytesInMemory(Scan scan) {
    History history = historyOf(scan, false);
    if (history == null || history.isGiant()) {
      return Long.MAX_VALUE;
    }
    return isOneEntity(scan) ? history.bytesOf(scan.firstE()) : history.heapBytes();
  }

  /** Tells whether an entity's part of a history has to be read through {@link #decode}. */
  private static boolean isLarge(History history, long e) {
    return history.heapBytes() >= BuildLimiter.LEAST_BYTES
        && history.bytesOf(e) >= BuildLimiter.LEAST_BYTES;
  }

  /**
   * Decodes what may be large, and counts it until the same thread next does. Few threads do so at
   * once, so the work must only compute.
   */
  public <T extends @Nullable Object> T decode(Supplier<T> work, ToLongFunction<T> size) {
    NonBlockingAttempt.beforeSlowWork();
    return source.inTurn(
        source.readMemory().decoding,
        () -> {
          T decoded = work.get();
          if (pins != null) {
            pins.decoded(size.applyAsLong(decoded));
          }
          return decoded;
        });
  }

  /** Returns null unless the value was fetched without its entity's history. */
  public @Nullable List<Datom> pinnedField(long e, int a) {
    return pins == null || pins.fields.isEmpty() ? null : pins.fields.get(new Field(e, a));
  }

  public boolean isInMemory(long e) {
    return entityHistory(e, Scan.ANY, false) != null;
  }

  private List<Scan> missing(List<Scan> scans) {
    List<Scan> missing = new ArrayList<>();
    for (Scan scan : scans) {
      if (!isInMemory(scan)) {
        missing.add(scan);
      }
    }
    return missing;
  }

  /** Gives a taker the scans' histories, until it returns false or they have reached some size. */
  private CompletableFuture<Unit> load(
      List<Scan> scans, long mostBytes, BiPredicate<Key, History> taker) {
    return new Loading(scans, mostBytes, taker).round();
  }

  /** Loads some scans' keys, and then narrower ones for as long as they prove to be giant. */
  private final class Loading {
    private final List<Scan> scans;
    private final BiPredicate<Key, History> taker;
    private final Map<Key, Boolean> isGiant = new HashMap<>();
    private long spareBytes;

    Loading(List<Scan> scans, long mostBytes, BiPredicate<Key, History> taker) {
      this.scans = scans;
      this.taker = taker;
      this.spareBytes = mostBytes;
    }

    CompletableFuture<Unit> round() {
      Set<Key> keys = new LinkedHashSet<>();
      for (Scan scan : scans) {
        Key key = keyOf(scan);
        while (key != null && isGiant.containsKey(key)) {
          key = isOneEntity(scan) && isGiant.get(key) ? key.narrowedTo(scan.firstE()) : null;
        }
        if (key != null) {
          keys.add(key);
        }
      }
      return keys.isEmpty()
          ? Unit.done()
          : then(
              source.load(keys, baseT, this::take),
              unused -> spareBytes > 0 && isGiant.containsValue(true) ? round() : Unit.done());
    }

    private boolean take(Key key, History history) {
      isGiant.put(key, history.isGiant());
      spareBytes = taker.test(key, history) ? spareBytes - history.heapBytes() : 0;
      return spareBytes > 0;
    }
  }

  /** A backend that blocks must not be called from a future's callback. */
  private static <A, B> CompletableFuture<B> then(
      CompletableFuture<A> first, Function<A, CompletableFuture<B>> next) {
    return first.state() == Future.State.SUCCESS
        ? next.apply(first.resultNow())
        : first.thenCompose(next);
  }

  /** Returns the key whose history holds a scan, or null if the scan has to be streamed. */
  private @Nullable Key keyOf(Scan scan) {
    if (scan.index() == Index.EAVT || scan.index() == Index.AEVT) {
      boolean narrow = scan.firstE() == scan.lastE() || Views.isWithinFamily(scan);
      return narrow && isId(scan.firstE()) ? Key.holding(scan.firstE()) : null;
    }
    Object value = scan.soleValue();
    if (value == null) {
      return null;
    }
    if (scan.a() == Scan.ANY) {
      return scan.index() == Index.VAET && value instanceof Long target ? Key.refs(target) : null;
    }
    return source.hasValueKeys(scan.a()) && speculative.links(scan.a())
        ? Key.value(scan.a(), value)
        : null;
  }

  /** Returns a history that holds a scan, a giant one if none does, or null if it may not fetch. */
  private @Nullable History historyOf(Scan scan, boolean fetch) {
    if (isOneEntity(scan)) {
      return entityHistory(scan.firstE(), scan.a(), fetch);
    }
    if (scan.firstE() > scan.lastE()
        || (scan.a() != Scan.ANY
            && (scan.index() == Index.VAET
                ? !Datoms.isRef(scan.a(), schema)
                : schema.attribute(scan.a()) == null))) {
      return History.EMPTY;
    }
    Key key = keyOf(scan);
    return key == null ? History.GIANT : historyOf(key, fetch);
  }

  private @Nullable History entityHistory(long e, int a, boolean fetch) {
    History recent = pins == null ? null : pins.recent(e);
    if (recent != null) {
      return recent;
    }
    if (!isId(e)) {
      return History.EMPTY;
    }
    History alone = t == baseT ? source.peekEntity(e, a) : null;
    if (alone != null) {
      return alone;
    }
    for (Key key = Key.holding(e); key != null; key = key.narrowedTo(e)) {
      History history = historyOf(key, fetch);
      if (history == null || !history.isGiant()) {
        if (pins != null && history != null && key.kind() != Key.Kind.ENTITY) {
          pins.remember(e, history);
        }
        return history;
      }
    }
    return History.GIANT;
  }

  private @Nullable History historyOf(Key key, boolean fetch) {
    History history = pins == null || pins.loaded.isEmpty() ? null : pins.loaded.get(key);
    if (history == null) {
      history = source.peek(key, baseT);
    }
    if (history == null && fetch) {
      history = Outlined.call(() -> source.await(source.load(List.of(key), baseT))).get(key);
    }
    History joined = history == null ? null : speculative.join(key, history);
    if (joined != null && fetch && pins != null) {
      pins.use(joined);
    }
    return joined;
  }

  /** Reads on from the last answer, so that a growing family is streamed only once. */
  private long lastOfGiant(Key key) {
    TieredDb tiered = source.tiered(baseT);
    TieredDb.LastEntity known = tiered.lastEntities.getIfPresent(key.id());
    if (known == null || known.t() > baseT) {
      known = new TieredDb.LastEntity(-1, Ids.NONE);
    }
    Scan family = key.scan();
    long last = known.e();
    Iterator<Datom> later =
        history(family.entities(Math.max(family.firstE(), last + 1), family.lastE()), known.t());
    while (later.hasNext()) {
      last = later.next().e();
    }
    if (t == baseT) {
      tiered.lastEntities.put(key.id(), new TieredDb.LastEntity(t, last));
    }
    return last;
  }

  private Iterator<Datom> longList(Scan field) {
    return scanner().longList(field, baseT, speculative.select(field, baseT), pinsAllowance());
  }

  private @Nullable Allowance pinsAllowance() {
    return pins == null ? null : pins.allowance;
  }

  private Scanner scanner() {
    return source.tiered(baseT).scanner;
  }

  /** Splits a scan of a whole index. Which attributes AVET has is decided as of t. */
  private List<Scan> byAttribute(Scan scan) {
    return schema.attributes().stream()
        .filter(attribute -> scan.index() == Index.AEVT || attribute.indexed())
        .map(attribute ->
            new Scan(
                scan.index(), attribute.id(), scan.firstE(), scan.lastE(), scan.from(), scan.to()))
        .toList();
  }

  private static boolean spansAttributes(Scan scan) {
    return scan.a() == Scan.ANY && (scan.index() == Index.AEVT || scan.index() == Index.AVET);
  }

  private static boolean isOneEntity(Scan scan) {
    return scan.firstE() == scan.lastE()
        && (scan.index() == Index.EAVT || scan.index() == Index.AEVT);
  }

  private static boolean isId(long e) {
    return e >= 0 && e < Ids.LIMIT;
  }
}
