package dev.varve.api;

import dev.varve.model.BuiltIns;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import java.time.Instant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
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
    Map<Integer, Object> values = new HashMap<>();
    datoms.stream()
        .filter(datom -> datom.e() == Ids.transaction(t))
        .forEach(datom -> values.put(datom.a(), datom.v()));
    return new Provenance(
        (Instant) Objects.requireNonNull(values.get(BuiltIns.TX_INSTANT)),
        (String) Objects.requireNonNull(values.get(BuiltIns.TX_AUTHOR)),
        (String) values.get(BuiltIns.TX_USER),
        (String) values.get(BuiltIns.TX_REASON));
  }
}
