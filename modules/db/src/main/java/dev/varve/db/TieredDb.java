package dev.varve.db;

import com.github.benmanes.caffeine.cache.Cache;
import com.github.benmanes.caffeine.cache.Caffeine;
import dev.varve.index.run.Runs;
import dev.varve.model.ErrorCode;
import dev.varve.model.Frame;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Metrics;
import dev.varve.runtime.Unit;
import java.util.concurrent.CompletableFuture;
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
public final class TieredDb implements LiveDb {
  private static final Logger LOG = LoggerFactory.getLogger(TieredDb.class);

  /** The highest entity of a giant family up to some t. */
  record LastEntity(long t, long e) {}

  final Host host;
  final NewestRuns runs;
  final HistoryCache cache;
  final Scanner scanner;
  final Sieves sieves;
  final Fields fields;
  final Lists lists;
  final ReadMemory readMemory;
  final RecentInstants instants = new RecentInstants();
  final Cache<Long, LastEntity> lastEntities =
      Caffeine.newBuilder().executor(Runnable::run).maximumSize(4096).build();

  private final DbConfig config;
  private final Views views;
  private final Links links = new Links();
  private final LongConsumer sweepTime;

  /** Replaced under this object's lock, which the appender shares only with the end of a sweep. */
  private volatile Tiers tiers;

  private boolean sweeping;

  /**
   * Starts at the end of some runs.
   *
   * @param newestRuns opens the newest root's runs, for a read that finds its own collected
   */
  public TieredDb(
      Host host, Runs first, Supplier<CompletableFuture<Runs>> newestRuns, DbConfig config) {
    this(host, first, newestRuns, null, config, host.metrics());
  }

  /** Takes a cache nearby too, if there is one. */
  public TieredDb(
      Host host,
      Runs first,
      Supplier<CompletableFuture<Runs>> newestRuns,
      @Nullable HistorySource nearby,
      DbConfig config) {
    this(host, first, newestRuns, nearby, config, host.metrics());
  }

  TieredDb(
      Host host,
      Runs first,
      Supplier<CompletableFuture<Runs>> newestRuns,
      @Nullable HistorySource nearby,
      DbConfig config,
      Metrics metrics) {
    this.host = host;
    this.config = config;
    long t = first.indexedT();
    tiers =
        new Tiers(0, t, t, t, first.schema(), first.lastFamily(), Novelty.empty(first.schema()));
    runs = new NewestRuns(host, first, newestRuns);
    views = new Views(config.viewBytes());
    cache = new HistoryCache(this::tiers, runs, nearby, config, metrics);
    scanner = new Scanner(host, this::tiers, runs, views);
    readMemory = new ReadMemory(config.readBytes(), metrics);
    sieves = new Sieves(this, config, metrics);
    fields = new Fields(this::tiers, runs, config, metrics);
    lists = new Lists(this, metrics);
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

  @Override
  public Db latest() {
    return new Snapshot(this, tiers);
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
    instants.append(frame.t(), frame.instantMicros());
    tiers =
        now.appended(schema, links.lastFamily, novelty.append(frame, links, config.chunkLinks()));
    cache.makeRoomFor(noveltyBytes());
  }

  @Override
  public void adopt(Runs newer) {
    runs.offer(newer);
    synchronized (this) {
      Tiers now = tiers;
      if (newer.indexedT() <= now.indexedT()) {
        return;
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

  /** Fills another node's order from this one's cache, or sends nothing if it is too far behind. */
  public CompletableFuture<Parcel> pack(Parcel.Order order) {
    return Packer.pack(this, order);
  }

  Tiers tiers() {
    return tiers;
  }

  static void requireNext(Frame frame, long t) {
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
        cache.makeRoomFor(noveltyBytes());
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
