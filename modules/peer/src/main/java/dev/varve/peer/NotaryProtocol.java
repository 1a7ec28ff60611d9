package dev.varve.peer;

import dev.varve.model.merkle.Checkpoint;
import dev.varve.runtime.Rpc;

/** The call that the holders of the signing key answer. They run beside the indexers. */
public final class NotaryProtocol {
  /** Asks for the checkpoint of a committed t. The caller has no say in what its hash is. */
  public static final Rpc<Long, Checkpoint> SIGN =
      Rpc.open("notary.sign", Long.class, Checkpoint.class);

  private NotaryProtocol() {}
}
