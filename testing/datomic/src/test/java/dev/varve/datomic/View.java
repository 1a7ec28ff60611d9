package dev.varve.datomic;

import dev.varve.api.Database;
import dev.varve.api.Fact;
import dev.varve.model.Attribute;
import dev.varve.model.Ids;
import dev.varve.model.Keyword;
import dev.varve.model.Symbol;
import dev.varve.model.ValueType;
import java.math.BigInteger;
import java.net.URI;
import java.util.List;

/**
 * One moment of both databases, with what Datomic says is in it, for the generators to draw on.
 *
 * @param kind such as {@code as-of} or {@code history since}
 * @param facts what the view shows of ordinary entities
 * @param holding what holds at its basis, which is what lookup refs find
 */
record View(
    String kind,
    String label,
    datomic.Database datomic,
    Database varve,
    List<Fact> facts,
    List<Fact> holding) {
  boolean isHistory() {
    return kind.contains("history");
  }

  boolean isSince() {
    return kind.contains("since");
  }

  Attribute attribute(Fact fact) {
    return varve.schema().attribute(fact.a());
  }

  List<Attribute> attributes() {
    return TxGenerator.ordinary(varve.schema());
  }

  boolean hasFacts(Object e) {
    return facts.stream().anyMatch(fact -> e.equals(fact.e()))
        || (!isSince()
            && e instanceof Long id
            && (varve.schema().ident(id) != null || Ids.isTransaction(id)));
  }

  /** Names an entity by its ident, by a lookup ref or by its id. */
  Object name(long e, Dice dice) {
    Keyword ident = varve.schema().ident(e);
    Fact key =
        isSince() || isHistory() || dice.percent(40)
            ? null
            : dice.pick(
                holding,
                fact ->
                    fact.e() == e
                        && attribute(fact).isUnique()
                        && isLiteral(fact.v())
                        && !holdsRefs(attribute(fact)));
    return ident != null ? ident : key != null ? List.of(key.a(), key.v()) : e;
  }

  static boolean holdsRefs(Attribute attribute) {
    return attribute.isRef() || attribute.tupleTypes().contains(ValueType.REF);
  }

  /** Tells whether a value can be written in the text of a query for both. */
  static boolean isLiteral(Object value) {
    return value instanceof List<?> slots
        ? slots.stream().allMatch(slot -> slot == null || isLiteral(slot))
        : !(value == null
            || value instanceof Float
            || value instanceof BigInteger
            || value instanceof URI
            || value instanceof Symbol);
  }

  @Override
  public String toString() {
    return label;
  }
}
