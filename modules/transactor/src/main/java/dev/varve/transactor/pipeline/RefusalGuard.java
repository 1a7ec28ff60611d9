package dev.varve.transactor.pipeline;

import dev.varve.index.refusal.RefusedKey;
import dev.varve.index.refusal.RefusedKey.Name;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.runtime.Unit;
import dev.varve.transactor.refusals.Refusals;
import dev.varve.tx.Verdicts;
import dev.varve.tx.protocol.TxProtocol;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Makes a refusal final: once the rules have refused a key, only an attempt that was sent anew may
 * commit. A {@link Origin.Numbered numbered} one shows that by a higher number than any that was
 * refused, and a {@link Origin.Call call} by having begun after the last refusal.
 *
 * <p>A sender goes one above the highest attempt that it knows to be refused. So a call's refusal
 * takes that number, which ends every attempt that is on its way.
 *
 * <p>Only the serial stage calls {@link #refuse} and {@link #requireSentAnew}. The rest is
 * thread-safe.
 */
public final class RefusalGuard {
  /**
   * What was known of an attempt's key at some moment.
   *
   * @param highest the highest attempt that had been refused, or -1
   */
  record Past(long moment, long highest) {}

  final Tickets tickets;
  private final Refusals refusals;

  public RefusalGuard(Tickets tickets, Refusals refusals) {
    this.tickets = tickets;
    this.refusals = refusals;
  }

  /** Tells whether an attempt needs no look in storage. It does not block. */
  boolean isKnown(Attempt attempt) {
    String key = attempt.request.key();
    if (key == null
        || (attempt.origin instanceof Origin.Call call
            && (!call.shared() || isJudgedByDate(attempt, tickets.horizon())))) {
      return true;
    }
    long moment = tickets.now();
    if (!refusals.rulesOut(Name.of(key))) {
      return false;
    }
    attempt.past = new Past(moment, RefusedKey.NEVER);
    return true;
  }

  /** Tells the serial stage that judging an attempt now would need no look in storage. */
  boolean isStillKnown(Attempt attempt) {
    String key = attempt.request.key();
    if (key == null) {
      return true;
    }
    long refused = lastRefusal(key);
    return isJudgedByDate(attempt, refused)
        || (attempt.past != null && attempt.past.moment >= refused);
  }

  /** A call that began after a moment needs its key's attempts only if it is to add one. */
  private static boolean isJudgedByDate(Attempt attempt, long moment) {
    return attempt.origin instanceof Origin.Call call
        && call.after() > moment
        && !(call.shared() && attempt.mayBeRefused);
  }

  /** Tells whether judging an attempt would take a look in storage, which must come first. */
  boolean needsLook(Attempt attempt) {
    return (attempt.refusal == null || Verdicts.isVerdict(attempt.refusal))
        && !isStillKnown(attempt)
        && !isKnown(attempt);
  }

  /**
   * Finds out whether an attempt's key has been refused. A numbered one that cannot commit gets its
   * refusal now, so that no function or survey runs for it. Blocks.
   */
  void refuseIfCopy(Attempt attempt) {
    try {
      long highest = lookUp(attempt, Objects.requireNonNull(attempt.request.key())).highest;
      if (attempt.refusal == null
          && attempt.origin instanceof Origin.Numbered(long number)
          && number <= highest) {
        attempt.refusal = refusedBefore(attempt.origin, highest);
      }
    } catch (VarveException e) {
      Preparation.failed(attempt, e);
    }
  }

  /** Takes the look for which the serial stage may have sent an attempt back. Blocks. */
  void lookIfNeeded(Attempt attempt) {
    if (needsLook(attempt)) {
      refuseIfCopy(attempt);
    }
  }

  /**
   * Notes the rules' verdict on an attempt, and returns what its sender is to hear. Throws {@code
   * OVERLOADED} if there is no room to.
   */
  VarveException refuse(Attempt attempt, VarveException verdict) {
    String key = attempt.request.key();
    if (key == null) {
      return verdict;
    }
    Name name = Name.of(key);
    if (attempt.origin instanceof Origin.Call call && !call.shared()) {
      tickets.noteConflict(name.hash());
      return verdict;
    }
    long highest = highest(attempt, key);
    long number = Math.min(highest + 1, TxProtocol.Relayed.HIGHEST);
    if (attempt.origin instanceof Origin.Numbered(long own)) {
      if (own <= highest) {
        VarveException copy = refuseCopy(attempt, key, highest);
        // Senders go past a refusal that is older than their call, so one that came before this
        // attempt does not end every earlier call, as a verdict must.
        return attempt.slowVerdict != null && tickets.hasStoredSince(name.hash(), attempt.arrivedNs)
            ? verdict
            : copy;
      }
      number = own;
    }
    attempt.refusalNumber = refusals.add(RefusedKey.at(name, number));
    // Only now, so that a lookup which began after this moment finds it.
    tickets.noteStored(name.hash(), number);
    return verdict;
  }

  /** Throws unless an attempt may commit, and says in it whether its sender should try again. */
  void requireSentAnew(Attempt attempt) {
    String key = attempt.request.key();
    if (key == null) {
      return;
    }
    switch (attempt.origin) {
      case Origin.Numbered(long number) -> {
        long highest = highest(attempt, key);
        if (number <= highest) {
          throw refuseCopy(attempt, key, highest);
        }
      }
      case Origin.Call call -> {
        long refused = lastRefusal(key);
        if (call.after() <= refused && (!call.shared() || highest(attempt, key) >= 0)) {
          throw turnAway(attempt, call.by() < refused);
        }
      }
    }
  }

  /**
   * Call it once the log has confirmed the state. Completes once an attempt's refusal binds later
   * writers, so that its caller may hear of it.
   */
  CompletableFuture<Unit> binding(Attempt attempt) {
    return refusals.store(attempt.refusalNumber);
  }

  /** Returns how long ago each key was last refused at least, or -1 if it never was. Blocks. */
  long[] agesMicros(List<String> keys) {
    long[] levels = keys.stream().mapToLong(key -> refusals.level(Name.of(key))).toArray();
    // Only now, since an age is worth most just before its reply leaves.
    return IntStream.range(0, levels.length)
        .mapToLong(i -> levels[i] == RefusedKey.NEVER ? -1 : tickets.minAgeMicros(keys.get(i)))
        .toArray();
  }

  private long lastRefusal(String key) {
    return tickets.hasRefused() ? tickets.lastRefusal(Name.hashOf(key)) : tickets.horizon();
  }

  /** Attempts with one key go one after another, so a second look is rare. */
  private long highest(Attempt attempt, String key) {
    Past past = attempt.past;
    return (past != null && past.moment >= lastRefusal(key) ? past : lookUp(attempt, key)).highest;
  }

  private Past lookUp(Attempt attempt, String key) {
    long moment = tickets.now();
    Past past = new Past(moment, RefusedKey.attempt(refusals.level(Name.of(key))));
    attempt.past = past;
    return past;
  }

  /**
   * Stores nothing, and waits only for the refusal that it rests on. But it is a conflict, and so
   * settles the calls that have begun since that one.
   */
  private VarveException refuseCopy(Attempt attempt, String key, long highest) {
    attempt.refusalNumber = refusals.last();
    if (!attempt.origin.isInquiry()) {
      tickets.noteConflict(Name.hashOf(key));
    }
    return refusedBefore(attempt.origin, highest);
  }

  private static ConflictException refusedBefore(Origin origin, long highest) {
    String why =
        origin.isInquiry()
            ? "attempt -1 never commits"
            : "a request with this key was refused before, so this one saved nothing";
    return new ConflictException(
        why + ": to send it anew, give it an attempt above " + highest,
        new ConflictException.Detail(
            ConflictException.Reason.REFUSED_BEFORE,
            List.of("attempt"),
            origin.attempt(),
            highest));
  }

  /** A call that may or may not be older than the refusal is handed back for a newer ticket. */
  private static VarveException turnAway(Attempt attempt, boolean isOlder) {
    attempt.fate = isOlder ? Attempt.Fate.OVERTAKEN : Attempt.Fate.HANDED_BACK;
    return new VarveException(
        ErrorCode.UNAVAILABLE,
        "this call may have begun before its key was refused, so it saved nothing: send it again if it is still meant");
  }
}
