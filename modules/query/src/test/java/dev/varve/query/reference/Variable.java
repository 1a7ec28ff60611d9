package dev.varve.query.reference;

import java.util.List;

/**
 * A bound variable of a draft.
 *
 * @param types several if it is mixed
 */
record Variable(String name, List<String> types, Origin origin) {
  /** Where its values come from, as far as the manual's rules tell that apart. */
  enum Origin {
    STORED,
    TRANSACTION,
    COMPUTED,
    BRANCHES,
    DEFAULT,
    NARROWED
  }

  static Variable stored(String name, String type) {
    return new Variable(name, List.of(type), Origin.STORED);
  }

  String type() {
    return types.getFirst();
  }

  boolean isMixed() {
    return types.size() > 1;
  }

  boolean is(String type) {
    return types.equals(List.of(type));
  }

  boolean isNumber() {
    return is("long") || is("bigdec");
  }

  Variable narrowed(List<String> kept) {
    return new Variable(name, types.stream().filter(kept::contains).toList(), Origin.NARROWED);
  }

  @Override
  public String toString() {
    return name;
  }
}
