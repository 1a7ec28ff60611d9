package dev.varve.model;

import java.util.ArrayList;
import java.util.List;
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
}
