package dev.varve.transactor.pipeline;

import dev.varve.tx.protocol.TxProtocol;
import dev.varve.tx.protocol.TxProtocol.Ticket;
import java.util.LinkedHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Puts calls and refusals in order, by moments of one writer's own. Nothing here is stored.
 *
 * <p>Every answer carries a ticket, and every attempt shows the last one that its sender got, and
 * how long its call has lasted. That puts the call's start between two moments. A call that had
 * ended before a refusal can show no ticket from after it, whatever any clock says.
 *
 * <p>Moments are nanoseconds from the start of the term, and each is used once. Only the serial
 * stage calls {@link #noteRefusal} and {@link #lastRefusal}. The rest is thread-safe.
 */
public final class Tickets {
  private static final int MOST_REFUSALS = 1 << 16;

  private final long epoch;
  private final LongSupplier clockNs;
  private final long startNs;
  private final AtomicLong lastMoment = new AtomicLong();
  private final LinkedHashMap<Long, Long> refusals = new LinkedHashMap<>();
  private volatile long horizon;

  public Tickets(long epoch, LongSupplier clockNs) {
    this.epoch = epoch;
    this.clockNs = clockNs;
    this.startNs = clockNs.getAsLong();
  }

  Ticket issue() {
    return new Ticket(epoch, nextMoment());
  }

  boolean isOwn(Ticket ticket) {
    return ticket.epoch() == epoch && ticket.moment() <= lastMoment.get();
  }

  /** Dates an attempt that has just arrived, and whose call had lasted so long before. */
  Origin.Call origin(Ticket ticket, long waitedNs) {
    return waitedNs == TxProtocol.Offer.ONLY_CALL
        ? new Origin.Call(ticket.moment(), Long.MAX_VALUE, false)
        : new Origin.Call(ticket.moment() - waitedNs, nextMoment() - waitedNs, true);
  }

  /** Dates every attempt of an import's session that starts now. */
  Origin.Call session() {
    return new Origin.Call(nextMoment(), Long.MAX_VALUE, true);
  }

  /** Returns a moment that is before every refusal still to be noted. */
  long now() {
    return lastMoment.get();
  }

  /** Returns the moment up to which the times of refusals are not known. */
  long horizon() {
    return horizon;
  }

  boolean hasRefused() {
    return !refusals.isEmpty();
  }

  void noteRefusal(long hash) {
    refusals.putLast(hash, nextMoment());
    if (refusals.size() > MOST_REFUSALS) {
      horizon = refusals.pollFirstEntry().getValue();
    }
  }

  /** Returns a moment after which a key has had no refusal. */
  long lastRefusal(long hash) {
    return refusals.getOrDefault(hash, horizon);
  }

  private long nextMoment() {
    long sinceNs = clockNs.getAsLong() - startNs;
    return lastMoment.updateAndGet(last -> Math.max(last + 1, sinceNs));
  }
}
