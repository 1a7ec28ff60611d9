package dev.varve.audit.source;

import dev.varve.db.Db;
import dev.varve.db.DbConfig;
import dev.varve.db.LiveDb;
import dev.varve.db.TieredDb;
import dev.varve.index.root.Root;
import dev.varve.index.root.StoredDatabase;
import dev.varve.model.DatabaseInfo;
import dev.varve.model.ErrorCode;
import dev.varve.model.Instants;
import dev.varve.model.Position;
import dev.varve.model.VarveException;
import dev.varve.peer.Bases;
import dev.varve.peer.Numbering;
import dev.varve.runtime.Host;
import java.time.Instant;
import java.util.UUID;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * A database value that reads from a {@link DatabaseSource}, and so from no peer or relay. It does
 * not follow the log. Thread-safe.
 *
 * @param end where it stands
 */
public record StoredSnapshot(Host host, DatabaseInfo info, Db db, Position end) {
  private static final long HEAP_PER_FACT = 32;

  /** Opens a value with everything that was acknowledged before this call. Blocks. */
  public static StoredSnapshot of(DatabaseSource source) {
    return upTo(source, source.acknowledged());
  }

  /** Tells whether the heap has room for the unindexed log up to t, which a value holds. Blocks. */
  public static boolean fits(DatabaseSource source, long t) {
    LongAdder bytes = new LongAdder();
    source.stored.replay(
        source.catalog().root().indexed().t(),
        t,
        frame -> bytes.add(frame.bytes().length + HEAP_PER_FACT * frame.datomCount()));
    return bytes.sum() < Runtime.getRuntime().maxMemory() / 3;
  }

  /** Opens a value that reaches at least a position which the source holds. Needs no writer. */
  public static StoredSnapshot upTo(DatabaseSource source, Position end) {
    StoredDatabase.Opened opened = source.host.await(source.stored.newest());
    // Nothing else shares this process, so only the heap limits what its scans hold.
    DbConfig usual = DbConfig.defaults();
    DbConfig config =
        new DbConfig(
            usual.cacheBytes(),
            usual.viewBytes(),
            usual.maxFamilyDatoms(),
            usual.maxLookupDatoms(),
            usual.chunkLinks(),
            Runtime.getRuntime().maxMemory());
    LiveDb live = new TieredDb(source.host, opened.runs(), source.stored::newestRuns, config);
    source.stored.replay(opened.runs().indexedT(), end.t(), live::append);
    Root root = opened.root();
    return new StoredSnapshot(source.host, root.database(), live.latest(), end.max(root.indexed()));
  }

  /**
   * Returns the last transaction by a moment, and refuses the moments that a peer would.
   *
   * @param moment an instant, or a transaction's number or entity
   * @param named the database that the caller says it comes from
   */
  public long tAt(Object moment, @Nullable UUID named) {
    Numbering numbering = new Numbering(info, null);
    if (moment instanceof Instant instant) {
      numbering.checkDate(instant, named);
      long micros = Instants.toMicros(instant);
      if (micros > end.settledMicros()) {
        throw Bases.notReady(end, new Position(0, micros, false));
      }
      Bases.checkNotLost(host, info, instant, db);
      return host.await(db.tAt(micros));
    }
    long t = numbering.checked((Long) moment, named);
    if (t > db.t()) {
      throw new VarveException(
          ErrorCode.NOT_READY, "there is no transaction " + t + " yet: the last is " + db.t());
    }
    return t;
  }
}
