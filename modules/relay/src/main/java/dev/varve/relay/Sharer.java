package dev.varve.relay;

import dev.varve.db.history.Key;
import dev.varve.feed.CacheFile;
import dev.varve.feed.RelayProtocol.Found;
import dev.varve.model.Ids;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Fills the table and the dates of the relay's file, in the background. Until a peer asks for the
 * file, they cost nothing. Thread-safe.
 */
final class Sharer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Sharer.class);
  private static final Duration PACE = Duration.ofMillis(200);

  private final RelayDb db;
  private final SharedCache file;
  private final SharedDates dates;
  private final BooleanSupplier isWarm;
  private final Loop loop;

  /** Families that peers had to call for, which the table may have dropped. */
  private final BlockingQueue<Long> answered = new ArrayBlockingQueue<>(4096);

  private final AtomicBoolean started = new AtomicBoolean();
  private volatile boolean closed;

  /** The families below this one were held at the start, and are still to be shared. */
  private long unsharedBelow = CacheChunk.TOP;

  Sharer(Host host, RelayDb db, SharedCache file, BooleanSupplier isWarm) {
    this.db = db;
    this.file = file;
    this.dates = new SharedDates(file);
    this.isWarm = isWarm;
    loop = host.newLoop("relay-sharer");
  }

  CacheFile.Offer offer() {
    if (!started.getAndSet(true)) {
      loop.execute(this::step);
    }
    return file.offer();
  }

  /** Takes note of what a peer was sent. */
  void noteAnswered(List<Found> sent) {
    for (int i = 0; started.get() && i < sent.size(); i++) {
      Key key = sent.get(i).key();
      if (key.kind() == Key.Kind.FAMILY) {
        answered.offer(key.id());
      } else if (key.isUniqueValue(db.tiered.schema())) {
        long e = sent.get(i).history().lastEntity(sent.get(i).coversT());
        if (Ids.isOrdinary(e)) {
          file.table.putHint(key.hash(), e);
        }
      }
    }
  }

  @Override
  public void close() {
    closed = true;
    loop.close();
  }

  private void step() {
    FamilyStore store = db.families;
    try {
      store.shareIn(file.table);
      while (!closed && (unsharedBelow = store.familyBelow(unsharedBelow)) >= 0) {
        store.share(unsharedBelow);
      }
      for (int left = answered.size(); left > 0; left--) {
        store.share(answered.remove());
      }
      if (isWarm.getAsBoolean()) {
        dates.catchUp(db.tiered);
      }
    } catch (VarveException e) {
      LOG.info("Cannot share dates for now: {}", e.getMessage());
    } catch (IllegalStateException e) {
      // The file is unmapped as the relay stops.
      if (!closed) {
        throw e;
      }
    } finally {
      loop.schedule(PACE, this::step);
    }
  }
}
