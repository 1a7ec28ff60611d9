package dev.varve.relay;

import dev.varve.db.Db;
import dev.varve.db.history.History;
import dev.varve.db.history.Key;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.Unit;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts in the relay's file, in the background, what a read of a held family needs besides: the
 * unique values of its first member, the small families that it refers to, and dates. It also adds
 * the small histories that peers had to call for.
 */
final class Sharer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Sharer.class);
  private static final Duration PACE = Duration.ofMillis(200);
  private static final int FAMILIES_PER_FETCH = 64;
  private static final int KEYS_PER_FETCH = 256;

  private final Host host;
  private final RelayDb db;
  private final SharedTable table;
  private final SharedDates dates;
  private final BooleanSupplier isLoaded;
  private final Loop loop;
  private volatile int warmAfterJumps = -1;
  private volatile boolean closed;

  /** Starts once the families are loaded, since they spare the most. */
  Sharer(Host host, RelayDb db, SharedCache file, BooleanSupplier isLoaded) {
    this.host = host;
    this.db = db;
    this.table = file.table;
    this.dates = new SharedDates(file);
    this.isLoaded = isLoaded;
    loop = host.newLoop("relay-sharer");
    loop.execute(this::step);
  }

  /** Tells whether it has dealt with the families that were loaded at the start. */
  boolean isWarm() {
    return warmAfterJumps == db.jumps();
  }

  @Override
  public void close() {
    closed = true;
    loop.close();
  }

  private void step() {
    try {
      int jumps = db.jumps();
      if (isWarm()) {
        shareWaiting();
        dates.catchUp(db.tiered);
      } else if (isLoaded.getAsBoolean()) {
        warmUp();
        warmAfterJumps = jumps;
      }
    } catch (VarveException e) {
      LOG.info("Cannot share small histories for now: {}", e.getMessage());
    } catch (IllegalStateException e) {
      // The file is unmapped as the relay stops.
      if (!closed) {
        throw e;
      }
    } finally {
      loop.schedule(PACE, this::step);
    }
  }

  private void warmUp() {
    long startNs = host.nowNs();
    List<CompletableFuture<Unit>> workers = new ArrayList<>();
    for (int i = 0; i < Math.max(1, host.cores() / 3); i++) {
      workers.add(host.spawnHeavy("relay-warm-up", this::shareWaiting));
    }
    try {
      dates.catchUp(db.tiered);
    } finally {
      host.await(Unit.all(workers));
    }
    LOG.info(
        "Shared the small histories and dates, after {} ms", (host.nowNs() - startNs) / 1_000_000);
  }

  /** Several threads may run it. What it fails to fetch is shared once a peer calls for it. */
  private Unit shareWaiting() {
    for (boolean more = true; more && !closed; ) {
      int[] families = db.takeEntered(FAMILIES_PER_FETCH);
      Db newest = db.latest();
      Set<Key> keys = new LinkedHashSet<>();
      int answered = db.answered.drainTo(keys, KEYS_PER_FETCH);
      for (int family : families) {
        addKeys(Integer.toUnsignedLong(family), newest, keys);
      }
      keys.removeIf(key -> table.has(key.hash()) || db.shareIfHeld(key));
      if (!keys.isEmpty()) {
        host.await(db.tiered.load(keys, newest.t()))
            .forEach((key, history) -> db.share(key, history, newest));
      }
      more = families.length == FAMILIES_PER_FETCH || answered == KEYS_PER_FETCH;
    }
    return Unit.UNIT;
  }

  private void addKeys(long family, Db newest, Set<Key> keys) {
    History history = db.families.read(family);
    if (history == null) {
      return;
    }
    keys.add(Key.family(family));
    for (Datom fact : history.facts(Ids.of(family, 0), Scan.ANY, newest.t(), newest.schema())) {
      Attribute attribute = newest.schema().attribute(fact.a());
      if (attribute != null && attribute.isUnique()) {
        keys.add(Key.value(fact.a(), fact.v()));
      }
    }
    keys.addAll(Multiget.referredBy(family, history, newest.schema()));
  }
}
