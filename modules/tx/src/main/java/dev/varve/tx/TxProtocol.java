package dev.varve.tx;

import dev.varve.model.Position;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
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

  /** Commits a transaction, or returns the first reply to its key. */
  public static final Rpc<Submit, TxResult> TRANSACT =
      Rpc.restricted("tx.transact", Submit.class, TxResult.class, Role.PEER);

  /** Returns a committed position that covers everything acknowledged before the call. */
  public static final Rpc<Unit, Position> SYNC = Rpc.open("tx.sync", Unit.class, Position.class);

  /** Ends importing for good, and returns the first live position. */
  public static final Rpc<Unit, Position> GO_LIVE =
      Rpc.restricted("tx.goLive", Unit.class, Position.class);

  /** Asks a standby to take over now, and returns its epoch once it writes. */
  public static final Rpc<Unit, Long> TAKE_OVER =
      Rpc.restricted("tx.takeOver", Unit.class, Long.class);

  private TxProtocol() {}
}
