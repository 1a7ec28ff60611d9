package dev.varve.tx.rules;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Datom;
import dev.varve.model.Ids;
import dev.varve.model.Scan;
import dev.varve.model.ValueType;
import dev.varve.tx.Limits;
import dev.varve.tx.functions.FunctionRunner;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.ObjLongConsumer;

/**
 * Finds the tuples that refer to some entities. No index has them, so it reads each attribute whose
 * tuples have a slot for a ref. Composites follow their sources, and are left out.
 */
final class TupleRefs {
  private final Db db;
  private final Set<Long> targets;
  private final Set<Reads.Field> fields = new LinkedHashSet<>();

  TupleRefs(Reads reads, Set<Long> targets, Surveys surveys, FunctionRunner minder) {
    this.db = reads.db;
    this.targets = targets;
    List<Attribute> attributes =
        db.schema().attributes().stream()
            .filter(
                one -> one.tupleAttributes().isEmpty() && one.tupleTypes().contains(ValueType.REF))
            .toList();
    if (attributes.isEmpty()) {
      return;
    }
    Surveys.Holders earlier = surveys.holders;
    boolean isCovered = earlier != null && targets.stream().allMatch(e -> covers(earlier, e));
    if (earlier != null && isCovered) {
      fields.addAll(earlier.fields());
    } else {
      Db whole = reads.unnoted();
      minder.aside(() -> attributes.forEach(one -> search(whole.scan(Scan.attribute(one.id())))));
    }
    // After a full search this finds nothing, but any later tuple then spoils the reading.
    long searchedT = earlier != null && isCovered ? earlier.t() : db.t();
    attributes.forEach(one -> search(db.history(Scan.attribute(one.id()), searchedT)));
    surveys.holders = new Surveys.Holders(db.t(), targets, fields);
  }

  /** No tuple could refer to an entity before it was made. */
  private boolean covers(Surveys.Holders earlier, long e) {
    if (earlier.targets().contains(e)) {
      return true;
    }
    Db then = db.asOf(earlier.t());
    return !then.history(Scan.entity(e, Scan.ANY), -1).hasNext()
        && !then.history(Scan.refsTo(e, Scan.ANY), -1).hasNext();
  }

  /** Shows each such fact, with an entity that it refers to. */
  void forEach(ObjLongConsumer<Datom> action) {
    for (Reads.Field field : fields) {
      for (Datom fact : db.facts(field.e(), field.a())) {
        long target = target(fact);
        if (target != Ids.NONE) {
          action.accept(fact, target);
        }
      }
    }
  }

  private void search(Iterator<Datom> facts) {
    while (facts.hasNext()) {
      Datom fact = facts.next();
      if (fact.added() && target(fact) != Ids.NONE) {
        fields.add(new Reads.Field(fact.e(), fact.a()));
        Limits.check("the number of facts to change", fields.size(), Limits.FACTS);
      }
    }
  }

  /** Returns the entities that a value refers to, itself or in its slots. */
  static List<Long> targets(Attribute attribute, Object value) {
    if (!(value instanceof List<?> slots)) {
      return attribute.isRef() ? List.of((Long) value) : List.of();
    }
    List<ValueType> types = attribute.tupleTypes();
    List<Long> found = new ArrayList<>(1);
    for (int slot = 0; slot < slots.size(); slot++) {
      if (types.get(types.size() == 1 ? 0 : slot) == ValueType.REF
          && slots.get(slot) instanceof Long e) {
        found.add(e);
      }
    }
    return found;
  }

  private long target(Datom fact) {
    for (long e : targets(db.schema().attributeOf(fact.a()), fact.v())) {
      if (targets.contains(e)) {
        return e;
      }
    }
    return Ids.NONE;
  }
}
