package dev.varve.relay.load;

import dev.varve.model.VarveException;
import dev.varve.relay.store.RelayDb;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Writes a warm relay's {@link SavedCache} whenever enough has changed. */
public final class CacheSaver implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(CacheSaver.class);
  private static final Duration PACE = Duration.ofSeconds(1);

  /** Each transaction pays for writing so much, so a large cache is saved less often. */
  private static final int BYTES_PER_TRANSACTION = 8 << 10;

  private final Host host;
  private final RelayDb db;
  private final CacheRestore.Source chunks;
  private final BooleanSupplier isWarm;
  private final long leastUnsaved;
  private final Loop loop;
  private final LongAdder saves;
  private long dueT;

  /** Takes the t that the file has already, or 0. */
  public CacheSaver(
      Host host,
      RelayDb db,
      CacheRestore.Source chunks,
      BooleanSupplier isWarm,
      long leastUnsaved,
      long savedT) {
    this.host = host;
    this.db = db;
    this.chunks = chunks;
    this.isWarm = isWarm;
    this.leastUnsaved = leastUnsaved;
    this.dueT = savedT == 0 ? 1 : dueAfter(savedT);
    this.saves =
        host.metrics().counter("relay_saves", "Times that the cache was saved to its file");
    this.loop = host.newLoop("relay-saver");
    loop.every(PACE, this::saveIfDue);
  }

  @Override
  public void close() {
    loop.close();
  }

  private void saveIfDue() {
    long t = db.latest().t();
    if (t < dueT || !isWarm.getAsBoolean()) {
      return;
    }
    try {
      SavedCache.write(host, chunks, db.families.usedBytes());
      saves.increment();
      dueT = dueAfter(t);
    } catch (IOException e) {
      LOG.warn("Cannot save the cache, so a restart will take longer: {}", e.toString());
      dueT = dueAfter(t);
    } catch (VarveException e) {
      LOG.debug("Cannot save the cache for now: {}", e.getMessage());
    }
  }

  private long dueAfter(long t) {
    return t + Math.max(leastUnsaved, db.families.usedBytes() / BYTES_PER_TRANSACTION);
  }
}
