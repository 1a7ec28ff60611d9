package dev.varve.tx.protocol;

import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;

/** How a peer writes with an admin token's rights. */
public final class AdminProtocol {
  /** An offer with the secret of an admin token, which the transactor checks for itself. */
  public record Offer(TxProtocol.Offer offer, String token) {
    @Override
    public String toString() {
      return offer.toString();
    }
  }

  /** As {@link TxProtocol#OFFER}. */
  public static final Rpc<Offer, TxProtocol.Answer> OFFER =
      Rpc.restricted("tx.adminOffer", Offer.class, TxProtocol.Answer.class, Role.PEER);

  private AdminProtocol() {}
}
