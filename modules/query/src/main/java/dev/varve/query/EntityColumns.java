package dev.varve.query;

import dev.varve.model.Attribute;
import java.util.HashSet;
import java.util.Set;

/** Finds the columns that hold entity ids. They are longs, so their values cannot tell. */
final class EntityColumns {
  private final Context context;
  private final Set<Body> entered = new HashSet<>();

  private EntityColumns(Context context) {
    this.context = context;
  }

  static boolean includes(Context context, Program query, int column) {
    Find.Column found = query.find().columns().get(column);
    boolean keepsValues =
        !(found instanceof Find.Aggregated aggregated) || aggregated.function().keepsValues();
    return keepsValues && new EntityColumns(context).isEntity(query.body(), found.variable());
  }

  private boolean isEntity(Body body, Term variable) {
    if (!entered.add(body)) {
      return false;
    }
    boolean entity = body.clauses().stream().anyMatch(clause -> isEntity(clause, variable));
    entered.remove(body);
    return entity;
  }

  private boolean isEntity(Clause clause, Term variable) {
    if (clause instanceof Clause.Use use) {
      int position = use.args().indexOf(variable);
      return position >= 0
          && use.rule().bodies.stream().anyMatch(body -> isEntity(body, body.head().get(position)));
    }
    if (!(clause instanceof Clause.Pattern pattern
        && context.source(pattern.source()) instanceof Source.Facts facts)) {
      return false;
    }
    int position = pattern.terms().indexOf(variable);
    Attribute attribute =
        pattern.at(Probe.A) instanceof Term.Constant name
            ? Probe.attribute(facts.db(), name.value())
            : null;
    return position == Probe.V ? attribute != null && attribute.isRef() : position >= 0;
  }
}
