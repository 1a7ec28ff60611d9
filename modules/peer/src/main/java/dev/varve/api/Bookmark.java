package dev.varve.api;

import dev.varve.model.Coercion;
import dev.varve.model.Ids;
import dev.varve.model.VarveException;
import java.util.UUID;

/**
 * A transaction's number with the identity of the database that gave it. Keep this rather than the
 * number: a restored database gives the numbers after its backup to other transactions, and so
 * refuses one that comes without an identity.
 */
public record Bookmark(UUID database, long t) {
  public Bookmark {
    if (t < 0) {
      throw VarveException.invalid("a transaction number cannot be negative");
    }
    t = Ids.number(t);
  }

  /** Reads what {@link #toString} wrote. */
  public static Bookmark parse(String text) {
    int at = text.indexOf('@');
    try {
      return new Bookmark(
          UUID.fromString(text.substring(at + 1)), Long.parseLong(text, 0, Math.max(0, at), 10));
    } catch (IllegalArgumentException e) {
      throw VarveException.invalid(
          Coercion.describe(text) + " is not a bookmark, which is a number, @ and an identity");
    }
  }

  @Override
  public String toString() {
    return t + "@" + database;
  }
}
