package dev.varve.query.ast;

import dev.varve.model.Symbol;
import dev.varve.query.value.Term;
import java.util.BitSet;
import java.util.List;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** One condition of a body. */
public sealed interface Clause {
  /** Returns the clause as it was written, for messages. */
  String text();

  /** Returns every variable in it. All are bound once it has run. */
  BitSet slots();

  /** Tells whether it can run once these variables are bound. */
  boolean canRun(BitSet bound);

  /** Returns the variables that it can give values. */
  default BitSet binds() {
    return switch (this) {
      case Pattern pattern -> pattern.slots();
      case Call call -> call.binding() == null ? new BitSet() : Term.slots(call.binding().terms());
      case Use use -> use.negated() ? new BitSet() : use.slots();
    };
  }

  /** Returns the same clause with other terms. */
  default Clause renamed(UnaryOperator<Term> rename) {
    return switch (this) {
      case Pattern pattern ->
          new Pattern(text(), pattern.source(), pattern.terms().stream().map(rename).toList());
      case Use use ->
          new Use(text(), use.rule(), use.args().stream().map(rename).toList(), use.negated());
      case Call call ->
          new Call(
              text(),
              call.source(),
              call.function(),
              call.args().stream().map(rename).toList(),
              call.binding() == null ? null : call.binding().renamed(rename));
    };
  }

  /** {@code [e a v tx added]}, or the columns of a source that is a list of tuples. */
  record Pattern(String text, Symbol source, List<Term> terms) implements Clause {
    public Term at(int position) {
      return position < terms.size() ? terms.get(position) : Term.Blank.BLANK;
    }

    @Override
    public BitSet slots() {
      return Term.slots(terms);
    }

    @Override
    public boolean canRun(BitSet bound) {
      return true;
    }
  }

  /** {@code [(f args) binding]}, or a predicate if it has no binding. */
  record Call(
      String text, Symbol source, Builtin function, List<Term> args, @Nullable Binding binding)
      implements Clause {
    /** Returns the source of a function that reads a database. */
    public Symbol read() {
      return ((Term.SourceName) args.getFirst()).name();
    }

    /** Returns the attributes of a function that reads a database. */
    public List<Term> attributes() {
      return args.subList(2, function.name().equals("get-else") ? 3 : args.size());
    }

    @Override
    public BitSet slots() {
      BitSet slots = Term.slots(args);
      if (binding != null) {
        slots.or(Term.slots(binding.terms()));
      }
      return slots;
    }

    @Override
    public boolean canRun(BitSet bound) {
      for (Term arg : args) {
        if (!arg.isBound(bound)) {
          return false;
        }
      }
      return true;
    }
  }

  /** A use of a rule, or of the nameless rule that an {@code or} or a {@code not} stands for. */
  record Use(String text, Rule rule, List<Term> args, boolean negated) implements Clause {
    /** Returns the positions of the arguments that are bound. */
    public BitSet known(BitSet bound) {
      BitSet known = new BitSet();
      for (int i = 0; i < args.size(); i++) {
        known.set(i, args.get(i).isBound(bound));
      }
      return known;
    }

    @Override
    public BitSet slots() {
      return Term.slots(args);
    }

    @Override
    public boolean canRun(BitSet bound) {
      BitSet known = known(bound);
      return (!negated || known.cardinality() == args.size()) && rule.obstacle(known) == null;
    }
  }
}
