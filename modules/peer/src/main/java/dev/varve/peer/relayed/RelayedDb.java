package dev.varve.peer.relayed;

import dev.varve.db.Backend;
import dev.varve.db.Batches;
import dev.varve.db.Db;
import dev.varve.db.TieredDb;
import dev.varve.db.history.Field;
import dev.varve.db.history.HeapSize;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.history.Sieve;
import dev.varve.db.memory.ReadMemory;
import dev.varve.feed.RelayProtocol.Found;
import dev.varve.feed.RelayProtocol.Hint;
import dev.varve.feed.RelayProtocol.News;
import dev.varve.feed.RelayProtocol.Read;
import dev.varve.feed.RelayProtocol.Values;
import dev.varve.feed.Timed;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.peer.relayed.Fetcher.Fetched;
import dev.varve.peer.relayed.PeerCache.Held;
import dev.varve.runtime.Deadline;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.runtime.flow.FifoCache;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The backend of a peer that reads through relays. What its cache lacks costs one call on the
 * reading thread, so every future that it returns is complete. Thread-safe.
 */
public final class RelayedDb implements Backend {
  /** An estimate is used until the database has grown by a sixteenth, or for this long. */
  private static final long ESTIMATE_LIFE_NS = Duration.ofMinutes(1).toNanos();

  private static final int ESTIMATE_GROWTH = 16;
  private static final int MOST_ESTIMATES = 1024;

  /** An estimate's scan is kept with it, and counts as one more for so many bytes of its values. */
  private static final int BYTES_PER_ESTIMATE = 1024;

  private static final long LONGEST_JOIN_NS = Duration.ofMinutes(1).toNanos();

  private static final int LONG_LIST = 512;

  private record Estimate(long datoms, long t, long madeNs, int weight) {}

  /**
   * What reads must have in common to share a fetch. One that needs more might be held up by that,
   * and one with other time left would hedge too late for the rest, or give up too soon.
   */
  private record Need(List<Key> keys, boolean isDated, boolean holderWillDo, long roughlyLeftNs) {}

  final Newest newest;
  final BusySpell busy;
  final LikelyHolders holders = new LikelyHolders();

  private final Host host;
  private final Relays relays;
  private final Direct direct;
  private final ReadMemory readMemory;
  private final PeerCache cache;
  private final Fetcher fetcher;
  private final FifoCache<Scan, Estimate> estimates =
      new FifoCache<>(MOST_ESTIMATES, Estimate::weight, (unused, unused2) -> {});

  /** The fetches that others may wait for. One that fails gives them nothing. */
  private final Map<Need, CompletableFuture<List<Held>>> underWay = new ConcurrentHashMap<>();

  private long cacheLimit;

  RelayedDb(Host host, Relays relays, Direct direct, long cacheBytes, ReadMemory readMemory) {
    this.host = host;
    this.relays = relays;
    this.direct = direct;
    this.readMemory = readMemory;
    cache = new PeerCache(cacheBytes, host.metrics());
    busy = new BusySpell(host, relays, direct, this::handOver, this::newestDb, cacheBytes);
    newest = new Newest(host, this, busy);
    fetcher = new Fetcher(host, relays, direct, newest, busy, cache, readMemory);
    limitCache(cacheBytes);
  }

  private Db newestDb() {
    return newest.view().db();
  }

  /** What a fetch brings during a spell goes to the peer's own database, so all is fetched once. */
  private void handOver() {
    for (Iterator<Held> all = cache.all().iterator(); all.hasNext(); ) {
      Map<Key, Held> batch = new LinkedHashMap<>();
      while (all.hasNext() && batch.size() < Batches.SIZE) {
        Held held = all.next();
        batch.put(held.key(), held);
      }
      var unused = fetcher.fetchAhead(batch, newestDb().t());
    }
  }

  /** Tells whether a pull should {@link #start} here. If not, the engine finds all in memory. */
  public boolean callsForReads() {
    return !busy.isOn();
  }

  /** Takes how long one of the application's reads took. */
  public void countRead(long ns) {
    relays.queue.countRead(ns, busy.isOn());
  }

  /** Tells whether some reads that need a call are being refused. */
  public boolean isShedding() {
    return relays.isShedding();
  }

  /**
   * Returns the refusal of a pull that is about to {@link #start}, or null if it is let in or needs
   * no call.
   */
  public @Nullable VarveException refusal(Key given, boolean byHolder, long t, long micros) {
    long e = byHolder ? holders.get(given.hash()) : Ids.NONE;
    boolean calls =
        micros != Position.NEVER || held(e == Ids.NONE ? given : Key.holding(e), t).coversT() < t;
    return calls && relays.usesRelay() && relays.queue.refusesClaim()
        ? VarveException.shed(ReadQueue.REFUSAL)
        : null;
  }

  /** Sets the most heap that the cache may take. For one thread. */
  void limitCache(long bytes) {
    if (bytes != cacheLimit) {
      cacheLimit = bytes;
      host.heap().cache("relayed histories", bytes, cache::resize);
    }
  }

  /** Caches the families that came with a poll, where a look-up of their values finds them. */
  void keepWritten(News news) {
    for (Found found : news.written()) {
      cache.join(null, found);
    }
    for (Hint hint : news.hints()) {
      holders.put(hint.value(), Ids.of(hint.family(), 0));
    }
  }

  /**
   * Starts to read one key, with at most one call. {@link Read} explains the times. If a like read
   * is fetching the key, it waits for that and looks again, so a crowd gets a history once. Keep
   * this method whole: see {@link dev.varve.peer.relayed}.
   *
   * @param byHolder whether the key is a unique value, for which its likely holder is wanted
   */
  public EntityRead start(Key given, boolean byHolder, long t, long micros, boolean judged) {
    List<Held> shared = List.of();
    while (true) {
      long e = byHolder ? holders.get(given.hash()) : Ids.NONE;
      Key key = e == Ids.NONE ? given : Key.holding(e);
      boolean holderWillDo = byHolder && e == Ids.NONE;
      Held held = held(key, t);
      for (int i = 0; i < shared.size(); i++) {
        Held other = shared.get(i);
        held = other.coversT() > held.coversT() && other.key().equals(key) ? other : held;
      }
      Need need =
          held.coversT() < t && patienceNs() > 0
              ? new Need(List.of(key), micros != Position.NEVER, holderWillDo, roughlyLeftNs())
              : null;
      CompletableFuture<List<Held>> own = need == null ? null : new CompletableFuture<>();
      CompletableFuture<List<Held>> other = own == null ? null : underWay.putIfAbsent(need, own);
      if (other != null) {
        List<Held> brought = join(other);
        shared = brought.isEmpty() ? shared : brought;
        continue;
      }
      Fetched fetched = null;
      try {
        if (held.coversT() < t || micros != Position.NEVER) {
          fetched = fetcher.fetch(held, holderWillDo, t, micros, judged);
        } else {
          fetched = new Fetched(t, shared.isEmpty() ? List.of(held) : before(held, shared));
        }
        return new EntityRead(this, holderWillDo ? learnHolder(given, fetched) : e, fetched);
      } finally {
        if (own != null) {
          underWay.remove(need);
          own.complete(fetched == null ? List.of() : fetched.histories());
        }
      }
    }
  }

  /** A read that the relays have had their share of must be free to go to storage by itself. */
  private long patienceNs() {
    Deadline deadline = host.deadline();
    return deadline == null
        ? Long.MAX_VALUE
        : deadline.leftNs(host.nowNs()) - deadline.limitNs() / 5 * 2;
  }

  /** Keeps the three highest bits, so times that come out equal differ by less than a quarter. */
  private long roughlyLeftNs() {
    Deadline deadline = host.deadline();
    long leftNs = deadline == null ? Long.MAX_VALUE : deadline.leftNs(host.nowNs());
    return leftNs & -(Long.highestOneBit(leftNs) >> 2);
  }

  private List<Held> join(CompletableFuture<List<Held>> other) {
    host.awaitAtMost(Duration.ofNanos(Math.clamp(patienceNs(), 1, LONGEST_JOIN_NS)), other);
    return other.getNow(List.of());
  }

  private static List<Held> before(Held first, List<Held> rest) {
    return Stream.concat(Stream.of(first), rest.stream()).toList();
  }

  /** Fetches the history of a value whose likely holder did not hold it. */
  void findHolder(Key value, long t) {
    learnHolder(value, start(value, false, t, Position.NEVER, false).fetched);
  }

  /** Takes what was sent for a unique value, and returns the entity that is likely to hold it. */
  private long learnHolder(Key value, Fetched fetched) {
    Held first = fetched.first();
    long e =
        first.key().kind() == Key.Kind.FAMILY
            ? Ids.of(first.key().id(), 0)
            : first.history().lastEntity(fetched.t());
    if (e != Ids.NONE) {
      holders.put(value.hash(), e);
    }
    return e;
  }

  /** Returns what this peer has of a key's history, which may stop short of t. */
  private Held held(Key key, long t) {
    Held held = cache.get(key);
    if (held.coversT() >= t) {
      return held;
    }
    Newest.Known known = newest.known();
    if (held.coversT() >= known.sharedT() && t <= known.view().db().t() && isShared(key)) {
      return new Held(key, held.history(), t);
    }
    TieredDb own = direct.ifReaching(t);
    History stored = own == null ? null : own.peek(key, t);
    return stored == null ? held : new Held(key, stored, t);
  }

  private static boolean isShared(Key key) {
    return key.kind() == Key.Kind.FAMILY
        ? key.id() == Ids.SCHEMA_FAMILY
        : !key.isLookup() && Ids.family(key.scan().firstE()) == Ids.SCHEMA_FAMILY;
  }

  @Override
  public Schema schema() {
    return newestDb().schema();
  }

  @Override
  public boolean hasValueKeys(int a) {
    return Key.hasValueKeys(schema().attribute(a));
  }

  @Override
  public @Nullable History peek(Key key, long t) {
    TieredDb own = busy.reaching(t);
    History followed = own == null ? null : own.peek(key, t);
    if (followed != null) {
      return followed;
    }
    Held held = held(key, t);
    return held.coversT() >= t ? held.history() : null;
  }

  @Override
  public CompletableFuture<Unit> load(
      Collection<Key> keys, long t, BiPredicate<Key, History> taker) {
    if (keys.size() == 1) {
      Held sole = start(keys.iterator().next(), false, t, Position.NEVER, false).fetched.first();
      var unused = taker.test(sole.key(), sole.history());
      return Unit.done();
    }
    Map<Key, Held> missing = new LinkedHashMap<>();
    for (Key key : keys) {
      Held held = held(key, t);
      if (held.coversT() < t) {
        missing.put(key, held);
      } else if (!taker.test(key, held.history())) {
        return Unit.done();
      }
    }
    // A reply is limited in size, so it may take several.
    while (!missing.isEmpty()) {
      for (Held held : fetchOrJoin(missing, t)) {
        if (held.coversT() < t) {
          missing.computeIfPresent(held.key(), (unused, unused2) -> held);
        } else if (missing.remove(held.key()) != null && !taker.test(held.key(), held.history())) {
          return Unit.done();
        }
      }
    }
    return Unit.done();
  }

  /** Another's batch may bring only some keys, or none, and may stop short of t. */
  private List<Held> fetchOrJoin(Map<Key, Held> missing, long t) {
    Key first = missing.keySet().iterator().next();
    Held meanwhile = held(first, t);
    if (meanwhile.coversT() >= t) {
      return List.of(meanwhile);
    }
    Need need = new Need(List.copyOf(missing.keySet()), false, false, roughlyLeftNs());
    CompletableFuture<List<Held>> own = new CompletableFuture<>();
    CompletableFuture<List<Held>> other = underWay.putIfAbsent(need, own);
    if (other != null) {
      return patienceNs() > 0 ? join(other) : fetcher.fetchAhead(missing, t);
    }
    List<Held> brought = List.of();
    try {
      brought = fetcher.fetchAhead(missing, t);
      return brought;
    } finally {
      underWay.remove(need);
      own.complete(brought);
    }
  }

  /** A pull asks for its date and its entity together through {@link #start}. */
  @Override
  public CompletableFuture<Long> tAt(long instantMicros, long t, Collection<Key> alongside) {
    return CompletableFuture.completedFuture(fetcher.tAt(instantMicros, t));
  }

  /** Follows a hint, and checks it against the family, which is about to be read anyway. */
  @Override
  public @Nullable Datom knownHolding(Key value, long t, Schema schema) {
    long e = holders.get(value.hash());
    History family = e == Ids.NONE ? null : peek(Key.holding(e), t);
    return family == null ? null : family.holding(e, value, t, schema);
  }

  /** Makes no call if the value's own history is at hand, since that decides. */
  @Override
  public @Nullable Datom fetchHolding(Key value, long t, Schema schema) {
    Held own = held(value, t);
    if (!relays.usesRelay() || busy.isOn() || (own.coversT() >= t && !own.history().isGiant())) {
      return knownHolding(value, t, schema);
    }
    EntityRead read = start(value, true, t, Position.NEVER, false);
    long e = read.holder(value, t, schema);
    History family = e == Ids.NONE ? null : read.held(e, t);
    return family == null ? null : family.holding(e, value, t, schema);
  }

  @Override
  public boolean prefersWhole(long family) {
    return busy.isOn();
  }

  @Override
  public CompletableFuture<Map<Field, List<Datom>>> values(List<Field> fields, long t) {
    Values request = new Values(fields, t);
    return CompletableFuture.completedFuture(
        relays.read(
            Timed.Priority.ofValues(fields.size()),
            Timed.VALUES,
            request,
            reply -> byField(fields, reply.datoms()),
            () -> await(direct.reaching(t).values(fields, t))));
  }

  /** A long list is worth opening the runs for, as a scan is. A short one is tested by value. */
  @Override
  public Sieve sieve(Key value, long t, int candidates) {
    TieredDb own =
        candidates >= LONG_LIST || !relays.usesRelay() ? direct.reaching(t) : direct.ifReaching(t);
    return own == null ? Sieve.OPEN : own.sieve(value, t, candidates);
  }

  @Override
  public long estimate(Scan scan, @Nullable Key key, long t) {
    TieredDb own = busy.reaching(t);
    if (own != null) {
      return own.estimate(scan, key, t);
    }
    // The refs to an entity are about to be read, and are seldom many, so one call serves for both.
    if (key != null
        && scan.index() == Index.VAET
        && scan.soleValue() instanceof Long target
        && Ids.isOrdinary(target)) {
      var unused = load(List.of(key), t);
    }
    Held held = key == null || scan.soleValue() == null ? null : cache.get(key);
    if (held != null && held.coversT() >= 0 && !held.history().isGiant()) {
      return held.history().datoms();
    }
    long newestT = newestDb().t();
    Estimate known = estimates.get(scan);
    if (known == null
        || newestT - known.t > known.t / ESTIMATE_GROWTH
        || (newestT > known.t && host.nowNs() - known.madeNs > ESTIMATE_LIFE_NS)) {
      long datoms =
          relays.read(
              Timed.Priority.LIST,
              Timed.ESTIMATE,
              scan,
              Function.identity(),
              () -> direct.reaching(newestT).estimate(scan, key, newestT));
      known =
          new Estimate(
              datoms,
              newestT,
              host.nowNs(),
              1 + (bytesOf(scan.from()) + bytesOf(scan.to())) / BYTES_PER_ESTIMATE);
      estimates.merge(scan, known, (unused, newer) -> newer);
    }
    return known.datoms;
  }

  private static int bytesOf(Scan.@Nullable Bound bound) {
    return bound == null ? 0 : HeapSize.ofValue(bound.value());
  }

  @Override
  public TieredDb tiered(long t) {
    return direct.reaching(t);
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    return host.await(future);
  }

  @Override
  public ReadMemory readMemory() {
    return readMemory;
  }

  private static Map<Field, List<Datom>> byField(List<Field> fields, List<Datom> datoms) {
    Map<Field, List<Datom>> values = HashMap.newHashMap(fields.size());
    fields.forEach(field -> values.put(field, List.of()));
    datoms.forEach(datom -> values.put(new Field(datom.e(), datom.a()), List.of(datom)));
    return values;
  }
}
