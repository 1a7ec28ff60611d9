package dev.varve.server.format;

import dev.varve.api.Fact;
import dev.varve.api.Provenance;
import dev.varve.model.Keyword;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Builds an object of a reply. Its keys are keywords, which JSON writes without their colon. */
public final class Reply {
  private final Map<Keyword, @Nullable Object> fields = new LinkedHashMap<>();

  public static Reply of(Fact fact, @Nullable Object value) {
    return new Reply()
        .with("e", fact.e())
        .with("a", fact.a())
        .with("v", value)
        .with("t", fact.t())
        .with("added", fact.added());
  }

  public Reply with(String name, @Nullable Object value) {
    fields.put(new Keyword(name), value);
    return this;
  }

  public Reply withOptional(String name, @Nullable Object value) {
    return value == null ? this : with(name, value);
  }

  public Reply without(String name) {
    fields.remove(new Keyword(name));
    return this;
  }

  public Reply with(Provenance provenance) {
    return with("instant", provenance.instant())
        .with("author", provenance.author())
        .with("user", provenance.user())
        .with("reason", provenance.reason());
  }

  public Object build() {
    return fields;
  }
}
