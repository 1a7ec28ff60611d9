package dev.varve.relay.load;

import dev.varve.model.VarveException;
import dev.varve.relay.store.RelayDb;
import dev.varve.runtime.Address;
import dev.varve.runtime.Cluster;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;
import org.roaringbitmap.RoaringBitmap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The other relays, as a source of families while this one loads. Each relay owns some stripes of
 * families and loads those first, so relays that start cold together read each from the runs once.
 * Thread-safe.
 */
public final class Siblings {
  private static final Logger LOG = LoggerFactory.getLogger(Siblings.class);

  /** Neighbours share blocks of the runs, so they have one owner. */
  private static final int STRIPE_BITS = 12;

  private static final Duration PATIENCE = Duration.ofSeconds(3);
  private static final Duration POLL = Duration.ofMillis(5);

  /** A relay that failed is left alone for so many times as long as that took. */
  private static final int REST = 4;

  private final Host host;
  private final RelayDb db;
  private final UUID database;
  private final List<Cluster.Node> relays;
  private final AtomicLongArray restsUntilNs;

  public Siblings(Host host, Cluster cluster, RelayDb db, UUID database) {
    this.host = host;
    this.db = db;
    this.database = database;
    relays = cluster.nodes(Role.RELAY);
    restsUntilNs = new AtomicLongArray(relays.stream().mapToLong(_ -> host.nowNs()).toArray());
  }

  static int stripe(int family) {
    return family >>> STRIPE_BITS;
  }

  /** Returns those of some families that this relay owns. */
  RoaringBitmap own(RoaringBitmap families) {
    RoaringBitmap own = new RoaringBitmap();
    families.stream().filter(this::owns).forEach(own::add);
    return own;
  }

  /**
   * Asks the owner of some families of one stripe for the highest that it holds. Blocks.
   *
   * @return null if this relay is the owner, or there is no answer that its own log bears out
   */
  @Nullable CacheChunk ask(RoaringBitmap families) {
    long startNs = host.nowNs();
    if (owns(families.first()) || startNs - restsUntilNs.get(ownerOf(families.first())) < 0) {
      return null;
    }
    int owner = ownerOf(families.first());
    CacheChunk.Picked picked =
        new CacheChunk.Picked(families.reverseStream().mapToObj(Integer::toUnsignedLong).toList());
    try {
      Address address = relays.get(owner).address();
      CacheChunk chunk =
          host.await(host.network().callApart(address, CacheChunk.PICK, picked, PATIENCE));
      while (db.latest().t() < chunk.lastT() && host.nowNs() - startNs < PATIENCE.toNanos()) {
        host.await(host.delay(POLL));
      }
      if (chunk.database().equals(database) && db.instantOf(chunk.lastT()) == chunk.lastMicros()) {
        return chunk;
      }
    } catch (VarveException e) {
      LOG.info("{} gives no families: {}", relays.get(owner).name(), e.getMessage());
    }
    restsUntilNs.set(owner, host.nowNs() + REST * (host.nowNs() - startNs));
    return null;
  }

  private boolean owns(int family) {
    return relays.isEmpty() || relays.get(ownerOf(family)).name().equals(host.name());
  }

  private int ownerOf(int family) {
    return stripe(family) % relays.size();
  }
}
