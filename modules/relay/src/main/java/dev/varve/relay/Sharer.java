package dev.varve.relay;

import dev.varve.model.VarveException;
import dev.varve.relay.SharedHistories.Answered;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import java.time.Duration;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Puts in the relay's file, in the background, the small families that held ones refer to, those
 * that peers had to call for, and dates.
 */
final class Sharer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(Sharer.class);
  private static final Duration PACE = Duration.ofMillis(200);

  private final RelayDb db;
  private final SharedHistories shared;
  private final SharedDates dates;
  private final FamilyLoader loader;
  private final BooleanSupplier isLive;
  private final Loop loop;
  private volatile int warmAfterJumps = -1;
  private volatile boolean closed;

  Sharer(
      Host host,
      RelayDb db,
      SharedHistories shared,
      SharedCache file,
      FamilyLoader loader,
      BooleanSupplier isLive) {
    this.db = db;
    this.shared = shared;
    this.dates = new SharedDates(file);
    this.loader = loader;
    this.isLive = isLive;
    loop = host.newLoop("relay-sharer");
  }

  void start() {
    loop.execute(this::step);
  }

  /** Tells whether it has dealt with all the families that were loaded at the start. */
  boolean isWarm() {
    return warmAfterJumps == db.jumps();
  }

  @Override
  public void close() {
    closed = true;
    loop.close();
  }

  /** A family that it fails to fetch is shared once a peer calls for it. */
  private void step() {
    try {
      int jumps = db.jumps();
      boolean loaded = loader.isLoaded();
      for (int left = shared.answered.size(); left > 0; left--) {
        Answered next = shared.answered.remove();
        if (!shared.has(next.family())) {
          db.share(next.family(), next.small(), next.t());
        }
      }
      // During an import, each jump would have it load the same families again.
      if (isLive.getAsBoolean()) {
        loader.load(shared.referred.take(loaded), db::share);
      }
      if (loaded) {
        dates.catchUp(db.tiered);
        if (warmAfterJumps != jumps) {
          LOG.info("Shared the small families and dates");
        }
        warmAfterJumps = jumps;
      }
    } catch (VarveException e) {
      LOG.info("Cannot share small families or dates for now: {}", e.getMessage());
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
