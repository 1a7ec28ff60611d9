package dev.varve.bench.replay;

import dev.varve.bench.StandardReads;
import dev.varve.bench.replay.Traffic.Cause;
import dev.varve.bench.replay.Traffic.Count;
import dev.varve.db.Db;
import dev.varve.db.Lookups;
import dev.varve.db.TieredDb;
import dev.varve.index.run.Runs;
import dev.varve.model.Frame;
import dev.varve.model.Instants;
import dev.varve.model.Scan;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.runtime.Host;
import java.lang.management.ManagementFactory;
import java.lang.management.ThreadMXBean;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.function.LongFunction;
import java.util.stream.LongStream;

/** A peer that follows recorded frames and roots, and makes its share of the standard reads. */
final class ReplayPeer {
  private static final ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
  private static final long SECOND_NS = 1_000_000_000;

  private final InlineHost host = new InlineHost();
  private final Meter meter = new Meter(host);
  private final Shape shape;
  private final LongFunction<Frame> frames;
  private final Setup setup;
  private final IntFunction<CompletableFuture<Runs>> roots;
  private final Dice dice;
  private final StandardReads reads;
  private final Traffic untilFirstAnswer = new Traffic();
  private boolean answered;
  private int flush;
  private TieredDb db;
  private long chargedNs;

  /** Peers with one number make the same reads, whatever their setups. */
  ReplayPeer(
      int number,
      Shape shape,
      StandardLoad load,
      LongFunction<Frame> frames,
      Roots index,
      Setup setup) {
    this.shape = shape;
    this.frames = frames;
    this.setup = setup;
    roots = index.reader(host, setup.runs(), meter::before);
    dice = new Dice(number);
    flush = shape.joiningFlush();
    meter.second = flush * Shape.FLUSH_SECONDS;
    db = open(host, roots.apply(flush), setup);
    reads = new StandardReads(host, load, () -> db.latest().allowance());
  }

  Traffic traffic() {
    return meter.traffic;
  }

  Traffic untilFirstAnswer() {
    return untilFirstAnswer;
  }

  /** Plays one second. A root arrives a second after the last transaction of its flush. */
  void play(int second) {
    meter.second = second;
    chargedNs = THREADS.getCurrentThreadCpuTime();
    adopt(setup.adopted().applyAsInt((second - 1) / Shape.FLUSH_SECONDS));
    for (long t = shape.tAt(second) + 1; t <= shape.tAt(second + 1); t++) {
      host.setTime(t * SECOND_NS / shape.txsPerSecond());
      db.append(frames.apply(t));
      if (dice.fraction() < shape.readsPerTransaction()) {
        chargeTime();
        StandardReads.Read read = reads.draw(dice, t);
        Cause cause = Cause.valueOf(read.kind().name());
        if (setup.datalog() || cause == Cause.CLAIM || cause == Cause.HISTORY) {
          make(read, cause);
        }
        chargedNs = THREADS.getCurrentThreadCpuTime();
      }
    }
    chargeTime();
  }

  private void adopt(int newer) {
    if (newer <= flush) {
      return;
    }
    flush = newer;
    if (flush < setup.forgetsAfter()) {
      db.adopt(host.await(roots.apply(flush)));
    } else {
      long t = db.latest().t();
      db = open(host, roots.apply(flush), setup);
      LongStream.rangeClosed(db.indexedT() + 1, t).mapToObj(frames).forEach(db::append);
    }
  }

  private void make(StandardReads.Read read, Cause cause) {
    meter.cause = cause;
    meter.rounds = 0;
    chargedNs = THREADS.getCurrentThreadCpuTime();
    Runnable check = reads.answer(read, basis(read));
    chargeTime();
    check.run();
    meter.add(Count.READS, 1);
    meter.add(Count.ROUNDS, meter.rounds);
    meter.add(Count.HITS, meter.rounds == 0 ? 1 : 0);
    meter.add(Count.SLOW_READS, meter.rounds > 1 ? 1 : 0);
    meter.cause = Cause.UPKEEP;
    if (!answered) {
      answered = true;
      untilFirstAnswer.add(meter.traffic);
    }
  }

  /** As in a real peer, a pull's first fetch goes out together with that of its date. */
  private Db basis(StandardReads.Read read) {
    Db latest = db.latest();
    if (read.date() == null) {
      return latest.asOf(read.t());
    }
    long t = host.await(latest.tAt(Instants.toMicros(read.date())));
    if (read.kind() == StandardReads.Kind.CLAIM) {
      int dateRounds = meter.rounds;
      host.await(latest.prefetch(Lookups.scans(latest, List.of(read.claim().lookupRef()))));
      if (dateRounds > 0 && meter.rounds == dateRounds) {
        long e = latest.resolve(read.claim().lookupRef());
        host.await(latest.prefetch(List.of(Scan.entity(e, Scan.ANY))));
      }
      meter.rounds = Math.max(dateRounds, meter.rounds - dateRounds);
    }
    return latest.asOf(t);
  }

  private void chargeTime() {
    long nowNs = THREADS.getCurrentThreadCpuTime();
    meter.add(Count.CPU_NS, nowNs - chargedNs);
    chargedNs = nowNs;
  }

  private static TieredDb open(Host host, CompletableFuture<Runs> root, Setup setup) {
    return new TieredDb(host, host.await(root), () -> root, setup.db());
  }
}
