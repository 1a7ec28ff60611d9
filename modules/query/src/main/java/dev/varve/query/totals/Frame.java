package dev.varve.query.totals;

import dev.varve.model.Symbol;
import dev.varve.query.ast.Binding;
import dev.varve.query.ast.Body;
import dev.varve.query.ast.Builtin;
import dev.varve.query.ast.Clause;
import dev.varve.query.ast.Syntax;
import dev.varve.query.value.Term;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A body as one use reaches it, with what a {@link Trace} has found and changed in it. */
final class Frame {
  /** A term, in the outermost body that knows it. */
  record Found(Frame frame, Term term) {
    boolean isInQuery() {
      return frame.caller == null;
    }
  }

  private static final Symbol SOURCE = new Symbol("?source");

  final Body written;

  /** These two are null for the query's own body. */
  final Clause.@Nullable Use use;

  final @Nullable Frame caller;
  final List<Clause> clauses;

  /** Two rows have their value from one source if they agree on these, and on the marks. */
  final Set<Term.Variable> source = new LinkedHashSet<>();

  final Set<Object> marks = new LinkedHashSet<>();

  /** What picks a number that is no fact, such as a rate. */
  final Set<Term> pickers = new LinkedHashSet<>();

  /** The parameters that lead to those. */
  final Set<Term> pickingParameters = new LinkedHashSet<>();

  /** The parameters whose values the caller has to follow. */
  final Set<Trace.Step> asks = new LinkedHashSet<>();

  final Map<Trace.Step, Trace.Origin> followed = new HashMap<>();

  /** The places of the uses whose arguments are being followed. */
  final Set<Integer> asking = new HashSet<>();

  /** The source that a use of the same recursion gives. */
  Term.@Nullable Variable recurring;

  /** The parameter that the use asks for. */
  @Nullable Term value;

  private final List<Symbol> variables;
  private final Map<Term, Integer> operands = new HashMap<>();

  Frame(Body written, Clause.@Nullable Use use, @Nullable Frame caller) {
    this.written = written;
    this.use = use;
    this.caller = caller;
    this.clauses = new ArrayList<>(written.clauses());
    this.variables = new ArrayList<>(written.variables());
  }

  Found outermost(Term term) {
    int place = written.head().indexOf(term);
    Term arg = place < 0 || use == null ? Term.Blank.BLANK : use.args().get(place);
    return caller == null || arg instanceof Term.Blank
        ? new Found(this, term)
        : caller.outermost(arg);
  }

  void keep(Term term) {
    if (term instanceof Term.Variable variable) {
      source.add(variable);
    } else {
      marks.add(term);
    }
  }

  /**
   * Notes that the value has a number that is this body's own, even if another has an equal one.
   */
  void own() {
    marks.add(this);
  }

  boolean isOwn() {
    return marks.contains(this);
  }

  /** Returns what two bodies share if the same variables name the same source in both. */
  List<Object> kind() {
    List<Object> kind = new ArrayList<>(marks);
    asks.forEach(ask -> kind.add(written.head().indexOf(ask.term())));
    return kind;
  }

  /** Returns how a call makes a value, whatever the body's variables are called. */
  List<Object> shape(Clause.Call call, Term value) {
    List<Object> shape = new ArrayList<>(List.of(call.function().name(), call.source()));
    for (Term arg : call.args()) {
      shape.add(
          arg instanceof Term.Variable
              ? operands.computeIfAbsent(arg, unused -> operands.size())
              : arg);
    }
    shape.add(Objects.requireNonNull(call.binding()).terms().indexOf(value));
    return shape;
  }

  static List<Term> termsOf(Clause clause) {
    return switch (clause) {
      case Clause.Pattern pattern -> pattern.terms();
      case Clause.Use use -> use.args();
      case Clause.Call call ->
          call.binding() == null
              ? call.args()
              : Stream.concat(call.args().stream(), call.binding().terms().stream()).toList();
    };
  }

  Term.Variable newSource() {
    variables.add(SOURCE);
    return new Term.Variable(SOURCE, variables.size() - 1);
  }

  /** Returns the constant that the body gives to a parameter, if it grounds one. */
  @Nullable Object label(int place) {
    for (Clause clause : clauses) {
      if (written.head().get(place).equals(copy(clause))
          && ((Clause.Call) clause).args().getFirst() instanceof Term.Constant(Object label)) {
        return label;
      }
    }
    return null;
  }

  /** Returns the term to which a clause passes its argument on unchanged, if it does. */
  static @Nullable Term copy(Clause clause) {
    return clause instanceof Clause.Call call
            && call.function().name().equals("ground")
            && call.binding() instanceof Binding.Scalar(Term copy)
        ? copy
        : null;
  }

  Body body() {
    return new Body(written.head(), List.copyOf(clauses), List.copyOf(variables));
  }

  /**
   * Returns the body with its source as one more parameter. A recursion hands the source of its
   * first value on, since it would never end if each round made a new one.
   */
  Body givingSource(long label) {
    Term.Variable given = recurring != null ? recurring : newSource();
    if (recurring == null) {
      Builtin joined =
          new Builtin(
              "source",
              0,
              Integer.MAX_VALUE,
              false,
              args -> {
                List<@Nullable Object> all = args.values();
                all.add(label);
                return Collections.<@Nullable Object>unmodifiableList(all);
              });
      clauses.add(
          new Clause.Call(
              "the source of a total's value",
              Syntax.DEFAULT_SOURCE,
              joined,
              List.copyOf(source),
              new Binding.Scalar(given)));
    }
    return new Body(
        Stream.concat(written.head().stream(), Stream.of(given)).toList(),
        List.copyOf(clauses),
        List.copyOf(variables));
  }
}
