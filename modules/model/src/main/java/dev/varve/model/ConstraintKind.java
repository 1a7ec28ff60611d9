package dev.varve.model;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The attributes by which constraints are declared. The facts at t = 0 never change, so these are
 * made when constraints are enabled.
 */
public enum ConstraintKind {
  MIN("min"),
  MAX("max"),
  ONE_OF("oneOf"),
  REQUIRES("requires"),
  TARGET_HAS("targetHas");

  /** The transaction that enables constraints. */
  public static final List<Map<String, Object>> DEFINITIONS =
      Stream.of(values()).map(ConstraintKind::definition).toList();

  private static final Map<Keyword, ConstraintKind> BY_IDENT =
      Stream.of(values()).collect(Collectors.toUnmodifiableMap(kind -> kind.ident, kind -> kind));

  @SuppressWarnings("ImmutableEnumChecker") // A keyword is a record of one string.
  public final Keyword ident;

  ConstraintKind(String name) {
    this.ident = new Keyword("db.attr/" + name);
  }

  /** Returns the kind that has this ident, or null. */
  public static @Nullable ConstraintKind named(Keyword ident) {
    return BY_IDENT.get(ident);
  }

  /** Tells whether it names other attributes. If not, it has values of any type, kept as text. */
  public boolean namesAttributes() {
    return this == REQUIRES || this == TARGET_HAS;
  }

  private Map<String, Object> definition() {
    return Map.of(
        "db/ident", ident,
        "db/valueType", namesAttributes() ? "keyword" : Map.of("db/ident", ValueType.CONSTRAINT),
        "db/cardinality", namesAttributes() ? "many" : "one");
  }
}
