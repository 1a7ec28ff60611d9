package dev.varve.query;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiPredicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Finds the variables that surely hold a tuple, a text or a transaction's number that the query has
 * built, by whichever calls and rules it is passed on. In doubt it finds nothing. For one thread.
 */
final class BuiltValues {
  private static final Set<String> MAKE_TEXT =
      Set.of(
          "str",
          "subs",
          "name",
          "namespace",
          "date",
          ".replace",
          ".trim",
          "clojure.string/trim",
          "clojure.string/join",
          "clojure.string/split",
          "clojure.string/lower-case",
          "clojure.string/upper-case",
          "re-find",
          "re-matches");

  /** What a value is, with the start of the call that finds its entity. */
  enum Kind {
    NAME("a tuple or a text", "entid $"),
    NUMBER("a transaction's number", "t->tx");

    final String label;
    final String remedy;

    Kind(String label, String remedy) {
      this.label = label;
      this.remedy = remedy;
    }
  }

  /** A part of a variable of one of a rule's bodies, or with null of the query's own. */
  private record Place(@Nullable Rule rule, int body, Term variable, List<Integer> path) {}

  /** A body, with the variables that may have their values from outside it. */
  record Scope(@Nullable Rule rule, int index, Body body, Set<? extends Term> outside) {
    static Scope of(Rule rule, int index) {
      Body body = rule.bodies.get(index);
      return new Scope(rule, index, body, Set.copyOf(body.head()));
    }
  }

  final Kind kind;
  private final Budget budget;
  private final BiPredicate<Clause, Term> mayGive;
  private final Map<Place, Boolean> known = new HashMap<>();

  /** Takes a test for whether a clause may give a variable a value that the caller wrote. */
  BuiltValues(Kind kind, Budget budget, BiPredicate<Clause, Term> mayGive) {
    this.kind = kind;
    this.budget = budget;
    this.mayGive = mayGive;
  }

  /** Tells whether a clause binds a variable to such a value. */
  boolean binds(Scope scope, Clause clause, Term variable) {
    return binds(scope, clause, variable, List.of());
  }

  /** A given value takes the place of a built one that equals it, and may name an entity. */
  @SuppressWarnings("ReferenceEquality")
  private boolean binds(Scope scope, Clause clause, Term variable, List<Integer> path) {
    budget.tick();
    boolean builds =
        switch (clause) {
          case Clause.Pattern _ -> false;
          case Clause.Call call -> {
            List<Integer> place = placeIn(call.binding(), variable);
            yield place != null && returns(scope, call, joined(place, path));
          }
          case Clause.Use use -> !use.negated() && returns(use, variable, path);
        };
    return builds
        && scope.body().clauses().stream()
            .noneMatch(other -> other != clause && mayGive.test(other, variable));
  }

  private boolean returns(Clause.Use use, Term variable, List<Integer> path) {
    int place = use.args().indexOf(variable);
    boolean each = place >= 0;
    for (int i = 0; each && i < use.rule().bodies.size(); i++) {
      Scope inner = Scope.of(use.rule(), i);
      each = isBound(inner, inner.body().head().get(place), path);
    }
    return each;
  }

  private boolean returns(Scope scope, Clause.Call call, List<Integer> path) {
    List<Term> args = call.args();
    return switch (call.function().name()) {
      case "tx->t" -> kind == Kind.NUMBER;
      case "tuple" -> path.isEmpty() ? kind == Kind.NAME : holdEach(scope, args, path);
      case "ground" -> holds(scope, args.getFirst(), path);
      case "first" -> holds(scope, args.getFirst(), joined(List.of(0), path));
      case "second" -> holds(scope, args.getFirst(), joined(List.of(1), path));
      case "last" -> holds(scope, args.getFirst(), joined(List.of(TypeGraph.LAST), path));
      case "nth", "get" -> {
        int place =
            args.get(1) instanceof Term.Constant(Given given) && given.raw() instanceof Long index
                ? Math.clamp(index, 0, Integer.MAX_VALUE)
                : TypeGraph.ITEM;
        yield holds(scope, args.getFirst(), joined(List.of(place), path))
            && (args.size() == 2 || holds(scope, args.get(2), path));
      }
      case String name -> kind == Kind.NAME && MAKE_TEXT.contains(name);
    };
  }

  /** Tests the items of a tuple that a path may lead into. */
  private boolean holdEach(Scope scope, List<Term> items, List<Integer> path) {
    int place = path.getFirst() == TypeGraph.LAST ? items.size() - 1 : path.getFirst();
    if (items.isEmpty() || place >= items.size()) {
      return false;
    }
    return (path.getFirst() == TypeGraph.ITEM ? items : List.of(items.get(place)))
        .stream().allMatch(item -> holds(scope, item, path.subList(1, path.size())));
  }

  private boolean holds(Scope scope, Term argument, List<Integer> path) {
    return argument instanceof Term.Variable
        && !scope.outside().contains(argument)
        && path.size() <= TypeGraph.DEEPEST_PATH
        && isBound(scope, argument, path);
  }

  private boolean isBound(Scope scope, Term variable, List<Integer> path) {
    Place place = new Place(scope.rule(), scope.index(), variable, path);
    Boolean found = known.putIfAbsent(place, false);
    if (found == null) {
      found = false;
      for (Clause clause : scope.body().clauses()) {
        found = found || binds(scope, clause, variable, path);
      }
      known.put(place, found);
    }
    return found;
  }

  /** Returns the path by which a binding takes a variable from a result, or null if it does not. */
  private static @Nullable List<Integer> placeIn(@Nullable Binding binding, Term variable) {
    return switch (binding) {
      case null -> null;
      case Binding.Scalar(Term term) -> term.equals(variable) ? List.of() : null;
      case Binding.Each(Binding each) -> under(TypeGraph.ITEM, placeIn(each, variable));
      case Binding.Tuple(List<Binding> parts) -> {
        List<Integer> found = null;
        for (int i = 0; found == null && i < parts.size(); i++) {
          found = under(i, placeIn(parts.get(i), variable));
        }
        yield found;
      }
    };
  }

  private static @Nullable List<Integer> under(int place, @Nullable List<Integer> path) {
    return path == null ? null : joined(List.of(place), path);
  }

  private static List<Integer> joined(List<Integer> first, List<Integer> second) {
    return Stream.concat(first.stream(), second.stream()).toList();
  }
}
