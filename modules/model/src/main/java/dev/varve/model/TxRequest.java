package dev.varve.model;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A transaction as a caller sends it.
 *
 * @param data operations: lists such as {@code ["db/add", e, a, v]}, and maps
 * @param key the retry key. A transaction with a key commits at most once
 * @param user the application's end user
 * @param reason why the change was made
 */
public record TxRequest(
    List<Object> data, @Nullable String key, @Nullable String user, @Nullable String reason) {
  public static TxRequest of(List<?> data) {
    List<Object> operations = new ArrayList<>(data.size());
    for (Object operation : data) {
      if (operation == null) {
        throw VarveException.invalid("data[" + operations.size() + "] is null, not an operation");
      }
      operations.add(operation);
    }
    return new TxRequest(operations, null, null, null);
  }

  public TxRequest withKey(@Nullable String newKey) {
    return new TxRequest(data, newKey, user, reason);
  }

  public TxRequest withUser(@Nullable String newUser) {
    return new TxRequest(data, key, newUser, reason);
  }

  public TxRequest withReason(@Nullable String newReason) {
    return new TxRequest(data, key, user, newReason);
  }

  /**
   * Returns this request with the transaction that each {@code db/unchangedSince} names replaced.
   */
  public TxRequest withEachUnchangedSince(UnaryOperator<Object> replace) {
    List<Object> replaced = null;
    int place = 0;
    for (Object operation : data) {
      if (operation instanceof List<?> op && op.size() == 3 && isUnchangedSince(op.getFirst())) {
        Object since = op.getLast();
        if (since != null) {
          replaced = replaced == null ? new ArrayList<>(data) : replaced;
          replaced.set(place, Arrays.asList(op.get(0), op.get(1), replace.apply(since)));
        }
      }
      place++;
    }
    return replaced == null ? this : new TxRequest(replaced, key, user, reason);
  }

  private static boolean isUnchangedSince(@Nullable Object verb) {
    String name = String.valueOf(verb);
    return name.equals("db/unchangedSince") || name.equals(":db/unchangedSince");
  }
}
