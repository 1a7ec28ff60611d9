package dev.varve.query;

import dev.varve.db.Db;
import dev.varve.model.Symbol;
import dev.varve.model.VarveException;
import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one run of a query is given: its named arguments, its budget and its clauses. */
record Context(Map<Symbol, Object> named, Budget budget, Steering steering, TypedBodies bodies) {
  Givers givers() {
    return bodies.givers();
  }

  Source source(Symbol name) {
    if (named.get(name) instanceof Source source) {
      return source;
    }
    throw VarveException.invalid("the source " + name + " is not in :in");
  }

  /** Returns a source that must show what holds. */
  Db database(Symbol name) {
    if (source(name) instanceof Source.Facts facts && !facts.history()) {
      return facts.db();
    }
    throw VarveException.invalid(name + " must be a database here, and not its history");
  }

  /**
   * Returns the database that a call reads, or in which it resolves a name that meets no attribute:
   * its own source, or else the first.
   */
  @Nullable Db database(Clause.Call call) {
    if (call.function().readsDatabase()) {
      return database(((Term.SourceName) call.args().getFirst()).name());
    }
    if (named.get(call.source()) instanceof Source.Facts facts) {
      return facts.db();
    }
    return named.entrySet().stream()
        .filter(entry -> entry.getValue() instanceof Source.Facts)
        .min(Comparator.comparing(entry -> entry.getKey().text()))
        .map(entry -> ((Source.Facts) entry.getValue()).db())
        .orElse(null);
  }
}
