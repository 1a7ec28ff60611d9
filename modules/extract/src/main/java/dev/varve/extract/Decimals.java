package dev.varve.extract;

import dev.varve.model.Attribute;
import dev.varve.model.Coercion;
import dev.varve.model.Datom;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.util.List;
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

  /** Says that the warehouse has the default type for every attribute that is not named. */
  private static final Map.Entry<String, String> REST_DEFAULT = Map.entry("*", "default");

  /** Adds the caller's choices, by attribute name, to those of the folder's last extract. */
  static Decimals of(
      Map<String, String> given, Schema schema, long since, @Nullable Manifest last) {
    Map<String, String> named = new TreeMap<>(given);
    boolean restIsDefault = named.entrySet().remove(REST_DEFAULT);
    Decimals before = new Decimals(last == null ? Map.of() : last.decimals());
    Map<Integer, String> chosen = new TreeMap<>(before.chosen);
    named.forEach((name, choice) -> {
      Attribute attribute = schema.attribute(Keyword.of(name));
      if (attribute == null || exactSlots(attribute).isEmpty()) {
        throw VarveException.invalid("--decimal: there is no bigdec or bigint attribute " + name);
      }
      if (!choice.matches(TEXT + "|[12]?\\d|3[0-8]")) {
        throw VarveException.invalid(
            "--decimal: give %s from 0 to 38 places, or \"text\", and not \"%s\""
                .formatted(name, choice));
      }
      boolean hasColumn = last != null && schema.asOf(last.t()).attribute(attribute.id()) != null;
      if (hasColumn
          && exactSlots(attribute).stream()
              .anyMatch(slot -> !choice.equals(before.choice(attribute, slot)))) {
        throw VarveException.invalid(
            "--decimal: the folder's extracts give %s another type: extract to a new folder, and load the warehouse afresh"
                .formatted(name));
      }
      if (!hasColumn) {
        chosen.put(attribute.id(), choice);
      }
    });
    Decimals decimals = new Decimals(chosen);
    if (last == null && since != Extract.BEGINNING && !restIsDefault) {
      decimals.requireChoices(schema, since);
    }
    return decimals;
  }

  /**
   * The warehouse has columns from extracts that are gone, so only the caller knows their types.
   */
  private void requireChoices(Schema schema, long since) {
    List<String> unknown =
        schema.asOf(since).attributes().stream()
            .filter(each -> !exactSlots(each).isEmpty() && !chosen.containsKey(each.id()))
            .map(each -> schema.attributeOf(each.id()).ident().text())
            .toList();
    if (!unknown.isEmpty()) {
      throw VarveException.invalid(
          "the folder has no earlier extract to tell the warehouse's decimal places for %s. Give --decimal ATTRIBUTE=PLACES or ATTRIBUTE=text for each that was chosen, and --decimal '%s' for the rest"
              .formatted(String.join(", ", unknown), REST_DEFAULT));
    }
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

  private static List<ValueType> exactSlots(Attribute attribute) {
    return Column.slotTypes(attribute).stream()
        .filter(type -> type == ValueType.BIGDEC || type == ValueType.BIGINT)
        .toList();
  }
}
