package dev.varve.query;

import static java.util.stream.Collectors.toSet;

import dev.varve.model.Attribute;
import dev.varve.model.Keyword;
import dev.varve.model.Schema;
import dev.varve.model.ValueType;
import dev.varve.model.VarveException;
import java.lang.ref.WeakReference;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Refuses a variable that is a stored or computed value in one clause and an entity in another.
 * Such a join could never match. It is found from the schema, before any row is read, so that the
 * refusal does not depend on the order in which clauses run.
 */
final class EntityJoins {
  private static final Set<String> KEYWORD_FUNCTIONS = Set.of("keyword", "ident");

  /**
   * A rule, with the places at which some use of it passes the caller's arguments, and those at
   * which it may pass any value that the caller wrote.
   */
  private record Way(Rule rule, BitSet given, BitSet written) {}

  /** Remembers the schema with which a query of one database last passed. Thread-safe. */
  static final class Passed {
    private record Case(WeakReference<Schema> schema, Set<Term> given) {}

    private volatile @Nullable Case last;

    @SuppressWarnings("ReferenceEquality")
    void checkUnlessSame(Context context, Body body, Set<Term> given) {
      Schema schema = soleSchema(context);
      Case known = last;
      if (schema == null
          || known == null
          || known.schema().get() != schema
          || !known.given().equals(given)) {
        check(context, body, given);
        last = new Case(new WeakReference<>(schema), Set.copyOf(given));
      }
    }

    private static @Nullable Schema soleSchema(Context context) {
      int sources = 0;
      for (Object argument : context.named().values()) {
        sources += argument instanceof Source ? 1 : 0;
      }
      return sources == 1
              && context.named().get(Syntax.DEFAULT_SOURCE) instanceof Source.Facts facts
          ? facts.db().schema()
          : null;
    }
  }

  private final Context context;
  private final Set<Way> seen = new HashSet<>();
  private final Queue<Way> waiting = new ArrayDeque<>();
  private final List<BuiltValues> built;

  private EntityJoins(Context context) {
    this.context = context;
    this.built =
        Stream.of(BuiltValues.Kind.values())
            .map(kind -> new BuiltValues(kind, context.budget(), this::mayGive))
            .toList();
  }

  /**
   * Checks a body, and every rule that it uses.
   *
   * @param given the variables that hold the caller's arguments, which take any type that fits
   */
  private static void check(Context context, Body body, Set<Term> given) {
    EntityJoins joins = new EntityJoins(context);
    joins.check(new BuiltValues.Scope(null, 0, body, given), given, given);
    while (!joins.waiting.isEmpty()) {
      Way way = joins.waiting.remove();
      for (int i = 0; i < way.rule().bodies.size(); i++) {
        BuiltValues.Scope inner = BuiltValues.Scope.of(way.rule(), i);
        joins.check(
            inner, parameters(inner.body(), way.given()), parameters(inner.body(), way.written()));
      }
    }
  }

  private static Set<Term> parameters(Body body, BitSet places) {
    return places.stream().mapToObj(body.head()::get).collect(toSet());
  }

  @SuppressWarnings("ReferenceEquality")
  private void check(BuiltValues.Scope scope, Set<Term> given, Set<Term> written) {
    Body body = scope.body();
    for (Clause source : body.clauses()) {
      for (Term term : terms(source)) {
        if (term instanceof Term.Variable variable && !given.contains(variable)) {
          check(body, source, variable);
          for (BuiltValues values : built) {
            if (!written.contains(variable) && values.binds(scope, source, variable)) {
              checkBuilt(body, source, variable, values.kind);
            }
          }
        }
      }
      if (source instanceof Clause.Use use) {
        Way way = new Way(use.rule(), new BitSet(), new BitSet());
        for (int place = 0; place < use.args().size(); place++) {
          Term arg = use.args().get(place);
          way.given().set(place, arg instanceof Term.Constant || given.contains(arg));
          way.written()
              .set(
                  place,
                  arg instanceof Term.Constant
                      || written.contains(arg)
                      || body.clauses().stream()
                          .anyMatch(other -> other != use && mayGive(other, arg)));
        }
        if (seen.add(way)) {
          waiting.add(way);
        }
      }
    }
  }

  /**
   * The branches of a rule may give values of several types, of which a later clause picks the
   * entities. So through a rule only a keyword is refused, since it looks like an entity's name.
   */
  private void check(Body body, Clause source, Term.Variable variable) {
    boolean keyword =
        holds(source, variable, (c, v) -> type(c, v) == ValueType.KEYWORD, new HashSet<>());
    ValueType type = keyword ? ValueType.KEYWORD : type(source, variable);
    if (type == null || type == ValueType.REF || type == ValueType.LONG) {
      return;
    }
    for (Clause use : body.clauses()) {
      context.budget().tick();
      if (use instanceof Clause.Use
          ? keyword && !use.equals(source) && holds(use, variable, this::isEntity, new HashSet<>())
          : isEntity(use, variable)) {
        throw VarveException.invalid(
            "%s is a %s in %s, and an entity in %s%s"
                .formatted(
                    variable.name().text(),
                    type.label(),
                    source.text(),
                    use.text(),
                    keyword
                        ? ": find the entity that it names with [?entity :db/ident %s]"
                            .formatted(variable.name().text())
                        : ""));
      }
    }
  }

  /** A rule may serve both built values and entities, so only one that cannot is refused. */
  private void checkBuilt(Body body, Clause source, Term.Variable variable, BuiltValues.Kind kind) {
    for (Clause use : body.clauses()) {
      if (needsEntity(use, variable)) {
        throw VarveException.invalid(
            "%1$s is %2$s in %3$s, and an entity in %4$s: find its entity with [(%5$s %1$s) ?entity]"
                .formatted(
                    variable.name().text(), kind.label, source.text(), use.text(), kind.remedy));
      }
    }
  }

  /** Tells whether a clause may bind a variable to a value that the caller wrote. */
  private boolean mayGive(Clause clause, Term term) {
    context.budget().tick();
    if (!(term instanceof Term.Variable variable && clause.binds().get(variable.slot()))) {
      return false;
    }
    return switch (clause) {
      case Clause.Call _ -> true;
      case Clause.Pattern pattern -> context.source(pattern.source()) instanceof Source.Tuples;
      case Clause.Use use ->
          !needsEntity(use, term) || holds(use, term, this::mayGive, new HashSet<>());
    };
  }

  /**
   * A rule does if each of its bodies does. One that is met again is assumed to, so the search is
   * repeated until it finds no more rules that do not.
   */
  private boolean needsEntity(Clause clause, Term variable) {
    Map<List<Object>, Boolean> known = new HashMap<>();
    while (true) {
      int refuted = known.size();
      boolean needs = needsEntity(clause, variable, known);
      known.values().removeIf(Boolean::booleanValue);
      if (!needs || known.size() == refuted) {
        return needs;
      }
    }
  }

  private boolean needsEntity(Clause clause, Term variable, Map<List<Object>, Boolean> known) {
    context.budget().tick();
    if (!(clause instanceof Clause.Use use)) {
      return isEntity(clause, variable);
    }
    int place = use.args().indexOf(variable);
    if (place < 0) {
      return false;
    }
    List<Object> parameter = List.of(use.rule(), place);
    Boolean each = known.putIfAbsent(parameter, true);
    if (each == null) {
      each = true;
      for (Body body : use.rule().bodies) {
        Term inside = body.head().get(place);
        each &= body.clauses().stream().anyMatch(inner -> needsEntity(inner, inside, known));
      }
      known.put(parameter, each);
    }
    return each;
  }

  /** Tests a variable in a clause, or in any clause of the rules that the clause hands it to. */
  private boolean holds(
      Clause clause, Term variable, BiPredicate<Clause, Term> test, Set<List<Object>> entered) {
    if (!(clause instanceof Clause.Use use)) {
      return test.test(clause, variable);
    }
    for (int place = 0; place < use.args().size(); place++) {
      if (use.args().get(place).equals(variable) && entered.add(List.of(use.rule(), place))) {
        for (Body body : use.rule().bodies) {
          for (Clause inner : body.clauses()) {
            context.budget().tick();
            if (holds(inner, body.head().get(place), test, entered)) {
              return true;
            }
          }
        }
      }
    }
    return false;
  }

  /** Returns the type that a pattern or a call gives a variable, if that is known beforehand. */
  private @Nullable ValueType type(Clause clause, Term variable) {
    if (clause instanceof Clause.Call call
        && Arguments.isGround(call)
        && call.binding() instanceof Binding.Each(Binding.Scalar(Term each))
        && each.equals(variable)) {
      return constant(call) instanceof Collection<?> items
              && items.stream().anyMatch(Keyword.class::isInstance)
          ? ValueType.KEYWORD
          : null;
    }
    if (clause instanceof Clause.Call call
        && call.binding() instanceof Binding.Scalar(Term bound)
        && bound.equals(variable)) {
      if (call.function().name().equals("get-else")
          && call.args().getFirst() instanceof Term.SourceName source) {
        return typeOf(context.source(source.name()), call.args().get(2));
      }
      return KEYWORD_FUNCTIONS.contains(call.function().name())
              || (Arguments.isGround(call) && constant(call) instanceof Keyword)
          ? ValueType.KEYWORD
          : null;
    }
    return clause instanceof Clause.Pattern pattern && pattern.at(Probe.V).equals(variable)
        ? typeOf(context.source(pattern.source()), pattern.at(Probe.A))
        : null;
  }

  private boolean isEntity(Clause clause, Term variable) {
    if (clause instanceof Clause.Call call) {
      return call.function().readsDatabase()
          && !call.function().name().equals("entid")
          && call.args().get(1).equals(variable);
    }
    return clause instanceof Clause.Pattern pattern
        && context.source(pattern.source()) instanceof Source.Facts
        && (pattern.at(Probe.E).equals(variable)
            || pattern.at(Probe.A).equals(variable)
            || pattern.at(Probe.TX).equals(variable)
            || type(pattern, variable) == ValueType.REF);
  }

  private static @Nullable Object constant(Clause.Call ground) {
    return ground.args().getFirst() instanceof Term.Constant(Given given) ? given.raw() : null;
  }

  private static @Nullable ValueType typeOf(Source source, Term name) {
    Attribute attribute =
        source instanceof Source.Facts facts && name instanceof Term.Constant constant
            ? Probe.attribute(facts.db(), constant.value())
            : null;
    return attribute == null ? null : attribute.type();
  }

  private static List<Term> terms(Clause clause) {
    return switch (clause) {
      case Clause.Pattern pattern -> List.of(pattern.at(Probe.V));
      case Clause.Call call -> call.binding() == null ? List.of() : call.binding().terms();
      case Clause.Use use -> use.args();
    };
  }
}
