package dev.varve.cli.imports.csv;

import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.util.function.Function;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A column that stands for an attribute.
 *
 * @param name the attribute as a map's key, which is reversed for a parent's column
 * @param by the unique attribute whose value a ref's cell holds
 */
public record Column(
    int index, String name, Named attribute, @Nullable Named by, boolean retracts) {
  /** An attribute, under the name that the input calls it by. */
  public record Named(
      String name, long id, ValueType type, Attribute.Uniqueness uniqueness, boolean isComponent) {}

  private static final Pattern FORM = Pattern.compile("(retract )?:?(\\S+)(?: by :?(\\S+))?");

  /** Takes what finds an attribute, or else throws. */
  static Column parse(int index, String text, Function<String, Named> schema) {
    Matcher parts = FORM.matcher(text);
    if (!parts.matches()) {
      throw VarveException.invalid(Coercion.describe(text) + " is not an attribute's name");
    }
    String name = parts.group(2);
    Named attribute = schema.apply(name.replaceFirst("^([^/]*/)?_", "$1"));
    Named by = parts.group(3) == null ? null : schema.apply(parts.group(3));
    Column column = new Column(index, name, attribute, by, parts.group(1) != null);
    if ((by != null || column.isReverse()) && attribute.type() != ValueType.REF) {
      throw VarveException.invalid(attribute.name() + " is not a ref");
    }
    if (by != null
        && (by.uniqueness() == Attribute.Uniqueness.NONE || by.type() == ValueType.REF)) {
      throw VarveException.invalid(
          by.name() + " is not unique, or is a ref, so it cannot follow \"by\"");
    }
    if (column.type() == ValueType.TUPLE) {
      throw VarveException.invalid("a cell cannot hold a tuple");
    }
    return column;
  }

  /** Returns the type of its cells. */
  ValueType type() {
    return (by == null ? attribute : by).type();
  }

  boolean isReverse() {
    return !name.equals(attribute.name());
  }

  /** Tells whether it gives a row's entity a value by which a ref can find it. */
  boolean identifies() {
    return attribute.uniqueness() != Attribute.Uniqueness.NONE
        && by == null
        && !retracts
        && !isReverse();
  }

  /** Tells whether a row that shares its value with an entity could become that entity. */
  boolean isIdentity() {
    return attribute.uniqueness() == Attribute.Uniqueness.IDENTITY && !retracts && !isReverse();
  }

  /** Tells whether its cells name entities. */
  boolean names() {
    return by != null || identifies();
  }
}
