package dev.varve.db;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.varve.db.history.Field;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.db.history.Sieve;
import dev.varve.db.memory.ReadMemory;
import dev.varve.db.novelty.Links;
import dev.varve.db.novelty.Novelty;
import dev.varve.db.novelty.RecentInstants;
import dev.varve.db.novelty.Tiers;
import dev.varve.db.novelty.Views;
import dev.varve.db.scan.NewestRuns;
import dev.varve.db.scan.NoRuns;
import dev.varve.db.scan.Scanner;
import dev.varve.index.run.Runs;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.runtime.HeapBudget;
import dev.varve.runtime.Host;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Unit;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiPredicate;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A growing database: runs, the novelty after them, and a cache of histories over both.
 *
 * <p>Its values hold a t and a schema, and no data. Any runs and novelty that tile (0, t] give the
 * same answer, so each read uses the newest, and a value that is held for hours pins nothing.
 */
public final class TieredDb implements LiveDb, Backend {
  private static final Logger LOG = LoggerFactory.getLogger(TieredDb.class);

  private static final int MAX_COUNTED_LINKS = 256;
  private static final String CACHES = "histories and views";
  private static final String HELD = "novelty and schema";
  private static final long HELD_STEP_BYTES = 256 << 10;

  /** The highest entity of a giant family up to some t. */
  record LastEntity(long t, long e) {}

  public final Host host;
  public final NewestRuns runs;
  private final HistoryCache cache;
  public final Scanner scanner;
  private final Sieves sieves;
  private final Fields fields;
  private final Enclosures enclosures;

  private final ReadMemory readMemory;
  private final RecentInstants instants = new RecentInstants();
  final Cache<Long, LastEntity> lastEntities =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(4096).build();

  private final DbConfig config;
  private final Views views;
  private final Links links = new Links();
  private final LongConsumer sweepTime;

  /** Replaced under this object's lock, which the appender shares only with the end of a sweep. */
  private volatile Tiers tiers;

  private boolean sweeping;
  private final HeapBudget.Account heap;
  private long heldBytes;
  private boolean released;

  /**
   * Starts at the end of some runs.
   *
   * @param newestRuns opens the newest root's runs, for a read that finds its own collected
   */
  public TieredDb(
      Host host, Runs first, Supplier<CompletableFuture<Runs>> newestRuns, DbConfig config) {
    this(host, first, newestRuns, config, new ReadMemory(config.readBytes(), host), host.metrics());
  }

  /**
   * Starts one that serves another backend, whose memory for reads and whose gauges it leaves be.
   */
  public TieredDb(
      Host host,
      Runs first,
      Supplier<CompletableFuture<Runs>> newestRuns,
      DbConfig config,
      ReadMemory shared) {
    this(host, first, newestRuns, config, shared, host.metrics().withoutGauges());
  }

  private TieredDb(
      Host host,
      Runs first,
      Supplier<CompletableFuture<Runs>> newestRuns,
      DbConfig config,
      ReadMemory readMemory,
      Metrics metrics) {
    this.host = host;
    this.config = config;
    long t = first.indexedT();
    tiers =
        new Tiers(0, t, t, t, first.schema(), first.lastFamily(), Novelty.empty(first.schema()));
    runs = new NewestRuns(host, first, newestRuns);
    views = new Views(config.viewBytes());
    cache = new HistoryCache(this::tiers, runs, config, metrics);
    scanner = new Scanner(host, this::tiers, runs, views, readMemory);
    this.readMemory = readMemory;
    sieves = new Sieves(this, config, metrics);
    fields = new Fields(this::tiers, runs, config, metrics);
    enclosures = new Enclosures(this::tiers, runs, config.maxLookupDatoms());

    heap = host.heap();
    heap.cache(CACHES, config.cacheBytes() + config.viewBytes(), this::resize);
    reportHeld();

    sweepTime = metrics.timer("db_sweep", "Time to extend the cache before novelty is dropped");
    metrics.gauge(
        "db_novelty_datoms", "Datoms after the adopted runs", () -> (double) noveltyDatoms());
    metrics.gauge("db_novelty_bytes", "Heap taken by novelty", () -> (double) noveltyBytes());
  }

  /** Starts at t = 0, with no runs and no storage behind it. */
  public static TieredDb empty(Host host, DbConfig config) {
    Runs none = new NoRuns();
    return new TieredDb(host, none, () -> CompletableFuture.completedFuture(none), config);
  }

  /** Makes the next family at least this one. */
  public synchronized void skipFamiliesTo(long family) {
    tiers = tiers.skippedTo(family);
  }

  @Override
  public Db latest() {
    Tiers now = tiers;
    return value(now.t(), now.schema(), now.lastFamily());
  }

  @Override
  public synchronized void append(Frame frame) {
    Tiers now = tiers;
    requireNext(frame, now.t());
    Schema schema = now.schema();
    Novelty novelty = now.novelty();
    links.read(frame, schema, novelty.linked());
    if (links.shapesSchema) {
      schema = schema.with(frame.datoms());
      novelty = novelty.under(schema, config.chunkLinks());
      links.read(frame, schema, novelty.linked());
    }
    enclosures.append(frame.t(), links.breached, now.schema(), schema);
    instants.append(frame.t(), frame.instantMicros());
    tiers =
        now.appended(schema, links.lastFamily, novelty.append(frame, links, config.chunkLinks()));
    links.shrink();
    reportHeld();
  }

  @Override
  public void adopt(Runs newer) {
    runs.offer(newer);
    synchronized (this) {
      Tiers now = tiers;
      if (newer.indexedT() <= now.indexedT()) {
        return;
      }
      if (newer.indexedT() > now.t()) {
        enclosures.forget(newer.indexedT());
      }
      tiers = newer.indexedT() > now.t() ? now.jumped(newer) : now.indexed(newer);
      if (sweeping) {
        return;
      }
      sweeping = true;
    }
    host.spawnHeavy("db-sweep", this::sweep)
        .exceptionally(failure -> {
          LOG.error(
              "novelty stays until the next root, because the cache could not be extended",
              failure);
          synchronized (this) {
            sweeping = false;
          }
          return Unit.UNIT;
        });
  }

  /** Leaves the process's budget, once no new read will use this database. */
  public synchronized void release() {
    released = true;
    heap.forget(CACHES);
    // A slow scan may keep this for long, but not what no budget counts any more.
    resize(0);
    heap.hold(HELD, 0);
  }

  private synchronized void reportHeld() {
    long bytes = noveltyBytes() + tiers.schema().heapBytes();
    if (!released && Math.abs(bytes - heldBytes) > HELD_STEP_BYTES) {
      heldBytes = bytes;
      heap.hold(HELD, bytes);
    }
  }

  private void resize(long bytes) {
    double share = (double) bytes / (double) (config.cacheBytes() + config.viewBytes());
    cache.resize((long) (share * config.cacheBytes()));
    views.resize((long) (share * config.viewBytes()));
  }

  @Override
  public long indexedT() {
    return tiers.indexedT();
  }

  @Override
  public long noveltyDatoms() {
    Tiers now = tiers;
    return now.novelty().datoms(now.indexedT(), now.t());
  }

  @Override
  public long noveltyBytes() {
    return tiers.novelty().heapBytes();
  }

  @Override
  public Schema schema() {
    return tiers.schema();
  }

  @Override
  public boolean hasValueKeys(int a) {
    return tiers.novelty().linked().get(a);
  }

  @Override
  public @Nullable History peek(Key key, long t) {
    return key.kind() == Key.Kind.OWNERS ? enclosures.peek(key.id()) : cache.peek(key, t);
  }

  @Override
  public CompletableFuture<Unit> load(
      Collection<Key> keys, long t, BiPredicate<Key, History> taker) {
    List<Key> owners = new ArrayList<>(0);
    List<Key> others = new ArrayList<>(keys.size());
    keys.forEach(key -> (key.kind() == Key.Kind.OWNERS ? owners : others).add(key));
    if (owners.isEmpty()) {
      return cache.load(keys, t, taker);
    }
    // The taker hears of one at a time, so the search only runs beside the fetch.
    CompletableFuture<Unit> searched = enclosures.search(owners);
    boolean[] wantsMore = {true};
    return cache
        .load(others, t, (key, history) -> wantsMore[0] = taker.test(key, history))
        .thenCombine(
            searched,
            (unused, unused2) -> {
              for (int i = 0; i < owners.size() && wantsMore[0]; i++) {
                History known = enclosures.peek(owners.get(i).id());
                wantsMore[0] = taker.test(owners.get(i), known == null ? History.GIANT : known);
              }
              return Unit.UNIT;
            });
  }

  @Override
  public CompletableFuture<Long> tAt(long instantMicros, long t, Collection<Key> alongside) {
    Tiers now = tiers;
    long recent = recentTAt(instantMicros, t, now);
    if (recent >= 0) {
      return CompletableFuture.completedFuture(recent);
    }
    long sweptT = Math.min(t, now.sweptT());
    // Whoever reads those keys next joins this fetch, and hears of its failure.
    var unused = load(alongside, t, (unused2, unused3) -> true);
    return runs.read(newest -> newest.tAt(instantMicros))
        .thenApply(found -> Math.min(found, sweptT));
  }

  /** As {@link #tAt}, or -1 if that takes a read of the runs. */
  public long recentTAt(long instantMicros, long t) {
    return recentTAt(instantMicros, t, tiers);
  }

  private long recentTAt(long instantMicros, long t, Tiers now) {
    long sweptT = Math.min(t, now.sweptT());
    long recent = now.novelty().tAt(instantMicros, t);
    return recent >= 0 ? recent : sweptT == 0 ? 0 : instants.tAt(instantMicros, sweptT);
  }

  @Override
  public boolean prefersWhole(long family) {
    return cache.hasRoom() && fields.hasCostEnough(family);
  }

  @Override
  public CompletableFuture<Map<Field, List<Datom>>> values(List<Field> wanted, long t) {
    return fields.load(wanted, t);
  }

  @Override
  public Sieve sieve(Key value, long t, int candidates) {
    return sieves.of(value, t, candidates);
  }

  @Override
  public long estimate(Scan scan, @Nullable Key key, long t) {
    Tiers now = tiers;
    long indexedT = Math.min(t, now.indexedT());
    long indexed = indexedT == 0 ? 0 : runs.get().estimate(new Runs.Read(scan, 0, indexedT, true));
    long recent = now.novelty().datoms(indexedT, t);
    if (scan.a() != Scan.ANY) {
      recent = Math.min(recent, now.novelty().datomsOf(scan.a()));
    }
    int links =
        key == null
            ? MAX_COUNTED_LINKS
            : now.novelty().links(key.link(), indexedT, MAX_COUNTED_LINKS);
    return indexed + (links < MAX_COUNTED_LINKS ? Math.min(recent, links) : recent);
  }

  @Override
  public TieredDb tiered(long t) {
    return this;
  }

  @Override
  public <T> T await(CompletableFuture<T> future) {
    return host.await(future);
  }

  @Override
  public ReadMemory readMemory() {
    return readMemory;
  }

  /** Returns the newest runs, which reach {@link #indexedT} at least. */
  public Runs runs() {
    return runs.get();
  }

  /** Makes a read of the runs, again on newer ones while it finds them collected. */
  public <T> CompletableFuture<T> readRuns(Function<Runs, CompletableFuture<T>> read) {
    return runs.read(read);
  }

  /**
   * Brings a key's history, which another cache keeps, from {@code coversT} up to the newest t.
   *
   * @return null if novelty no longer reaches back that far
   */
  public @Nullable History caughtUp(Key key, History history, long coversT) {
    return cache.caughtUp(key, history, coversT);
  }

  /**
   * Caches a key's history up to {@code coversT}, which came from a relay, and keeps it current.
   */
  public void offer(Key key, History history, long coversT) {
    if (key.kind() == Key.Kind.OWNERS) {
      enclosures.offer(key.id(), history, coversT);
    } else if (key.kind() != Key.Kind.VALUE || hasValueKeys((int) key.id())) {
      cache.offer(key, history, coversT);
    }
  }

  public Tiers tiers() {
    return tiers;
  }

  public static void requireNext(Frame frame, long t) {
    if (frame.t() != t + 1) {
      throw new VarveException(
          ErrorCode.INTERNAL, "transaction " + frame.t() + " cannot follow " + t);
    }
  }

  /** Extends the cache and drops indexed novelty, apart from the appender, until none is left. */
  private Unit sweep() {
    while (true) {
      Tiers start = tiers;
      long startNs = host.nowNs();
      cache.sweep(start);
      sweepTime.accept(host.nowNs() - startNs);
      boolean done;
      synchronized (this) {
        if (tiers.era() == start.era()) {
          tiers = tiers.swept(start.indexedT());
        }
        reportHeld();
        done = tiers.sweptT() == tiers.indexedT();
        sweeping = !done;
      }
      views.keepOnly(tiers.novelty());
      if (done) {
        return Unit.UNIT;
      }
    }
  }
}
