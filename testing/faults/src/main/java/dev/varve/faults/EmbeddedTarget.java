package dev.varve.faults;

import dev.varve.api.Basis;
import dev.varve.api.Change;
import dev.varve.api.Connection;
import dev.varve.api.Database;
import dev.varve.api.HistoryRequest;
import dev.varve.faults.check.Outcome;
import dev.varve.model.ConflictException;
import dev.varve.model.TxRequest;
import dev.varve.model.TxResult;
import dev.varve.model.VarveException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletionException;

/** A peer in the clients' own process. */
record EmbeddedTarget(String name, Connection connection) implements Target {
  @Override
  public Outcome transact(TxRequest request, Duration timeout) {
    try {
      TxResult saved = connection.transactAsync(request, null, timeout).join();
      return new Outcome.Saved(saved.t(), saved.instantMicros());
    } catch (CompletionException e) {
      VarveException failure = VarveException.from(e);
      if (failure instanceof ConflictException conflict
          && conflict.detail().reason() == ConflictException.Reason.CAS) {
        return new Outcome.Conflict(conflict.detail().actual() instanceof Long held ? held : 0);
      }
      throw failure;
    }
  }

  @Override
  public Reply pull(Object pattern, Object entity, Basis basis) {
    Database db = db(basis);
    return new Reply(db.t(), db.pull(pattern, entity));
  }

  @Override
  public Reply history(Object entity, String attribute, Basis basis) {
    HistoryRequest.Page page = db(basis).history(HistoryRequest.of(entity).only(attribute));
    return new Reply(
        page.t(),
        page.changes().stream()
            .map(Change::fact)
            .map(fact -> List.of(fact.v(), fact.t(), fact.added()))
            .toList());
  }

  @Override
  public Reply query(String edn, Object argument, Basis basis) {
    Database db = db(basis);
    return new Reply(db.t(), db.query(edn, argument));
  }

  @Override
  public boolean isBusy() {
    return false;
  }

  @Override
  public void close() {
    connection.close();
  }

  private Database db(Basis basis) {
    return basis.equals(Basis.NEWEST) ? connection.db() : connection.db(basis);
  }
}
