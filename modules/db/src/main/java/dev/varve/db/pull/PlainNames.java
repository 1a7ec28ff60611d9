package dev.varve.db.pull;

import dev.varve.model.Attribute;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import java.util.Collections;
import java.util.Map;
import java.util.WeakHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The names of those attributes of a schema that pulls have met, that are no refs and have never
 * been many-valued. They lie side by side, where each {@link Attribute} is two misses of the
 * processor's cache away. Thread-safe, since a race only repeats a look-up.
 */
final class PlainNames {
  private static final int IDS = 4096;

  private static final Map<Schema, PlainNames> ALL =
      Collections.synchronizedMap(new WeakHashMap<>());

  private final @Nullable Keyword[] byId = new Keyword[IDS];

  private PlainNames() {}

  static PlainNames of(Schema schema) {
    return ALL.computeIfAbsent(schema, unused -> new PlainNames());
  }

  @Nullable Keyword get(int a) {
    return a < IDS ? byId[a] : null;
  }

  void meet(Attribute attribute) {
    int a = attribute.id();
    if (!attribute.isRef() && !attribute.everMany() && a < IDS && byId[a] == null) {
      byId[a] = attribute.ident();
    }
  }
}
