package dev.varve.query.typing;

import dev.varve.db.Db;
import dev.varve.model.Attribute;
import dev.varve.model.Symbol;
import dev.varve.query.ast.Context;
import dev.varve.query.ast.Source;
import dev.varve.query.rows.Rows;
import dev.varve.query.value.Inputs;
import dev.varve.query.value.Term;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * All that typing a query has read of one run's schemas and arguments. The typed query serves any
 * run that agrees on these. One thread fills it, and any may test it then.
 */
final class Assumptions {
  private static final int MOST_KEPT_BYTES = 2048;

  private record Name(Symbol source, Object name) {}

  private record Part(Term variable, int depth) {
    boolean hasNames(Map<Term, List<Object>> given) {
      return given.getOrDefault(variable, List.of()).stream()
          .anyMatch(value -> Inputs.hasName(value, depth));
    }
  }

  /** An attribute's type never changes, so one that was created after the basis has it already. */
  record Found(@Nullable Attribute attribute, boolean existsYet) {
    private static Found of(Context context, Name name) {
      Db db = context.facts(name.source());
      Attribute then = db.attribute(name.name());
      return new Found(then != null ? then : db.attributeEver(name.name()), then != null);
    }
  }

  private final Map<Name, Found> attributes = new HashMap<>();
  private final Map<Term, Optional<Object>> arguments = new HashMap<>();
  private final Map<Part, Boolean> names = new HashMap<>();
  private final Map<Symbol, Optional<Boolean>> databases = new HashMap<>();

  Assumptions(Context context) {
    context.named().forEach((name, value) -> databases.put(name, isHistory(value)));
  }

  Found attribute(Context context, Symbol source, Object name) {
    return attributes.computeIfAbsent(new Name(source, name), key -> Found.of(context, key));
  }

  /** Returns the value of an argument that has just one. */
  @Nullable Object soleValue(Map<Term, List<Object>> given, Term variable) {
    return arguments.computeIfAbsent(variable, unused -> sole(given, variable)).orElse(null);
  }

  /** Tells whether any value of an argument has a name at some depth. */
  boolean hasNames(Map<Term, List<Object>> given, Term variable, int depth) {
    return names.computeIfAbsent(new Part(variable, depth), part -> part.hasNames(given));
  }

  boolean areSmall() {
    return arguments.values().stream().flatMap(Optional::stream).mapToLong(Rows::bytes).sum()
        <= MOST_KEPT_BYTES;
  }

  boolean holdFor(Context context, Map<Term, List<Object>> given) {
    for (var each : databases.entrySet()) {
      if (!isHistory(context.named().get(each.getKey())).equals(each.getValue())) {
        return false;
      }
    }
    for (var each : arguments.entrySet()) {
      if (!sole(given, each.getKey()).equals(each.getValue())) {
        return false;
      }
    }
    for (var each : names.entrySet()) {
      if (each.getKey().hasNames(given) != each.getValue()) {
        return false;
      }
    }
    for (var each : attributes.entrySet()) {
      if (!Found.of(context, each.getKey()).equals(each.getValue())) {
        return false;
      }
    }
    return true;
  }

  /** Returns nothing for an argument that is no database. */
  private static Optional<Boolean> isHistory(@Nullable Object argument) {
    return argument instanceof Source.Facts facts ? Optional.of(facts.history()) : Optional.empty();
  }

  private static Optional<Object> sole(Map<Term, List<Object>> given, Term variable) {
    List<Object> values = given.getOrDefault(variable, List.of());
    return values.size() == 1 ? Optional.of(values.getFirst()) : Optional.empty();
  }
}
