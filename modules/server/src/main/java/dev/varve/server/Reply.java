package dev.varve.server;

import dev.varve.api.Fact;
import dev.varve.api.Provenance;
import dev.varve.model.Keyword;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds an object of a reply. Its keys are keywords, which JSON writes without their colon. */
final class Reply {
  private final Map<Keyword, @Nullable Object> fields = new LinkedHashMap<>();

  static Reply of(Fact fact, @Nullable Object value) {
    return new Reply()
        .with("e", fact.e())
        .with("a", fact.a())
        .with("v", value)
        .with("t", fact.t())
        .with("added", fact.added());
  }

  Reply with(String name, @Nullable Object value) {
    fields.put(new Keyword(name), value);
    return this;
  }

  Reply withOptional(String name, @Nullable Object value) {
    return value == null ? this : with(name, value);
  }

  Reply without(String name) {
    fields.remove(new Keyword(name));
    return this;
  }

  Reply with(Provenance provenance) {
    return with("instant", provenance.instant())
        .with("author", provenance.author())
        .with("user", provenance.user())
        .with("reason", provenance.reason());
  }

  Object build() {
    return fields;
  }
}
