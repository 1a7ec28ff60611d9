package dev.varve.query.reference;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Index;
import dev.varve.model.Keyword;
import dev.varve.model.Scan;
import dev.varve.model.ValueType;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.stream.IntStream;

/**
 * A database as a list, in which an entity is a value of its own.
 *
 * @param all the entity, attribute, value and transaction of each fact
 */
public record Facts(List<List<Object>> all, Map<Keyword, Entity> idents) {
  /** What a lookup ref names that finds nothing. */
  static final Entity NOBODY = new Entity(Ids.NONE);

  /** Prints as the reference reads it. */
  public record Entity(long id) {
    @Override
    public String toString() {
      return "E" + id;
    }
  }

  /**
   * A number that remembers the entities that it came from, so that a total can tell equal amounts
   * apart.
   *
   * @param isComputed whether it joins any number by value
   */
  record Amount(Number number, boolean isComputed, Set<Long> from) {}

  public static Facts of(Db db) {
    Facts facts = new Facts(new ArrayList<>(), new HashMap<>());
    db.scan(Scan.all(Index.EAVT))
        .forEachRemaining(datom -> {
          Attribute attribute = db.schema().attributeOf(datom.a());
          Entity e = new Entity(datom.e());
          Entity tx = new Entity(Ids.transaction(datom.t()));
          facts.all.add(List.of(e, new Entity(datom.a()), value(attribute, datom), tx));
          if (attribute.ident().text().equals("db/ident")) {
            facts.idents.put((Keyword) datom.v(), e);
          }
        });
    return facts;
  }

  private static Object value(Attribute attribute, Datom datom) {
    List<ValueType> types = attribute.tupleTypes();
    return datom.v() instanceof List<?> slots
        ? IntStream.range(0, slots.size())
            .mapToObj(i -> typed(types.get(i % types.size()), slots.get(i), datom))
            .toList()
        : typed(attribute.type(), datom.v(), datom);
  }

  private static Object typed(ValueType type, Object stored, Datom datom) {
    return type == ValueType.REF
        ? new Entity((Long) stored)
        : stored instanceof Number number ? new Amount(number, false, Set.of(datom.e())) : stored;
  }

  List<List<Object>> of(Object attribute) {
    Object id = attribute instanceof Keyword name ? idents.get(name) : attribute;
    return all.stream().filter(fact -> fact.get(1).equals(id)).toList();
  }

  Optional<Object> value(Object entity, Object attribute) {
    return of(attribute).stream()
        .filter(fact -> fact.getFirst().equals(entity))
        .map(fact -> fact.get(2))
        .findFirst();
  }
}
