package dev.varve.query.value;

import dev.varve.model.Symbol;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What stands in one position of a clause. */
public sealed interface Term {

  /**
   * A variable, kept in a slot of its body's rows.
   *
   * @param keepsSpelling whether a decimal in it stays as it is when it matches a finer one
   */
  record Variable(Symbol name, int slot, boolean keepsSpelling) implements Term {
    public Variable(Symbol name, int slot) {
      this(name, slot, false);
    }
  }

  record Constant(Object value) implements Term {}

  /** A source such as {@code $}, as a function's argument. */
  record SourceName(Symbol name) implements Term {}

  enum Blank implements Term {
    BLANK
  }

  /** Returns what this term is in a row, or null if it is not bound there. */
  default @Nullable Object in(@Nullable Object[] row) {
    return this instanceof Variable variable
        ? row[variable.slot()]
        : this instanceof Constant constant ? constant.value() : null;
  }

  default boolean isBound(BitSet bound) {
    return this instanceof Variable variable
        ? bound.get(variable.slot())
        : !(this instanceof Blank);
  }

  static BitSet slots(List<? extends Term> terms) {
    BitSet slots = new BitSet();
    for (Term term : terms) {
      if (term instanceof Variable variable) {
        slots.set(variable.slot());
      }
    }
    return slots;
  }
}
