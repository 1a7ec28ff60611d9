package dev.varve.peer;

import dev.varve.api.Basis;
import dev.varve.db.Db;

/** Lets a command of Varve's own apply the rules of transactions to a peer's database. */
public final class WholeDb {
  private WholeDb() {}

  public static Db of(Peer peer, Basis basis) {
    return ((PeerDatabase) peer.db(basis)).db();
  }
}
