package dev.varve.relay;

import dev.varve.db.history.History;
import dev.varve.db.history.Layer;
import dev.varve.index.run.Runs;
import dev.varve.index.run.format.PackedDatoms;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.IntIterator;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills a relay's store of families from storage, in the background. A machine reads its coldest
 * open claim about once in half an hour, so filling on demand would never converge.
 *
 * <p>At the start, and after a jump, it loads the families that the recent runs touched, newest
 * first, until the store is full. After that it loads those that are written while absent. It does
 * so at random moments, so that all relays do not ask one storage node for a family at once.
 */
final class FamilyLoader implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(FamilyLoader.class);

  /** Nearly every open claim of the standard load is written within so many transactions. */
  private static final long RECENT_TRANSACTIONS = 3_000_000;

  private static final Duration PACE = Duration.ofSeconds(1);

  /** Reading over so many unwanted families costs less than seeking again in every run. */
  private static final int LARGEST_GAP = 4;

  private static final int WIDEST_RANGE = 32;
  private static final int FAMILIES_PER_FETCH = 96;

  /** Families from {@code first} to {@code last}, which are fetched as one range of EAVT. */
  private record Range(long first, long last) {}

  /** Takes a family's history up to {@code coversT}. */
  interface Taker {
    void take(long family, History history, long coversT);
  }

  private final Host host;
  private final RelayDb db;
  private final BooleanSupplier isLive;
  private final int maxDatoms;
  private final Loop loop;
  private final @Nullable Sharer sharer;
  private final LongAdder loaded;
  private volatile int warmAfterJumps = -1;
  private volatile boolean closed;

  /** Starts loading once the database is live, since an import makes a relay jump all the time. */
  FamilyLoader(
      Host host, RelayDb db, @Nullable SharedCache file, BooleanSupplier isLive, int maxDatoms) {
    this.host = host;
    this.db = db;
    this.isLive = isLive;
    this.maxDatoms = maxDatoms;
    this.loop = host.newLoop("relay-loader");
    this.sharer =
        file == null || db.shared == null
            ? null
            : new Sharer(host, db, db.shared, file, this, isLive);
    this.loaded =
        host.metrics().counter("relay_loaded_families", "Families loaded in the background");
    host.metrics()
        .gauge(
            "relay_warm",
            "1 once the recently written families are loaded and shared",
            () -> isWarm() ? 1 : 0);
    loop.execute(this::step);
    if (sharer != null) {
      sharer.start();
    }
  }

  /** Tells whether the recently written families are loaded, and shared if there is a file. */
  boolean isWarm() {
    return isLoaded() && (sharer == null || sharer.isWarm());
  }

  boolean isLoaded() {
    return warmAfterJumps == db.jumps();
  }

  /** Fetches those of some families that are not held, on this thread, for another use. */
  void load(RoaringBitmap families, Taker taker) {
    new Load(families, true, taker).run();
  }

  @Override
  public void close() {
    closed = true;
    loop.close();
    if (sharer != null) {
      sharer.close();
    }
  }

  private void step() {
    try {
      if (isLoaded()) {
        db.forgetOldWrites();
        new Load(db.takeWanted(), true).run();
      } else if (isLive.getAsBoolean()) {
        warmUp();
      }
    } catch (VarveException e) {
      LOG.info("Cannot load families for now: {}", e.getMessage());
    } catch (IllegalStateException e) {
      // The file is unmapped as the relay stops.
      if (!closed) {
        throw e;
      }
    } finally {
      loop.schedule(PACE.plusNanos(host.random().nextLong(PACE.toNanos())), this::step);
    }
  }

  private void warmUp() {
    int jumps = db.jumps();
    long startNs = host.nowNs();
    Runs runs = db.tiered.runs();
    Load load = new Load(runs.familiesAfter(runs.indexedT() - RECENT_TRANSACTIONS), false);
    List<CompletableFuture<Unit>> workers = new ArrayList<>();
    for (int i = 0; i < Math.max(1, host.cores() / 3); i++) {
      workers.add(host.spawnHeavy("relay-warm-up", load::run));
    }
    host.await(Unit.all(workers));
    warmAfterJumps = jumps;
    LOG.info(
        "Holding {} families in {} MiB, after {} ms of loading",
        db.families.size(),
        db.families.usedBytes() >> 20,
        (host.nowNs() - startNs) / 1_000_000);
  }

  /** The loading of a set of families, from the highest down. Several threads may run it. */
  private final class Load {
    private final RoaringBitmap wanted;
    private final IntIterator left;
    private final boolean written;
    private final Taker taker;
    private final int jumps = db.jumps();

    Load(RoaringBitmap wanted, boolean written) {
      this(wanted, written, (family, history, t) -> db.offer(family, history, t, written));
    }

    Load(RoaringBitmap wanted, boolean written, Taker taker) {
      this.taker = taker;
      this.wanted = wanted;
      this.left = wanted.getReverseIntIterator();
      this.written = written;
    }

    Unit run() {
      for (List<Range> ranges = next(); !ranges.isEmpty(); ranges = next()) {
        if (closed || db.jumps() != jumps || (!written && db.isFull())) {
          break;
        }
        fetch(ranges);
      }
      return Unit.UNIT;
    }

    private synchronized List<Range> next() {
      List<Range> ranges = new ArrayList<>();
      for (int taken = 0; taken < FAMILIES_PER_FETCH && left.hasNext(); ) {
        long family = Integer.toUnsignedLong(left.next());
        if (family == Ids.SCHEMA_FAMILY || db.families.holds(family)) {
          continue;
        }
        taken++;
        Range above = ranges.isEmpty() ? null : ranges.getLast();
        if (above != null
            && above.first - family <= LARGEST_GAP + 1
            && above.last - family < WIDEST_RANGE) {
          ranges.set(ranges.size() - 1, new Range(family, above.last));
        } else {
          ranges.add(new Range(family, family));
        }
      }
      return ranges;
    }

    private void fetch(List<Range> ranges) {
      for (int done = 0; done < ranges.size() && !closed; ) {
        done += fetchSome(ranges.subList(done, ranges.size()));
      }
    }

    /** Returns how many of the ranges it has dealt with. */
    private int fetchSome(List<Range> ranges) {
      long t = db.indexedT();
      List<Runs.Read> reads = new ArrayList<>();
      for (Range range : ranges) {
        Scan scan =
            Scan.all(Index.EAVT).entities(Ids.of(range.first, 0), Ids.of(range.last + 1, 0) - 1);
        reads.add(new Runs.Read(scan, 0, t, false));
      }
      List<Runs.Fetched> results =
          host.await(db.tiered.readRuns(runs -> runs.fetch(reads, maxDatoms)));

      for (int i = 0; i < results.size(); i++) {
        Range range = ranges.get(i);
        if (results.get(i).complete()) {
          offer(PackedDatoms.byEntity(results.get(i).datoms()), t);
        } else if (range.first == range.last) {
          db.markTooLarge(range.first);
        } else {
          long middle = (range.first + range.last) / 2;
          fetch(List.of(new Range(middle + 1, range.last), new Range(range.first, middle)));
        }
      }
      return results.size();
    }

    private void offer(PackedDatoms datoms, long t) {
      for (int first = 0, end; first < datoms.size(); first = end) {
        end = datoms.endOfFamily(first);
        long family = Ids.family(datoms.e(first));
        if (wanted.contains((int) family)) {
          taker.take(family, History.of(List.of(Layer.of(datoms, first, end))), t);
          loaded.increment();
        }
      }
    }
  }
}
