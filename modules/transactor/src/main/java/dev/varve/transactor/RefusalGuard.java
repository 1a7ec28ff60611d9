package dev.varve.transactor;

import com.dynatrace.hash4j.hashing.Hashing;
import dev.varve.db.Db;
import dev.varve.index.refusal.HashSegment.Row;
import dev.varve.index.refusal.RefusedKey;
import dev.varve.index.refusal.RefusedKey.Name;
import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.model.codec.Codec;
import dev.varve.runtime.Unit;
import dev.varve.tx.Author;
import dev.varve.tx.protocol.TxProtocol;
import dev.varve.tx.rules.TxRules;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Makes a refusal final: once the rules have refused a key, only an attempt that was sent anew may
 * commit. A {@link Origin.Numbered numbered} one shows that by a higher number than any that was
 * refused, and a {@link Origin.Call call} by having begun after the last refusal.
 *
 * <p>Only the serial stage calls {@link #refuse}, {@link #hasRefused} and {@link #requireSentAnew}.
 * The rest is thread-safe.
 */
final class RefusalGuard {
  /**
   * What was known of an attempt's key at some moment.
   *
   * @param told the reply to the request that it is a copy of
   */
  record Past(long moment, long level, @Nullable VarveException told) {}

  private static final Codec<TxProtocol.Refusal> REFUSALS = Codec.of(TxProtocol.Refusal.class);

  /** In the journal, a few refusals that quote long values would hold up all others. */
  private static final int LONGEST_KEPT_BYTES = 4096;

  private static final String SHORTENED = " (the rest of this refusal was too long to keep)";
  private static final int KEPT_CHARACTERS = 500;
  private static final int MOST_REFUSED_CALLS = 1 << 15;

  final Tickets tickets;
  private final Refusals refusals;
  private final TxRules rules;
  private final Supplier<Db> newest;
  private final SequencedSet<Long> refusedCalls = new LinkedHashSet<>();

  RefusalGuard(Tickets tickets, Refusals refusals, TxRules rules, Supplier<Db> newest) {
    this.rules = rules;
    this.newest = newest;
    this.tickets = tickets;
    this.refusals = refusals;
  }

  /** Tells whether an attempt needs no {@link #lookUp}. It does not block. */
  boolean isKnown(Attempt attempt) {
    String key = attempt.request.key();
    if (key == null
        || (attempt.origin instanceof Origin.Call call
            && (!call.shared() || call.after() > tickets.horizon()))) {
      return true;
    }
    long moment = tickets.now();
    if (!refusals.rulesOut(Name.of(key))) {
      return false;
    }
    attempt.past = new Past(moment, RefusedKey.NEVER, null);
    return true;
  }

  /** Answers from memory, and so says no of a few keys that never were. */
  boolean wasNeverRefused(String key) {
    return refusals.rulesOut(Name.of(key));
  }

  /** Tells the serial stage that judging an attempt now would need no {@link #lookUp}. */
  boolean isStillKnown(Attempt attempt) {
    String key = attempt.request.key();
    if (key == null) {
      return true;
    }
    long refused = lastRefusal(attempt, key);
    return (attempt.origin instanceof Origin.Call call && call.after() > refused)
        || (attempt.past != null && attempt.past.moment >= refused);
  }

  /** Finds out whether an attempt's key has been refused. Blocks. */
  Past lookUp(Attempt attempt, String key) {
    Name name = Name.of(key);
    long moment = tickets.now();
    long level = refusals.level(name);
    Past past = new Past(moment, level, told(attempt, name, level));
    attempt.past = past;
    return past;
  }

  private @Nullable VarveException told(Attempt attempt, Name name, long level) {
    if (!(attempt.origin instanceof Origin.Numbered(long number))
        || number == TxProtocol.Relayed.INQUIRY
        || level < RefusedKey.level(number, attempt.author.admin())) {
      return null;
    }
    boolean bindsAdmins = level >= RefusedKey.level(number, true);
    Viewer viewer = attempt.author.viewer();
    if (Author.UNDESCRIBED.equals(viewer)
        && !rules.hidesNothing(newest.get(), Author.UNDESCRIBED)) {
      // It shares its hash with all callers who have no name, so no reply is known to be its own.
      return null;
    }
    VarveException own = reply(name, request(name, attempt, viewer, bindsAdmins));
    if (own != null) {
      return own;
    }
    long anybodys = request(name, attempt, null, bindsAdmins);
    FirstTold first = refusals.reply(name, pointer(anybodys)).map(FirstTold::decode).orElse(null);
    VarveException others = reply(name, first == null ? anybodys : first.request());
    if (others == null || viewer == null) {
      return others;
    }
    Db db = newest.get();
    boolean mayHear =
        rules.hidesNothing(db, viewer)
            || (first != null
                && rules.hasSameRightsSince(db, viewer, first.t())
                && first.isFor(viewer, REFUSALS.encode(TxProtocol.Refusal.of(others))))
            || (restsOnWhatIsNamed(others) && rules.hidesNothingNamed(db, viewer, attempt.request));
    return mayHear ? others : null;
  }

  /** Lookup refs and swaps are judged before anything reads whole entities. */
  private static boolean restsOnWhatIsNamed(VarveException refusal) {
    return refusal instanceof ConflictException conflict
        && (conflict.detail().reason() == ConflictException.Reason.CAS
            || conflict.detail().reason() == ConflictException.Reason.LOOKUP);
  }

  private @Nullable VarveException reply(Name name, long request) {
    Optional<TxProtocol.Refusal> kept = refusals.reply(name, request).map(REFUSALS::decode);
    return kept.filter(reply -> !reply.message().endsWith(SHORTENED))
        .or(() -> refusals.longReply(whole(request)).map(REFUSALS::decode))
        .or(() -> kept)
        .map(reply -> reply.toException(""))
        .orElse(null);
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
    if (attempt.origin instanceof Origin.Numbered(long number)) {
      Past past = past(attempt, key, lastRefusal(attempt, key));
      if (past.told != null || number == TxProtocol.Relayed.INQUIRY) {
        return refuseAgain(attempt, key, past);
      }
    }
    return note(attempt, key, verdict, true);
  }

  /** Throws unless an attempt may commit, and says in it whether its sender should try again. */
  void requireSentAnew(Attempt attempt) {
    String key = attempt.request.key();
    if (key == null) {
      return;
    }
    long refused = lastRefusal(attempt, key);
    long level = RefusedKey.level(number(attempt), attempt.author.admin());
    switch (attempt.origin) {
      case Origin.Numbered _ -> {
        Past past = past(attempt, key, refused);
        if (past.level >= level) {
          throw refuseAgain(attempt, key, past);
        }
      }
      case Origin.Call call -> {
        if (call.after() <= refused
            && (!call.shared() || past(attempt, key, refused).level >= level)) {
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
    return refusals.store(attempt.refusalNumber).thenCompose(_ -> attempt.replyKept);
  }

  /** Tells whether this writer has lately refused a call, of which its peer may not have heard. */
  boolean hasRefused(TxProtocol.Pending call) {
    return refusedCalls.contains(callHash(call.key(), call.call()));
  }

  private static long callHash(String key, long call) {
    return Hashing.xxh3_64().hashLongLongToLong(Name.hashOf(key), call);
  }

  private long lastRefusal(Attempt attempt, String key) {
    return tickets.hasRefused()
        ? tickets.lastRefusal(Name.hashOf(key), attempt.author.admin())
        : tickets.horizon();
  }

  /** Attempts with one key go one after another, so a second look is rare. */
  private Past past(Attempt attempt, String key, long lastRefusal) {
    Past past = attempt.past;
    return past != null && past.moment >= lastRefusal ? past : lookUp(attempt, key);
  }

  private VarveException refuseAgain(Attempt attempt, String key, Past past) {
    if (past.told != null) {
      // Its reply is not stored again, or copies would keep its values for ever.
      return note(attempt, key, past.told, false);
    }
    long number = number(attempt);
    long highest = RefusedKey.attempt(past.level);
    String remedy = ": to send it anew, give it an attempt above " + highest;
    if (past.level == RefusedKey.level(number, false)) {
      // A conflict would stop its peer from going on with an admin's token.
      String why = "a request with this key was refused before, for want of the admin role";
      return note(attempt, key, new VarveException(ErrorCode.FORBIDDEN, why + remedy), false);
    }
    ConflictException.Detail detail =
        new ConflictException.Detail(
            ConflictException.Reason.REFUSED_BEFORE, List.of("attempt"), number, highest);
    if (number == TxProtocol.Relayed.INQUIRY) {
      attempt.refusalNumber = refusals.last();
      return new ConflictException("attempt " + number + " never commits" + remedy, detail);
    }
    String why =
        "a request with this key was refused before, and this one may have been held up since";
    return note(attempt, key, new ConflictException(why + remedy, detail), true);
  }

  private VarveException note(
      Attempt attempt, String key, VarveException refusal, boolean keepsReply) {
    Name name = Name.of(key);
    boolean bindsAdmins =
        refusal.code() != ErrorCode.FORBIDDEN
            || attempt.author.admin()
            || attempt.sending.isOnlyOffer();
    if (!(attempt.origin instanceof Origin.Call call) || call.shared()) {
      RefusedKey refused = new RefusedKey(name, RefusedKey.level(number(attempt), bindsAdmins));
      long request = request(name, attempt, attempt.author.viewer(), bindsAdmins);
      long anybodys = request(name, attempt, null, bindsAdmins);
      attempt.refusalNumber =
          keepsReply
              ? add(attempt, refused, request, anybodys, refusal)
              : refusals.add(refused, List.of());
      attempt.replyKept = refusals.mayBeGiven(whole(request), attempt.refuseByNs);
    }
    // Only now, so that a lookup which began after this moment finds it.
    tickets.noteRefusal(name.hash(), bindsAdmins);
    refusedCalls.add(callHash(key, attempt.sending.call().id()));
    if (refusedCalls.size() > MOST_REFUSED_CALLS) {
      refusedCalls.removeFirst();
    }
    return refusal;
  }

  private long add(
      Attempt attempt, RefusedKey key, long request, long anybodys, VarveException refusal) {
    List<Row> rows = new ArrayList<>(2);
    Past past = attempt.past;
    Viewer viewer = attempt.author.viewer();
    byte[] told = REFUSALS.encode(TxProtocol.Refusal.of(refusal));
    if (viewer != null && request != anybodys && (past == null || past.level < key.level())) {
      rows.add(
          new Row(
              pointer(anybodys), FirstTold.of(request, attempt.arrivedT, viewer, told).encode()));
    }
    if (told.length <= LONGEST_KEPT_BYTES) {
      rows.add(new Row(request, told));
      return refusals.add(key, rows);
    }
    byte[] brief = REFUSALS.encode(shortened(TxProtocol.Refusal.of(refusal)));
    if (brief.length <= LONGEST_KEPT_BYTES) {
      rows.add(new Row(request, brief));
    }
    return told.length <= LongReplies.LONGEST_BYTES
        ? refusals.add(key, rows, new Row(whole(request), told))
        : refusals.add(key, rows);
  }

  /** Returns the hash of a request's long reply. */
  private static long whole(long request) {
    return request + 1;
  }

  /** Returns the hash of the row that says under which hash a viewer was told first. */
  private static long pointer(long request) {
    return request + 2;
  }

  /** Keeps the code, the reason and the place, and leaves out the values. */
  private static TxProtocol.Refusal shortened(TxProtocol.Refusal whole) {
    int[] start = whole.message().codePoints().limit(KEPT_CHARACTERS).toArray();
    ConflictException.Detail detail = whole.conflict();
    return new TxProtocol.Refusal(
        whole.code(),
        new String(start, 0, start.length) + SHORTENED,
        detail == null
            ? null
            : new ConflictException.Detail(detail.reason(), detail.path(), null, null));
  }

  /** A call that may or may not be older than the refusal is handed back for a newer ticket. */
  private static VarveException turnAway(Attempt attempt, boolean isOlder) {
    attempt.fate = isOlder ? Attempt.Fate.OVERTAKEN : Attempt.Fate.HANDED_BACK;
    return new VarveException(
        ErrorCode.UNAVAILABLE,
        "this call may have begun before its key was refused, so it saved nothing: send it again if it is still meant");
  }

  private static long number(Attempt attempt) {
    return attempt.origin instanceof Origin.Numbered(long number) ? number : 0;
  }

  /** Returns the hash that an attempt shares with its copies. */
  private static long request(
      Name name, Attempt attempt, @Nullable Viewer viewer, boolean bindsAdmins) {
    long hash =
        Hashing.xxh3_64().hashLongLongLongToLong(name.hash(), attempt.digest(), number(attempt));
    if (viewer != null && !viewer.equals(Author.UNDESCRIBED)) {
      // A reply quotes what its caller may see, which others may not, even under that name.
      hash ^= FirstTold.seal(viewer, viewer.name().getBytes(StandardCharsets.UTF_8));
    }
    return bindsAdmins ? hash : ~hash;
  }
}
