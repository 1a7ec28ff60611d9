package dev.varve.server.readlog;

import dev.varve.model.ConflictException;
import dev.varve.tx.GivenName;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Says what a conflict has shown of the database, without any value of the refused request. */
final class ShownByConflict {
  private static final Set<String> SWAPS = Set.of("db/cas", "db.fn/cas");

  private ShownByConflict() {}

  /** Returns what stands for the request in the log, or null if no value was shown. */
  static @Nullable Map<String, @Nullable Object> describe(
      ConflictException.Detail conflict, @Nullable Object data) {
    ConflictException.Reason reason = conflict.reason();
    if (conflict.actual() == null
        || reason == ConflictException.Reason.REFUSED_BEFORE
        || reason == ConflictException.Reason.KEY_REUSED) {
      return null;
    }
    Map<String, @Nullable Object> shown = new LinkedHashMap<>();
    shown.put("reason", reason.label());
    if (reason == ConflictException.Reason.UNIQUE && conflict.actual() instanceof Long holder) {
      shown.put("entity", holder);
    } else if (conflict.path().size() == 2
        && conflict.path().get(1) instanceof Number at
        && data instanceof List<?> operations
        && operations.get(at.intValue()) instanceof List<?> operation) {
      String name = GivenName.of(operation.getFirst());
      if (reason == ConflictException.Reason.CAS && SWAPS.contains(name)) {
        shown.put("entity", unlessTempid(operation.get(1)));
        shown.put("attribute", operation.get(2));
      } else if (reason == ConflictException.Reason.CHANGED && name.equals("db/unchangedSince")) {
        shown.put("entity", unlessTempid(operation.get(1)));
      }
    }
    return shown;
  }

  /** Any other name of an entity that was found is in the database too. */
  private static @Nullable Object unlessTempid(@Nullable Object entity) {
    return entity instanceof String text && !text.startsWith(":") ? null : entity;
  }
}
