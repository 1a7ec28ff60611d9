package dev.varve.tx.protocol;

import dev.varve.db.Db;
import dev.varve.model.BuiltIns;
import dev.varve.model.Frame;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.runtime.Host;
import dev.varve.runtime.Role;
import dev.varve.runtime.Rpc;
import dev.varve.runtime.Unit;
import dev.varve.tx.Slices;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** An import's question to the writer: which transactions have these keys? */
public record SavedKeys(List<String> keys) {

  /** A committed transaction, and the digest of its request. Both are 0 if no such one exists. */
  public record Saved(long t, long digest) {}

  /** Has one for each key, but ends early if reading them all would take long. */
  public record Digests(List<Saved> saved) {}

  public static final Rpc<SavedKeys, Digests> DIGESTS =
      Rpc.restricted("tx.savedDigests", SavedKeys.class, Digests.class, Role.PEER);

  /** Gives how many microseconds ago each key was last refused at least, or -1 if it never was. */
  public static final Rpc<SavedKeys, long[]> REFUSAL_AGES =
      Rpc.restricted("tx.refusalAges", SavedKeys.class, long[].class, Role.PEER);

  /** Has the hash of every key that was refused in the last so many microseconds. */
  @SuppressWarnings("ArrayRecordComponent") // Never compared.
  public record Recent(long[] hashes, long micros) {}

  /** Spares an import asking for the {@link #REFUSAL_AGES} of all its keys. */
  public static final Rpc<Unit, Recent> RECENT_REFUSALS =
      Rpc.restricted("tx.recentRefusals", Unit.class, Recent.class, Role.PEER);

  /** The user and the reason of a committed transaction, which its digest covers. */
  public record Labels(@Nullable String user, @Nullable String reason) {
    public static final Labels NONE = new Labels(null, null);

    public static Labels of(Frame frame) {
      String user = null;
      String reason = null;
      for (Frame.Cursor at = frame.cursor(); at.next(); ) {
        if (at.e() == Ids.transaction(frame.t())) {
          user = at.a() == BuiltIns.TX_USER ? (String) at.value() : user;
          reason = at.a() == BuiltIns.TX_REASON ? (String) at.value() : reason;
        }
      }
      return new Labels(user, reason);
    }
  }

  /** Takes a {@link Saved#t}. */
  public static final Rpc<Long, Labels> LABELS =
      Rpc.restricted("tx.savedLabels", Long.class, Labels.class, Role.PEER);

  /** Returns the transaction that has each key, or 0. */
  public CompletableFuture<long[]> findIn(Db db, Host host) {
    return host.spawnHeavy(
        "keys",
        () -> {
          for (List<Scan> slice :
              Slices.of(keys.stream().map(key -> Scan.value(BuiltIns.TX_KEY, key)).toList())) {
            host.await(db.prefetch(slice));
          }
          return keys.stream()
              .mapToLong(key -> db.lookup(BuiltIns.TX_KEY, key))
              .map(e -> e == Ids.NONE ? 0 : Ids.t(e))
              .toArray();
        });
  }
}
