package dev.varve.oracle.reference;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** A transaction's data as flat operations, in which an entity is an id or a tempid's name. */
final class Operations {
  /**
   * One operation. One that names no attribute has {@code db/ident} there.
   *
   * @param operand a swap's old value, or the t of {@code db/unchangedSince}
   */
  record Operation(
      String verb, Object e, Definition a, @Nullable Object v, @Nullable Object operand) {}

  /** Starts the tempid of a map that has no {@code db/id}. */
  static final String UNNAMED = "#";

  private final Snapshot db;
  private final Set<String> causes;
  private final List<Operation> operations = new ArrayList<>();
  private int unnamed;

  private Operations(Snapshot db, Set<String> causes) {
    this.db = db;
    this.causes = causes;
  }

  /** Flattens data, and adds to the causes of refusal whatever is wrong with it. */
  static List<Operation> of(List<?> data, Snapshot db, Set<String> causes) {
    Operations flat = new Operations(db, causes);
    for (Object item : data) {
      if (item instanceof Map<?, ?> map) {
        flat.map(map);
      } else {
        flat.list((List<?>) item);
      }
    }
    return flat.operations;
  }

  private void list(List<?> words) {
    String verb = (String) words.get(0);
    Object e = entity(words.get(1));
    boolean whole = verb.equals("db/retractEntity") || verb.equals("db/unchangedSince");
    Definition a = attribute(whole ? Snapshot.IDENT : (String) words.get(2));
    if (a == null) {
      return;
    }
    if (whole) {
      operations.add(new Operation(verb, e, a, null, words.size() > 2 ? words.get(2) : null));
    } else if (verb.equals("db/cas")) {
      if (a.many()) {
        causes.add("invalid");
      }
      operations.add(new Operation(verb, e, a, value(a, words.get(4)), value(a, words.get(3))));
    } else {
      operations.add(
          new Operation(verb, e, a, words.size() > 3 ? value(a, words.get(3)) : null, null));
    }
  }

  private Object map(Map<?, ?> map) {
    Object id = map.get("db/id");
    Object e = id == null ? UNNAMED + unnamed++ : entity(id);
    map.forEach((key, given) -> {
      String name = (String) key;
      Definition a = name.equals("db/id") ? null : attribute(name.replace("/_", "/"));
      if (a != null && name.contains("/_")) {
        operations.add(new Operation("db/add", entity(given), a, e, null));
      } else if (a != null) {
        for (Object one : a.many() ? (List<?>) given : List.of(given)) {
          operations.add(new Operation("db/add", e, a, value(a, one), null));
        }
      }
    });
    return e;
  }

  private @Nullable Object value(Definition a, @Nullable Object given) {
    if (given == null) {
      return null;
    }
    if (a.isRef()) {
      return given instanceof Map<?, ?> nested ? map(nested) : entity(given);
    }
    if (!a.accepts(given)) {
      causes.add("invalid");
      return null;
    }
    return given;
  }

  private Object entity(Object given) {
    if (given instanceof String name && !name.startsWith(":")) {
      return name;
    }
    Long e = db.resolve(given);
    if (e == null) {
      causes.add(given instanceof List ? "lookup" : "invalid");
    }
    return e == null ? -1L : e;
  }

  private @Nullable Definition attribute(String name) {
    Definition attribute = db.attribute(name);
    if (attribute == null) {
      causes.add("invalid");
    }
    return attribute;
  }
}
