package dev.varve.db;

import dev.varve.db.history.Datoms;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.novelty.Chunk;
import dev.varve.db.novelty.Tiers;
import dev.varve.db.scan.NewestRuns;
import dev.varve.index.run.Runs;
import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Schema;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Unit;
import dev.varve.runtime.flow.FifoCache;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLongFieldUpdater;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The histories of families and lookups, each up to some t. Thread-safe.
 *
 * <p>An entry is never invalid, only short. A reader at t takes what the entry covers, and makes up
 * the rest from novelty if that reaches back far enough, and from the runs if not.
 *
 * <p>Before novelty is dropped, {@link #sweep} extends the entries that it touches. Untouched ones
 * are not visited, so they have to be known complete some other way. An entry is <em>followed</em>
 * in an era if, at a moment after it entered the cache, it covered that era's {@code indexedT}.
 * Every sweep that goes further starts after that moment, and replaces the entry if it has anything
 * to add. So a reader who reads the tiers, and then finds a followed entry still in the cache,
 * knows that it covers {@code sweptT} too. A fetch that lands late fails the test, and counts only
 * for the t that it names.
 */
public final class HistoryCache {
  /** What the cache's nodes, a key and an entry take, besides a looked-up value. */
  private static final int ENTRY_BYTES = 272;

  private static final int NO_ERA = -1;
  private static final int FEW_DATOMS = 8192;
  private static final int FEW_BYTES = 1 << 20;

  /** A history that takes more is a giant, however few its datoms. */
  private static final int MOST_BYTES = 16 << 20;

  /** Decoded text counts two bytes for each character. */
  private static final int MOST_DECODED_BYTES = 2 * MOST_BYTES;

  private final Supplier<Tiers> tiers;
  private final NewestRuns runs;

  private final DbConfig config;
  private final FifoCache<Long, Entry> entries;
  private final Map<Key, CompletableFuture<Entry>> inFlight = new ConcurrentHashMap<>();
  private final Object farReach = new Object();
  private final LongAdder fetches;
  private final LongAdder fetchedKeys;
  private final LongAdder fetchedGaps;

  /** The topics that have ever been cached. A peer asks for few, and a sweep skips the rest. */
  private volatile BitSet topics = new BitSet();

  /** What the process's budget now leaves of the configured size. */
  private volatile long roomBytes;

  private static final class Entry {
    private static final AtomicLongFieldUpdater<Entry> COVERS_T =
        AtomicLongFieldUpdater.newUpdater(Entry.class, "coversT");

    final Key key;
    final History history;
    volatile long coversT;
    volatile int followedEra = NO_ERA;

    Entry(Key key, History history, long coversT) {
      this.key = key;
      this.history = history;
      this.coversT = history.isGiant() ? Long.MAX_VALUE : coversT;
    }

    int heapBytes() {
      return ENTRY_BYTES + history.heapBytes() + key.valueHeapBytes();
    }
  }

  /** A stretch that is missing between an entry and novelty. */
  private record Gap(Entry entry, long afterT, CompletableFuture<Entry> filled) {}

  /** One call of {@link #load}. */
  private static final class Load {
    final long t;
    private final BiPredicate<Key, History> taker;
    volatile boolean hasEnough;

    Load(long t, BiPredicate<Key, History> taker) {
      this.t = t;
      this.taker = taker;
    }

    synchronized void give(Key key, History history) {
      hasEnough = hasEnough || !taker.test(key, history);
    }
  }

  public HistoryCache(Supplier<Tiers> tiers, NewestRuns runs, DbConfig config, Metrics metrics) {

    this.tiers = tiers;
    this.runs = runs;
    this.config = config;
    this.roomBytes = config.cacheBytes();
    this.entries = new FifoCache<>(config.cacheBytes(), Entry::heapBytes, (unused, unused2) -> {});
    fetches = metrics.counter("db_fetches", "Batches of short reads asked of the runs");
    fetchedKeys = metrics.counter("db_fetched_keys", "Families and lookups asked of the runs");
    fetchedGaps =
        metrics.counter("db_fetched_gaps", "Of those, the ones that were cached but short");

    metrics.gauge(
        "db_cache_bytes",
        "Heap taken by cached families and lookups",
        () -> (double) entries.bytes());
    metrics.gauge("db_cache_entries", "Cached families and lookups", () -> (double) entries.size());
  }

  public void resize(long bytes) {
    roomBytes = bytes;
    entries.resize(bytes);
  }

  public boolean hasRoom() {
    return entries.bytes() < roomBytes / 4 * 3;
  }

  /** Returns a key's history up to t at least, or null if that takes a fetch. */
  public @Nullable History peek(Key key, long t) {
    Tiers now = tiers.get();
    Entry entry = cached(key);
    return entry == null
        ? reach(origin(key), 0, t, now)
        : reach(entry, coverage(entry, now), t, now);
  }

  /** As {@link dev.varve.db.Backend#load}. */
  public CompletableFuture<Unit> load(
      Collection<Key> keys, long t, BiPredicate<Key, History> taker) {
    return round(keys.stream().map(HistoryCache::origin).toList(), new Load(t, taker));
  }

  /** As {@link TieredDb#caughtUp}. */
  public @Nullable History caughtUp(Key key, History history, long coversT) {
    Tiers now = tiers.get();
    if (coversT < now.sweptT() && runsMayHold(key, coversT, now.sweptT())) {
      return null;
    }
    return plusNovelty(key, history, Math.max(coversT, now.sweptT()), now);
  }

  /** As {@link TieredDb#offer}. */
  public void offer(Key key, History history, long coversT) {
    var unused = store(new Entry(key, history, coversT));
  }

  /** Extends what is cached from the novelty up to {@code indexedT}, so that it can be dropped. */
  public void sweep(Tiers now) {
    for (Chunk chunk : now.novelty().chunks()) {
      chunk.forEachHash(
          topics,
          now.sweptT(),
          now.indexedT(),
          hash -> {
            Entry entry = entries.peek(hash);
            if (entry != null) {
              reach(entry, coverage(entry, now), now.indexedT(), now);
            }
          });
    }
  }

  /**
   * Goes on from entries that the caller holds, so it ends even if the cache keeps nothing. A fetch
   * can fall short of t only by having started before t was indexed, or by leaving the key out.
   */
  private CompletableFuture<Unit> round(Collection<Entry> held, Load load) {
    Tiers now = tiers.get();
    List<Gap> gaps = new ArrayList<>();
    List<CompletableFuture<?>> awaited = new ArrayList<>();
    Queue<Entry> stillShort = new ConcurrentLinkedQueue<>();
    try {
      for (Entry own : held) {
        Gap gap = give(own, load, now);
        if (gap == null) {
          continue;
        }
        CompletableFuture<Entry> started = inFlight.putIfAbsent(own.key, gap.filled);
        if (started == null) {
          gaps.add(gap);
        }
        // Each is passed on as it lands, or it would be kept uncounted until the slowest has.
        awaited.add(
            (started == null ? gap.filled : started)
                .thenAccept(landed -> {
                  if (give(landed, load, tiers.get()) != null) {
                    stillShort.add(landed);
                  }
                }));
      }
    } finally {
      fetch(gaps, now.indexedT());
    }
    if (awaited.isEmpty()) {
      return Unit.done();
    }
    return CompletableFuture.allOf(awaited.toArray(new CompletableFuture<?>[0]))
        .thenCompose(unused -> round(stillShort, load));
  }

  /** Gives a load a key's history if it wants more, or returns what has to be fetched first. */
  private @Nullable Gap give(Entry own, Load load, Tiers now) {
    if (load.hasEnough) {
      return null;
    }
    Entry cached = cached(own.key);
    boolean better = cached != null && coverage(cached, now) >= own.coversT;
    Entry entry = cached != null && better ? cached : own;
    long coversT = better ? coverage(entry, now) : entry.coversT;
    History history = reach(entry, coversT, load.t, now);
    if (history == null) {
      return new Gap(entry, coversT, new CompletableFuture<>());
    }
    load.give(entry.key, history);
    return null;
  }

  private void fetch(List<Gap> gaps, long upToT) {
    fetch(gaps, upToT, false);
    fetch(gaps, upToT, true);
  }

  private void fetch(List<Gap> all, long upToT, boolean lookups) {
    List<Gap> gaps = new ArrayList<>();
    List<Runs.Read> reads = new ArrayList<>();
    for (Gap gap : all) {
      if (gap.entry.key.isLookup() == lookups) {
        gaps.add(gap);
        reads.add(new Runs.Read(gap.entry.key.scan(), gap.afterT, upToT, false));
        fetchedGaps.add(gap.afterT > 0 ? 1 : 0);
      }
    }
    if (gaps.isEmpty()) {
      return;
    }
    fetches.increment();
    fetchedKeys.add(gaps.size());
    fetchSome(gaps, reads, Runs.BATCH_BYTES);
  }

  /** Fills gaps until they take some bytes. Those who wait for the rest get them back unfilled. */
  private void fetchSome(List<Gap> gaps, List<Runs.Read> reads, long spareBytes) {
    long upToT = reads.getFirst().upToT();
    runs.read(newest -> newest.fetch(reads, maxDatoms(gaps.getFirst().entry.key.isLookup())))
        .thenApply(results -> {
          List<Entry> landed = new ArrayList<>(results.size());
          for (Gap gap : gaps.subList(0, results.size())) {
            Runs.Fetched result = results.get(landed.size());
            landed.add(
                result.complete()
                    ? extend(gap.entry, result.datoms(), upToT)
                    : store(new Entry(gap.entry.key, History.GIANT, upToT)));
          }
          return landed;
        })
        .whenComplete((landed, failure) -> {
          long leftBytes =
              failure != null
                  ? 0
                  : spareBytes
                      - landed.stream().mapToLong(entry -> entry.history.heapBytes()).sum();
          List<Gap> ended = leftBytes > 0 ? gaps.subList(0, landed.size()) : gaps;
          ended.forEach(gap -> inFlight.remove(gap.entry.key));
          for (int i = 0; i < ended.size(); i++) {
            if (failure == null) {
              gaps.get(i).filled.complete(i < landed.size() ? landed.get(i) : gaps.get(i).entry);
            } else {
              gaps.get(i).filled.completeExceptionally(failure);
            }
          }
          if (ended.size() < gaps.size()) {
            fetchSome(
                List.copyOf(gaps.subList(ended.size(), gaps.size())),
                reads.subList(ended.size(), reads.size()),
                leftBytes);
          }
        });
  }

  /** Brings an entry up to t from memory, or returns null if there is a gap before novelty. */
  private @Nullable History reach(Entry entry, long coversT, long t, Tiers now) {
    if (entry.key.kind() == Key.Kind.VALUE && !now.novelty().linked().get((int) entry.key.id())) {
      // Another process chose the key, under a schema in which the attribute has an index.
      return History.GIANT;
    }
    if (coversT >= t) {
      return entry.history;
    }
    if (coversT < now.sweptT() && runsMayHold(entry.key, coversT, now.sweptT())) {
      return null;
    }
    long afterT = Math.max(coversT, now.sweptT());
    List<Datom> later = now.novelty().readUpTo(entry.key, afterT, now.t(), FEW_DATOMS, FEW_BYTES);
    if (later == null) {
      return reachFar(entry, afterT, now);
    }
    if (!later.isEmpty()) {
      return extend(entry, later, now.t()).history;
    }
    Entry.COVERS_T.accumulateAndGet(entry, now.t(), Math::max);
    if (entry.followedEra != now.era()) {
      follow(entry);
    }
    return entry.history;
  }

  /** Decodes a long stretch of novelty. One thread at a time may, which bounds the heap. */
  private History reachFar(Entry entry, long afterT, Tiers now) {
    synchronized (farReach) {
      Entry meanwhile = cached(entry.key);
      if (meanwhile != null && meanwhile.coversT >= now.t()) {
        return meanwhile.history;
      }
      History longer = plusNovelty(entry.key, entry.history, afterT, now);
      return store(new Entry(entry.key, longer, now.t())).history;
    }
  }

  private History plusNovelty(Key key, History history, long afterT, Tiers now) {
    List<Datom> later =
        now.novelty().readUpTo(key, afterT, now.t(), maxDatoms(key.isLookup()), MOST_DECODED_BYTES);
    return later == null ? History.GIANT : plus(key, history, later);
  }

  private History plus(Key key, History history, List<Datom> later) {
    if (history.datoms() + later.size() > maxDatoms(key.isLookup())) {
      return History.GIANT;
    }
    History longer = history.plus(later);
    return longer.heapBytes() > MOST_BYTES ? History.GIANT : longer;
  }

  private boolean runsMayHold(Key key, long afterT, long upToT) {
    return switch (key.kind()) {
      case FAMILY -> runs.get().mayHoldFamily(key.id(), afterT, upToT);
      case VALUE ->
          runs.get()
              .mayHoldValue((int) key.id(), Objects.requireNonNull(key.value()), afterT, upToT);
      case SLICE, ENTITY, REFS, OWNERS -> true;
    };
  }

  private Entry extend(Entry entry, List<Datom> later, long coversT) {
    return store(new Entry(entry.key, plus(entry.key, entry.history, later), coversT));
  }

  /** Offers a new entry to the cache. No entry is ever put in twice. */
  private Entry store(Entry entry) {
    int topic = entry.key.topic();
    if (!topics.get(topic)) {
      addTopic(topic);
    }
    entries.merge(
        entry.key.hash(),
        entry,
        (old, unused) -> old.coversT > entry.coversT && old.key.equals(entry.key) ? old : entry);
    follow(entry);
    return entry;
  }

  private synchronized void addTopic(int topic) {
    BitSet more = new BitSet();
    more.or(topics);
    more.set(topic);
    topics = more;
  }

  private void follow(Entry entry) {
    Tiers now = tiers.get();
    if (entry.coversT >= now.indexedT() && entry.key.hasOwnLinks()) {
      entry.followedEra = now.era();
    }
  }

  /** Returns the t covered by an entry that was found in the cache after these tiers were read. */
  private static long coverage(Entry entry, Tiers now) {
    return entry.followedEra == now.era() ? Math.max(entry.coversT, now.sweptT()) : entry.coversT;
  }

  private @Nullable Entry cached(Key key) {
    Entry entry = entries.get(key.hash());
    return entry != null && entry.key.equals(key) ? entry : null;
  }

  /** Returns a key's history at t = 0. */
  private static Entry origin(Key key) {
    List<Datom> builtIn =
        key.mayHoldBuiltIns()
            ? Datoms.select(BuiltIns.DATOMS, key.scan(), Schema.BUILT_IN)
            : List.of();
    return new Entry(key, History.EMPTY.plus(builtIn), 0);
  }

  private int maxDatoms(boolean lookup) {
    return lookup ? config.maxLookupDatoms() : config.maxFamilyDatoms();
  }
}
