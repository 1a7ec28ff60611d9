package dev.varve.bench;

import dev.varve.api.Basis;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.HistoryRequest;
import dev.varve.api.PeerStatus;
import dev.varve.feed.RelayProtocol.Found;
import dev.varve.model.Ids;
import dev.varve.model.Instants;
import dev.varve.model.Keyword;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import dev.varve.oracle.load.Claim;
import dev.varve.oracle.load.ClaimsSchema;
import dev.varve.oracle.load.Tx;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** A peer in the driver's own process. */
record EmbeddedTarget(Connection connection) implements Target {
  private static final Basis AT_ONCE = Basis.NEWEST.within(Duration.ZERO);
  private static final Keyword INSTANT = new Keyword("db/txInstant");

  /** Returns the instant of a transaction. */
  static long microsOf(Database db, long t) {
    Map<Keyword, Object> found =
        Objects.requireNonNull(db.pull(List.of(INSTANT.text()), Ids.transaction(t)));
    return Instants.toMicros((Instant) Objects.requireNonNull(found.get(INSTANT)));
  }

  static TxRequest request(Tx tx) {
    return new TxRequest(tx.data(), tx.key(), tx.user(), null);
  }

  @Override
  public TxResult transact(Tx tx) {
    return connection.transact(request(tx));
  }

  @Override
  public Pulled pull(Claim claim, Basis basis) {
    Database db = connection.db(basis);
    // Asking for t first would wait for a date, which the pull looks up beside the claim.
    Map<Keyword, Object> pulled = db.pull(ClaimsSchema.WHOLE_CLAIM, claim.lookupRef());
    return new Pulled(db.t(), pulled);
  }

  @Override
  public HistoryRequest.Page history(Claim claim, Basis basis) {
    return connection.db(basis).history(HistoryRequest.of(claim.lookupRef()).withComponents());
  }

  @Override
  public Found query(String edn, Object argument, Basis basis) {
    Database db = connection.db(basis);
    // As in a pull, the answer brings the t of a date.
    List<?> rows = (List<?>) Objects.requireNonNull(db.query(edn, argument));
    return new Found(db.t(), rows);
  }

  @Override
  public long knownT() {
    try {
      return connection.db(AT_ONCE).t();
    } catch (VarveException e) {
      // The feed is behind an own write. The status costs more, but is never refused.
      return connection.status().position().t();
    }
  }

  @Override
  public Optional<PeerStatus> status() {
    return Optional.of(connection.status());
  }

  @Override
  public Map<Cost, Long> costs() {
    return Cost.among(connection.metrics());
  }

  @Override
  public void close() {
    connection.close();
  }
}
