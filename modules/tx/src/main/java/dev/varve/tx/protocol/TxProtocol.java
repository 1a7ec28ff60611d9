package dev.varve.tx.protocol;

import dev.varve.model.ConflictException;
import dev.varve.model.ErrorCode;
import dev.varve.model.Position;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.model.Viewer;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What peers ask of the active transactor.
 *
 * <p>{@code UNAVAILABLE} and {@code OVERLOADED} promise that this attempt saved nothing. A standby
 * answers {@code UNAVAILABLE} at once.
 */
public final class TxProtocol {
  /**
   * A transaction. Its request has a key.
   *
   * @param onBehalfOf the client that the calling peer authenticated, if it serves HTTP
   */
  public record Submit(EncodedRequest encoded, @Nullable String onBehalfOf) {
    /** Encodes a request, or throws the invalid or too-large error that says why it cannot be. */
    public Submit(TxRequest request, @Nullable String onBehalfOf) {
      this(EncodedRequest.of(request), onBehalfOf);
    }

    public TxRequest request() {
      return encoded.decode();
    }
  }

  /** Proof that its holder heard from the writer of an epoch at some moment of that writer's. */
  public record Ticket(long epoch, long moment) {
    /** What a peer shows before it has heard from any writer. */
    public static final Ticket NONE = new Ticket(-1, 0);
  }

  /**
   * One attempt to commit a transaction.
   *
   * @param ticket the last that its sender got
   * @param waitedNs how long ago its call may have begun, or {@link #ONLY_CALL}
   */
  public record Offer(Submit submit, Ticket ticket, long waitedNs) {
    /** Says that the peer made the key up, so that no other call has it yet. */
    public static final long ONLY_CALL = -1;
  }

  /**
   * What a peer knows of the call for which it makes an offer.
   *
   * @param id is not read, and nor is {@code after}. They keep their places for nodes of 0.6.0
   * @param ageNs how long ago its client began it
   * @param leftNs how much longer the peer may send it again
   */
  public record Call(long id, long ageNs, long leftNs, List<Pending> after) {
    public static final Call UNKNOWN = new Call(0, 0);

    public Call(long ageNs, long leftNs) {
      this(0, ageNs, leftNs, List.of());
    }
  }

  /** An earlier write whose key an offer names, as a peer of 0.6.0 lists it. */
  public record Pending(String key, long call, boolean followsRefusal) {}

  /**
   * An offer, with what the writer must know of its sender to judge it.
   *
   * @param viewer whose rights it has. The writer takes the peer's word for that, since a peer may
   *     write anything for itself. A policy refuses a token that comes without one
   * @param attempt as in {@link Relayed}, or null if the request cannot arrive late or twice
   * @param adminToken a secret, which the writer checks if the request turns out to need the role
   * @param tokenHash that of the token which its client showed, in hex. If that has been revoked
   *     and the key is not saved, the offer is {@code UNAUTHORIZED}
   */
  public record Sent(
      Offer offer,
      @Nullable Viewer viewer,
      @Nullable Long attempt,
      @Nullable String adminToken,
      @Nullable String tokenHash,
      Call call) {
    @Override
    public String toString() {
      return offer + " as attempt " + attempt;
    }
  }

  /**
   * An offer whose request came by a way that may deliver it late or twice, as HTTP may.
   *
   * @param attempt its sender's count. Once its key has been refused, only a higher one commits
   * @param adminToken as in {@link Sent}
   */
  public record Relayed(Offer offer, long attempt, @Nullable String adminToken) {
    /** The attempt that never commits, and whose conflict gives the highest that was refused. */
    public static final long INQUIRY = -1;

    /** One more than this is still exact in JSON. */
    public static final long HIGHEST = (1L << 53) - 2;

    @Override
    public String toString() {
      return offer + " as attempt " + attempt;
    }
  }

  /** The form in which an importer of 0.6.0 offers a request. */
  public record Forwarded(Relayed relayed, long unread, @Nullable String tokenHash) {
    public Sent sent() {
      return new Sent(
          relayed.offer, null, relayed.attempt, relayed.adminToken, tokenHash, Call.UNKNOWN);
    }
  }

  /** Names a key's refusal by the attempt that an inquiry gave as the highest. */
  public record Refused(String key, long attempt) {}

  /**
   * The reply to an {@link Offer}. With neither a result nor a refusal, the offer's ticket was too
   * old: nothing was done, and it may be made again with this one.
   *
   * @param refusal unless it is {@code UNAVAILABLE}, no earlier offer of the key will commit either
   */
  public record Answer(Ticket ticket, @Nullable TxResult result, @Nullable Refusal refusal) {}

  /**
   * One call of an import. Its transactions are applied in order, after those of the call before,
   * and none after one that is refused. One whose key is saved with the same request is passed
   * over.
   *
   * @param name a new session ends the one before with this name, so each importer has its own
   * @param call counts from 0 in each session. A call out of turn is refused. Call 0 starts the
   *     session however late it arrives, so it should carry no transactions
   */
  public record Load(String name, long session, long call, List<EncodedRequest> requests) {}

  /**
   * The reply to a {@link Load}.
   *
   * @param saved how many of its transactions, from the first, are saved
   * @param repeated how many of those were saved before
   * @param facts how many facts the others have
   * @param t the highest number among those that are saved
   * @param refusal why the next is not, which ends the session
   */
  public record Loaded(int saved, int repeated, long facts, long t, @Nullable Refusal refusal) {}

  /** Names a {@link Load} that was sent earlier. */
  public record LoadName(String name, long session, long call) {}

  /** Has the reply to that call, or null while the writer is still working on it. */
  public record Awaited(@Nullable Loaded loaded) {}

  /** An error as part of a reply. */
  public record Refusal(
      ErrorCode code, String message, ConflictException.@Nullable Detail conflict) {
    public static Refusal of(VarveException e) {
      return new Refusal(
          e.code(), e.getMessage(), e instanceof ConflictException c ? c.detail() : null);
    }

    public VarveException toException(String prefix) {
      return conflict == null
          ? new VarveException(code, prefix + message)
          : new ConflictException(prefix + message, conflict);
    }
  }

  /**
   * A test of the way to a transactor.
   *
   * @param unreachable the other transactors that the caller has lately failed to reach
   */
  public record Hail(List<String> unreachable) {}

  /**
   * What a transactor says of itself.
   *
   * @param writing whether it holds an epoch, as far as it knows
   * @param warm whether it has the current values of what is being written
   * @param importing whether the database is, in which case no transactor warms up
   * @param busy whether it has requests that it has not answered, or is about to begin writing
   * @param extensions the functions and predicates on its class path
   */
  public record Standing(
      long wallMicros,
      boolean writing,
      boolean warm,
      boolean importing,
      boolean busy,
      List<String> extensions) {
    /** Lists the functions and predicates that another has and this one lacks. */
    public List<String> lacksOf(Standing other) {
      return other.extensions.stream().filter(name -> !extensions.contains(name)).toList();
    }
  }

  /**
   * How a writer is doing that cannot keep up with its load.
   *
   * @param rate the requests that it serves in a second
   * @param bestRate the most that it has served since it took over
   * @param waitsForLog whether requests spend most of their time on the way to the log group
   */
  public record Shortfall(long rate, long bestRate, boolean waitsForLog) {}

  /** Tells a standby that the writer is behind. It may then take over. */
  public static final Rpc<Shortfall, Unit> BEHIND =
      Rpc.restricted("tx.behind", Shortfall.class, Unit.class, Role.TRANSACTOR);

  /** Is answered at once, by a writer or a standby. */
  public static final Rpc<Unit, Standing> STANDING =
      Rpc.restricted("tx.standing", Unit.class, Standing.class, Role.TRANSACTOR);

  /** Returns at once where the runs that a transactor has opened end. */
  public static final Rpc<Unit, Long> INDEXED =
      Rpc.restricted("tx.indexed", Unit.class, Long.class, Role.TRANSACTOR);

  /** Tells whether a transactor has the database open, and has just heard from a keeper. */
  public static final Rpc<Unit, Boolean> REACHES_KEEPERS =
      Rpc.restricted("tx.reachesKeepers", Unit.class, Boolean.class, Role.TRANSACTOR);

  /** Returns a transactor's wall clock at once, whether it writes or stands by. */
  public static final Rpc<Hail, Long> HAIL =
      Rpc.restricted("tx.hail", Hail.class, Long.class, Role.PEER, Role.TRANSACTOR);

  /** Commits many transactions in order. */
  public static final Rpc<Load, Loaded> LOAD =
      Rpc.restricted("tx.load", Load.class, Loaded.class, Role.PEER);

  /** Waits some seconds more for the reply to a call of {@link #LOAD}. */
  public static final Rpc<LoadName, Awaited> AWAIT_LOAD =
      Rpc.restricted("tx.awaitLoad", LoadName.class, Awaited.class, Role.PEER);

  /** What an {@code overloaded} says if any other write would have been refused too. */
  public static final String WRITER_IS_BEHIND = "the transactor is behind with its requests";

  /** Commits a transaction, or returns the first reply to its key. */
  public static final Rpc<Sent, Answer> SEND =
      Rpc.restricted("tx.send", Sent.class, Answer.class, Role.PEER);

  /** As {@link #SEND}, for importers of 0.6.0, which have a key refused by it. */
  public static final Rpc<Forwarded, Answer> FORWARDED =
      Rpc.restricted("tx.forwardedOffer", Forwarded.class, Answer.class, Role.PEER);

  /** Returns a ticket, once the transactor has made sure that it still writes. */
  public static final Rpc<Unit, Ticket> TICKET =
      Rpc.restricted("tx.ticket", Unit.class, Ticket.class, Role.PEER);

  /** Dates a key's last refusal, once the transactor has made sure that it still writes. */
  public static final Rpc<Refused, ConflictException.Age> REFUSAL_AGE =
      Rpc.restricted("tx.refusalAge", Refused.class, ConflictException.Age.class, Role.PEER);

  /** Returns a committed position that covers everything acknowledged before the call. */
  public static final Rpc<Unit, Position> SYNC = Rpc.open("tx.sync", Unit.class, Position.class);

  /**
   * Returns the most values with which the writer lets an attribute with no index become unique.
   */
  public static final Rpc<Unit, Long> MOST_UNINDEXED =
      Rpc.restricted("tx.mostUnindexed", Unit.class, Long.class, Role.PEER);

  /** Ends importing for good, and returns the first live position. */
  public static final Rpc<Unit, Position> GO_LIVE =
      Rpc.restricted("tx.goLive", Unit.class, Position.class);

  /** Asks a standby to take over now, and returns its epoch once it writes. */
  public static final Rpc<Unit, Long> TAKE_OVER =
      Rpc.restricted("tx.takeOver", Unit.class, Long.class);

  private TxProtocol() {}
}
