package dev.varve.query.exec;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Probe;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;

/**
 * The single values that a query will go on to read of a pattern's entities, so that they can be
 * fetched early. There are none unless all that is left is to read values of those entities.
 */
final class LaterReads {
  private final Db db;
  private final Term entity;
  private final Stage.Plan plan;
  private final List<Integer> read = new ArrayList<>();
  private boolean onlyReads = true;

  LaterReads(Db db, Clause.Pattern pattern, List<Clause> left, BitSet bound, Stage.Plan plan) {
    this.db = db;
    this.entity = pattern.at(Probe.E);
    this.plan = plan;
    for (Clause clause : left) {
      if (!(clause instanceof Clause.Pattern other
          && other.at(Probe.E).equals(entity)
          && other.at(Probe.A) instanceof Term.Constant(Object name)
          && !other.at(Probe.V).isBound(bound))) {
        onlyReads = false;
        return;
      }
      Attribute attribute =
          other.source().equals(pattern.source()) ? Probe.attribute(db, name) : null;
      if (attribute != null) {
        read.add(attribute.id());
      }
    }
  }

  /** Returns what will be read of each of so many entities, by clauses and by pulls. */
  IntStream attributes(int entities) {
    return onlyReads
        ? IntStream.concat(
                read.stream().mapToInt(a -> a), plan.pulled().attributes(entity, entities))
            .filter(this::isSingle)
            .distinct()
        : IntStream.empty();
  }

  private boolean isSingle(int a) {
    Attribute attribute = db.schema().attribute(a);
    return attribute != null && !attribute.everMany();
  }
}
