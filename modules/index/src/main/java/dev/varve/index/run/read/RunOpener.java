package dev.varve.index.run.read;

import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.Runs;
import dev.varve.index.run.cache.FilterCache;
import dev.varve.index.run.format.AttributeStats;
import dev.varve.index.run.format.Compression;
import dev.varve.index.run.format.Extent;
import dev.varve.index.run.format.Manifest;
import dev.varve.index.run.format.SchemaDatoms;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.storage.SegmentId;
import dev.varve.storage.SegmentReader;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Future;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * Opens the runs of one database for reading. The {@link Runs} of one opener share its manifests
 * and caches. Thread-safe.
 */
public final class RunOpener {
  /** A run stays open until this many lists in a row have gone without it. */
  private static final int LISTS_KEPT = 2;

  private record Kept(CompletableFuture<OpenRun> run, long list) {}

  private final Host host;
  private final RunConfig config;
  private final BlockFetcher fetcher;
  private final FilterCache filters;
  private final Map<RunRef, Kept> kept = new LinkedHashMap<>();
  private long lists;
  private Schema newestSchema = Schema.BUILT_IN;

  /** The newest schema has every change up to this transaction. */
  private long schemaKnownT;

  public RunOpener(Host host, SegmentReader reader, RunConfig config) {
    Compression.load();
    this.host = host;
    this.config = config;
    this.fetcher =
        new BlockFetcher(
            host, reader, config.blockCacheBytes(), config.diskCacheBytes(), config.columnBytes());
    this.filters = FilterCache.of(host, config);
    host.metrics()
        .gauge("run_block_cache_bytes", "Memory that cached blocks take", fetcher.cache::bytes);
    host.metrics()
        .gauge("run_column_bytes", "Memory of the values kept for lists", fetcher.columns::bytes);
    host.metrics()
        .gauge("run_filter_bytes", "Memory that filters of unique values take", filters::bytes);
    host.metrics().gauge("run_filter_file_bytes", "Filters that are in files", filters::fileBytes);
  }

  /**
   * Opens runs that tile (0, t], oldest first. Runs that are still open cost no fetch. Where
   * filters are preloaded, all but the first call wait for those of small new runs, so that moving
   * to a new root seldom slows look-ups.
   */
  public CompletableFuture<Runs> open(List<RunRef> runs) {
    RunRef.checkTiling(0, runs);
    // The reader of a backup blocks, so the fetches begin once the lock has been let go.
    CompletableFuture<Unit> unlocked = new CompletableFuture<>();
    List<CompletableFuture<OpenRun>> opening = keep(runs, unlocked);
    unlocked.complete(Unit.UNIT);
    return CompletableFuture.allOf(opening.toArray(CompletableFuture<?>[]::new))
        .thenCompose(unused -> {
          List<OpenRun> open = opening.stream().map(CompletableFuture::resultNow).toList();
          Runs tiled = new TiledRuns(host, open, schemaOf(runs, open), filters, config);
          followWithCopies();
          return filters.follow(open).thenApply(unused2 -> tiled);
        });
  }

  /**
   * Returns the schema after runs that tile (0, t]. It opens only those that end later than any
   * that this opener has seen, so an old run may be out of reach.
   *
   * @param reader is given each run that is opened, and gives it back
   */
  public CompletableFuture<Schema> schema(
      List<RunRef> runs, Function<OpenRun, CompletableFuture<OpenRun>> reader) {
    RunRef.checkTiling(0, runs);
    long knownT;
    synchronized (this) {
      knownT = schemaKnownT;
    }
    List<CompletableFuture<OpenRun>> opening =
        runs.stream()
            .filter(run -> run.lastT() > knownT)
            .map(run -> OpenRun.open(fetcher, run).thenCompose(reader))
            .toList();
    return CompletableFuture.allOf(opening.toArray(CompletableFuture<?>[]::new))
        .thenApply(
            unused -> schemaOf(runs, opening.stream().map(CompletableFuture::resultNow).toList()));
  }

  /** Takes the caller's word for the schema after a transaction. */
  public synchronized void assumeSchema(Schema schema, long t) {
    if (t > schemaKnownT) {
      newestSchema = schema;
      schemaKnownT = t;
    }
  }

  /** Returns the facts of a run that shape the schema. */
  public CompletableFuture<Iterable<Datom>> schemaDatoms(RunRef run) {
    return OpenRun.open(fetcher, run).thenApply(open -> open.schemaDatoms);
  }

  /** Lists every segment of a run. */
  public CompletableFuture<List<SegmentId>> segments(RunRef run) {
    return Manifest.fetch(fetcher.reader, run)
        .thenApply(manifest ->
            Stream.concat(
                    manifest.extents().stream().map(extent -> extent.segment(run.job())),
                    Stream.of(Manifest.scattered(run.job(), 0)))
                .distinct()
                .toList());
  }

  /**
   * Tells whether a run lacks an index or a filter that a schema asks for. Reads of that attribute
   * are slow until the run is merged, which it can be alone.
   */
  public static boolean needsIndexing(OpenRun run, Schema schema) {
    return run.attributes().stream()
        .anyMatch(stats -> stats.lacksIndexOf(schema.attributeOf(stats.a())));
  }

  /**
   * Checks that a run's VAET is for exactly the attributes that are refs, which the run alone
   * cannot show. Blocks.
   */
  public void verifyLayout(RunRef run, Schema schema) {
    for (AttributeStats stats : host.await(Manifest.fetch(fetcher.reader, run)).attributes()) {
      Attribute attribute = schema.attributeOf(stats.a());
      if (stats.ref() != attribute.isRef()) {
        throw VarveException.corrupt(
            "it disagrees with the schema on whether " + attribute.ident() + " is a ref");
      }
    }
  }

  private synchronized List<CompletableFuture<OpenRun>> keep(
      List<RunRef> runs, CompletableFuture<Unit> unlocked) {
    lists++;
    List<CompletableFuture<OpenRun>> opening = new ArrayList<>();
    for (RunRef run : runs) {
      Kept known = kept.get(run);
      opening.add(
          known == null || known.run().isCompletedExceptionally()
              ? unlocked.thenCompose(unused -> OpenRun.open(fetcher, run))
              : known.run());
      kept.put(run, new Kept(opening.getLast(), lists));
    }
    for (Iterator<Kept> all = kept.values().iterator(); all.hasNext(); ) {
      Kept next = all.next();
      if (lists - next.list() >= LISTS_KEPT) {
        all.remove();
        next.run().thenAccept(filters::release);
        next.run().thenAccept(fetcher.columns::release);
      }
    }
    return opening;
  }

  /** Keeps the copies of the runs that are still open, since reads may be using the older list. */
  private synchronized void followWithCopies() {
    if (fetcher.segments != null) {
      Map<RunRef, List<Extent>> open = new LinkedHashMap<>();
      kept.forEach((ref, known) -> {
        if (known.run().state() == Future.State.SUCCESS) {
          open.put(ref, known.run().resultNow().extents);
        }
      });
      fetcher.segments.follow(open);
    }
  }

  /** Extends the newest schema, so that a new root costs only its own changes. */
  private synchronized Schema schemaOf(List<RunRef> runs, List<OpenRun> opened) {
    for (OpenRun run : opened) {
      if (run.ref.lastT() > newestSchema.t()) {
        newestSchema = newestSchema.with(run.schemaDatoms);
      }
      run.schemaDatoms = SchemaDatoms.NONE;
    }
    long t = runs.isEmpty() ? 0 : runs.getLast().lastT();
    schemaKnownT = Math.max(schemaKnownT, t);
    return newestSchema.asOf(t);
  }

  /** Opens a run by itself, with its manifest read anew. Blocks. */
  public OpenRun openOne(RunRef run) {
    return host.await(OpenRun.open(fetcher, run));
  }

  public Host host() {
    return host;
  }
}
