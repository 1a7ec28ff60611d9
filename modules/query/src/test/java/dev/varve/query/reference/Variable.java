package dev.varve.query.reference;

import java.util.List;
import java.util.stream.Stream;

/**
 * A bound variable of a draft.
 *
 * @param types several if it is mixed
 * @param sources the variables that a total of it needs in {@code :with}
 */
record Variable(String name, List<String> types, Origin origin, List<String> sources) {
  /** Where its values come from, as far as the manual's rules tell that apart. */
  enum Origin {
    STORED,
    TRANSACTION,
    COMPUTED,
    BRANCHES,
    ANY_ATTRIBUTE,
    DEFAULT
  }

  static Variable stored(String name, String type, String... sources) {
    return new Variable(name, List.of(type), Origin.STORED, List.of(sources));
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

  Variable renamed(String other) {
    return new Variable(other, types, origin, sources);
  }

  Variable narrowed(List<String> kept) {
    return new Variable(name, types.stream().filter(kept::contains).toList(), origin, sources);
  }

  static List<String> union(List<String> some, List<String> others) {
    return Stream.concat(some.stream(), others.stream()).distinct().toList();
  }

  @Override
  public String toString() {
    return name;
  }
}
