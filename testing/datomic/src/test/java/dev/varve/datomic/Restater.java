package dev.varve.datomic;

import datomic.Database;
import dev.varve.model.Attribute;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.UnaryOperator;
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

  /**
   * Data for Datomic.
   *
   * @param gone for each tempid that the data no longer has, Datomic's id or another tempid
   */
  record Restated(List<?> data, Map<String, Object> gone) {}

  private final Database db;
  private final Translator translator;
  private final Schema schema;
  private List<?> data;

  /** The entities that hold each tempid's identity values. */
  private final Map<String, Set<Long>> holders = new HashMap<>();

  private final Map<String, Long> upserts = new HashMap<>();
  private final Map<String, Object> gone = new HashMap<>();
  private boolean namesTwoEntities;

  Restater(Twins twins, List<?> original) {
    db = twins.datomic();
    translator = twins.translator();
    schema = twins.varve().schema();
    data = (List<?>) Answers.rewrite(original, this::withTuplesInLists);
    mergeTempids();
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

  /** Returns the deliberate difference that a refusal by Datomic may be, or null. */
  static Difference suspect(String refusal) {
    if (TWO_RETRACTIONS.matcher(refusal).find()) {
      return Difference.IDLE_RETRACTION;
    }
    if (refusal.contains("invalid-tuple-value") || refusal.contains("create ISeq from")) {
      return Difference.TUPLE_OUTSIDE_A_LIST;
    }
    return refusal.contains("-conflict") ? Difference.MISSED_UPSERT : null;
  }

  /**
   * Names each upserted entity outright. If the refusal is of two retractions, leaves out those of
   * its attribute that change nothing.
   */
  Restated plainer(String refusal) {
    List<Object> rest = new ArrayList<>((List<?>) Answers.rewrite(data, this::named));
    rest.removeIf(item ->
        suspect(refusal) == Difference.IDLE_RETRACTION
            && item instanceof List<?> operation
            && operation.getFirst().equals(RETRACT)
            && refusal.contains(" " + operation.get(2) + " ")
            && changesNothing(operation));
    gone.putAll(upserts);
    return new Restated(rest, gone);
  }

  private boolean changesNothing(List<?> operation) {
    List<?> alone = (List<?>) translator.toDatomic(List.of(operation));
    // The one datom is the transaction's instant.
    return Outcome.ofDatomic(() -> db.with(alone).get(datomic.Connection.TX_DATA)).answer()
            instanceof Collection<?> datoms
        && datoms.size() == 1;
  }

  private Object withTuplesInLists(Object node) {
    if (!(node instanceof Map<?, ?> map)) {
      return node;
    }
    Map<Object, Object> copy = new LinkedHashMap<>(map);
    copy.replaceAll((key, value) -> {
      Attribute attribute = attribute(key);
      return attribute != null
              && attribute.many()
              && attribute.type() == ValueType.TUPLE
              && value instanceof List<?> items
              && !items.stream().allMatch(List.class::isInstance)
          ? List.of(value)
          : value;
    });
    return copy;
  }

  /** Gives one name to tempids that share an identity value. */
  private void mergeTempids() {
    Map<Object, String> owners = new HashMap<>();
    List<Map.Entry<String, String>> twins = new ArrayList<>();
    Answers.rewrite(
        data,
        node -> {
          if (subject(node) instanceof String tempid) {
            for (List<?> identity : identities(node)) {
              String owner = owners.computeIfAbsent(identity, _ -> tempid);
              if (!owner.equals(tempid)) {
                twins.add(Map.entry(tempid, owner));
              }
            }
          }
          return node;
        });
    if (!twins.isEmpty()) {
      String from = twins.getFirst().getKey();
      String to = twins.getFirst().getValue();
      UnaryOperator<Object> rename = node -> from.equals(node) ? to : node;
      data = (List<?>) Answers.rewrite(data, rename);
      gone.replaceAll((_, name) -> rename.apply(name));
      gone.put(from, to);
      mergeTempids();
    }
  }

  private Object noteHolders(Object node) {
    if (subject(node) instanceof String tempid) {
      holders.computeIfAbsent(tempid, _ -> new HashSet<>()).addAll(holders(node));
    } else if (node instanceof Map<?, ?> map && !map.containsKey(ID)) {
      namesTwoEntities |= holders(map).size() > 1;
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

  private Set<Long> holders(Object node) {
    Set<Long> ids = new HashSet<>();
    for (List<?> identity : identities(node)) {
      Object plain = Answers.rewrite(identity.get(1), this::named);
      Object held = plain instanceof Map<?, ?> nested ? nested.get(ID) : plain;
      Object lookup = translator.toDatomic(Arrays.asList(identity.getFirst(), held));
      if (Outcome.ofDatomic(() -> db.entid(lookup)).answer() instanceof Long id) {
        ids.add(id);
      }
    }
    return ids;
  }

  /** Returns the entity of a map or an addition, or null. */
  private static Object subject(Object node) {
    return switch (node) {
      case Map<?, ?> map -> map.get(ID);
      case List<?> list when list.size() == 4 && ADD.equals(list.getFirst()) -> list.get(1);
      case null, default -> null;
    };
  }

  /** Returns each attribute and value with which a map or an addition identifies its entity. */
  private List<List<?>> identities(Object node) {
    List<List<?>> pairs = new ArrayList<>();
    if (node instanceof Map<?, ?> map) {
      map.forEach((key, value) -> {
        if (isIdentity(key) && attribute(key).many() && value instanceof List<?> values) {
          values.forEach(one -> pairs.add(Arrays.asList(key, one)));
        } else {
          pairs.add(Arrays.asList(key, value));
        }
      });
    } else {
      pairs.add(((List<?>) node).subList(2, 4));
    }
    return pairs.stream().filter(pair -> isIdentity(pair.getFirst())).toList();
  }

  private boolean isIdentity(Object key) {
    return attribute(key) != null && attribute(key).uniqueness() == Attribute.Uniqueness.IDENTITY;
  }

  private Attribute attribute(Object key) {
    return key instanceof Keyword name ? schema.attribute(name) : null;
  }
}
