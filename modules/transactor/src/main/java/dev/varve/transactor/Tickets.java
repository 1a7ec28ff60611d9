package dev.varve.transactor;

import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.tx.TxProtocol.Ticket;
import java.util.LinkedHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;

/**
 * Makes a refusal final: once the rules have refused a key, no attempt that was sent before may
 * commit, however long it was held up.
 *
 * <p>Every answer carries a ticket, and every attempt shows the last one that its sender got. A
 * ticket thus proves that an attempt was sent after a moment of this epoch. An attempt commits only
 * if that moment is later than its key's last refusal. Otherwise it is handed back, and only a
 * sender that is still waiting sends it again. No ticket outlasts its epoch, so a successor need
 * not know what was refused.
 *
 * <p>Moments are nanoseconds since the epoch began, and each is used once. Only the serial stage
 * calls {@link #refused} and {@link #requireNoRefusalSince}. The rest is thread-safe.
 */
final class Tickets {
  /**
   * What is known of when an attempt was made.
   *
   * @param sentAfter a moment before it was sent
   * @param begunBy a moment by which its caller was waiting for it
   */
  record Origin(long sentAfter, long begunBy) {
    /** A peer of release 0.2 shows no ticket. */
    static final Origin UNKNOWN = new Origin(Long.MAX_VALUE, Long.MAX_VALUE);
  }

  /** Forgetting a refusal expires every ticket from before it, which costs their holders a trip. */
  private static final int MOST_REFUSALS = 1 << 13;

  private final long epoch;
  private final LongSupplier clockNs;
  private final long startNs;
  private final AtomicLong lastMoment = new AtomicLong();
  private final LinkedHashMap<String, Long> refusals = new LinkedHashMap<>();
  private volatile long forgotten;

  Tickets(long epoch, LongSupplier clockNs) {
    this.epoch = epoch;
    this.clockNs = clockNs;
    this.startNs = clockNs.getAsLong();
  }

  Ticket issue() {
    return new Ticket(epoch, nextMoment());
  }

  boolean isExpired(Ticket ticket) {
    return ticket.epoch() != epoch
        || ticket.moment() <= forgotten
        || ticket.moment() > lastMoment.get();
  }

  /** Dates an attempt that has just arrived, and whose caller had waited so long before. */
  Origin origin(Ticket ticket, long waitedNs) {
    return new Origin(ticket.moment(), nextMoment() - waitedNs);
  }

  /** Dates every attempt of an import's session that starts now. */
  Origin session() {
    return new Origin(nextMoment(), Long.MAX_VALUE);
  }

  void refused(Attempt attempt) {
    String key = attempt.request.key();
    if (key != null) {
      refusals.putLast(key, nextMoment());
      if (refusals.size() > MOST_REFUSALS) {
        forgotten = refusals.pollFirstEntry().getValue();
      }
    }
  }

  /** Throws unless an attempt may commit, and says in it whether its sender should try again. */
  void requireNoRefusalSince(Attempt attempt) {
    Long refused = refusals.get(attempt.request.key());
    if (refused != null && attempt.origin.begunBy() < refused) {
      attempt.fate = Attempt.Fate.OVERTAKEN;
      throw new VarveException(
          ErrorCode.UNAVAILABLE, "its key was refused while this call was under way");
    }
    if (attempt.origin.sentAfter() <= (refused == null ? forgotten : refused)) {
      attempt.fate = Attempt.Fate.HANDED_BACK;
      throw new VarveException(ErrorCode.UNAVAILABLE, "it may have been sent before a refusal");
    }
  }

  private long nextMoment() {
    long sinceNs = clockNs.getAsLong() - startNs;
    return lastMoment.updateAndGet(last -> Math.max(last + 1, sinceNs));
  }
}
