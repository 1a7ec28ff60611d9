package dev.varve.query.ast;

import dev.varve.model.Symbol;
import dev.varve.model.VarveException;
import dev.varve.query.rows.Rows;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.Iterator;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Clauses that must all hold.
 *
 * @param head the variables that its caller sees
 * @param variables the name of each slot
 */
public record Body(List<Term.Variable> head, List<Clause> clauses, List<Symbol> variables) {
  /** Says why this body cannot run with only these variables bound, or returns null if it can. */
  public @Nullable String obstacle(BitSet boundAtFirst) {
    BitSet bound = (BitSet) boundAtFirst.clone();
    List<Clause> left = new ArrayList<>(clauses);
    int before;
    do {
      before = left.size();
      for (Iterator<Clause> each = left.iterator(); each.hasNext(); ) {
        Clause clause = each.next();
        if (clause.canRun(bound)) {
          bound.or(clause.slots());
          each.remove();
        }
      }
    } while (left.size() < before);
    if (!left.isEmpty()) {
      return why(left.getFirst(), bound);
    }
    String missing = unbound(head, bound);
    return missing.isEmpty() ? null : "no clause binds " + missing;
  }

  /** Returns the parameters that are not among the known ones. */
  public List<Term.Variable> asked(BitSet known) {
    List<Term.Variable> asked = new ArrayList<>(head.size());
    for (int i = known.nextClearBit(0); i < head.size(); i = known.nextClearBit(i + 1)) {
      asked.add(head.get(i));
    }
    return asked;
  }

  /**
   * Passes on the first row for a question, unless its values cannot fit the head.
   *
   * @param asker kept in one slot more than the body has
   */
  public void start(
      int[] known, List<Object> values, Object asker, Consumer<@Nullable Object[]> out) {
    @Nullable Object[] row = new Object[variables.size() + 1];
    row[row.length - 1] = asker;
    for (int i = 0; i < known.length; i++) {
      if (!Rows.unify(row, head.get(known[i]), values.get(i))) {
        return;
      }
    }
    out.accept(row);
  }

  /**
   * What a row at the end of a body has for the parameters that were asked for.
   *
   * @param values in which one that a failure left unbound is null
   * @param failure that of a function, which the caller's other clauses may yet excuse
   */
  public record Outcome(List<@Nullable Object> values, @Nullable VarveException failure) {
    public static Outcome of(
        @Nullable Object[] row, List<Term.Variable> asked, @Nullable VarveException failure) {
      List<@Nullable Object> values = new ArrayList<>(asked.size());
      for (Term.Variable variable : asked) {
        values.add(variable.in(row));
      }
      return new Outcome(values, failure);
    }
  }

  private static String why(Clause stuck, BitSet bound) {
    List<Term> needed =
        stuck instanceof Clause.Call call ? call.args() : ((Clause.Use) stuck).args();
    if (stuck instanceof Clause.Use use && (!use.negated() || unbound(needed, bound).isEmpty())) {
      return stuck.text() + ": " + use.rule().obstacle(use.known(bound));
    }
    return stuck.text() + " needs " + unbound(needed, bound) + ", which no other clause binds";
  }

  private static String unbound(List<? extends Term> terms, BitSet bound) {
    return terms.stream()
        .filter(term -> !term.isBound(bound))
        .map(term -> term instanceof Term.Variable variable ? variable.name().text() : "_")
        .distinct()
        .collect(Collectors.joining(" and "));
  }
}
