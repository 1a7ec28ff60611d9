package dev.varve.query.typing;

import dev.varve.query.ast.Context;
import dev.varve.query.ast.Find;
import dev.varve.query.budget.Budget;
import dev.varve.query.value.Aggregate;
import dev.varve.query.value.Term;
import dev.varve.query.value.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Finds the places in an answer that may hold entity ids. They are longs, so their values cannot
 * tell. Thread-safe.
 */
public final class EntityColumns {
  private record Place(int column, List<Integer> path) {}

  private final Program query;
  private final TypeGraph graph;

  /** Closed by the time that anyone asks. */
  private final Budget budget;

  private final Map<Place, Boolean> known = new HashMap<>();

  public EntityColumns(Program query, TypeGraph graph, Budget budget) {
    this.query = query;
    this.graph = graph;
    this.budget = budget;
  }

  /** For a query that has not been typed as a whole. */
  public static EntityColumns of(Context context, Program query, Map<Term, List<Object>> given) {
    return new EntityColumns(
        query, new TypeGraphBuilder(context, query, given).graph, context.budget());
  }

  /** Takes the indexes that lead into a column's lists, outermost first. */
  public synchronized boolean include(int column, List<Integer> indexes) {
    List<Integer> within = indexes;
    if (query.find().columns().get(column) instanceof Find.Aggregated aggregated) {
      if (!aggregated.function().keepsValues()) {
        return false;
      }
      boolean collects = aggregated.count() != null || aggregated.function() == Aggregate.DISTINCT;
      within = collects && !indexes.isEmpty() ? indexes.subList(1, indexes.size()) : indexes;
    }
    List<Integer> path = List.of();
    for (int index : within) {
      path = graph.into(path, index);
    }
    return known.computeIfAbsent(new Place(column, path), this::meetsEntities);
  }

  private boolean meetsEntities(Place place) {

    try (Budget rest = budget.rest()) {
      TypeGraph.Node node = graph.columns.get(place.column());
      return graph.met(node, place.path(), rest).stream()
              .map(TypeGraph.Met::type)
              .anyMatch(type -> type.isEntity() || type instanceof Type.AnyFact)
          && !TypeGraph.isPlain(node, place.path(), rest);
    }
  }
}
