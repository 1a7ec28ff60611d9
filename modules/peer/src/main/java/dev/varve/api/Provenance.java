package dev.varve.api;

import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import java.time.Instant;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * When a transaction was made, by whom and why.
 *
 * @param author the authenticated caller, recorded by the transactor
 * @param user the end user that the application named
 */
public record Provenance(
    Instant instant, String author, @Nullable String user, @Nullable String reason) {
  /**
   * Reads what transaction t says of itself among its datoms. At t = 0 that is 1970 and an empty
   * author.
   */
  public static Provenance of(long t, List<Datom> datoms) {
    if (t == 0) {
      return new Provenance(Instant.EPOCH, "", null, null);
    }
    return new Provenance(
        (Instant) Objects.requireNonNull(valueOf(t, BuiltIns.TX_INSTANT, datoms)),
        (String) Objects.requireNonNull(valueOf(t, BuiltIns.TX_AUTHOR, datoms)),
        (String) valueOf(t, BuiltIns.TX_USER, datoms),
        (String) valueOf(t, BuiltIns.TX_REASON, datoms));
  }

  private static @Nullable Object valueOf(long t, int a, List<Datom> datoms) {
    Object value = null;
    for (Datom datom : datoms) {
      if (datom.a() == a && datom.e() == Ids.transaction(t)) {
        value = datom.v();
      }
    }
    return value;
  }
}
