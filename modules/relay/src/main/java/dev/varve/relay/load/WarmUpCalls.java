package dev.varve.relay.load;

import dev.varve.db.Db;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.feed.RelayProtocol.Read;
import dev.varve.feed.RelayProtocol.Want;
import dev.varve.feed.Timed;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Position;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.relay.store.FamilyStore;
import dev.varve.relay.store.RelayDb;
import dev.varve.runtime.Address;
import dev.varve.runtime.Host;
import dev.varve.runtime.Line;
import java.time.Duration;
import java.util.List;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has a relay read its own families through its own socket, as a peer would. The code is then
 * compiled before peers turn to it.
 */
public final class WarmUpCalls {
  private static final Logger LOG = LoggerFactory.getLogger(WarmUpCalls.class);

  /** The JVM has optimized a method by about its fifteen thousandth call. */
  private static final int MOST_CALLS = 20_000;

  /** A small database has few peers, and should start at once. */
  private static final int FAMILIES_PER_CALL = 8;

  private static final int LEAST_CALLS = 100;
  private static final int PEERS_CALLS = 2000;
  private static final Duration LIMIT = Duration.ofSeconds(4);

  private WarmUpCalls() {}

  /** Blocks. It ends early if peers are reading, which warms the relay anyway. */
  public static void make(Host host, Address self, RelayDb db, LongSupplier allReads) {
    FamilyStore store = db.families;
    int calls = Math.min(MOST_CALLS, store.size() / FAMILIES_PER_CALL);
    long startNs = host.nowNs();
    long family = CacheChunk.TOP;
    Line.Pool lines = host.network().lines(host, self, Line.Kind.CLAIMS);
    int made = 0;
    try {
      while (calls >= LEAST_CALLS
          && made < calls
          && allReads.getAsLong() - made < PEERS_CALLS
          && host.nowNs() - startNs < LIMIT.toNanos()
          && (family = store.familyBelow(family)) >= 0) {
        Timed<Read> call = new Timed<>(Timed.UNKNOWN, Timed.Priority.CLAIM, readOf(family, db));
        try (Line line = lines.take()) {
          line.call(Timed.READ, call);
        }
        made++;
      }
    } catch (VarveException e) {
      LOG.debug("A call to warm up failed: {}", e.getMessage());
    }
    LOG.info("Warm, after {} calls to itself in {} ms", made, (host.nowNs() - startNs) / 1_000_000);
  }

  /** Asks for every other family by a unique value, if it has one. */
  private static Read readOf(long family, RelayDb db) {
    Db newest = db.latest();
    Want want = new Want(Key.family(family), -1, false);
    long e = Ids.of(family, 0);
    History first = family % 2 == 0 ? db.families.firstMember(family, Scan.ANY) : null;
    if (first != null) {
      for (Datom fact : first.facts(e, Scan.ANY, newest.t(), newest.schema())) {
        if (newest.schema().attributeOf(fact.a()).isUnique()) {
          want = new Want(Key.value(fact.a(), fact.v()), -1, true);
        }
      }
    }
    return new Read(db.indexedT(), Position.NEVER, false, List.of(want));
  }
}
