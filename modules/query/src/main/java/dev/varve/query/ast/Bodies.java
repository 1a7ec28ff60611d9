package dev.varve.query.ast;

import dev.varve.query.value.Term;
import java.util.IdentityHashMap;
import java.util.List;

/**
 * A typed query's bodies as one run sees them, with names looked up and lists converted. It is
 * filled before the run, and any thread may read it then.
 */
public final class Bodies {
  /** For what is done before a query has been typed. Nothing is put in it. */
  public static final Bodies NONE = new Bodies(new Spellings());

  private final Spellings spellings;
  private final IdentityHashMap<Body, List<Clause>> clauses = new IdentityHashMap<>(2);
  private final IdentityHashMap<Clause, Clause> originals = new IdentityHashMap<>(2);

  public Bodies(Spellings spellings) {
    this.spellings = spellings;
  }

  public void put(Body body, List<Clause> ready) {
    clauses.put(body, ready);
  }

  public void replace(Clause original, Clause ready) {
    originals.put(ready, original);
  }

  public List<Clause> of(Body body) {
    return clauses.getOrDefault(body, body.clauses());
  }

  /** As {@link Spellings#waits}. */
  public boolean waits(Clause clause, List<Clause> left) {
    return spellings.waits(originals.getOrDefault(clause, clause), clause, left);
  }

  /** As {@link Spellings#answer}. */
  public Object answer(Clause.Use use, Term term, Object value) {
    return spellings.answer(originals.getOrDefault(use, use), term, value);
  }
}
