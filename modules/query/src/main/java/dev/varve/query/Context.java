package dev.varve.query;

import dev.varve.db.Db;
import dev.varve.model.Symbol;
import dev.varve.model.VarveException;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one run of a query is given: its named arguments, its budget and its clauses. */
record Context(Map<Symbol, Object> named, Budget budget, Steering steering, TypedBodies bodies) {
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

  /** Returns the database that a call reads, or resolves names in. */
  @Nullable Db database(Clause.Call call) {
    if (call.function().readsDatabase()) {
      return database(((Term.SourceName) call.args().getFirst()).name());
    }
    return named.get(call.source()) instanceof Source.Facts facts ? facts.db() : null;
  }
}
