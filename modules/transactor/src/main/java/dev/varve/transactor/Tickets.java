package dev.varve.transactor;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Unit;
import dev.varve.tx.TxProtocol;
import dev.varve.tx.TxProtocol.Ticket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a refusal final: once the rules have refused a key, no call that began before may commit,
 * however long it was held up and whichever writer it reaches.
 *
 * <p>Every answer carries a ticket, and every attempt shows the last one that its sender got, and
 * how long its call has lasted. That puts the call's start between two moments of this writer's. An
 * attempt commits only if both are later than its key's last {@link Refusals refusal}, and fails if
 * both are earlier. Otherwise it is handed back, and a sender that is still waiting sends it again
 * with a newer ticket.
 *
 * <p>A request that came over HTTP may be a late copy, which no date shows. So once it has been
 * refused, it commits only as a higher attempt.
 *
 * <p>Moments are nanoseconds, and each is used once. Only the serial stage calls {@link #refused}
 * and {@link #requireNoRefusalSince}. The rest is thread-safe.
 */
final class Tickets {
  /**
   * What is known of when an attempt's call began.
   *
   * @param after a moment before that
   * @param by a moment by which it had
   * @param shared whether other calls may have its key
   * @param attempt its sender's count, or {@link #DIRECT}
   */
  record Origin(long after, long by, boolean shared, long attempt) {
    /** Says that the call began in the peer's own process, so that it is no late copy. */
    static final long DIRECT = -1;

    /** A peer of release 0.2 shows no ticket. */
    static final Origin UNKNOWN = new Origin(Long.MAX_VALUE, Long.MAX_VALUE, true, DIRECT);
  }

  private final long epoch;
  private final LongSupplier clockNs;
  private final long startNs;
  private final AtomicLong lastMoment;
  private final Refusals refusals;

  Tickets(long epoch, LongSupplier clockNs, Refusals refusals) {
    this.epoch = epoch;
    this.clockNs = clockNs;
    this.refusals = refusals;
    this.lastMoment = new AtomicLong(refusals.lastMoment());
    this.startNs = clockNs.getAsLong() - refusals.lastMoment();
  }

  Ticket issue() {
    return new Ticket(epoch, nextMoment());
  }

  boolean isExpired(Ticket ticket) {
    return ticket.epoch() != epoch
        || ticket.moment() <= refusals.forgotten()
        || ticket.moment() > lastMoment.get();
  }

  /** Dates an attempt that has just arrived, and whose call had lasted so long before. */
  Origin origin(Ticket ticket, long waitedNs, long attempt) {
    return waitedNs == TxProtocol.Offer.ONLY_CALL
        ? new Origin(ticket.moment(), Long.MAX_VALUE, false, Origin.DIRECT)
        : new Origin(ticket.moment() - waitedNs, nextMoment() - waitedNs, true, attempt);
  }

  /** Dates every attempt of an import's session that starts now. */
  Origin session() {
    return new Origin(nextMoment(), Long.MAX_VALUE, true, Origin.DIRECT);
  }

  void refused(Attempt attempt, ErrorCode why) {
    String key = attempt.request.key();
    if (key != null) {
      long name = why == ErrorCode.FORBIDDEN ? forbidden(hash(key)) : hash(key);
      long digest = attempt.digest();
      Refusals.Entry before = refusals.of(name);
      refusals.add(
          new Refusals.Entry(
              name,
              before == null || before.digest() == digest ? digest : Refusals.SEVERAL,
              nextMoment()),
          attempt.origin.shared());
      if (why != ErrorCode.FORBIDDEN && attempt.origin.shared()) {
        long request = request(key, digest);
        Refusals.Entry earlier = refusals.of(request);
        long highest = Math.max(earlier == null ? 0 : earlier.digest(), attempt.origin.attempt());
        refusals.add(new Refusals.Entry(request, highest, nextMoment()), true);
      }
      attempt.refusedMoment = nextMoment();
    }
  }

  /**
   * Call it once the log has confirmed the state. Completes once an attempt's refusal binds later
   * writers, so that its caller may hear of it.
   */
  CompletableFuture<Unit> binding(Attempt attempt) {
    refusals.confirm(attempt.refusedMoment);
    return attempt.origin.shared() ? refusals.stored() : Unit.done();
  }

  /** Throws unless an attempt may commit, and says in it whether its sender should try again. */
  void requireNoRefusalSince(Attempt attempt) {
    String key = attempt.request.key();
    requireNoRefusalSince(attempt, key == null ? null : refusals.of(hash(key)));
    if (key != null && !attempt.author.admin()) {
      requireNoRefusalSince(attempt, refusals.of(forbidden(hash(key))));
    }
    if (key != null && attempt.origin.attempt() != Origin.DIRECT) {
      requireHigherAttempt(attempt, refusals.of(request(key, attempt.digest())));
    }
  }

  private void requireHigherAttempt(Attempt attempt, Refusals.@Nullable Entry last) {
    if (last != null && attempt.origin.attempt() <= last.digest()) {
      refused(attempt, ErrorCode.CONFLICT);
      throw new ConflictException(
          "this request was refused before under its key, and may be a late copy: to send it anew, give it an attempt above "
              + last.digest(),
          new ConflictException.Detail(
              ConflictException.Reason.REFUSED_BEFORE,
              List.of("attempt"),
              attempt.origin.attempt(),
              last.digest()));
    }
  }

  private void requireNoRefusalSince(Attempt attempt, Refusals.@Nullable Entry last) {
    if (last != null && attempt.origin.equals(Origin.UNKNOWN) && last.covers(attempt.digest())) {
      refused(attempt, ErrorCode.CONFLICT);
      throw new ConflictException(
          "this request was refused before, and a peer of release 0.2.0 cannot show that it has been sent anew: give it a new key, or upgrade the peer",
          new ConflictException.Detail(ConflictException.Reason.CHECK, List.of("key"), null, null));
    }
    long refused = last == null ? refusals.forgotten() : last.moment();
    if (attempt.origin.by() < refused) {
      attempt.fate = Attempt.Fate.OVERTAKEN;
      throw new VarveException(
          ErrorCode.UNAVAILABLE,
          "this call may have begun before its key was refused, so it saved nothing: send it again if it is still meant");
    }
    if (attempt.origin.after() <= refused) {
      attempt.fate = Attempt.Fate.HANDED_BACK;
      throw new VarveException(ErrorCode.UNAVAILABLE, "it may have been sent before a refusal");
    }
  }

  private static long hash(String key) {
    return Hashing.xxh3_64().hashCharsToLong(key);
  }

  private static long request(String key, long digest) {
    return Hashing.xxh3_64().hashLongLongToLong(hash(key), digest);
  }

  /** A refusal for want of the admin role is kept apart, since its call may go on as an admin's. */
  private static long forbidden(long hash) {
    return ~hash;
  }

  private long nextMoment() {
    long sinceNs = clockNs.getAsLong() - startNs;
    return lastMoment.updateAndGet(last -> Math.max(last + 1, sinceNs));
  }
}
