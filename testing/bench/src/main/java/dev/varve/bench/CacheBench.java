package dev.varve.bench;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.RunWriter;
import dev.varve.memstore.MemorySegments;
import dev.varve.model.Frame;
import dev.varve.model.Schema;
import dev.varve.model.TxRequest;
import dev.varve.oracle.Dice;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.Scale;
import dev.varve.oracle.load.StandardLoad;
import dev.varve.oracle.load.Tx;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.LocalNetwork;
import dev.varve.runtime.Role;
import dev.varve.storage.SegmentId;
import dev.varve.tx.TxRules;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/**
 * Replays the standard load to peers with different caches, side by side on one thread, over real
 * runs in memory. It keeps the full load's proportions: of reads to writes on one peer, and of
 * cache to open claims. Counts repeat from run to run; times leave out the network.
 */
@Command(name = "caches", description = "Count what peers with different caches ask of storage.")
final class CacheBench implements Callable<Integer> {
  private static final int FULL_OPEN_CLAIMS = 500_000;
  private static final int TXS_A_SECOND = 3000;
  private static final int READS_A_SECOND = 160;
  private static final int FLUSH_SECONDS = 3;
  private static final int FAN_IN = 6;

  /** The peers start at this flush, are counted from the next, and see a large merge at 72. */
  private static final int JOINING_FLUSH = 48;

  private static final int COUNTED_FLUSH = 60;
  private static final int LAST_FLUSH = 96;

  @Option(names = "--open-claims", description = "Claims open at a time.")
  private int openClaims = 20_000;

  private final Host host =
      new LocalNetwork().host("bench", Role.PEER, new Address("bench", 1), null);
  private final MemorySegments segments = new MemorySegments();
  private final RunWriter writer = new RunWriter(host, segments, RunConfig.defaults());
  private final List<RunRef> runs = new ArrayList<>();
  private final List<CachingPeer> peers = new ArrayList<>();
  private long jobs;

  @Override
  public Integer call() {
    long txsAFlush = (long) TXS_A_SECOND * FLUSH_SECONDS;
    StandardLoad load = StandardLoad.of(new Scale(1, openClaims, LAST_FLUSH * txsAFlush));
    TieredDb source =
        TieredDb.empty(host, new DbConfig(1L << 30, 0, 1 << 18, 1 << 15, 1 << 17, 1 << 26));
    TxRules rules = new TxRules();
    for (int flush = 1; flush <= LAST_FLUSH; flush++) {
      List<Frame> frames = new ArrayList<>();
      for (int i = 0; i < txsAFlush; i++) {
        Db db = source.latest();
        Tx tx = load.past().transaction(db.t() + 1);
        frames.add(
            rules.speculate(
                db,
                TxRequest.of(tx.data()).withUser(tx.user()),
                "bench",
                host.wallMicros(),
                false));
        source.append(frames.getLast());
        peers.forEach(peer -> peer.append(frames.getLast()));
        if (!peers.isEmpty() && i * READS_A_SECOND % TXS_A_SECOND < READS_A_SECOND) {
          int second = i / TXS_A_SECOND;
          boolean merged = (flush - 1) % (FAN_IN * FAN_IN) == 0;
          read(
              load,
              db.t() + 1,
              second > 0
                  ? CachingPeer.Moment.STEADY
                  : merged ? CachingPeer.Moment.MERGED : CachingPeer.Moment.FLUSHED);
        }
      }
      index(flush, frames, source.latest().schema());
      peers.forEach(peer -> peer.adopt(List.copyOf(runs)));
      if (flush == JOINING_FLUSH) {
        startPeers();
      } else if (flush == COUNTED_FLUSH) {
        peers.forEach(CachingPeer::forgetCounts);
      }
    }
    System.out.printf(
        "%d runs, of %.2f bytes a datom%n",
        runs.size(),
        runs.stream().mapToDouble(RunRef::bytes).sum()
            / runs.stream().mapToLong(RunRef::datoms).sum());
    System.out.println(CachingPeer.HEADING);
    peers.forEach(peer -> System.out.println(peer.report()));
    return 0;
  }

  private void index(int flush, List<Frame> frames, Schema schema) {
    runs.add(writer.write(new SegmentId.Job(1, ++jobs), frames, schema));
    for (int left = flush; left % FAN_IN == 0; left /= FAN_IN) {
      List<RunRef> newest = runs.subList(runs.size() - FAN_IN, runs.size());
      RunRef merged =
          writer.merge(
              new SegmentId.Job(1, ++jobs), List.copyOf(newest), schema, RunWriter.Throttle.NONE);
      newest.clear();
      runs.add(merged);
    }
  }

  private void startPeers() {
    long families = DbConfig.defaults().cacheBytes() * openClaims / FULL_OPEN_CLAIMS;
    long blocks = RunConfig.defaults().blockCacheBytes() * openClaims / FULL_OPEN_CLAIMS;
    start("default", families, blocks, CachingPeer.OnRoot.EXTEND);
    start("frozen root", families, blocks, CachingPeer.OnRoot.IGNORE);
    start("no extending", families, blocks, CachingPeer.OnRoot.FORGET);
    start("families only", families + blocks, 0, CachingPeer.OnRoot.EXTEND);
  }

  private void start(String name, long familyBytes, long blockBytes, CachingPeer.OnRoot onRoot) {
    peers.add(
        new CachingPeer(name, host, segments, familyBytes, blockBytes, onRoot, List.copyOf(runs)));
  }

  /** Four reads in ten are of the claim's past. Every peer's answer is checked. */
  private void read(StandardLoad load, long nowT, CachingPeer.Moment moment) {
    Dice dice = new Dice(nowT);
    long ticks = load.past().ticksAt(nowT);
    Claim claim = load.readers().claim(dice, ticks);
    long t =
        dice.percent(40) ? load.past().tOf(load.readers().tickInLife(dice, claim, ticks)) : nowT;
    Map<String, Object> expected =
        load.stories().view(claim, load.schedule().version(claim, load.past().ticksAt(t)));
    for (CachingPeer peer : peers) {
      String difference = Comparison.difference(expected, peer.read(claim.lookupRef(), t, moment));
      if (difference != null) {
        throw new WrongAnswer("%s at t = %d: %s", claim, t, difference);
      }
    }
  }
}
