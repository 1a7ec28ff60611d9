package dev.varve.peer.relayed;

import dev.varve.db.Backend;
import dev.varve.db.Db;
import dev.varve.db.TieredDb;
import dev.varve.db.history.Field;
import dev.varve.db.history.HeapSize;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.history.Sieve;
import dev.varve.db.memory.Hold;
import dev.varve.db.memory.ReadMemory;
import dev.varve.feed.Follower;
import dev.varve.feed.Progress;
import dev.varve.feed.RelayProtocol.Date;
import dev.varve.feed.RelayProtocol.Found;
import dev.varve.feed.RelayProtocol.Heard;
import dev.varve.feed.RelayProtocol.News;
import dev.varve.feed.RelayProtocol.Read;
import dev.varve.feed.RelayProtocol.Reply;
import dev.varve.feed.RelayProtocol.Status;
import dev.varve.feed.RelayProtocol.Values;
import dev.varve.feed.RelayProtocol.Wait;
import dev.varve.feed.RelayProtocol.Want;
import dev.varve.feed.Timed;
import dev.varve.index.run.Runs;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.peer.relayed.PeerCache.Held;
import dev.varve.runtime.AccessVersion;
import dev.varve.runtime.HeapBudget;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.runtime.flow.FifoCache;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BiPredicate;
import org.jspecify.annotations.Nullable;

/**
 * The backend of a peer that reads through relays. What its cache lacks is copied from the relay's
 * file or costs one call, both on the reading thread, so every future that it returns is complete.
 * Thread-safe.
 */
final class RelayedDb implements Backend {
  /** An estimate is used until the database has grown by a sixteenth, or for this long. */
  private static final long ESTIMATE_LIFE_NS = Duration.ofMinutes(1).toNanos();

  /** A read within so many transactions of the newest fetches all, so that it stays current. */
  private static final int NEARLY_NEWEST = 16;

  private static final int ESTIMATE_GROWTH = 16;
  private static final int MOST_ESTIMATES = 1024;

  /** An estimate's scan is kept with it, and counts as one more for so many bytes of its values. */
  private static final int BYTES_PER_ESTIMATE = 1024;

  private static final int LONG_LIST = 512;

  private record Estimate(long datoms, long t, long madeNs, int weight) {}

  final LocalFile file;
  final AccessVersion access;

  /** One fetch at a time asks for the news, or each would be sent all that the peer has missed. */
  private final Semaphore askingForNews = new Semaphore(1);

  private final Host host;
  private final Relays relays;
  private final Direct direct;
  private final ReadMemory readMemory;
  private final PeerCache cache;
  private final LikelyHolders holders = new LikelyHolders();
  private final Progress progress = new Progress(Position.start(false));
  private final FifoCache<Scan, Estimate> estimates =
      new FifoCache<>(MOST_ESTIMATES, Estimate::weight, (unused, unused2) -> {});
  private final Map<Key, CompletableFuture<Held>> underWay = new ConcurrentHashMap<>();
  private final AtomicBoolean hearingFromFile = new AtomicBoolean();
  private final HeapBudget.Account heap;
  private volatile long heardNs;
  private volatile long askedNs;
  private volatile long schemaBytes;
  private long cacheLimit;

  RelayedDb(Host host, Relays relays, Direct direct, long cacheBytes, ReadMemory readMemory) {
    this.host = host;
    this.access = AccessVersion.of(host);
    this.relays = relays;
    this.direct = direct;
    this.readMemory = readMemory;
    this.cache = new PeerCache(this, cacheBytes, host.metrics());
    this.heardNs = host.nowNs();
    this.heap = host.heap();
    limitCache(cacheBytes);
    this.file = new LocalFile(host, relays, () -> state().view().db().t());
  }

  /** Sets the most heap that the cache may take. For one thread. */
  void limitCache(long bytes) {
    if (bytes != cacheLimit) {
      cacheLimit = bytes;
      heap.cache("relayed histories", bytes, cache::resize);
    }
  }

  PeerCache.State state() {
    return cache.state();
  }

  Progress progress() {
    return progress;
  }

  /** Returns when a relay last sent the news in a reply. */
  long heardNs() {
    return heardNs;
  }

  /** Tells whether a fetch that asked for the news by some moment is still under way. */
  boolean awaitsNewsSince(long latestNs) {
    return askingForNews.availablePermits() == 0
        && askedNs - heardNs >= 0
        && askedNs - latestNs <= 0;
  }

  /** Returns a request for the news alone. */
  Read poll(Wait until) {
    return new Read(cache.heard(List.of()), until, List.of(), null);
  }

  /** Takes a reply's news, and tells whether it could: the access list has to come first. */
  boolean hear(Read request, Reply reply) {
    if (!access.isHeld()) {
      return false;
    }
    cache.apply(request.heard(), reply.news());
    if (schema().heapBytes() != schemaBytes) {
      schemaBytes = schema().heapBytes();
      heap.hold("relayed schema", schemaBytes);
    }
    heardNs = host.nowNs();
    file.permit(true);
    progress.advance(state().view().position());
    return true;
  }

  /** Caches the families that came with a poll, where a look-up of their values finds them. */
  void keepWritten(Reply reply) {
    Db newest = state().view().db();
    for (Found found : reply.found()) {
      if (cache.get(found.key()).coversT() < found.coversT()) {
        long e = Ids.of(found.key().id(), 0);
        long t = Math.min(found.coversT(), newest.t());
        for (Datom fact : keep(found, Held.NOTHING).facts(e, Scan.ANY, t, newest.schema())) {
          if (newest.schema().attributeOf(fact.a()).isUnique()) {
            holders.put(Key.value(fact.a(), fact.v()), found.key().id());
          }
        }
      }
    }
  }

  /**
   * Takes the news from the relay's file, and tells whether it could. Nobody waits for another who
   * is doing so: on busy cores, a queue of cheap threads for a lock moves by one for each round of
   * their scheduler, and would hold the follower too.
   */
  boolean hearFromFile() {
    FileReader shared = file.reader();
    if (shared == null || !hearingFromFile.compareAndSet(false, true)) {
      return false;
    }
    try {
      Position before = state().view().position();
      Heard heard = cache.heard(List.of());
      News news =
          shared.news(
              heard,
              version -> {
                access.hear(version);
                return access.isHeld();
              });
      if (news == null || !news.status().position().isAfter(before)) {
        return news != null;
      }
      cache.apply(heard, news);
    } finally {
      hearingFromFile.set(false);
    }
    progress.advance(state().view().position());
    return true;
  }

  /** Takes the news from this peer's own feed, which does not say which keys changed. */
  void hear(Follower follower) {
    Follower.View view = follower.view();
    Status status =
        new Status(
            view.position(),
            view.db().nextFamily() - 1,
            follower.indexedT(),
            follower.noveltyDatoms(),
            follower.writer(),
            false);
    cache.advance(status, view.db().schema(), null);
    progress.advance(state().view().position());
  }

  @Override
  public Schema schema() {
    return state().view().db().schema();
  }

  @Override
  public boolean hasValueKeys(int a) {
    return Key.hasValueKeys(schema().attribute(a));
  }

  @Override
  public @Nullable History peek(Key key, long t) {
    Held held = cache.get(key);
    if (held.coversT() >= t) {
      return held.history();
    }
    TieredDb own = relays.current() < relays.size() ? null : direct.ifReaching(t);
    return own == null ? null : own.peek(key, t);
  }

  @Override
  public CompletableFuture<Unit> load(
      Collection<Key> keys, long t, BiPredicate<Key, History> taker) {
    Map<Key, Held> missing = new LinkedHashMap<>();
    for (Key key : keys) {
      Held held = cache.get(key);
      History history = held.coversT() >= t ? held.history() : copy(key, held, t);
      if (history == null) {
        missing.put(key, held);
      } else if (!taker.test(key, history)) {
        return Unit.done();
      }
    }
    // A transaction's own facts are few, so waiting for another's fetch of them saves nothing.
    Key sole = missing.size() == 1 && keys.size() == 1 ? keys.iterator().next() : null;
    if (sole != null && !Ids.isTransaction(sole.scan().firstE())) {
      var unused = taker.test(sole, loadOne(sole, t));
    } else {
      // A reply is limited in size, so it may take several.
      boolean wantsMore = true;
      while (wantsMore && !missing.isEmpty()) {
        wantsMore = pass(fetchSome(missing, t), missing, taker);
      }
    }
    return Unit.done();
  }

  /** Gives a taker those of some histories that were missing, and tells whether it wants more. */
  private static boolean pass(
      Map<Key, History> fetched, Map<Key, Held> missing, BiPredicate<Key, History> taker) {
    for (Map.Entry<Key, History> each : fetched.entrySet()) {
      if (missing.remove(each.getKey()) != null && !taker.test(each.getKey(), each.getValue())) {
        return false;
      }
    }
    return true;
  }

  /** Joins the fetch of a key that is under way, or a crowd would each be sent a large history. */
  private History loadOne(Key key, long t) {
    CompletableFuture<Held> own = new CompletableFuture<>();
    Held held = cache.get(key);
    try {
      while (held.coversT() < t) {
        CompletableFuture<Held> other = underWay.putIfAbsent(key, own);
        Held shared =
            other == null ? null : relays.join(other, () -> upTo(t, fetchDirectly(key, t)));
        if (shared != null && shared.coversT() > held.coversT()) {
          held = shared;
        }
        // One who lacks only the newest part goes on alone.
        if (shared == null || (shared.coversT() >= 0 && held.coversT() < t)) {
          held = upTo(t, fetchOne(key, held, t, false).history);
        }
      }
      return held.history();
    } finally {
      underWay.remove(key, own);
      own.complete(held.coversT() >= t ? held : Held.NOTHING);
    }
  }

  private static Held upTo(long t, History history) {
    return new Held(history, history.isGiant() ? Long.MAX_VALUE : t);
  }

  /** Returns at least one of some histories, and perhaps others that were not asked for. */
  private Map<Key, History> fetchSome(Map<Key, Held> missing, long t) {
    // Another thread may still be making the same read once this has gone on.
    Map<Key, Held> asked = new LinkedHashMap<>(missing);
    Map<Key, History> some =
        relays.read(
            relay -> keepAll(ask(relay, wants(asked, t, null), t, null), asked, t),
            () -> fetchDirectly(asked.keySet(), t));
    if (Collections.disjoint(some.keySet(), asked.keySet())) {
      throw unanswered();
    }
    return some;
  }

  private static VarveException unanswered() {
    return new VarveException(
        ErrorCode.INTERNAL, "a reply has none of the histories that were asked for");
  }

  /** The history of the key that was asked for, or of its likely holder. */
  private record Fetched(Key key, History history) {}

  private Fetched fetchOne(Key key, Held held, long t, boolean holderWillDo) {
    // What storage has just given is not in this cache, and the same read may need it again.
    TieredDb own = direct.ifReaching(t);
    History stored = own == null ? null : own.peek(key, t);
    if (stored != null) {
      return new Fetched(key, stored);
    }
    Want want = want(key, held, t, null, holderWillDo);
    return relays.read(
        relay -> keepOne(ask(relay, List.of(want), t, null), want, held, t),
        () -> new Fetched(key, fetchDirectly(key, t)));
  }

  private History fetchDirectly(Key key, long t) {
    return Objects.requireNonNull(fetchDirectly(List.of(key), t).get(key));
  }

  private Map<Key, History> fetchDirectly(Collection<Key> keys, long t) {
    Map<Key, History> some = new LinkedHashMap<>();
    try (Hold room = readMemory.hold()) {
      BiPredicate<Key, History> taker =
          (key, history) -> {
            some.put(key, history);
            return room.offer(history) && room.bytes() < Runs.BATCH_BYTES;
          };
      await(direct.reaching(t).load(keys, t, taker));
    }
    return some;
  }

  @Override
  public CompletableFuture<Long> tAt(long instantMicros, long t, Collection<Key> alongside) {
    long recent = cache.tAt(instantMicros, t);
    FileReader shared = file.reader();
    if (recent < 0 && shared != null) {
      recent = shared.tAt(instantMicros, t);
    }
    if (recent >= 0) {
      return CompletableFuture.completedFuture(recent);
    }
    Date date = new Date(instantMicros, t);
    return CompletableFuture.completedFuture(
        relays.read(
            relay -> askForDate(relay, date, alongside),
            () -> await(direct.reaching(t).tAt(instantMicros, t, alongside))));
  }

  private long askForDate(Relays.Via relay, Date date, Collection<Key> alongside) {
    long t = date.upToT();
    Reply reply;
    if (alongside.size() == 1) {
      Key key = orLikelyHolder(alongside.iterator().next());
      Held held = cache.get(key);
      Want want = want(key, held, t, date, key.isUniqueValue(schema()));
      reply = ask(relay, List.of(want), t, date);
      var unused = keepOne(reply, want, held, t);
    } else {
      Map<Key, Held> missing = new LinkedHashMap<>();
      alongside.forEach(key -> missing.computeIfAbsent(orLikelyHolder(key), cache::get));
      reply = ask(relay, wants(missing, t, date), t, date);
      var unused = keepAll(reply, missing, t);
    }
    return reply.dateT();
  }

  private Key orLikelyHolder(Key key) {
    long e = key.kind() == Key.Kind.VALUE ? holders.get(key) : Ids.NONE;
    return e == Ids.NONE ? key : Key.holding(e);
  }

  /** Follows a hint, and checks it against the family, which is about to be read anyway. */
  @Override
  public @Nullable Datom knownHolding(Key value, long t, Schema schema) {
    long e = likelyHolder(value);
    History family = e == Ids.NONE ? null : withoutCall(Key.holding(e), t);
    return family == null ? null : family.holding(e, value, t, schema);
  }

  @Override
  public @Nullable Datom fetchHolding(Key value, long t, Schema schema) {
    long e = likelyHolder(value);
    History family = e == Ids.NONE ? null : withoutCall(Key.holding(e), t);
    if (family == null && relays.current() < relays.size() && cache.get(value).coversT() < 0) {
      Fetched sent = e == Ids.NONE ? askForHolder(value, t) : null;
      if (sent != null && sent.key.kind() == Key.Kind.VALUE) {
        Iterator<Datom> facts = sent.history.facts(value.scan(), Sieve.OPEN, t, schema);
        return facts.hasNext() ? facts.next() : null;
      }
      e = likelyHolder(value);
      if (e != Ids.NONE) {
        Key key = Key.holding(e);
        family = sent != null && sent.key.equals(key) ? sent.history : loadOne(key, t);
      }
    }
    return family == null ? null : family.holding(e, value, t, schema);
  }

  private long likelyHolder(Key value) {
    long e = holders.get(value);
    FileReader shared = e == Ids.NONE ? file.reader() : null;
    return shared == null ? e : shared.likelyHolder(value);
  }

  /** Brings a value's likely holder or else its history, unless another thread is doing so. */
  private @Nullable Fetched askForHolder(Key value, long t) {
    CompletableFuture<Held> own = new CompletableFuture<>();
    CompletableFuture<Held> other = underWay.putIfAbsent(value, own);
    try {
      if (other != null) {
        Held read = relays.join(other, () -> upTo(t, fetchDirectly(value, t)));
        return read.coversT() < t ? null : new Fetched(value, read.history());
      }
      return fetchOne(value, Held.NOTHING, t, true);
    } finally {
      underWay.remove(value, own);
      own.complete(Held.NOTHING);
    }
  }

  @Override
  public boolean prefersWhole(long family) {
    return false;
  }

  @Override
  public CompletableFuture<Map<Field, List<Datom>>> values(List<Field> fields, int[] soon, long t) {
    Values request = new Values(fields, Arrays.stream(soon).boxed().toList(), t);
    return CompletableFuture.completedFuture(
        relays.read(
            relay ->
                byField(
                    fields,
                    relay
                        .call(Timed.Priority.ofValues(fields.size()), Timed.VALUES, request)
                        .datoms()),
            () -> await(direct.reaching(t).values(fields, soon, t))));
  }

  /** A long list is worth opening the runs for, as a scan is. A short one is tested by value. */
  @Override
  public Sieve sieve(Key value, long t, int candidates) {
    TieredDb own =
        candidates >= LONG_LIST || relays.inUse() == null
            ? direct.reaching(t)
            : direct.ifReaching(t);
    return own == null ? Sieve.OPEN : own.sieve(value, t, candidates);
  }

  @Override
  public long estimate(Scan scan, @Nullable Key key, long t) {
    // The refs to an entity are about to be read, and are seldom many, so one call serves for both.
    if (key != null
        && scan.index() == Index.VAET
        && scan.soleValue() instanceof Long target
        && Ids.isOrdinary(target)) {
      var unused = load(List.of(key), t);
    }
    Held held = key == null || scan.soleValue() == null ? Held.NOTHING : cache.get(key);
    if (held.coversT() >= 0 && !held.history().isGiant()) {
      return held.history().datoms();
    }
    long newestT = state().view().db().t();
    Estimate known = estimates.get(scan);
    if (known == null
        || newestT - known.t > known.t / ESTIMATE_GROWTH
        || (newestT > known.t && host.nowNs() - known.madeNs > ESTIMATE_LIFE_NS)) {
      long datoms =
          relays.read(
              relay -> relay.call(Timed.ESTIMATE, scan),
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

  private @Nullable History withoutCall(Key key, long t) {
    Held held = cache.get(key);
    return held.coversT() >= t ? held.history() : copy(key, held, t);
  }

  /** Extends a held history from the relay's file and caches it, or returns null. */
  private @Nullable History copy(Key key, Held held, long t) {
    FileReader shared = file.reader();
    if (shared == null || key.kind() != Key.Kind.FAMILY) {
      return null;
    }
    // An entry that covers the newest t stays current.
    long reachedT = shared.reach(Math.max(t, state().view().db().t()));
    Found found = reachedT < t ? null : shared.read(key, held.coversT(), t);
    if (found == null) {
      return null;
    }
    cache.follow(key);
    return keep(found, held);
  }

  /** Joins what was found to what was held, and caches it. */
  private History keep(Found found, Held held) {
    History history =
        found.afterT() < 0
            ? found.history()
            : held.history().upTo(found.afterT()).followedBy(found.history());
    cache.put(found.key(), history, found.coversT());
    return history;
  }

  private Want want(Key key, Held held, long t, @Nullable Date date, boolean holderWillDo) {
    long upToT =
        date != null ? Want.DATE : t < state().view().db().t() - NEARLY_NEWEST ? t : Want.ALL;
    // A key that is wanted a second time is likely to be wanted again, so all of it is fetched.
    return new Want(key, held.coversT(), held.coversT() < 0 ? upToT : Want.ALL, holderWillDo);
  }

  private List<Want> wants(Map<Key, Held> missing, long t, @Nullable Date date) {
    List<Want> wants = new ArrayList<>(missing.size());
    missing.forEach((key, held) -> wants.add(want(key, held, t, date, false)));
    return wants;
  }

  /** Asks a relay for what follows some held histories, and takes the news from its reply. */
  private Reply ask(Relays.Via relay, List<Want> wants, long t, @Nullable Date date) {
    Wait until = new Wait(new Position(t, Position.NEVER, false), 0, true);
    Heard heard = cache.heard(wants);
    boolean asks = askingForNews.tryAcquire();
    if (asks) {
      askedNs = host.nowNs();
    }
    Read request = new Read(asks ? heard : heard.withoutNews(), until, wants, date);
    Reply reply;
    try {
      reply = relay.call(Timed.Priority.ofKeys(wants.size()), Timed.READ, request);
      if (asks) {
        hear(request, reply);
      }
    } finally {
      askingForNews.release(asks ? 1 : 0);
    }
    return reply;
  }

  /** Caches the reply to a lone want, which comes first in it. */
  private Fetched keepOne(Reply reply, Want want, Held held, long t) {
    List<Found> all = reply.found();
    Found first = all.get(0);
    if (want.holderWillDo() && first.key().kind() == Key.Kind.FAMILY && first.afterT() < 0) {
      holders.put(want.key(), first.key().id());
    } else if (!first.key().equals(want.key())) {
      throw unanswered();
    }
    History history = keep(first, held);
    for (int i = 1; i < all.size(); i++) {
      keepUnasked(all.get(i), t);
    }
    return new Fetched(first.key(), history);
  }

  /** Caches a reply, and returns those of the missing histories that it brought. */
  private Map<Key, History> keepAll(Reply reply, Map<Key, Held> missing, long t) {
    Map<Key, History> histories = new HashMap<>();
    for (Found found : reply.found()) {
      Held held = missing.get(found.key());
      if (held == null) {
        keepUnasked(found, t);
      } else {
        histories.put(found.key(), keep(found, held));
      }
    }
    return histories;
  }

  private void keepUnasked(Found found, long t) {
    if (found.afterT() < 0 && cache.get(found.key()).coversT() < t) {
      keep(found, Held.NOTHING);
    }
  }

  private static Map<Field, List<Datom>> byField(List<Field> fields, List<Datom> datoms) {
    Map<Field, List<Datom>> values = HashMap.newHashMap(fields.size());
    fields.forEach(field -> values.put(field, List.of()));
    datoms.forEach(datom -> values.put(new Field(datom.e(), datom.a()), List.of(datom)));
    return values;
  }
}
