package dev.varve.tx;

import dev.varve.model.ErrorCode;
import dev.varve.model.TxRequest;
import dev.varve.model.VarveException;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Says that a request's ids and numbers may come from a history that a restore lost. A peer puts it
 * after the last operation, since only a function knows what its arguments are. It is no part of
 * the request's digest.
 *
 * @param forkT the last transaction that all histories share
 * @param parentEnd the highest number that any other has given
 */
public record Doubt(long forkT, long parentEnd) {
  /** Tells whether a request gives any number to a function. */
  public static boolean concerns(TxRequest request) {
    return request.data().stream()
        .anyMatch(op -> Parser.isCall(op) && DoubtedCall.numbersIn(op).findAny().isPresent());
  }

  public TxRequest on(TxRequest request) {
    List<Object> data = new ArrayList<>(request.data());
    data.add(this);
    return new TxRequest(data, request.key(), request.user(), request.reason());
  }

  /** Refuses a transaction's number that was given twice. */
  public void checkTransaction(long t) {
    if (t > forkT && t <= parentEnd) {
      throw lost("transaction " + t, "Give the identity (db) that came with the number");
    }
  }

  /** Refuses an id that {@link NamedIds} has found, unless no transaction was lost. */
  public void checkNamed(long e) {
    if (parentEnd > forkT) {
      throw lost(
          "entity " + e, "Name it by its ident, or give the identity (db) that came with the id");
    }
  }

  static @Nullable Doubt of(TxRequest request) {
    return !request.data().isEmpty() && request.data().getLast() instanceof Doubt doubt
        ? doubt
        : null;
  }

  /** Returns a request's data without its doubt. */
  static List<Object> operations(TxRequest request) {
    List<Object> data = request.data();
    return of(request) == null ? data : data.subList(0, data.size() - 1);
  }

  private VarveException lost(String what, String advice) {
    return new VarveException(
        ErrorCode.LOST_HISTORY,
        "%s may be one that was lost: this database was restored from a backup that ends at transaction %d. %s"
            .formatted(what, forkT, advice));
  }
}
