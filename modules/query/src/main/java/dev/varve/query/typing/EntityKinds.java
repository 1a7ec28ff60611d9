package dev.varve.query.typing;

import dev.varve.query.budget.Budget;
import dev.varve.query.typing.TxArithmetic.Kind;
import dev.varve.query.typing.TypeGraph.Caller;
import dev.varve.query.typing.TypeGraph.Edge;
import dev.varve.query.typing.TypeGraph.Node;
import dev.varve.query.typing.TypeGraph.Visit;
import dev.varve.query.typing.TypeGraph.Way;
import dev.varve.query.value.Type;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;
import java.util.stream.Stream;

/**
 * Finds whether a query's text makes an entity a transaction or an attribute. One clause that has
 * to hold is enough, but all the branches of an {@code or}, and all the callers of a rule, must
 * agree. For one thread.
 */
final class EntityKinds {
  private final Budget budget;
  private final BinaryOperator<Kind> ofBranches;
  private final Map<Visit, Kind> found = new HashMap<>();

  private EntityKinds(Budget budget, BinaryOperator<Kind> ofBranches) {
    this.ofBranches = ofBranches;
    this.budget = budget;
  }

  /** Returns {@link Kind#NONE} for a value that no clause makes an entity. */
  static Kind of(Node node, Budget budget) {
    return of(node, List.of(), budget);
  }

  /** The same, for a part of a value. */
  static Kind of(Node node, List<Integer> path, Budget budget) {
    return new EntityKinds(budget, EntityKinds::either).of(new Visit(node, path));
  }

  /** Tells whether every branch and every caller makes it an entity. */
  static boolean isAlwaysEntity(Node node, Budget budget) {
    BinaryOperator<Kind> both = (one, other) -> one == Kind.NONE ? one : other;
    return new EntityKinds(budget, both).of(new Visit(node, List.of())) != Kind.NONE;
  }

  private Kind of(Visit visit) {
    // A way that leads back here tells nothing new.
    Kind known = found.putIfAbsent(visit, Kind.NONE);
    if (known == null) {
      known = find(visit);
      found.put(visit, known);
    }
    return known;
  }

  private Kind find(Visit visit) {
    Node node = visit.node();
    List<Type> own = visit.path().isEmpty() ? node.types : List.of();
    if (own.stream().anyMatch(Type::mayBeTransaction)) {
      return Kind.TRANSACTION;
    }
    if (own.stream().anyMatch(type -> node.isAttribute || type instanceof Type.AttributeName)) {
      return Kind.ATTRIBUTE;
    }
    if (node.isVariable
        && own.stream().noneMatch(Type::isEntity)
        && own.stream().anyMatch(Type.Stored.class::isInstance)) {
      return Kind.NONE;
    }
    budget.work(1L + node.edges.size());
    Map<Object, Kind> byClause = new HashMap<>();
    byClause.put(node, own.stream().anyMatch(Type::isAnyEntity) ? Kind.UNKNOWN : Kind.NONE);
    for (Edge edge : node.edges) {
      Caller use = edge.way() == Way.INTO_RULE ? edge.caller() : null;
      boolean toCaller = edge.way() == Way.OUT_OF_RULE;
      Visit next = edge.upstream() || toCaller ? TypeGraph.follow(visit, edge) : null;
      if (next != null && (use == null || !use.use.negated())) {
        Object clause = use != null ? use : toCaller ? edge.way() : node.isVariable ? edge : node;
        byClause.merge(clause, of(next), ofBranches);
      }
    }
    return Stream.of(Kind.TRANSACTION, Kind.ATTRIBUTE, Kind.UNKNOWN)
        .filter(byClause::containsValue)
        .findFirst()
        .orElse(Kind.NONE);
  }

  private static Kind either(Kind one, Kind other) {
    return one == other || other == Kind.NONE ? one : one == Kind.NONE ? other : Kind.UNKNOWN;
  }
}
