package dev.varve.transactor.pipeline;

import dev.varve.index.refusal.RefusedKey;
import dev.varve.model.ConflictException;
import dev.varve.tx.protocol.SavedKeys;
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
 * <p>Moments are nanoseconds from the start of the term, and each is used once. Thread-safe.
 */
public final class Tickets {
  /**
   * The last refusals of a key.
   *
   * @param moment that of the last, which may have been of a copy
   * @param stored one by which the last that raised its attempt had come
   * @param attempt that one's, if {@code stored} is its very moment
   */
  private record Noted(long moment, long stored, long attempt) {}

  private static final int MOST_REFUSALS = 1 << 16;
  private static final int MOST_LISTED = 1 << 12;

  private final long epoch;
  private final LongSupplier clockNs;
  private final long startNs;
  private final AtomicLong lastMoment = new AtomicLong();
  private final LinkedHashMap<Long, Noted> refusals = new LinkedHashMap<>();
  private volatile long horizon;
  private volatile boolean hasRefused;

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
    return hasRefused;
  }

  /** Notes a refusal that has raised its key's highest attempt to this one. */
  synchronized void noteStored(long hash, long attempt) {
    hasRefused = true;
    long moment = nextMoment();
    note(hash, new Noted(moment, moment, attempt));
  }

  /** Notes a refusal that stores nothing. */
  synchronized void noteConflict(long hash) {
    hasRefused = true;
    Noted last = last(hash);
    note(hash, new Noted(nextMoment(), last.stored, last.attempt));
  }

  /** Returns a moment after which a key has had no refusal. */
  synchronized long lastRefusal(long hash) {
    return last(hash).moment;
  }

  /** Dates the last stored refusal of a key, for a question that came at some time of the clock. */
  synchronized ConflictException.Age age(TxProtocol.Refused refused, long askedNs) {
    Noted last = last(RefusedKey.Name.hashOf(refused.key()));
    long storedNs = startNs + last.stored;
    return new ConflictException.Age(
        minAgeMicros(refused.key()),
        last.attempt == refused.attempt() ? (askedNs - storedNs) / 1000 + 1 : null);
  }

  synchronized long minAgeMicros(String key) {
    long storedNs = startNs + last(RefusedKey.Name.hashOf(key)).stored;
    return Math.max(0, clockNs.getAsLong() - storedNs) / 1000;
  }

  /** Tells whether a key's last stored refusal came after some time of the clock. */
  synchronized boolean hasStoredSince(long hash, long sinceNs) {
    return last(hash).stored >= sinceNs - startNs;
  }

  synchronized SavedKeys.Recent recent() {
    long[] hashes =
        refusals.sequencedKeySet().reversed().stream()
            .limit(MOST_LISTED)
            .mapToLong(Long::longValue)
            .toArray();
    long since = hashes.length < MOST_LISTED ? horizon : last(hashes[MOST_LISTED - 1]).moment;
    return new SavedKeys.Recent(hashes, Math.max(0, clockNs.getAsLong() - startNs - since) / 1000);
  }

  private Noted last(long hash) {
    Noted last = refusals.get(hash);
    return last != null ? last : new Noted(horizon, horizon, RefusedKey.NEVER);
  }

  private void note(long hash, Noted noted) {
    refusals.putLast(hash, noted);
    if (refusals.size() > MOST_REFUSALS) {
      horizon = refusals.pollFirstEntry().getValue().moment;
    }
  }

  private long nextMoment() {
    long sinceNs = clockNs.getAsLong() - startNs;
    return lastMoment.updateAndGet(last -> Math.max(last + 1, sinceNs));
  }
}
