package dev.varve.bench.replay;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.TieredDb;
import dev.varve.index.run.RunConfig;
import dev.varve.index.run.RunRef;
import dev.varve.index.run.read.RunOpener;
import dev.varve.model.Frame;
import dev.varve.model.Position;
import dev.varve.model.Schema;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import dev.varve.oracle.load.Past;
import dev.varve.oracle.load.Tx;
import dev.varve.runtime.Host;
import dev.varve.storage.SegmentReader;
import dev.varve.tx.protocol.EncodedRequest;
import dev.varve.tx.rules.Plan;
import dev.varve.tx.rules.RecentChanges;
import dev.varve.tx.rules.Stamp;
import dev.varve.tx.rules.TxRules;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;

/** Makes the frames that a writer would make of the load's past, in order. */
public final class Scribe {
  private static final int BATCH = 1000;

  private final Host host;
  private final Past past;
  private final RunOpener opener;
  private final TieredDb db;
  private final TxRules rules = new TxRules();
  private final RecentChanges recent = new RecentChanges(20);
  private volatile List<RunRef> runs = List.of();
  private long settledMicros = Position.NEVER;

  public Scribe(Host host, Shape shape, SegmentReader storage) {
    this.host = host;
    past = shape.load().past();
    opener =
        new RunOpener(
            host,
            storage,
            RunConfig.defaults().withCaches(256 << 20, 1 << 30).withPreloadedFilters());
    db =
        new TieredDb(
            host,
            host.await(opener.open(runs)),
            () -> opener.open(runs),
            DbConfig.defaults().withCacheBytes(Runtime.getRuntime().maxMemory() / 6));
  }

  /** Returns the frames up to t. All but the last step of each is done in parallel. */
  public List<Frame> upTo(long t) {
    List<Frame> frames = new ArrayList<>();
    if (db.latest().t() == 0) {
      frames.add(apply(plan(1)));
    }
    for (long last = db.latest().t(); last < t; last += BATCH) {
      LongStream.rangeClosed(last + 1, Math.min(t, last + BATCH))
          .parallel()
          .mapToObj(this::plan)
          .toList()
          .forEach(plan -> frames.add(apply(plan)));
    }
    return frames;
  }

  public Schema schema() {
    return db.latest().schema();
  }

  /** Lets go of the frames that some runs hold. */
  public void adopt(List<RunRef> root) {
    runs = root;
    db.adopt(host.await(opener.open(root)));
  }

  private Plan plan(long t) {
    Tx tx = past.transaction(t);
    Db before = db.latest();
    Plan plan =
        rules.plan(before, EncodedRequest.of(new TxRequest(tx.data(), tx.key(), tx.user(), null)));
    try {
      rules.rehearse(before, plan, recent);
    } catch (VarveException _) {
      // It follows another transaction of its batch. Applying it runs the rules again.
    }
    return plan;
  }

  private Frame apply(Plan plan) {
    Db before = db.latest();
    Stamp stamp =
        new Stamp("bench", new Position(before.t(), settledMicros, false), host.wallMicros());
    Frame frame = rules.apply(before, plan, stamp, recent).frame();
    db.append(frame);
    settledMicros = frame.instantMicros();
    return frame;
  }
}
