package dev.varve.query.ast;

import dev.varve.db.Db;
import dev.varve.model.Symbol;
import dev.varve.model.VarveException;
import dev.varve.query.budget.Budget;
import java.util.Comparator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** What one run of a query is given: its named arguments, its budget and its clauses. */
public record Context(Map<Symbol, Object> named, Budget budget, Steering steering, Bodies bodies) {

  public Source source(Symbol name) {
    if (named.get(name) instanceof Source source) {
      return source;
    }
    throw VarveException.invalid("the source " + name + " is not in :in");
  }

  /** Returns a source that is known to be a database or a history. */
  public Db facts(Symbol name) {
    return ((Source.Facts) source(name)).db();
  }

  /** Returns a source that must show what holds. */
  public Db database(Symbol name) {
    if (source(name) instanceof Source.Facts facts && !facts.history()) {
      return facts.db();
    }
    throw VarveException.invalid(name + " must be a database here, and not its history");
  }

  /**
   * Returns the database that a call reads, or whose time zones it uses: its own source, or else
   * the first.
   */
  public @Nullable Db database(Clause.Call call) {
    Symbol source = sourceOf(call);
    return source == null
        ? null
        : call.function().readsDatabase() ? database(source) : facts(source);
  }

  public @Nullable Symbol sourceOf(Clause.Call call) {
    if (call.function().readsDatabase()) {
      return call.read();
    }
    return named.get(call.source()) instanceof Source.Facts
        ? call.source()
        : named.keySet().stream()
            .filter(name -> named.get(name) instanceof Source.Facts)
            .min(Comparator.comparing(Symbol::text))
            .orElse(null);
  }
}
