package dev.varve.datomic;

import datomic.Database;
import dev.varve.model.Attribute;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * Writes a transaction that Datomic refuses in a plainer form with the same meaning. Only Datomic
 * is asked what holds, so what Varve made of the original has no say in it.
 */
final class Restater {
  private static final Keyword ID = Keyword.of("db/id");
  private static final Keyword ADD = Keyword.of("db/add");
  private static final Keyword RETRACT = Keyword.of("db/retract");
  private static final Pattern TWO_RETRACTIONS =
      Pattern.compile("datoms-conflict.*false\\],.*false\\]", Pattern.DOTALL);

  /** Data for Datomic, with its ids for the tempids that the data no longer has. */
  record Restated(List<?> data, Map<String, Long> upserts) {}

  private final Database db;
  private final Translator translator;
  private final Schema schema;
  private final List<?> data;

  /** The entities that hold each tempid's identity values. */
  private final Map<String, Set<Long>> holders = new HashMap<>();

  private final Map<String, Long> upserts = new HashMap<>();
  private boolean namesTwoEntities;

  Restater(Twins twins, List<?> data) {
    this.db = twins.datomic();
    this.translator = twins.translator();
    this.schema = twins.varve().schema();
    this.data = data;
    // One upsert can complete the identity value of another.
    for (int known = -1; known < upserts.size(); ) {
      known = upserts.size();
      Answers.rewrite(data, this::noteHolders);
      holders.forEach((tempid, ids) -> {
        namesTwoEntities |= ids.size() > 1;
        ids.stream().findFirst().ifPresent(id -> upserts.putIfAbsent(tempid, id));
      });
    }
  }

  /** Tells whether the identity values of one tempid or map are held by different entities. */
  boolean namesTwoEntities() {
    return namesTwoEntities;
  }

  /** Names each upserted entity outright. */
  Restated withoutUpserts() {
    return new Restated((List<?>) Answers.rewrite(data, this::named), upserts);
  }

  static boolean isBetweenRetractions(String refusal) {
    return TWO_RETRACTIONS.matcher(refusal).find();
  }

  /** Leaves out the retractions that change nothing, of the attribute that a refusal names. */
  Restated withoutIdleRetractions(String refusal) {
    List<Object> rest = new ArrayList<>(data);
    rest.removeIf(item ->
        item instanceof List<?> operation
            && operation.getFirst().equals(RETRACT)
            && refusal.contains(" " + operation.get(2) + " ")
            && changesNothing(operation));
    return new Restated(rest, Map.of());
  }

  private boolean changesNothing(List<?> operation) {
    List<?> alone = (List<?>) translator.toDatomic(List.of(operation));
    // The one datom is the transaction's instant.
    return Outcome.ofDatomic(() -> db.with(alone).get(datomic.Connection.TX_DATA)).answer()
            instanceof Collection<?> datoms
        && datoms.size() == 1;
  }

  private Object noteHolders(Object node) {
    if (node instanceof Map<?, ?> map) {
      if (map.get(ID) instanceof String tempid) {
        holders.computeIfAbsent(tempid, _ -> new HashSet<>()).addAll(holders(map));
      } else if (!map.containsKey(ID)) {
        namesTwoEntities |= holders(map).size() > 1;
      }
    } else if (node instanceof List<?> list
        && list.size() == 4
        && ADD.equals(list.getFirst())
        && list.get(1) instanceof String tempid) {
      Set<Long> ids = holders.computeIfAbsent(tempid, _ -> new HashSet<>());
      addHolder(ids, list.get(2), list.get(3));
    }
    return node;
  }

  private Object named(Object node) {
    if (node instanceof String tempid && upserts.containsKey(tempid)) {
      return name(upserts.get(tempid));
    }
    if (node instanceof Map<?, ?> map && !map.containsKey(ID)) {
      Map<Object, Object> copy = new LinkedHashMap<>(map);
      holders(map).forEach(id -> copy.put(ID, name(id)));
      return copy;
    }
    return node;
  }

  private Object name(long id) {
    return translator.toVarve(db.ident(id) == null ? id : db.ident(id));
  }

  private Set<Long> holders(Map<?, ?> map) {
    Set<Long> ids = new HashSet<>();
    map.forEach((key, value) -> {
      if (isIdentity(key) && schema.attribute((Keyword) key).many()) {
        (value instanceof List<?> many ? many : List.of(value))
            .forEach(one -> addHolder(ids, key, one));
      } else {
        addHolder(ids, key, value);
      }
    });
    return ids;
  }

  private void addHolder(Set<Long> ids, Object key, Object value) {
    if (isIdentity(key)) {
      Object plain = Answers.rewrite(value, this::named);
      Object held = plain instanceof Map<?, ?> nested ? nested.get(ID) : plain;
      if (Outcome.ofDatomic(() -> db.entid(translator.toDatomic(List.of(key, held)))).answer()
          instanceof Long id) {
        ids.add(id);
      }
    }
  }

  private boolean isIdentity(Object key) {
    return key instanceof Keyword name
        && schema.attribute(name) instanceof Attribute attribute
        && attribute.uniqueness() == Attribute.Uniqueness.IDENTITY;
  }
}
