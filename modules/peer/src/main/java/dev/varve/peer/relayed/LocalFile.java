package dev.varve.peer.relayed;

import dev.varve.feed.CacheFile;
import dev.varve.model.VarveException;
import dev.varve.runtime.Host;
import dev.varve.runtime.Loop;
import dev.varve.runtime.SharedMemory;
import dev.varve.runtime.Unit;
import java.io.IOException;
import java.time.Duration;
import java.util.Objects;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the current relay's file open, if that relay is on this machine. The relay names its file
 * over a call, and the file is not used after a failed poll, or while another relay is current. So
 * a peer reads it only for as long as its credentials are accepted. Thread-safe.
 */
final class LocalFile implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(LocalFile.class);
  private static final Duration PACE = Duration.ofSeconds(1);

  /** How long a relay that has no file for this peer is left in peace. */
  private static final Duration REST = Duration.ofSeconds(10);

  /** A dying process may hold its file for some seconds after its relay has been left. */
  private static final int SWEEPS = 30;

  /** A relay that was left for a short stall is soon back, and its file is then used at once. */
  private static final int STEPS_KEPT_WHILE_AWAY = 3;

  record Opened(int place, FileReader reader) {}

  private final Host host;
  private final Relays relays;
  private final LongSupplier newestT;
  private final Loop loop;
  private volatile @Nullable Opened opened;
  private volatile boolean permitted;
  private boolean closed;

  // These belong to the loop.
  private SharedMemory.@Nullable Handle handle;
  private int place = -1;
  private boolean local;
  private long nextAskNs;
  private int sweepsLeft;
  private int stepsAway;

  /** Takes the source of the peer's newest t, which the file of a running relay has too. */
  LocalFile(Host host, Relays relays, LongSupplier newestT) {
    this.host = host;
    this.relays = relays;
    this.newestT = newestT;
    loop = host.newLoop("relay-file");
    host.metrics()
        .gauge("peer_shared", "1 while it reads its relay's file", () -> reader() == null ? 0 : 1);
    loop.execute(this::step);
    loop.every(PACE, this::step);
  }

  /** Returns the current relay's file, or null. */
  @Nullable FileReader reader() {
    Opened now = opened;
    return permitted && now != null && now.place == relays.current() ? now.reader : null;
  }

  /** Notes whether the last poll or read was answered. */
  void permit(boolean answered) {
    permitted = answered;
  }

  @Override
  public synchronized void close() {
    closed = true;
    loop.close();
    replace(null);
  }

  /** Follows the choice of relay, and that relay's restarts. */
  private void step() {
    try {
      stepsAway = place == relays.current() ? 0 : stepsAway + 1;
      if (opened != null && stepsAway > 0 && stepsAway <= STEPS_KEPT_WHILE_AWAY) {
        return;
      }
      if (stepsAway > 0) {
        place = relays.current();
        local = place < relays.size() && host.network().isLocal(relays.at(place));
        nextAskNs = host.nowNs();
        drop();
      }
      Opened now = opened;
      long t = newestT.getAsLong();
      if (local && host.nowNs() - nextAskNs >= 0 && (now == null || now.reader.reach(t) < t)) {
        ask();
      }
      if (sweepsLeft > 0) {
        sweepsLeft--;
        host.sharedMemory().sweep();
      }
    } catch (VarveException e) {
      LOG.debug("The relay names no file: {}", e.getMessage());
    }
  }

  private void ask() {
    CacheFile.Offer offer =
        host.await(host.network().call(relays.at(place), CacheFile.OFFER, Unit.UNIT, PACE));
    if (!Objects.equals(offer.handle(), handle)) {
      drop();
      handle = offer.handle();
      open(offer);
    }
    if (opened == null) {
      nextAskNs = host.nowNs() + REST.toNanos();
    }
  }

  private void open(CacheFile.Offer offer) {
    try {
      if (offer.handle() != null) {
        SharedMemory.Reader file = host.sharedMemory().open(offer.handle());
        replace(
            new Opened(place, new FileReader(file, new CacheFile(offer.bytes()), host.metrics())));
      }
    } catch (IOException e) {
      LOG.warn(
          "Cannot open the cache of {}, so reads will be slower. Run this peer as that relay's user"
              + " or in its --cache-group, and with the same /dev/shm: {}",
          relays.at(place).node(),
          e.toString());
    }
  }

  private void drop() {
    if (opened != null) {
      sweepsLeft = SWEEPS;
    }
    handle = null;
    replace(null);
  }

  synchronized void replace(@Nullable Opened next) {
    Opened old = opened;
    opened = next;
    if (old != null) {
      old.reader.close();
    }
    if (closed && next != null) {
      replace(null);
    }
  }
}
