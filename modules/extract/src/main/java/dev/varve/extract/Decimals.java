package dev.varve.extract;

import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.Datom;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The columns' types for exact numbers. An attribute declares no scale, and a warehouse would round
 * what outgrew a column that it has made, so a type never follows the data or changes in a folder.
 *
 * @param chosen by attribute id, a number of decimal places or "text"
 */
record Decimals(Map<Integer, String> chosen) {
  private static final String TEXT = "text";
  private static final int DEFAULT_SCALE = 9;

  /** Adds the caller's choices, by attribute name, to those of the folder's last extract. */
  static Decimals of(Map<String, String> given, Schema schema, @Nullable Manifest last) {
    Decimals before = new Decimals(last == null ? Map.of() : last.decimals());
    Map<Integer, String> chosen = new TreeMap<>(before.chosen);
    given.forEach((name, choice) -> {
      Attribute attribute = schema.attribute(Keyword.of(name));
      if (attribute == null || Column.slotTypes(attribute).stream().noneMatch(Decimals::isExact)) {
        throw VarveException.invalid("--decimal: there is no bigdec or bigint attribute " + name);
      }
      if (!choice.matches(TEXT + "|[12]?\\d|3[0-8]")) {
        throw VarveException.invalid(
            "--decimal: give %s from 0 to 38 places, or \"text\", and not \"%s\""
                .formatted(name, choice));
      }
      boolean hasColumn = last != null && schema.asOf(last.t()).attribute(attribute.id()) != null;
      if (hasColumn && !choice.equals(before.choice(attribute, attribute.type()))) {
        throw VarveException.invalid(
            "--decimal: the folder's extracts give %s another type: extract to a new folder, and load the warehouse afresh"
                .formatted(name));
      }
      if (!hasColumn) {
        chosen.put(attribute.id(), choice);
      }
    });
    return new Decimals(chosen);
  }

  /** Returns the type for an attribute's exact numbers, which may be slots of a tuple. */
  ParquetType typeOf(Attribute attribute, ValueType slot) {
    String choice = choice(attribute, slot);
    return choice.equals(TEXT)
        ? ParquetType.text(Object::toString)
        : ParquetType.decimal(Integer.parseInt(choice));
  }

  /** Explains that a fact's number would have to be rounded or cut. */
  static VarveException misfit(Attribute attribute, Datom fact) {
    return VarveException.invalid(
        "%1$s of entity %2$d is %3$s, which does not fit its column exactly. Extract to a new folder with --decimal %1$s=PLACES, out of 38 digits in all, or with --decimal %1$s=text"
            .formatted(attribute.ident().text(), fact.e(), Coercion.describe(fact.v())));
  }

  private String choice(Attribute attribute, ValueType type) {
    return chosen.getOrDefault(
        attribute.id(), String.valueOf(type == ValueType.BIGINT ? 0 : DEFAULT_SCALE));
  }

  private static boolean isExact(ValueType type) {
    return type == ValueType.BIGDEC || type == ValueType.BIGINT;
  }
}
