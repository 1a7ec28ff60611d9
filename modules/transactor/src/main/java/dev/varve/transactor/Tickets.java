package dev.varve.transactor;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.codec.Codec;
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
 * <p>A request that came over HTTP may be older than its date: a proxy may deliver it late, and a
 * client may have sent it before it had the reply to the one ahead. So once its key has been
 * refused, it commits only as a higher attempt, and a copy of a refused one gets that {@link
 * Verdicts verdict} again. One whose connection is older than a verdict that has been forgotten
 * fails.
 *
 * <p>Moments are nanoseconds, and each is used once. Only the serial stage calls {@link #refused},
 * {@link #repeatRefusal} and {@link #requireNoRefusalSince}. The rest is thread-safe.
 */
final class Tickets {
  /**
   * What is known of when an attempt's call began.
   *
   * @param after a moment before that
   * @param by a moment by which it had
   * @param shared whether other calls may have its key
   * @param attempt its sender's count, or {@link #DIRECT}
   * @param openNs how long before those moments its connection was opened
   */
  record Origin(long after, long by, boolean shared, long attempt, long openNs) {
    /** Says that the call began in the peer's own process, so that it is no late copy. */
    static final long DIRECT = -1;

    /** A peer of release 0.2 shows no ticket. */
    static final Origin UNKNOWN = new Origin(Long.MAX_VALUE, Long.MAX_VALUE, true, DIRECT, 0);
  }

  private static final Codec<TxProtocol.Refusal> REFUSALS = Codec.of(TxProtocol.Refusal.class);

  /** A few refusals that quote long values would otherwise take the room of all others. */
  private static final int LONGEST_KEPT_BYTES = 4096;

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

  /** Call it every so often. */
  void keepTime() {
    refusals.keepTime(nextMoment());
  }

  boolean isExpired(Ticket ticket) {
    return ticket.epoch() != epoch
        || ticket.moment() <= refusals.forgotten()
        || ticket.moment() > lastMoment.get();
  }

  /** Dates an attempt that has just arrived, and whose call had lasted so long before. */
  Origin origin(Ticket ticket, long waitedNs, long attempt, long openNs) {
    return waitedNs == TxProtocol.Offer.ONLY_CALL
        ? new Origin(ticket.moment(), Long.MAX_VALUE, false, Origin.DIRECT, 0)
        : new Origin(ticket.moment() - waitedNs, nextMoment() - waitedNs, true, attempt, openNs);
  }

  /** Dates every attempt of an import's session that starts now. */
  Origin session() {
    return new Origin(nextMoment(), Long.MAX_VALUE, true, Origin.DIRECT, 0);
  }

  /** Notes a refusal, or throws {@code OVERLOADED} if there is no room to. */
  void refused(Attempt attempt, VarveException refusal) {
    String key = attempt.request.key();
    if (key != null) {
      ErrorCode why = refusal.code();
      if (why != ErrorCode.FORBIDDEN && attempt.origin.shared()) {
        keep(key, attempt, refusal);
      }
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

  private void keep(String key, Attempt attempt, VarveException refusal) {
    byte[] told = REFUSALS.encode(TxProtocol.Refusal.of(refusal));
    Verdicts.Verdict verdict =
        new Verdicts.Verdict(
            hash(key),
            copy(key, attempt),
            Math.max(0, attempt.origin.attempt()),
            nextMoment(),
            told.length > LONGEST_KEPT_BYTES ? new byte[0] : told);
    if (!refusals.verdicts.offer(verdict)) {
      throw new VarveException(
          ErrorCode.OVERLOADED,
          "this transaction would be refused, and so many have been that the transactor has no room to remember it");
    }
  }

  /** Throws what an attempt was told, if it may be a copy of one that was refused. */
  void repeatRefusal(Attempt attempt) {
    VarveException told = told(attempt);
    if (told != null) {
      throw refuse(attempt, told);
    }
  }

  /** Returns what an attempt was told, if it may be a copy of one that was refused. */
  @Nullable VarveException told(Attempt attempt) {
    String key = attempt.request.key();
    if (key == null || attempt.origin.attempt() == Origin.DIRECT) {
      return null;
    }
    byte[] told = refusals.verdicts.refusal(copy(key, attempt));
    return told.length == 0 ? null : REFUSALS.decode(told).toException("");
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
      requireHigherAttempt(key, attempt);
      requireLaterThan(attempt, refusals.verdicts.forgotten() + attempt.origin.openNs());
    }
  }

  private void requireHigherAttempt(String key, Attempt attempt) {
    long highest = highest(key, attempt);
    if (attempt.origin.attempt() <= highest) {
      throw refuse(
          attempt,
          new ConflictException(
              "a request with this key was refused before, and this one may have been held up since: to send it anew, give it an attempt above "
                  + highest,
              new ConflictException.Detail(
                  ConflictException.Reason.REFUSED_BEFORE,
                  List.of("attempt"),
                  attempt.origin.attempt(),
                  highest)));
    }
  }

  /** Earlier releases noted attempts only among the refusals, and only for each request. */
  private long highest(String key, Attempt attempt) {
    Refusals.Entry same = refusals.of(request(key, attempt.digest()));
    return Math.max(refusals.verdicts.highest(hash(key)), same == null ? -1 : same.digest());
  }

  private void requireNoRefusalSince(Attempt attempt, Refusals.@Nullable Entry last) {
    if (last != null && attempt.origin.equals(Origin.UNKNOWN) && last.covers(attempt.digest())) {
      throw refuse(
          attempt,
          new ConflictException(
              "this request was refused before, and a peer of release 0.2.0 cannot show that it has been sent anew: give it a new key, or upgrade the peer",
              new ConflictException.Detail(
                  ConflictException.Reason.CHECK, List.of("key"), null, null)));
    }
    requireLaterThan(attempt, last == null ? refusals.forgotten() : last.moment());
  }

  private VarveException refuse(Attempt attempt, VarveException refusal) {
    refused(attempt, refusal);
    return refusal;
  }

  private static void requireLaterThan(Attempt attempt, long refused) {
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

  /** Returns the name that an attempt shares with its copies. */
  private static long copy(String key, Attempt attempt) {
    return Hashing.xxh3_64()
        .hashLongLongLongToLong(hash(key), attempt.digest(), Math.max(0, attempt.origin.attempt()));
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
