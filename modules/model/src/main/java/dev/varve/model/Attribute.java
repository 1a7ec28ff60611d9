package dev.varve.model;

import java.util.List;

/**
 * An attribute as it stood at some t.
 *
 * @param ident its newest name at that t
 * @param everMany whether it has been many-valued at any time up to that t. If not, its value is
 *     decided by its last datom alone
 * @param componentFlips the transactions up to that t at which it became a component's attribute
 *     and ceased to be one, in turn
 * @param indexed whether AVET holds it: it is unique, or has {@code db/index}
 * @param tupleAttributes the sources of a composite tuple, or empty
 * @param tupleTypes the type of each slot of a tuple; a single type serves for every slot
 */
public record Attribute(
    int id,
    Keyword ident,
    ValueType type,
    boolean many,
    boolean everMany,
    Uniqueness uniqueness,
    boolean component,
    List<Long> componentFlips,
    boolean indexed,
    List<Integer> tupleAttributes,
    List<ValueType> tupleTypes) {
  /** Whether two entities may share a value. */
  public enum Uniqueness {
    NONE,
    /** Asserting a taken value is a conflict. */
    VALUE,
    /** Asserting a taken value for a tempid resolves the tempid to its holder. */
    IDENTITY
  }

  public boolean isRef() {
    return type == ValueType.REF;
  }

  public boolean isUnique() {
    return uniqueness != Uniqueness.NONE;
  }
}
