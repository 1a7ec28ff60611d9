package dev.varve.transactor.warmup;

import dev.varve.index.root.StoredDatabase;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Unit;
import dev.varve.tx.cache.CurrentValueCache;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import java.util.function.LongConsumer;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Warms a transactor from the end of the log, on the guess that the next writes will be like the
 * last. Its methods block.
 */
final class LogWarmer {
  private static final Logger LOG = LoggerFactory.getLogger(LogWarmer.class);

  /** The standard load writes its coldest open claim once in 1.25 million transactions. */
  private static final long WALKED_TRANSACTIONS = 3 << 19;

  private static final int SAMPLED_TRANSACTIONS = 1 << 10;
  private static final int STRETCH_TRANSACTIONS = 1 << 13;
  private static final int PLAYED_STRETCHES = 4;
  private static final int MOST_PLAYED_AT_ONCE = 64;

  /** Larger transactions are a bulk load, which says little about what comes next. */
  private static final int MOST_STRETCH_BYTES = 16 << 20;

  private static final int READ_BYTES = 1 << 20;
  private static final int MOST_FETCHED_TOGETHER = 512;

  /** The most that one fetch takes, in blocks and rows. */
  private static final long FETCH_BYTES = 32 << 20;

  /** A family that has been read and is not counted yet takes a quarter of this at most. */
  private static final long FAMILY_BYTES = 1 << 20;

  /** One of many like pieces of work, which finds some entities. */
  private interface Piece {
    void run(int number, LongConsumer found);
  }

  private final Host host;
  private final StoredDatabase stored;
  private final CurrentValueCache cache;
  private final StandbyWarmer player;
  private final BooleanSupplier isNeeded;
  private final long fetchesAtOnce;
  private final int lanes;

  LogWarmer(
      Host host,
      StoredDatabase stored,
      CurrentValueCache cache,
      StandbyWarmer player,
      BooleanSupplier isNeeded) {
    this.host = host;
    this.stored = stored;
    this.cache = cache;
    this.player = player;
    this.isNeeded = isNeeded;
    // The memory for current values is all but empty while they are loaded.
    this.fetchesAtOnce = Math.max(1, cache.limitBytes() / FETCH_BYTES);
    this.lanes = Math.clamp(fetchesAtOnce, 1, Math.max(1, host.cores() / 2));
  }

  /** Loads the families that were changed lately, and those that they refer to. */
  void load(long lastT) {
    // This shows which attributes the rules read.
    play(frames(lastT - SAMPLED_TRANSACTIONS, lastT));
    int stretches = (int) Math.ceilDiv(Math.min(lastT, WALKED_TRANSACTIONS), STRETCH_TRANSACTIONS);
    RoaringBitmap changed =
        inLanes(
            stretches,
            (number, found) -> {
              for (Frame frame : stretch(lastT, number)) {
                for (Frame.Cursor at = frame.cursor(); at.next(); ) {
                  found.accept(at.e());
                }
              }
            });
    RoaringBitmap referred = load(changed);
    load(referred);
  }

  /** Loads in the order of the runs, newest first, and returns the families referred to. */
  private RoaringBitmap load(RoaringBitmap families) {
    int[] ids = families.toArray();
    int together = Math.clamp(cache.limitBytes() / FAMILY_BYTES / lanes, 1, MOST_FETCHED_TOGETHER);
    return inLanes(
        Math.ceilDiv(ids.length, together),
        (number, found) -> {
          int end = ids.length - number * together;
          cache.loadAll(
              Arrays.stream(ids, Math.max(0, end - together), end)
                  .mapToObj(id -> Scan.entity(Ids.of(Integer.toUnsignedLong(id), 0), Scan.ANY))
                  .toList(),
              found);
        });
  }

  /** Plays the last transactions, so that the JVM compiles the rules. */
  void exercise(long lastT) {
    for (int number = 0; number < PLAYED_STRETCHES; number++) {
      play(stretch(lastT, number));
    }
  }

  /** Returns the families of the entities that the pieces found. */
  private RoaringBitmap inLanes(int pieces, Piece piece) {
    AtomicInteger taken = new AtomicInteger();
    List<CompletableFuture<RoaringBitmap>> running = new ArrayList<>();
    for (int lane = 0; lane < lanes; lane++) {
      running.add(host.spawnHeavy("warm-up", () -> lane(pieces, piece, taken)));
    }
    return RoaringBitmap.or(running.stream().map(host::await).iterator());
  }

  private RoaringBitmap lane(int pieces, Piece piece, AtomicInteger taken) {
    RoaringBitmap families = new RoaringBitmap();
    for (int number = taken.getAndIncrement();
        number < pieces && cache.hasRoom() && isNeeded.getAsBoolean();
        number = taken.getAndIncrement()) {
      piece.run(
          number,
          e -> {
            if (CurrentValueCache.isKeepable(e)) {
              families.add((int) Ids.family(e));
            }
          });
    }
    return families;
  }

  private List<Frame> stretch(long lastT, int back) {
    long endT = lastT - (long) back * STRETCH_TRANSACTIONS;
    return frames(endT - STRETCH_TRANSACTIONS, endT);
  }

  /** Returns the transactions of a stretch that are worth playing, or the first of them. */
  private List<Frame> frames(long afterT, long lastT) {
    List<Frame> frames = new ArrayList<>();
    long bytes = 0;
    long t = Math.max(0, afterT);
    while (t < lastT && bytes < MOST_STRETCH_BYTES && isNeeded.getAsBoolean()) {
      List<Frame> read = host.await(stored.log(t, READ_BYTES)).frames();
      for (Frame frame : read) {
        bytes += frame.bytes().length;
        if (frame.t() <= lastT && StandbyWarmer.isWorthPlaying(frame)) {
          frames.add(frame);
        }
      }
      t = read.isEmpty() ? lastT : read.getLast().t();
    }
    return frames;
  }

  /** Takes a family to be new if it is above all that were changed before it in this list. */
  private void play(List<Frame> frames) {
    long lastFamily = Ids.SCHEMA_FAMILY;
    List<CompletableFuture<Unit>> playing = new ArrayList<>();
    for (int i = 0; i < frames.size() && isNeeded.getAsBoolean(); i++) {
      Frame frame = frames.get(i);
      long firstNew = Ids.of(lastFamily + 1, 0);
      playing.add(host.spawn(() -> play(frame, firstNew)));
      if (playing.size() >= Math.min(fetchesAtOnce, MOST_PLAYED_AT_ONCE)) {
        host.await(playing.removeFirst());
      }
      for (Frame.Cursor at = frame.cursor(); at.next() && !Ids.isTransaction(at.e()); ) {
        lastFamily = Math.max(lastFamily, Ids.family(at.e()));
      }
    }
    host.await(Unit.all(playing));
  }

  private Unit play(Frame frame, long firstNew) {
    try {
      player.play(frame, firstNew);
    } catch (VarveException e) {
      LOG.trace("Transaction {} cannot be played any more: {}", frame.t(), e.getMessage());
    }
    return Unit.UNIT;
  }
}
