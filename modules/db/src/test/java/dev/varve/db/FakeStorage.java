package dev.varve.db;

import static org.assertj.core.api.Assertions.assertThat;

import dev.varve.db.history.Datoms;
import dev.varve.db.history.Key;
import dev.varve.index.run.Holding;
import dev.varve.index.run.Runs;
import dev.varve.index.run.read.LatestSearch;
import dev.varve.model.Datom;
import dev.varve.model.ErrorCode;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.Schema;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.storage.segment.SegmentProtocol.Read;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.roaringbitmap.RoaringBitmap;

/** Runs over a {@link Ledger}, whose fetches can be delayed and whose old roots collected. */
public final class FakeStorage {
  public final AtomicInteger fetches = new AtomicInteger();
  public final AtomicInteger scanned = new AtomicInteger();

  /** What each fetch waits for before it reads. */
  volatile Supplier<CompletableFuture<?>> delay = () -> CompletableFuture.completedFuture(null);

  /** How often a collection strikes in the middle of a scan. */
  volatile BooleanSupplier strikes = () -> false;

  /** Whether the runs can tell from memory that they lack a value. */
  volatile BooleanSupplier filtersLoaded = () -> false;

  private final Ledger ledger;
  private volatile Root newest = new Root(0, 0);
  private volatile int oldestKept;

  public FakeStorage(Ledger ledger) {
    this.ledger = ledger;
  }

  public TieredDb open(Host host, DbConfig config) {
    return new TieredDb(host, newest, () -> delay.get().thenApply(_ -> newest), config);
  }

  public synchronized Runs index(long t) {
    newest = new Root(Math.max(t, newest.indexedT), newest.version + 1);
    return newest;
  }

  /** Compacts, and deletes the runs of every earlier root. */
  synchronized void collect() {
    index(0);
    oldestKept = newest.version;
  }

  private final class Root implements Runs {
    final long indexedT;
    final int version;

    Root(long indexedT, int version) {
      this.indexedT = indexedT;
      this.version = version;
    }

    @Override
    public void families(RoaringBitmap families, long upToT, int maxDatoms, FamilyTaker taker) {
      throw new UnsupportedOperationException("only a relay loads families");
    }

    @Override
    public CompletableFuture<List<Datom>> latest(List<Seek> seeks, long upToT) {
      return LatestSearch.of(this, seeks, upToT);
    }

    @Override
    public long indexedT() {
      return indexedT;
    }

    @Override
    public Schema schema() {
      return ledger.schema(indexedT);
    }

    @Override
    public long lastFamily() {
      List<Datom> all =
          ledger.history(Scan.all(Index.EAVT).entities(0, Ids.FIRST_TRANSACTION - 1), -1, indexedT);
      return Ids.family(all.getLast().e());
    }

    @Override
    public boolean mayHoldFamily(long family, long afterT, long upToT) {
      return family % 2 == 0
          || !stored(new Read(Key.family(family).scan(), afterT, upToT, false)).isEmpty();
    }

    @Override
    public boolean mayHoldValue(int a, Object value, long afterT, long upToT) {
      return !filtersLoaded.getAsBoolean()
          || !stored(new Read(Scan.value(a, value), afterT, upToT, false)).isEmpty();
    }

    @Override
    public long reachBack(long e, int a, long upToT, int runs) {
      List<Datom> datoms = stored(new Read(Scan.entity(e, a), 0, upToT, false));
      long run =
          datoms.stream()
              .map(datom -> Math.ceilDiv(datom.t(), runLength()))
              .distinct()
              .sorted(Comparator.reverseOrder())
              .skip(runs)
              .findFirst()
              .orElse(0L);
      return Math.min(upToT, run * runLength());
    }

    @Override
    public CompletableFuture<List<Holding>> holdings(Read read, boolean byEra) {
      return later(() -> {
        long length = byEra ? 2 : runLength();
        List<Holding> holdings = new ArrayList<>();
        for (long afterT = read.afterT(); afterT < read.upToT(); afterT += length) {
          Holding holding = Holding.empty(afterT, Math.min(read.upToT(), afterT + length));
          stored(new Read(read.scan(), afterT, holding.lastT(), false))
              .forEach(datom -> holding.see(datom.e(), datom.added()));
          holdings.add(holding);
        }
        return holdings;
      });
    }

    @Override
    public long holdingsCost(Read read) {
      return estimate(read);
    }

    @Override
    public CompletableFuture<List<Fetched>> fetch(List<Read> reads, int maxDatoms) {
      return later(() ->
          reads.stream()
              .map(this::stored)
              .map(datoms ->
                  datoms.size() > maxDatoms
                      ? new Fetched(List.of(), false)
                      : new Fetched(datoms, true))
              .toList());
    }

    @Override
    public Iterator<Datom> scan(Read read) {
      Iterator<Datom> datoms = stored(read).iterator();
      return new Datoms.Source() {
        @Override
        public Datom advance() {
          if (strikes.getAsBoolean()) {
            collect();
          }
          requireKept();
          scanned.incrementAndGet();
          return Datoms.poll(datoms);
        }
      };
    }

    @Override
    public CompletableFuture<List<Datom>> last(long e, int a, long upToT) {
      return later(() ->
          stored(new Read(Scan.entity(e, a), 0, upToT, false)).reversed().stream()
              .limit(1)
              .toList());
    }

    @Override
    public CompletableFuture<Long> tAt(long instantMicros) {
      return later(() -> Math.clamp(instantMicros / 10, 0, indexedT));
    }

    @Override
    public long estimate(Read read) {
      return stored(read).size();
    }

    /** Which cancelled pairs are left out differs from root to root, as compaction makes it. */
    private List<Datom> stored(Read read) {
      assertThat(read.afterT()).isNotNegative();
      assertThat(read.upToT()).isLessThanOrEqualTo(indexedT);
      List<Datom> datoms =
          new ArrayList<>(ledger.history(read.scan(), read.afterT(), read.upToT()));
      Map<List<Object>, Datom> asserted = new HashMap<>();
      for (Datom datom : read.netOnly() ? List.copyOf(datoms) : List.<Datom>of()) {
        Datom assertion = datom.added() ? null : asserted.remove(Ledger.fact(datom));
        if (datom.added()) {
          asserted.put(Ledger.fact(datom), datom);
        } else if (assertion != null && (datom.t() + version) % 2 == 0) {
          datoms.removeAll(List.of(assertion, datom));
        }
      }
      return datoms;
    }

    private <T> CompletableFuture<T> later(Supplier<T> read) {
      fetches.incrementAndGet();
      return delay
          .get()
          .thenApply(_ -> {
            requireKept();
            return read.get();
          });
    }

    private long runLength() {
      return 3L + version % 5;
    }

    private void requireKept() {
      if (version < oldestKept) {
        throw new VarveException(ErrorCode.GONE, "root " + version + " was collected");
      }
    }
  }
}
